#include "dataplane/virtual_mac_monitor.hpp"

namespace pomona::dataplane {
namespace {

// The misses end before silent engines make this relay hand over, which would move the MAC again.
constexpr Duration kRoundInterval = 5ms;
constexpr int kMaxMissCount = 3;
// Later rounds wait for an operator to release the MAC, or for the link.
constexpr int kFastRoundCount = 2 * kMaxMissCount;
constexpr Duration kSlowRoundInterval = 250ms;

}  // namespace

void VirtualMacMonitor::check_virtual_mac() {
  if (!context_.config.uses_virtual_mac || !context_.is_first_worker() || context_.is_mac_claim_delayed()) return;
  if (std::exchange(epoch_, context_.role.epoch) != context_.role.epoch) {
    round_count_ = miss_count_ = 0;
    has_moved_ = false;
  }
  if (has_moved_) return;
  if (round_count_ > 0) {
    const LinkMonitor::ReplyTimes& reply_times = link_monitor_.get_reply_times();
    has_moved_ = reply_times.virtual_mac >= round_time_;
    if (has_moved_) return context_.shared.announces_own_mac.store(false);
    if (context_.now < round_time_ + (round_count_ < kFastRoundCount ? kRoundInterval : kSlowRoundInterval)) return;
    if (reply_times.own_mac >= round_time_ && ++miss_count_ == kMaxMissCount) context_.shared.announces_own_mac = true;
  }
  round_time_ = context_.now;
  // Switches limit the rate of ARP, so the first round asks only the peers.
  const bool uses_arp = round_count_++ > 0;
  link_monitor_.send_mac_test(context_.service_mac, uses_arp);
  link_monitor_.send_mac_test(context_.mac, uses_arp);
}

}  // namespace pomona::dataplane
