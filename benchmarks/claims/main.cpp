// Measures an active's time and datagrams per two-leg call, by the size of its fleet, without sockets or other threads.
#include <benchmark/benchmark.h>

#include <deque>

#include "tests/memory/call_churn.hpp"

namespace pomona::test {
namespace {

// Every run has this many, so that they compete for the caches in the same way.
constexpr std::size_t kGroupCount = 32;
// Per group.
constexpr std::uint32_t kCallCount = 1'000;
constexpr std::size_t kSetupCount = 2'000;
// Each group's share of the bursts of a national site.
constexpr Duration kSetupInterval = 200us;

constexpr Ipv4Address get_group_address(std::size_t group) { return Ipv4Address{0x0b000000} + (group << 8); }
constexpr Ipv4Address get_sbc_network(std::size_t group) { return Ipv4Address{0x0a000000} + (group << 16); }

// Which group is the home of a call's legs.
enum class Homes : std::uint8_t { own_group, other_groups, any_group };

// Groups of an active and a standby, each with a constant number of calls that keep being replaced.
class FleetChurn {
 public:
  // Forms fleets of `fleet_size` groups each.
  FleetChurn(std::size_t fleet_size, Homes homes) : fleet_size_(fleet_size), homes_(homes) {
    for (std::size_t group = 0; group < kGroupCount; ++group) groups_.emplace_back(make_config(group), now_);
    for (const TimePoint end_time = now_ + 300ms; now_ < end_time;) run_iteration();
    run_setups(kCallCount);
  }

  void run_setups(std::size_t setup_count) {
    for (std::size_t count = 0; count < setup_count; ++count) {
      for (std::size_t group = 0; group < kGroupCount; ++group) replace_call(group);
      run_iteration();
    }
  }

  // Returns the sum for all groups since the previous call.
  Duration take_busy_time() {
    Duration time{};
    for (Group& group : groups_) time += std::exchange(group.active.busy_time, {});
    return time;
  }

  std::size_t datagram_count = 0;
  std::size_t byte_count = 0;

 private:
  struct Group {
    Group(const control::Config& config, TimePoint now) : active(0, config), standby(1, config) {
      active.assign_roles(standby, 1, now);
      active.register_engines(kCallCount, now);
    }

    ChurnRelay active;
    ChurnRelay standby;
    std::deque<std::uint64_t> live_calls;
  };

  // Returns the group that is `distance` after `group` in its fleet, in cyclic order.
  std::size_t get_member(std::size_t group, std::size_t distance) const {
    return group / fleet_size_ * fleet_size_ + (group + distance) % fleet_size_;
  }

  control::Config make_config(std::size_t group) const {
    control::Config config{.replication = {.group = static_cast<GroupId>(group)},
                           .virtual_endpoints = {.first_address = get_group_address(group), .address_count = 1}};
    for (std::size_t distance = 0; distance < fleet_size_; ++distance) {
      const std::size_t member = get_member(group, distance);
      config.group_prefixes.push_back({{get_sbc_network(member), 16}, static_cast<GroupId>(member)});
      config.group_addresses[static_cast<GroupId>(member)] = get_group_address(member);
    }
    return config;
  }

  std::size_t draw_home(std::size_t group) {
    if (homes_ == Homes::own_group) return group;
    return get_member(group, homes_ == Homes::any_group ? generator_() : 1 + generator_() % (fleet_size_ - 1));
  }

  void replace_call(std::size_t index) {
    Group& group = groups_[index];
    if (group.live_calls.size() == kCallCount) {
      group.active.requests.emplace_back(control::RequestId{++last_number_},
                                         control::DeleteCall{std::to_string(group.live_calls.front())});
      group.live_calls.pop_front();
    }
    proto::Call call;
    call.set_id(std::to_string(group.live_calls.emplace_back(++last_number_)));
    call.set_cost(1);
    for (std::uint64_t number = 2 * last_number_; number < 2 * last_number_ + 2; ++number) {
      proto::Leg& leg = *call.add_legs();
      set_endpoint(*leg.mutable_remote(), {get_sbc_network(draw_home(index)) + number / 16384,
                                           static_cast<std::uint16_t>(2 + number % 16384 * 2)});
      leg.mutable_codec()->set_name("PCMU");
      leg.mutable_codec()->set_clock_rate(8000);
      leg.set_ptime_ms(20);
    }
    group.active.requests.emplace_back(control::RequestId{last_number_}, control::CreateCall{call});
  }

  void run_iteration() {
    now_ += kSetupInterval;
    for (Group& group : groups_) {
      group.active.run_iteration(group.standby, now_);
      group.standby.run_iteration(group.active, now_);
      for (dataplane::ControlDatagram& datagram : std::exchange(group.active.sent_datagrams, {})) {
        ++datagram_count;
        byte_count += datagram.payload.size();
        const std::size_t receiver =
            (to_underlying(datagram.remote.address) - to_underlying(get_group_address(0))) >> 8;
        groups_.at(receiver).active.received_payloads.push_back(std::move(datagram.payload));
      }
    }
  }

  const std::size_t fleet_size_;
  const Homes homes_;
  TimePoint now_{1s};
  std::deque<Group> groups_;
  std::uint64_t last_number_ = 0;
  std::mt19937 generator_{1};
};

void run_fleet(benchmark::State& state, Homes homes) {
  FleetChurn churn(state.range(0), homes);
  churn.take_busy_time();
  churn.datagram_count = churn.byte_count = 0;
  while (state.KeepRunning()) churn.run_setups(kSetupCount);
  const auto call_count = static_cast<double>(kSetupCount * kGroupCount);
  state.counters["active_us_per_call"] = to_seconds(churn.take_busy_time()) * 1e6 / call_count;
  state.counters["datagrams_per_call"] = static_cast<double>(churn.datagram_count) / call_count;
  state.counters["bytes_per_call"] = static_cast<double>(churn.byte_count) / call_count;
}

void add_fleet_sizes(benchmark::internal::Benchmark* run) {
  run->Iterations(1)->Unit(benchmark::kMillisecond);
  for (const int fleet_size : {2, 4, 16, 32}) run->Arg(fleet_size);
}

BENCHMARK_CAPTURE(run_fleet, own_group, Homes::own_group)
    ->Arg(1)
    ->Arg(32)
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(run_fleet, other_groups, Homes::other_groups)->Apply(add_fleet_sizes);
BENCHMARK_CAPTURE(run_fleet, any_group, Homes::any_group)->Apply(add_fleet_sizes);

}  // namespace
}  // namespace pomona::test
