// What the random tests of SIP flows share: concurrent calls on a few ports, and late copies of their messages.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "tests/ng/proxy.hpp"

namespace pomona::test {

enum class CallState : std::uint8_t { ringing, established, ended };

inline std::string format_party_sdp(std::string_view tag, int version, std::uint32_t port) {
  return fmt::format("v=0\no={} 1 {} IN IP4 198.18.0.10\ns=-\nc=IN IP4 198.18.0.10\nt=0 0\nm=audio {} RTP/AVP 0\n", tag,
                     version, port);
}

// `Call` has a member `state`. The Call-ID of a call is its index.
template <typename Call>
class RandomFlow {
 public:
  explicit RandomFlow(int seed) : random_(seed) {}
  virtual ~RandomFlow() = default;

  void run_steps(int step_count) {
    constexpr int kConcurrentCallCount = 3;
    std::array<std::size_t, kConcurrentCallCount> indexes{};
    for (std::size_t& index : indexes) index = add_call();
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      std::size_t& index = indexes[pick_index(indexes.size())];
      if (calls[index].state == CallState::ended) index = add_call();
      call_index = index;
      get_call().state == CallState::ringing ? advance_ringing_call() : advance_established_call();
    }
  }

 protected:
  // These three act on get_call().
  virtual void start_call() = 0;
  virtual void advance_ringing_call() = 0;
  virtual void advance_established_call() = 0;
  // `proxy.call_id` is that of `call`.
  virtual void check_established_call(const Call& call, const control::CallRecord& record) = 0;

  std::size_t pick_index(std::size_t count) { return random_() % count; }
  bool is_chosen(int one_in) { return pick_index(one_in) == 0; }
  Call& get_call() { return calls[call_index]; }
  std::string make_name(std::string_view prefix) { return fmt::format("{}-{}", prefix, ++name_count_); }

  // Reuses the port that was released last.
  std::uint32_t allocate_port() {
    if (free_ports.empty()) return last_port_ += 2;
    const std::uint32_t port = free_ports.back();
    free_ports.pop_back();
    return port;
  }

  // Passes any number of `messages`, mostly recent ones, to `deliver_copy`, and checks all calls after each.
  void deliver_copies(const auto& messages, const auto& deliver_copy) {
    while (!messages.empty() && !is_chosen(3) && !testing::Test::HasFailure()) {
      const std::size_t age = pick_index(std::min<std::size_t>(messages.size(), is_chosen(2) ? 8 : 60));
      deliver_copy(messages[messages.size() - 1 - age]);
      check_calls();
    }
  }

  void check_calls() {
    for (std::size_t index = 0; index < calls.size() && !testing::Test::HasFailure(); ++index) {
      proxy.call_id = std::to_string(index);
      const auto record = proxy.backend.find_record(proxy.call_id);
      ASSERT_FALSE(calls[index].state == CallState::ended && record) << trace << "call " << index << " exists again";
      if (calls[index].state != CallState::established) continue;
      ASSERT_TRUE(record) << trace << "call " << index << " has ended";
      check_established_call(calls[index], *record);
    }
  }

  Proxy proxy;
  std::deque<Call> calls;
  std::size_t call_index = 0;
  std::vector<std::uint32_t> free_ports;
  std::string trace;

 private:
  std::size_t add_call() {
    call_index = calls.size();
    calls.emplace_back();
    start_call();
    return call_index;
  }

  std::mt19937 random_;
  std::uint32_t last_port_ = 4000;
  int name_count_ = 0;
};

}  // namespace pomona::test
