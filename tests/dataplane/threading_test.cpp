#include <gtest/gtest.h>

#include <condition_variable>
#include <thread>

#include "tests/dataplane/relay_harness.hpp"

namespace pomona::dataplane {
namespace {

// Runs the workers on their own threads. The test's thread polls only when woken, so a lost wake-up fails it.
class ThreadingTest : public testing::Test {
 protected:
  ThreadingTest() {
    for (std::size_t index = 0; index < dataplane.get_worker_count(); ++index) {
      threads_.emplace_back([this, index](const std::stop_token& token) { dataplane.run_worker(index, token); });
    }
  }

  bool wait_for_events(std::size_t event_count) {
    dataplane.flush_commands();
    while (events.size() < event_count) {
      std::unique_lock lock(mutex_);
      if (!condition_.wait_for(lock, 60s, [&] { return std::exchange(is_awake_, false); })) return false;
      lock.unlock();
      dataplane.poll_events(events);
    }
    return true;
  }

  port::MemoryPort port{kRelay.mac, 3};
  // The clock stands still, so that no held frame expires on a slow machine.
  Dataplane dataplane{make_config(), port, [] { return TimePoint{}; }, [this] { wake_test_thread(); }};
  std::vector<Event> events;

 private:
  void wake_test_thread() {
    const std::lock_guard lock(mutex_);
    is_awake_ = true;
    condition_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_awake_ = false;
  std::vector<std::jthread> threads_;
};

TEST_F(ThreadingTest, LosesNoCommandOrEvent) {
  constexpr std::uint32_t kLegCount = 60'000;
  dataplane.set_lease(kEpoch, TimePoint::max());
  dataplane.submit_command(SetEngine{EngineIndex{0}, kEngine.address});
  dataplane.submit_command(SetRole{true, kEpoch});
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
    dataplane.submit_command(make_leg(slot));
    dataplane.submit_command(Barrier{slot});
  }
  ASSERT_TRUE(wait_for_events(kLegCount));
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot) {
    ASSERT_EQ(std::get<BarrierReached>(events[slot]).sequence_number, slot);
  }

  // Each barrier takes every worker through another poll, and so the binding to all of them.
  port.inject_frame(make_arp_reply(kBorder));
  for (int round = 0; round < 4; ++round) {
    dataplane.submit_command(Barrier{});
    ASSERT_TRUE(wait_for_events(events.size() + 1));
  }
  for (std::uint32_t slot = 0; slot < kLegCount; ++slot)
    port.inject_frame(make_engine_frame(make_leg(slot), make_rtp(1)));
  // A leg's first anchor wakes no thread.
  events.clear();
  for (const TimePoint deadline = Clock::now() + 60s; events.size() < kLegCount && Clock::now() < deadline;) {
    std::this_thread::sleep_for(3ms);
    dataplane.poll_events(events);
  }
  EXPECT_EQ(events.size(), kLegCount);
  EXPECT_EQ(dataplane.get_counters().anchor_proposal_count, kLegCount);
}

}  // namespace
}  // namespace pomona::dataplane
