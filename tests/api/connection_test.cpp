#include <list>

#include "tests/api/server_fixture.hpp"

namespace pomona::test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using Connection = ServerFixture;

TEST_F(Connection, RunsPipelinedRequestsConcurrentlyAndAnswersInOrder) {
  constexpr std::size_t kCallCount = 500;
  backend.hold_responses();
  PipeliningClient client(server->get_port());
  for (std::size_t index = 0; index < kCallCount; ++index) {
    client.write_text(format_request(fmt::format("PUT /v1/calls/{}", index), make_echo_call_body()));
  }
  client.write_text(format_request("GET /v1/calls?limit=1000"));
  ASSERT_TRUE(wait_until([&] { return backend.get_held_count() >= kCallCount; }));
  EXPECT_EQ(backend.get_held_count(), kCallCount) << "a read must wait for the writes before it";
  backend.release_responses();
  for (std::size_t index = 0; index < kCallCount; ++index) {
    ASSERT_THAT(client.read_response().body(), StartsWith(fmt::format(R"({{"id":"{}")", index)));
  }
  EXPECT_EQ(boost::json::parse(client.read_response().body()).at("calls").as_array().size(), kCallCount);
}

TEST_F(Connection, BoundsRequestsInFlight) {
  constexpr std::size_t kRequestCount = 9000;
  backend.hold_responses();
  PipeliningClient client(server->get_port());
  const std::jthread writer([&] {
    for (std::size_t index = 0; index < kRequestCount; ++index) client.write_text(format_request("DELETE /v1/calls/a"));
  });
  EXPECT_TRUE(wait_until([&] { return backend.get_held_count() >= 8192; }));
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(backend.get_held_count(), 8192);
  backend.release_responses();
  for (std::size_t index = 0; index < kRequestCount; ++index) ASSERT_EQ(client.read_response().result_int(), 404);
}

TEST_F(Connection, AcceptsRequestInSingleBytesFollowedByHalfClose) {
  PipeliningClient client(server->get_port());
  for (const char byte : format_request("PUT /v1/calls/a", make_echo_call_body())) client.write_text({&byte, 1});
  client.end_output();
  EXPECT_THAT(client.read_text(), StartsWith("HTTP/1.1 200"));
}

TEST_F(Connection, SupportsContinueAndChunkedBody) {
  PipeliningClient client(server->get_port());
  client.write_text(fmt::format(
      "PUT /v1/calls/a HTTP/1.1\r\n{}Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", kAuthorization));
  EXPECT_EQ(client.read_response().result_int(), 100);
  client.write_text(fmt::format("{:x}\r\n{}\r\n0\r\n\r\n", make_echo_call_body().size(), make_echo_call_body()));
  EXPECT_EQ(client.read_response().result_int(), 200);
}

TEST_F(Connection, AnswersHeadOfHttp10WithoutBodyAndCloses) {
  PipeliningClient client(server->get_port());
  client.write_text("HEAD /healthz HTTP/1.0\r\n\r\n");
  EXPECT_THAT(client.read_text(), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n")));
}

TEST_F(Connection, BodiesThatHeadOmitsCountTowardTheOutputLimit) {
  std::atomic<bool> has_read_response = false;
  std::atomic<int> collection_count = 0;
  backend.format_metrics = [&] {
    EXPECT_TRUE(++collection_count == 1 || wait_until([&] { return has_read_response.load(); }));
    return std::string(64 << 10, '#');
  };
  server.emplace(config, backend);
  PipeliningClient client(server->get_port());
  client.write_text(format_request("GET /healthz") + format_request("HEAD /metrics") + format_request("HEAD /metrics"));
  EXPECT_EQ(client.read_response().result_int(), 200);
  has_read_response = true;
  EXPECT_TRUE(wait_until([&] { return collection_count == 2; }));
  server.reset();
}

TEST_F(Connection, RejectsMalformedAndOversizedRequests) {
  const std::string padding(100'000, 'a');
  const std::string chunked = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const auto& [text, expected_status] : std::vector<std::pair<std::string, int>>{
           {"\x16\x03\x01 junk\r\n\r\n", 400},
           {"PUT /v1/calls/a HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", 413},
           {format_request("PUT /v1/calls/a", padding), 413},
           {chunked + "ffff\r\n", 413},
           {fmt::format("{}1;{}", chunked, padding), 431},
           {"GET / HTTP/1.1\r\nX: " + padding, 431}}) {
    PipeliningClient client(server->get_port());
    client.write_text(text);
    EXPECT_THAT(client.read_text(), StartsWith(fmt::format("HTTP/1.1 {}", expected_status))) << text.substr(0, 80);
  }
}

TEST_F(Connection, ClosesSlowClientsButNotIdleAuthenticatedOnes) {
  PipeliningClient authenticated(server->get_port());
  authenticated.write_text(format_request("GET /metrics"));
  authenticated.read_response();
  config.transfer_timeout = 200ms;
  server->update_config(config);

  PipeliningClient silent(server->get_port());
  PipeliningClient slow(server->get_port());
  slow.write_text(format_request("GET /metrics") + "GET /");
  EXPECT_TRUE(wait_until([&] { return !slow.write_text("a"); }));
  EXPECT_EQ(silent.read_text(), "");
  authenticated.write_text(format_request("GET /metrics"));
  EXPECT_EQ(authenticated.read_response().result_int(), 200);
}

TEST_F(Connection, ClosesClientThatDoesNotRead) {
  config.transfer_timeout = 200ms;
  server->update_config(config);
  PipeliningClient client(server->get_port());
  std::size_t request_count = 0;
  while (client.write_text("GET / HTTP/1.1\r\n\r\n")) ASSERT_LT(++request_count, 10'000'000);
}

TEST_F(Connection, AnonymousClientsCannotExhaustConnections) {
  config.max_connection_count = 8;
  server->update_config(config);
  std::list<PipeliningClient> clients;
  for (int index = 0; index < 40; ++index) clients.emplace_back(server->get_port());
  EXPECT_EQ(send_request("GET /v1/status").result_int(), 200);
  clients.front().write_text("GET /healthz HTTP/1.0\r\n\r\n");
  EXPECT_EQ(clients.front().read_text(), "");
}

TEST_F(Connection, AnswersOneRequestPerConnectionBeyondTheLimit) {
  config.max_connection_count = 8;
  server->update_config(config);
  std::list<PipeliningClient> clients;
  for (int index = 0; index < 40; ++index) {
    clients.emplace_back(server->get_port()).write_text(format_request("GET /v1/status"));
    const auto response = clients.back().read_response();
    EXPECT_EQ(response.result_int(), 200);
    EXPECT_EQ(response.keep_alive(), index < 8);
  }
  clients.emplace_back(server->get_port()).write_text("GET /healthz HTTP/1.0\r\n\r\n");
  EXPECT_EQ(clients.back().read_response().result_int(), 200);
  clients.front().write_text(format_request("GET /v1/status"));
  EXPECT_EQ(clients.front().read_response().result_int(), 200);
}

TEST_F(Connection, StreamsEventsAsSingleLines) {
  PipeliningClient client(server->get_port());
  client.write_text(format_request("GET /v1/events"));
  EXPECT_THAT(client.read_text(": subscribed\n\n"), HasSubstr("text/event-stream"));
  server->publish_event({control::Event::Type::call_reaped, Epoch{3}, "a\n\nevent: b", "idle_timeout", 1});
  EXPECT_THAT(client.read_text("}\n\n"),
              AllOf(StartsWith("event: call_reaped\ndata: {"), HasSubstr(R"("subject":"a\n\nevent: b")")));
  server->publish_event({.type = control::Event::Type::call_ended, .record = R"({"mos":4.40})"});
  EXPECT_THAT(client.read_text("}\n\n"), HasSubstr(R"("duration_ms":0,"record":{"mos":4.40}})"));
  config.token = "rotated-token";
  server->update_config(config);
  EXPECT_EQ(client.read_text(), "");
}

TEST_F(Connection, ClosesEventStreamThatIsNotRead) {
  config.transfer_timeout = 1h;
  server->update_config(config);
  PipeliningClient client(server->get_port());
  client.write_text(format_request("GET /v1/events"));
  client.read_text(": subscribed\n\n");
  EXPECT_TRUE(wait_until([&] {
    server->publish_event({.type = control::Event::Type::call_reaped, .cause = std::string(200'000, 'a')});
    return !client.write_text(" ");
  }));
}

TEST_F(Connection, ReadsRequestsBehindAPendingTeardownAndAfterIt) {
  backend.hold_responses();
  PipeliningClient client(server->get_port());
  for (std::size_t count = 1; count <= 3; ++count) {
    client.write_text(format_request("DELETE /v1/calls/a"));
    ASSERT_TRUE(wait_until([&] { return backend.get_held_count() == count; }));
  }
  backend.release_responses();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(client.read_response().result_int(), 404);
  client.write_text(format_request("GET /healthz"));
  EXPECT_EQ(client.read_response().result_int(), 200);
}

TEST_F(Connection, BackendMayRespondAfterServerIsDestroyed) {
  backend.hold_responses();
  PipeliningClient client(server->get_port());
  client.write_text(format_request("DELETE /v1/calls/a"));
  ASSERT_TRUE(wait_until([&] { return backend.get_held_count() == 1; }));
  server.reset();
  backend.release_responses();
  EXPECT_EQ(client.read_text(), "");
}

TEST_F(Connection, StartupErrorsNameTheirCause) {
  const auto start_server = [&] { api::Server(config, backend).get_port(); };
  config.listen.port = server->get_port();
  EXPECT_THAT(start_server, testing::ThrowsMessage<std::runtime_error>(HasSubstr(to_string(config.listen))));
  config.tls_certificate_file = "missing.pem";
  EXPECT_THAT(start_server, testing::ThrowsMessage<std::runtime_error>(HasSubstr("missing.pem")));
}

TEST_F(Connection, AnswersOverdueRequestsAndDiscardsTheirLateResponses) {
  backend.hold_responses();
  config.response_timeout = 300ms;
  server.emplace(config, backend);
  PipeliningClient client(server->get_port());
  client.write_text(format_request("DELETE /v1/calls/a") + format_request("DELETE /v1/calls/b"));
  for (int index = 0; index < 2; ++index) {
    const auto response = client.read_response();
    EXPECT_EQ(response.result_int(), 503);
    EXPECT_THAT(response.body(), HasSubstr(R"("code":"timeout")"));
  }
  backend.release_responses();
  client.write_text(format_request("GET /healthz"));
  EXPECT_EQ(client.read_response().result_int(), 200);
}

}  // namespace
}  // namespace pomona::test
