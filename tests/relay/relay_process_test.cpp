// Runs `pomona relay` as an operator would, on real etcd and a segment, without engines.
#include <gmock/gmock.h>
#include <sys/ptrace.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/json.hpp>

#include "common/keyed_hash.hpp"
#include "config/reader.hpp"
#include "lab/segment/segment.hpp"
#include "net/asio_address.hpp"
#include "net/http_client.hpp"
#include "net/logging.hpp"
#include "net/message_transport.hpp"
#include "proto/engine.pb.h"
#include "proto/heartbeat.pb.h"
#include "proto/replication.pb.h"
#include "tests/support/etcd_cluster.hpp"

namespace pomona::relay {
namespace {

using testing::HasSubstr;

constexpr const char* kSecret = "secret-0123456789abcdef";
constexpr std::uint32_t kUnsupportedVersion = 99;

struct RelayProcess {
  std::string heartbeat = to_string(test::allocate_loopback_endpoint());
  std::string replication = to_string(test::allocate_loopback_endpoint());
  std::string engines = to_string(test::allocate_loopback_endpoint());
  std::string api = to_string(test::allocate_loopback_endpoint());
  std::optional<lab::ChildProcess> process;
};

class RelayProcessTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::warn); }

  void SetUp() override {
    directory.write_file("secret", kSecret);
    directory.write_file("token", token);
  }

  void TearDown() override {
    for (int id = 0; HasFailure() && id < 3; ++id) fmt::print("relay-{}:\n{}", id, read_log(id));
  }

  std::filesystem::path write_config(int id, int relay_count, int worker_count = 2) {
    const RelayProcess& relay = relays.at(id);
    std::string text = fmt::format(
        "id = {0}\nsecret_file = 'secret'\nlisten = {{heartbeat = '{1}', replication = '{2}', engines = '{3}'}}\n"
        "api = {{listen = '{4}', token_file = 'token'}}\netcd.endpoints = ['{5}']\n"
        "port = {{type = 'segment', segment = '{6}', mac_address = '02:00:00:00:00:1{0}'}}\n"
        "media = {{address = '198.18.0.1{0}/15', workers = {7}}}\n"
        "virtual_endpoints = {{first_address = '198.18.1.1', address_count = 1}}\n"
        "[[groups]]\nid = 0\nsbc_prefixes = ['198.19.0.0/16']\n",
        id, relay.heartbeat, relay.replication, relay.engines, relay.api, etcd.get_client_urls()[0],
        to_string(segment.get_endpoint()), worker_count);
    for (int peer = 0; peer < relay_count; ++peer) {
      if (peer == id) continue;
      text += fmt::format(
          "[[peers]]\nid = {0}\nmedia_address = '198.18.0.1{0}'\nheartbeat = '{1}'\nreplication = '{2}'\n"
          "api_url = 'http://{3}'\n",
          peer, relays[peer].heartbeat, relays[peer].replication, relays[peer].api);
    }
    return directory.write_file(fmt::format("{}.toml", id), text);
  }

  void start_relay(int id, int relay_count) {
    const std::vector<std::string> arguments{"env",      "NOTIFY_SOCKET=" + notify_path, POMONA_PROGRAM, "relay",
                                             "--config", write_config(id, relay_count)};
    relays.at(id).process.emplace(arguments, directory.get_path() / fmt::format("{}.log", id));
  }

  // Returns the id of the active.
  int start_group(int relay_count) {
    for (int id = 0; id < relay_count; ++id) start_relay(id, relay_count);
    return wait_for_active(relay_count - 1);
  }

  // Returns the id of the active once it serves and lists `standby_count` standbys.
  int wait_for_active(std::size_t standby_count) {
    int id = 0;
    const bool is_found = wait_until([&] {
      id = (id + 1) % 3;
      return is_serving(id) && get_status(id).at("standbys").as_array().size() == standby_count;
    });
    if (!is_found) throw std::runtime_error(fmt::format("no active with {} standbys", standby_count));
    return id;
  }

  net::HttpResponse send_request(int id, std::string method, std::string target, std::string body = "") {
    net::BlockingHttpClient client(*net::parse_url("http://" + relays.at(id).api));
    return client
        .send_request({std::move(method), std::move(target), {{"Authorization", "Bearer " + token}}, std::move(body)})
        .value_or(net::HttpResponse{});
  }

  boost::json::value get_status(int id) { return boost::json::parse(send_request(id, "GET", "/v1/status").body); }

  bool is_serving(int id) {
    return testing::Value(send_request(id, "GET", "/metrics").body, HasSubstr("pomona_serving{group=\"0\"} 1"));
  }

  std::string read_log(int id) {
    return config::load_file(directory.get_path() / fmt::format("{}.log", id)).value_or("");
  }
  bool wait_until(const std::function<bool()>& condition) { return test::run_until(loop, condition, 20s); }

  bool wait_for_log(int id, const std::string& pattern) {
    return wait_until([&] { return testing::Value(read_log(id), testing::ContainsRegex(pattern)); });
  }

  // Sends relay 0 a heartbeat of kUnsupportedVersion.
  void send_heartbeat(const std::string& secret) {
    using boost::asio::ip::udp;
    proto::Heartbeat heartbeat;
    heartbeat.set_version(kUnsupportedVersion);
    const std::string body = heartbeat.SerializeAsString();
    const auto tag = boost::endian::native_to_little(KeyedHash(secret, "heartbeat").compute_tag(to_bytes(body)));
    udp::socket(loop.get_context(), udp::v4())
        .send_to(std::array{boost::asio::buffer(body), boost::asio::buffer(&tag, sizeof(tag))},
                 net::to_asio_endpoint<udp>(*parse_endpoint(relays[0].heartbeat)));
  }

  // Offers `message` on a connection to `endpoint` of relay 0. Returns whether the relay logs `expected_log`, and
  // closes the connection if it had accepted it.
  bool is_refused(const std::string& endpoint, const net::TransportOptions& options, const std::string& message,
                  const std::string& expected_log) {
    bool is_open = false;
    std::optional<net::MessageTransport> transport;
    transport.emplace(loop, options,
                      net::TransportHandlers{.handle_open =
                                                 [&](net::ConnectionId connection, auto) {
                                                   is_open = true;
                                                   transport->send_message(connection, to_bytes(message));
                                                 },
                                             .handle_message = [](auto, auto) {},
                                             .handle_close = [&](auto, auto) { is_open = false; }});
    transport->add_dialer({}, *parse_endpoint(endpoint));
    return wait_for_log(0, expected_log) && wait_until([&] { return !is_open; });
  }

  pid_t find_thread(int id, const std::string& name) {
    const std::string tasks = fmt::format("/proc/{}/task", relays.at(id).process->get_pid());
    for (const std::filesystem::path& task : std::filesystem::directory_iterator(tasks)) {
      if (config::load_file(task / "comm") == name + "\n") return std::stoi(task.filename());
    }
    throw std::runtime_error("no thread named " + name);
  }

  const test::TemporaryDirectory directory;
  const std::string notify_path = directory.get_path() / "notify";
  std::string token = "token-0123456789abcdef";
  net::EventLoop loop;
  test::EtcdCluster etcd{1};
  lab::Segment segment{{.endpoint = test::allocate_loopback_endpoint()}};
  std::array<RelayProcess, 3> relays;
};

TEST_F(RelayProcessTest, SigtermHandsOverBeforeExit) {
  const int active = start_group(3);
  relays[active].process->send_signal(SIGTERM);
  EXPECT_EQ(relays[active].process->wait_for_exit(), 0);
  EXPECT_THAT(read_log(active), testing::Not(HasSubstr("handover_timeout")));
  EXPECT_TRUE(
      wait_for_log(wait_for_active(1), "event=takeover epoch=[0-9]+ cause=\"switchover\" call_count=0 duration_ms="));
}

TEST_F(RelayProcessTest, DescriptorTableHasCapacityForTheConnectionsOfATakeover) {
  const pid_t pid = relays[start_group(2)].process->get_pid();
  EXPECT_THAT(config::load_file(fmt::format("/proc/{}/status", pid)).value(),
              testing::ContainsRegex("FDSize:\t[0-9]{4,}"));
}

TEST_F(RelayProcessTest, SwitchoverRequestReportsEachOutcome) {
  const int active = start_group(2);
  EXPECT_EQ(send_request(1 - active, "POST", "/v1/switchover").status, 307U);
  EXPECT_EQ(send_request(active, "POST", "/v1/switchover").status / 100, 2U);
  EXPECT_EQ(wait_for_active(1), 1 - active);
  relays[active].process.reset();
  EXPECT_EQ(send_request(wait_for_active(0), "POST", "/v1/switchover").status, 503U);
}

TEST_F(RelayProcessTest, HungThreadCausesTakeoverAndRelayRejoins) {
  start_group(2);
  for (const char* thread_name : {"control", "worker-1", "heartbeat"}) {
    const int active = wait_for_active(1);
    const pid_t thread = find_thread(active, thread_name);
    if (ptrace(PTRACE_SEIZE, thread, 0, 0) != 0) GTEST_SKIP() << "ptrace is not permitted";
    ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    waitpid(thread, nullptr, __WALL);
    const TimePoint start_time = Clock::now();
    EXPECT_TRUE(wait_until([&] { return is_serving(1 - active); })) << thread_name;
    fmt::print("hung {} thread: takeover after {:.0f} ms\n", thread_name, to_milliseconds(Clock::now() - start_time));
    ptrace(PTRACE_DETACH, thread, 0, 0);
    ASSERT_TRUE(wait_until([&] { return get_status(active).at("role") == "standby" && !is_serving(active); }));
  }
}

TEST_F(RelayProcessTest, SighupAddsPeerAndReplacesToken) {
  start_group(2);
  directory.write_file("token", token = "token-fedcba9876543210");
  EXPECT_EQ(send_request(0, "GET", "/v1/status").status, 401U);
  for (const int id : {0, 1}) {
    write_config(id, 3);
    relays[id].process->send_signal(SIGHUP);
    ASSERT_TRUE(wait_for_log(id, "event=reloaded"));
  }
  start_relay(2, 3);
  const int active = wait_for_active(2);
  token = "token-0123456789abcdef";
  EXPECT_EQ(send_request(active, "GET", "/v1/status").status, 401U);
}

TEST_F(RelayProcessTest, SighupAppliesGroupPrefixesOnlyFromReloadableFile) {
  start_group(1);
  const auto reload_and_create_call = [&](int worker_count, const std::string& expected_log) {
    std::ofstream(write_config(0, 1, worker_count), std::ios::app)
        << "[[groups]]\nid = 7\nsbc_prefixes = '198.19.7.0/24'\n";
    relays[0].process->send_signal(SIGHUP);
    EXPECT_TRUE(wait_for_log(0, expected_log));
    return send_request(0, "PUT", "/v1/calls/a",
                        R"({"legs": [{"remote": "198.19.7.1:4000", "codec": "PCMU"}], "service": {"type": "echo"}})")
        .body;
  };
  EXPECT_THAT(reload_and_create_call(3, "event=reload_failed .*media needs a restart"), HasSubstr("no_standby"));
  EXPECT_THAT(reload_and_create_call(2, "event=reloaded"), HasSubstr("wrong_group"));
}

TEST_F(RelayProcessTest, RefusesPeerAndEngineWithWrongSecret) {
  const std::string secret = "another-secret-0123456789";
  start_group(1);
  send_heartbeat(secret);
  EXPECT_TRUE(wait_for_log(0, "event=invalid_heartbeat .*does not match the cluster secret"));
  for (const auto& [purpose, endpoint] :
       {std::pair{"replication", relays[0].replication}, {"engine", relays[0].engines}}) {
    EXPECT_TRUE(is_refused(
        endpoint, {secret, purpose}, "",
        fmt::format("event=connection_refused protocol={} remote=[0-9.:]+ reason=\"TLS: the cluster secrets differ",
                    purpose)));
  }
}

TEST_F(RelayProcessTest, RefusesPeerWithUnsupportedVersion) {
  start_group(1);
  send_heartbeat(kSecret);
  EXPECT_TRUE(wait_for_log(0, "event=invalid_heartbeat .*version is 99, expected 1"));
  proto::ReplicationMessage message;
  message.set_version(kUnsupportedVersion);
  EXPECT_TRUE(is_refused(relays[0].replication, {kSecret, "replication"}, message.SerializeAsString(),
                         "event=invalid_message .*has version 99"));
}

TEST_F(RelayProcessTest, RefusesEngineWithUnsupportedVersion) {
  start_group(1);
  proto::EngineMessage message;
  message.mutable_registration()->set_protocol_version(kUnsupportedVersion);
  EXPECT_TRUE(is_refused(relays[0].engines, {kSecret, "engine"}, message.SerializeAsString(),
                         "event=invalid_message .*protocol_version is 99, expected 1"));
  EXPECT_TRUE(get_status(0).at("engines").as_array().empty());
}

TEST_F(RelayProcessTest, NotifiesServiceManager) {
  boost::asio::io_context context;
  boost::asio::local::datagram_protocol::socket socket(context, {notify_path});
  start_relay(0, 1);
  for (const char* expected : {"READY=1", "WATCHDOG=1"}) {
    ASSERT_TRUE(wait_until([&] { return socket.available() > 0; }));
    std::string message(socket.available(), '\0');
    socket.receive(boost::asio::buffer(message));
    EXPECT_EQ(message, expected);
    EXPECT_EQ(send_request(0, "GET", "/v1/status").status, 200U);
  }
}

}  // namespace
}  // namespace pomona::relay
