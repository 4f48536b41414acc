// The open bugs of the HTTP server, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>

#include <list>

#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

using ServerIssueTest = ServerFixture;

TEST_F(ServerIssueTest, KnownIssueSurplusConnectionClosesARequestInProgress) {
  config.max_connection_count = 8;
  server.emplace(config, backend);
  backend.hold_responses();
  std::list<PipeliningClient> clients;
  while (clients.size() < 40) {
    clients.emplace_back(server->get_port())
        .write_text(format_request(fmt::format("DELETE /v1/calls/{}", clients.size())));
    ASSERT_TRUE(wait_until([&] { return backend.get_held_count() == clients.size(); }));
  }
  backend.release_responses();
  std::size_t response_count = 0;
  for (PipeliningClient& client : clients) {
    client.end_output();
    response_count += client.read_text().starts_with("HTTP/1.1") ? 1 : 0;
  }
  ASSERT_GE(response_count, config.max_connection_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(response_count, clients.size()), "response_count");
}

}  // namespace
}  // namespace pomona::test
