#include <list>

#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

using SurplusConnectionTest = ServerFixture;

TEST_F(SurplusConnectionTest, EachRequestInProgressGetsItsResponse) {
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
  EXPECT_EQ(response_count, clients.size());
}

}  // namespace
}  // namespace pomona::test
