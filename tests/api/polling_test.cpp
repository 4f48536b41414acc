#include <atomic>

#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

using Polling = ServerFixture;

TEST_F(Polling, RequestsAreAnsweredWhilePollingStartsAndStops) {
  PipeliningClient client(server->get_port());
  int call_count = 0;
  const auto set_up_call = [&] {
    client.write_text(format_request(fmt::format("PUT /v1/calls/{}", ++call_count), make_echo_call_body()));
    EXPECT_THAT(client.read_response().body(), testing::StartsWith(fmt::format(R"({{"id":"{}")", call_count)));
  };
  // Without resume_threads, the polling thread appears to have stalled.
  for (const bool resumes_threads : {true, false, true, false}) {
    std::atomic<std::size_t> handler_count = 0;
    std::jthread polling_thread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) handler_count += server->poll_handlers(Clock::now() + 1ms);
      if (resumes_threads) server->resume_threads();
    });
    EXPECT_TRUE(wait_until([&] {
      set_up_call();
      return handler_count >= 20;
    }));
    polling_thread = {};
    set_up_call();
  }
}

}  // namespace
}  // namespace pomona::test
