#include "net/http_client.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "net/asio_address.hpp"
#include "tests/support/loopback.hpp"

namespace {

// What every host name resolves to. If empty, lookups fail.
std::atomic<const char*> resolved_address = "";
// Lookups of this name fail after 5 s.
constexpr std::string_view kSlowHostName = "slow.test";
std::atomic<bool> has_slow_lookup_ended = false;

}  // namespace

// Replaces the C library's function, so that no test asks a name server.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* req, addrinfo** pai) {
  if (name != nullptr && name == kSlowHostName) {
    sleep(5);
    has_slow_lookup_ended = true;
    return EAI_AGAIN;
  }
  const char* const address = resolved_address;
  if (*address == '\0') return EAI_AGAIN;
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(address, service, req, pai);
}

namespace pomona::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;

constexpr std::string_view kResponse =
    "HTTP/1.1 307 Temporary Redirect\r\nLocation: /next\r\nContent-Length: 2\r\n\r\nok";

class HttpClientTest : public testing::Test {
 protected:
  // Accepts one connection, answers `request_count` requests on it and closes it.
  std::future<void> serve_connection(int request_count) {
    return std::async(std::launch::async, [this, request_count] {
      tcp::socket socket = acceptor.accept();
      for (int index = 0; index < request_count; ++index) {
        std::string request;
        asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
        asio::write(socket, asio::buffer(kResponse));
      }
    });
  }

  const Endpoint endpoint = test::allocate_loopback_endpoint();
  const Url url = *parse_url("http://" + to_string(endpoint));
  asio::io_context context;
  tcp::acceptor acceptor{context, to_asio_endpoint<tcp>(endpoint)};
};

TEST_F(HttpClientTest, ReusesConnectionAndReplacesClosedOne) {
  BlockingHttpClient client(url);
  for (const int request_count : {3, 1}) {
    const std::future<void> server = serve_connection(request_count);
    for (int index = 0; index < request_count; ++index) {
      const HttpResponse response = client.send_request({.timeout = 30s}).value();
      EXPECT_EQ(response.status, 307U);
      EXPECT_EQ(response.headers.at("location"), "/next");
      EXPECT_EQ(response.body, "ok");
    }
  }
}

TEST_F(HttpClientTest, FollowsAChangedAddressAndKeepsItWhileLookupsFail) {
  static const std::string kAddress = to_string(endpoint.address);
  BlockingHttpClient client(*parse_url(fmt::format("http://member.test:{}", endpoint.port)));
  EXPECT_THAT(client.send_request({}).error(), HasSubstr("Host not found"));
  resolved_address = "127.255.255.254";
  EXPECT_THAT(client.send_request({}).error(), HasSubstr("Connection refused"));

  resolved_address = kAddress.c_str();
  const std::future<void> first_server = serve_connection(1);
  while (!client.send_request({.timeout = 30s})) {
  }
  first_server.wait();

  resolved_address = "";
  for (int count = 0; count < 3; ++count) {
    const std::future<void> server = serve_connection(1);
    EXPECT_TRUE(client.send_request({.timeout = 30s}));
  }
}

TEST_F(HttpClientTest, RefusesOversizedResponse) {
  const std::future<void> server = serve_connection(1);
  const auto response = BlockingHttpClient(url, {.max_response_size = 1}).send_request({});
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error(), HasSubstr("body limit"));
}

TEST_F(HttpClientTest, ReportsTimeoutLineBreakAndRefusedConnection) {
  BlockingHttpClient client(url);
  EXPECT_THAT(client.send_request({.timeout = 20ms}).error(), HasSubstr("timeout after 20 ms"));
  EXPECT_THAT(client.send_request({.headers = {{"Authorization", "a\r\nb: c"}}}).error(), HasSubstr("line break"));
  acceptor.close();
  EXPECT_EQ(client.send_request({}).error(), url.get_origin() + ": Connection refused");
}

TEST_F(HttpClientTest, FailsAtOnceBeyondWaitingLimit) {
  EventLoop loop;
  HttpClient client(loop, url, {.max_connection_count = 1, .max_waiting_count = 1});
  std::vector<std::string> errors;
  for (int index = 0; index < 3; ++index) {
    client.send_request({.timeout = 1h}, [&](const Result<HttpResponse>& result) { errors.push_back(result.error()); });
  }
  ASSERT_TRUE(test::run_until(loop, [&] { return !errors.empty(); }));
  EXPECT_THAT(errors, testing::ElementsAre(HasSubstr("max_waiting_count 1")));
}

TEST_F(HttpClientTest, StartsNoFurtherHandshakeWithASilentServer) {
  EventLoop loop;
  HttpClient client(loop, *parse_url("https://" + to_string(endpoint)), {.max_handshake_count = 1});
  client.send_request({.timeout = 30s}, [](const Result<HttpResponse>&) {});
  const tcp::socket socket = acceptor.accept();
  while (socket.available() == 0) loop.run_ready_handlers(10ms);
  std::string error;
  client.send_request({.timeout = 1s}, [&](const Result<HttpResponse>& response) { error = response.error(); });
  while (error.empty()) loop.run_ready_handlers(10ms);
  EXPECT_THAT(error, HasSubstr("TLS handshakes are unanswered"));
}

TEST(ParseUrl, AcceptsOnlyHttpAndHttps) {
  EXPECT_EQ(parse_url("https://relay.example/v3?a=b").value(), (Url{true, "relay.example", 443, "/v3?a=b"}));
  EXPECT_EQ(parse_url("HTTP://192.0.2.1:2379").value(), (Url{false, "192.0.2.1", 2379, ""}));
  for (const char* text : {"", "192.0.2.1:2379", "ftp://host", "http://", "http://host:70000", "http://user@host"}) {
    EXPECT_FALSE(parse_url(text)) << text;
  }
}

TEST_F(HttpClientTest, DestructorDoesNotWaitForALookup) {
  {
    BlockingHttpClient client(*parse_url(fmt::format("http://{}", kSlowHostName)));
    EXPECT_FALSE(client.send_request({.timeout = 100ms}));
  }
  EXPECT_FALSE(has_slow_lookup_ended);
}

}  // namespace
}  // namespace pomona::net
