#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <functional>
#include <queue>

#include "fleet/demand.hpp"
#include "fleet/membership.hpp"

namespace pomona::fleet {

// Acquires endpoints for this group, and releases them.
//
// A caller that has to wait leaves a continuation, which repeats all its checks and then its demand. So a claim
// revokes another only while its request is still valid, and a grant is used in the instant in which it is complete.
// Nothing here is replicated: a takeover ends the waiting requests, and their claims with them.
class Claimant {
 public:
  // A claim of this group that is still being acquired.
  struct Contender {
    EndpointUse use{};
    std::optional<std::uint64_t> request_order;
  };

  Claimant(Context& context, const Membership& membership) : context_(context), membership_(membership) {}

  // Unless the verdict is a wait or a failure, the caller must give the endpoints to a leg in the open log entry.
  Verdict acquire_endpoints(const Demand& demand);
  // For a `demand` of the leg in `slot`.
  void detach_lost_targets(LegSlot slot, const Demand& demand, const Verdict& verdict);
  // Returns whether the last verdict was a wait, and suspend_caller has yet to be called.
  bool has_waiting_caller() const { return waiting_ != nullptr; }
  void suspend_caller(std::function<void()> continuation);
  // Calls the continuations that have a reply or a retry due.
  void resume_callers();

  void handle_reply(GroupId sender, const Message& reply);
  // These two are for the claims of `endpoint` up to `number`. With `omits_shared`, only for the exclusive ones.
  std::vector<Contender> list_contenders(Endpoint endpoint, rules::ClaimNumber number, bool omits_shared);
  void cancel_contenders(Endpoint endpoint, rules::ClaimNumber number, bool omits_shared);

  // Releases those of `endpoints`, and of the unused claims' endpoints, that no leg or claim of this group has.
  void release_endpoints(std::span<const Endpoint> endpoints);

 private:
  struct Progress {
    enum class Loss : std::uint8_t { none, kept, refused };

    bool is_granted = false;
    // The last that the home has named, unless that one has been revoked.
    std::optional<rules::Claim> holder;
    std::optional<rules::Claim> revoked_claim;
    bool is_revocation_due = false;
    bool is_home_unavailable = false;
    Loss loss = Loss::none;

    bool is_settled() const { return is_granted || loss != Loss::none; }
    bool is_answered() const { return is_settled() || holder; }
  };

  struct Acquisition {
    rules::ClaimNumber number = 0;
    Demand demand;
    // In which the homes' replies have arrived.
    std::uint64_t session = 0;
    boost::container::small_vector<Progress, 2 * kMaxLegCount> progress;
    GroupTime deadline = GroupTime::max();
    // A group has replied DRAINING, which extends the deadline.
    bool awaits_drain = false;
    GroupTime retry_time = GroupTime::min();
    GroupTime retry_interval = kRetryInterval;
    std::function<void()> continuation;

    bool has_all_answers() const {
      return std::ranges::all_of(std::span(progress).first(demand.targets.size()), &Progress::is_answered);
    }
  };

  // A period in which a home has kept refusing claims.
  struct Outage {
    GroupTime start_time{};
    GroupTime end_time = GroupTime::min();
  };

  using Timer = std::pair<GroupTime, rules::ClaimNumber>;

  bool is_free_at_home(const Target& target) const;
  Acquisition& start_acquisition(const Demand& demand);
  void end_acquisition(Acquisition& acquisition, bool is_used);
  Verdict advance_acquisition(Acquisition& acquisition);
  // For an endpoint whose home is this group, which needs no message.
  void read_own_register(const Acquisition& acquisition, const Target& target, bool is_open, Progress& progress);
  std::optional<Failure> find_failure(const Acquisition& acquisition, std::size_t index) const;
  void send_requests(Acquisition& acquisition);
  void send_claim(const Acquisition& acquisition, std::size_t index);
  Message make_request(const Acquisition& acquisition, std::size_t index, Message::Type type) const;
  void record_grants(const Demand& demand, rules::ClaimNumber number, const Verdict& verdict);
  void record_outage(GroupId home);
  void resume_caller(rules::ClaimNumber number);
  void visit_contenders(Endpoint endpoint, rules::ClaimNumber number, bool omits_shared,
                        absl::FunctionRef<void(Acquisition&, std::size_t index)> visit);
  void release_endpoint(Endpoint endpoint);

  Context& context_;
  const Membership& membership_;
  absl::node_hash_map<rules::ClaimNumber, Acquisition> acquisitions_;
  // Each acquisition's packed endpoints, with its number.
  absl::btree_set<std::pair<std::uint64_t, rules::ClaimNumber>> contenders_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> retry_timers_;
  std::vector<rules::ClaimNumber> due_numbers_;
  std::vector<Endpoint> unused_endpoints_;
  absl::flat_hash_map<GroupId, Outage> outages_;
  // That of the running continuation, until it has ended.
  Acquisition* resumed_ = nullptr;
  Acquisition* waiting_ = nullptr;
};

}  // namespace pomona::fleet
