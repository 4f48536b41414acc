#pragma once

#include <boost/circular_buffer.hpp>

#include "control/transaction.hpp"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Returns whether a refusal fails the update from `previous` to `call`. It does not if the call has the same failure
// without the update. `has_audio` is true for a recording error.
bool is_caused_by_update(const proto::Call& previous, const proto::Call& call, bool has_audio);
// Returns whether every refusal fails that update. Any other update can be acknowledged while it is pending.
bool is_undoable_update(const proto::Call& previous, const proto::Call& call);

// Lets a standby that takes over undo an update that the engines refuse. It keeps what the recent undoable updates of
// one epoch have replaced, and follows each call for as long as the log shows that no engine has accepted it. Only the
// active of that epoch and this relay can have answered for such a call, and neither does so while it is pending. So if
// the call is still pending on the entry's pin, the update has not been acknowledged.
class UndecidedUpdates {
 public:
  // Called before `batch`, which another relay has created, changes `table`.
  void record_batch(const proto::CommandBatch& batch, const rules::RuleTable& table);
  // Called for this relay's own commands.
  void record_command(const proto::Command& command);
  void remove_all_entries() { entries_.clear(); }

  // Returns what undoes the last update of `rule`, unless an earlier engine may have accepted it.
  std::optional<Rollback> find_rollback(const rules::Rule& rule) const;

 private:
  struct Entry {
    rules::CallKey call_key{};
    std::uint32_t version = 0;
    rules::Pin pin;
    Rollback rollback;
  };

  void record_update(const proto::PutRule& update, const rules::RuleTable& table);
  void record_moves(const proto::SetPins& moves);

  // The engines decide within milliseconds, and a takeover ends the additions.
  boost::circular_buffer<Entry> entries_{1024};
};

}  // namespace pomona::control
