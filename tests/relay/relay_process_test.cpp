// Runs `pomona relay` as an operator would, on a segment or veth, without engines.
#include <gmock/gmock.h>
#include <sys/ptrace.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/json.hpp>

#include "common/keyed_hash.hpp"
#include "config/reader.hpp"
#include "lab/process/child_process.hpp"
#include "lab/segment/segment.hpp"
#include "net/asio_address.hpp"
#include "net/http_client.hpp"
#include "net/logging.hpp"
#include "net/message_transport.hpp"
#include "proto/engine.pb.h"
#include "proto/heartbeat.pb.h"
#include "proto/replication.pb.h"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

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

  virtual std::string format_port_keys(int id) {
    return fmt::format("type = 'segment', segment = '{}', mac_address = '02:00:00:00:00:1{}'",
                       to_string(segment.get_endpoint()), id);
  }

  std::filesystem::path write_config(int id, int relay_count, int worker_count = 2) {
    const RelayProcess& relay = relays.at(id);
    std::string text = fmt::format(
        "id = {0}\nsecret_file = 'secret'\nlisten = {{heartbeat = '{1}', replication = '{2}', engines = '{3}'}}\n"
        "api = {{listen = '{4}', token_file = 'token'}}\nstate_directory = '{5}'\n"
        "port = {{{6}}}\nmedia = {{address = '198.18.0.1{0}/15', workers = {7}, adopt_mac = {8}}}\n"
        "virtual_endpoints = {{first_address = '198.18.1.1', address_count = 1}}\n"
        "[[groups]]\nid = 0\nsbc_prefixes = ['198.19.0.0/16']\naddress = '198.18.1.1'\n",
        id, relay.heartbeat, relay.replication, relay.engines, relay.api, state_directory.get_path().string(),
        format_port_keys(id), worker_count, adopts_mac);
    for (int peer = 0; peer < relay_count; ++peer) {
      if (peer == id) continue;
      text += fmt::format(
          "[[peers]]\nid = {0}\nmedia_address = '198.18.0.1{0}'\nheartbeat = '{1}'\nreplication = '{2}'\n"
          "api_url = 'http://{3}'\n",
          peer, relays[peer].heartbeat, relays[peer].replication, relays[peer].api);
    }
    if (relay_count == 2) text += fmt::format("[[witnesses]]\nid = 0\naddress = '{}'\n", witness_endpoint);
    return directory.write_file(fmt::format("{}.toml", id), text);
  }

  // Two relays get a witness, so that one of them can fail.
  void start_relay(int id, int relay_count) {
    if (relay_count == 2 && !witness_process) {
      const std::filesystem::path path = directory.write_file(
          "witness.toml", fmt::format("secret_file = 'secret'\nstate_directory = '{}'\nwitness.listen = '{}'\n",
                                      state_directory.get_path().string(), witness_endpoint));
      witness_process.emplace(std::vector<std::string>{POMONA_PROGRAM, "witness", "--config", path},
                              directory.get_path() / "witness.log");
    }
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
  // On tmpfs, so that other tests' writes do not delay votes.
  const test::TemporaryDirectory state_directory{"/dev/shm"};
  const std::string notify_path = directory.get_path() / "notify";
  std::string token = "token-0123456789abcdef";
  bool adopts_mac = false;
  net::EventLoop loop;
  lab::Segment segment{{.endpoint = test::allocate_loopback_endpoint()}};
  std::array<RelayProcess, 3> relays;
  const std::string witness_endpoint = to_string(test::allocate_loopback_endpoint());
  std::optional<lab::ChildProcess> witness_process;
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

TEST_F(RelayProcessTest, SighupAddsAWitnessThatRunsInAnAgent) {
  start_group(1);
  const Endpoint witness = test::allocate_loopback_endpoint();
  const std::filesystem::path agent_config = directory.write_file(
      "agent.toml", fmt::format("name = 'engine'\ncapacity = 1\nsecret_file = 'secret'\nkernel_forwarding = false\n"
                                "media_address = '{0}'\nlocal_address = '{0}'\nrtpengine.ng = '{1}'\n"
                                "groups = [{{id = 0, relays = '{2}'}}]\nwitness.listen = '{3}'\n",
                                to_string(witness.address), to_string(test::allocate_loopback_endpoint()),
                                relays[0].engines, to_string(witness)));
  const lab::ChildProcess agent({POMONA_PROGRAM, "agent", "--config", agent_config},
                                directory.get_path() / "agent.log");
  std::ofstream(write_config(0, 1), std::ios::app)
      << "[[witnesses]]\nid = 4\naddress = '" << to_string(witness) << "'\n";
  relays[0].process->send_signal(SIGHUP);
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(send_request(0, "GET", "/metrics").body, HasSubstr(R"(voter="witness-4",state="voting"} 1)"));
  }));
}

TEST_F(RelayProcessTest, SighupAppliesGroupPrefixesOnlyFromReloadableFile) {
  start_group(1);
  const auto reload_and_create_call = [&](int worker_count, const std::string& expected_log) {
    std::ofstream(write_config(0, 1, worker_count), std::ios::app)
        << "[[groups]]\nid = 7\nsbc_prefixes = '198.18.7.0/24'\naddress = '198.18.2.1'\n";
    relays[0].process->send_signal(SIGHUP);
    EXPECT_TRUE(wait_for_log(0, expected_log));
    return send_request(0, "PUT", "/v1/calls/a",
                        R"({"legs": [{"remote": "198.18.7.1:4000", "codec": "PCMU"}, )"
                        R"({"remote": "198.18.7.1:4002", "codec": "PCMU"}], "service": {"type": "bridge"}})")
        .body;
  };
  EXPECT_THAT(reload_and_create_call(3, "event=reload_failed .*media needs a restart"),
              HasSubstr("belongs to no group"));
  EXPECT_THAT(reload_and_create_call(2, "event=reloaded"), HasSubstr("its home group 7 does not answer"));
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
  EXPECT_TRUE(wait_for_log(0, "event=invalid_heartbeat .*version is 99, expected 2"));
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
                         "event=invalid_message .*protocol_version is 99, expected 2"));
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

// A base class, so that the namespace exists before RelayProcessTest starts its segment.
struct RelayNetwork {
  RelayNetwork() {
    if (bridge.is_available()) bridge.run_command("ip link set lo up");
  }

  test::BridgeNamespace bridge;
};

class XdpRelayProcessTest : protected RelayNetwork, public RelayProcessTest {
 protected:
  void SetUp() override {
    if (!bridge.is_available()) GTEST_SKIP() << "XDP and network namespaces need root";
    RelayProcessTest::SetUp();
    for (int id = 0; id < 3; ++id) bridge.add_interface(fmt::format("media{}", id));
  }

  std::string format_port_keys(int id) override {
    return fmt::format("type = 'xdp', interface = 'media{}', receive_buffer_mib = 1", id);
  }

  bool is_running(int id) { return !relays.at(id).process->poll_exit_code(); }

  // Restarts each relay when it exits, as systemd does, until all have been restarted. Returns the id of the active.
  int restart_exited_relays(int relay_count) {
    std::vector<int> restart_counts(relay_count);
    EXPECT_TRUE(wait_until([&] {
      for (int id = 0; id < relay_count; ++id) {
        if (is_running(id)) continue;
        ++restart_counts[id];
        start_relay(id, relay_count);
      }
      return std::ranges::count(restart_counts, 0) == 0;
    }));
    EXPECT_THAT(restart_counts, testing::Each(1));
    return wait_for_active(relay_count - 1);
  }

  void expect_no_table_loss() {
    for (int id = 0; id < 3; ++id) EXPECT_THAT(read_log(id), testing::Not(HasSubstr("may_lack_changes=true")));
  }
};

// veth has no MAC filter, so a further address makes it promiscuous.
TEST_F(XdpRelayProcessTest, InterfaceAdmitsTheVirtualMacOnlyWhileARelayUsesIt) {
  const auto has_promiscuity = [](int id, int count) {
    return std::system(fmt::format("ip -details link show media{} | grep -q 'promiscuity {}'", id, count).c_str()) == 0;
  };
  start_relay(0, 2);
  adopts_mac = true;
  start_relay(1, 2);
  wait_for_active(1);
  EXPECT_TRUE(has_promiscuity(0, 0));
  // Once on request, and once because veth has no filter for the test MAC.
  EXPECT_TRUE(has_promiscuity(1, 2));
  EXPECT_TRUE(wait_for_log(1, "event=second_mac_accepted"));
  relays[1].process.reset();
  EXPECT_TRUE(has_promiscuity(1, 0));
}

TEST_F(XdpRelayProcessTest, GroupKeepsItsTableWhenAllMacsChangeAtOnce) {
  start_group(3);
  bridge.run_command("for id in 0 1 2; do ip link set media$id address 02:00:00:00:00:9$id; done");
  restart_exited_relays(3);
  expect_no_table_loss();
}

TEST_F(XdpRelayProcessTest, GroupKeepsItsTableWhenAllInterfacesAreRecreatedAtOnce) {
  start_group(2);
  bridge.run_command("ip link delete media0 && ip link delete media1");
  for (const char* name : {"media0", "media1"}) bridge.add_interface(name, 2);
  restart_exited_relays(2);
  expect_no_table_loss();
}

TEST_F(XdpRelayProcessTest, ActiveWithChangedMacAndNoPeerExitsAndItsTableSurvives) {
  relays[1 - start_group(2)].process.reset();
  const int active = wait_for_active(0);
  bridge.run_command(fmt::format("ip link set media{} address 02:00:00:00:00:99", active));
  ASSERT_TRUE(wait_for_log(active, "event=interface_changed"));
  // Nothing answers on its media link, so waiting for a standby would only prolong the outage.
  ASSERT_TRUE(wait_until([&] { return !is_running(active); }));
  EXPECT_EQ(relays[active].process->wait_for_exit(), 1);
  start_relay(1 - active, 2);
  EXPECT_EQ(wait_for_active(0), 1 - active);
  EXPECT_THAT(read_log(1 - active), HasSubstr("voter=witness-0 may_lack_changes=false"));
  expect_no_table_loss();
}

TEST_F(XdpRelayProcessTest, SigtermEndsTheWaitForAStandby) {
  start_group(1);
  bridge.run_command("ip link set media0 address 02:00:00:00:00:99");
  ASSERT_TRUE(wait_for_log(0, "event=interface_changed"));
  relays[0].process->send_signal(SIGTERM);
  EXPECT_EQ(relays[0].process->wait_for_exit(), 0);
}

TEST_F(XdpRelayProcessTest, StandbyExitsOnlyWhenItsRecreatedInterfaceIsUsable) {
  const int standby = 1 - start_group(2);
  const std::string name = fmt::format("media{}", standby);
  bridge.run_command("ip link delete " + name);
  ASSERT_TRUE(wait_for_log(standby, "event=interface_unusable .*No such device"));
  bridge.run_command("ip tuntap add mode tun " + name);
  ASSERT_TRUE(wait_for_log(standby, "event=interface_unusable .*not an Ethernet device"));
  EXPECT_TRUE(is_running(standby));
  EXPECT_THAT(read_log(standby), testing::Not(HasSubstr("event=interface_changed")));
  bridge.run_command("ip link delete " + name);
  bridge.add_interface(name, 2);
  ASSERT_TRUE(wait_until([&] { return !is_running(standby); }));
  start_relay(standby, 2);
  wait_for_active(1);
  expect_no_table_loss();
}

}  // namespace
}  // namespace pomona::relay
