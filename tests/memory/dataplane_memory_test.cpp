#include <gtest/gtest.h>
#include <sys/resource.h>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

long get_page_fault_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Each leg gets an anchor, forwards one packet and ends.
void replace_legs(RelayHarness& harness, std::uint32_t first_slot, std::uint32_t end_slot) {
  for (std::uint32_t slot = first_slot; slot < end_slot; ++slot) {
    const SetLeg leg = make_leg(slot);
    harness.submit_command(leg);
    harness.receive_frame(make_engine_frame(leg, make_rtp(0)));
    ASSERT_EQ(harness.sent.to_remote.size(), 1U);
    harness.submit_command(ClearLeg{leg.slot});
    harness.events.clear();
    harness.sent = {};
  }
}

TEST(DataplaneMemory, ReplacingLegsTouchesNoNewPages) {
  RelayHarness harness;
  harness.activate_relay();
  replace_legs(harness, 0, 1000);
  const long initial_fault_count = get_page_fault_count();
  replace_legs(harness, 1000, 300'000);
  // Four bytes per leg would take 292 pages.
  EXPECT_LT(get_page_fault_count() - initial_fault_count, 100);
}

}  // namespace
}  // namespace pomona::dataplane
