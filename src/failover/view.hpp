// The group's record in the view store, and its JSON encoding (docs/failover.md).
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.hpp"
#include "common/result.hpp"

namespace pomona::failover {

inline constexpr std::size_t kMaxRelayCount = 5;
inline constexpr std::size_t kMaxViewSize = 768;

// One process run of one relay.
struct Member {
  RelayId relay{};
  Incarnation incarnation{};

  auto operator<=>(const Member&) const = default;
};

// Why an epoch began.
enum class EpochCause : std::uint8_t {
  unknown,               // written by a later release
  bootstrap,             // the view store held no view
  table_lost,            // every member of the previous view had restarted
  operator_recovery,     // an operator declared the table lost
  active_silent,         // a standby's grant expired
  active_without_lease,  // the active was heard, but stayed without a lease
  active_unhealthy,      // the active handed over to a healthier standby
  switchover,            // planned
  epoch_repair,          // the network knew a higher epoch than the view store
};

std::string_view to_string(EpochCause cause);
// True if an epoch with this `cause` begins with an empty table.
bool starts_empty(EpochCause cause);

struct View {
  Epoch epoch{};
  // Increases with every change, so that no two views are equal and a compare-and-swap can compare values.
  std::uint64_t sequence = 0;
  EpochCause cause = EpochCause::unknown;
  Member active;
  std::vector<Member> standbys;
  // The active of the first view from which this one descends, or 0 if a writer did not keep it.
  Incarnation origin{};

  // True if the two are known to have no common ancestor, so that their epochs do not say which is later.
  bool is_unrelated_to(const View& other) const;
  bool has_standby(Member member) const;
  // The standbys and the active.
  std::vector<Member> get_members() const;
  bool operator==(const View&) const = default;
};

std::string encode_view(const View& view);
// Ignores unknown keys. Refuses another format version and a `text` longer than kMaxViewSize.
Result<View> decode_view(std::string_view text);

}  // namespace pomona::failover
