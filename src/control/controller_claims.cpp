// The part of Controller that concerns the other groups of a fleet, and the candidates that may need their claims.
#include "control/controller.hpp"
#include "control/endpoints/candidate_arbiter.hpp"

namespace pomona::control {

void Controller::set_groups(std::vector<GroupPrefix> prefixes, std::map<GroupId, Ipv4Address> addresses) {
  config_.group_prefixes = std::move(prefixes);
  config_.group_addresses = std::move(addresses);
  if (executor_) active_->claims.apply_config(assignment_.feature_level);
}

Result<> Controller::handle_claim_datagram(Bytes body, TimePoint now) {
  // The sender repeats it.
  if (!executor_ || replica_.is_backlogged()) return {};
  advance_time(now);
  Result<> result = active_->claims.get_node().handle_datagram(body);
  if (state_.is_entry_full()) append_transaction(now);
  return result;
}

void Controller::handle_candidate(const dataplane::CandidateHeard& report) {
  ClaimService& claims = active_->claims;
  if (claims.handle_silent_leg(report) || active_->tentative_changes.is_reserved(report.source)) return;
  if (const auto check = select_candidate(report, config_, state_, claims)) effects_.send_to_dataplane(*check);
  if (claims.is_waiting()) claims.suspend_caller([this, report] { handle_candidate(report); });
  if (state_.is_entry_full()) append_transaction(poll_time_);
}

void Controller::suspend_request(const WaitingRequest& request) {
  const auto resume_request = [this, request] {
    if (!try_request(request, poll_time_)) waiting_requests_.push_back(request);
  };
  active_->claims.suspend_caller(resume_request, request.id);
}

FleetStatus Controller::get_fleet_status() const {
  const rules::ClaimTable& claims = get_table().get_claims();
  return {.is_synchronized = claims.get_fleet().is_synchronized() ||
                             (!claims.has_other_groups() && config_.group_addresses.size() <= 1),
          .claim_count = claims.get_claim_count(),
          .pending_leg_count = get_table().get_pending_legs().size(),
          .groups = active_ ? active_->claims.list_group_states() : std::vector<GroupStatus>{}};
}

}  // namespace pomona::control
