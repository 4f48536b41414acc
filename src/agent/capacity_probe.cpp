#include "agent/capacity_probe.hpp"

namespace pomona::agent {

std::optional<std::uint32_t> CapacityProbe::poll_result() {
  if (!calls_.empty()) {
    if (calls_.back().get_status() == BackendCall::Status::pending) return std::nullopt;
    if (calls_.back().is_defunct()) return calls_.size() - 1;
  }
  if (calls_.size() == max_call_count_) return max_call_count_;
  calls_.emplace_back(driver_, make_pcmu_request("pomona-probe"), [](auto, auto) {});
  return std::nullopt;
}

}  // namespace pomona::agent
