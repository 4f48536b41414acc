// Decides which relay of a group is active and which are standbys (docs/failover.md). No I/O and no clock.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.hpp"
#include "failover/assignment.hpp"
#include "failover/config.hpp"
#include "failover/status.hpp"
#include "failover/view_store.hpp"

namespace pomona::failover {

inline constexpr std::size_t kMaxHeartbeatSize = 1400;

struct Datagram {
  RelayId destination{};
  std::string payload;
};

struct Effects {
  // Workers may transmit while now < lease_deadline. It can move backward, and must be published to the workers BEFORE
  // the other effects are carried out. TimePoint::min(): no lease. TimePoint::max(): an active without standbys.
  TimePoint lease_deadline = TimePoint::min();
  // For the control thread; set when it has changed.
  std::optional<Assignment> assignment;
  std::vector<StoreRequest> store_requests;
  std::vector<Datagram> datagrams;
  std::vector<Notice> notices;
  // The latest time for the next call of poll_effects.
  TimePoint next_deadline;
};

// Pass in all inputs that are ready, then call poll_effects. `now` never decreases.
class Coordinator {
 public:
  // `config` must pass validate_config.
  Coordinator(Config config, TimePoint now);

  // Accepts any bytes from any source, duplicated or reordered. The error says why `datagram` is invalid.
  Result<> handle_datagram(Bytes datagram, TimePoint now);
  void handle_store_result(const StoreResult& result, TimePoint now);
  void handle_progress(Progress progress);
  // Reports an `epoch` from an authenticated announcement or engine message. Ignored unless it is a higher one.
  void handle_epoch_hint(Epoch epoch, TimePoint now);
  // Initially Health::healthy.
  void set_health(Health health);

  // Starts a switchover to `successor`, or to the healthiest standby. Fails unless this relay is active and such a
  // standby is listed. It has ended when Status::is_switchover_in_progress is false; the role then tells the outcome.
  Result<> start_switchover(std::optional<RelayId> successor, TimePoint now);
  // Declares the table lost, and starts empty under a higher epoch. Fails while a member of the view is reachable.
  Result<> recover_group(TimePoint now);
  // For shutdown: an active switches over, and a standby has itself evicted. Keep polling until can_exit, with a
  // timeout.
  void leave_group();
  // True after leave_group once no peer depends on this relay, or no peer can replace it.
  bool can_exit() const;

  Effects poll_effects(TimePoint now);
  Status get_status() const;
};

}  // namespace pomona::failover
