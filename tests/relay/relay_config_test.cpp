#include "relay/relay_config.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/cpus.hpp"
#include "lab/process/child_process.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::relay {
namespace {

using testing::HasSubstr;

class RelayConfigTest : public testing::Test {
 protected:
  RelayConfigTest() {
    directory.write_file("cluster.secret", "secret-0123456789abcdef\n");
    directory.write_file("api.token", "token-0123456789abcdef\r\n");
    directory.write_file("two.tokens", "token-0123456789abcdef\ntoken-fedcba9876543210\n");
    const std::filesystem::path& path = directory.get_path();
    lab::ChildProcess openssl({"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=test", "-out",
                               path / "host.crt", "-keyout", path / "host.key"},
                              path / "openssl.log");
    EXPECT_EQ(openssl.wait_for_exit(), 0);
  }

  // Parses the packaged example with `original` replaced.
  Result<RelayConfig> parse_example(const std::string& original = "", const std::string& replacement = "") {
    const std::string text = config::load_file("packaging/examples/relay.toml").value();
    EXPECT_THAT(text, HasSubstr(original));
    return parse_relay_config(absl::StrReplaceAll(text, {{original, replacement}}),
                              directory.get_path() / "relay.toml");
  }

  const test::TemporaryDirectory directory;
};

TEST_F(RelayConfigTest, ReadsPackagedExample) {
  const RelayConfig config = parse_example().value();
  EXPECT_EQ(config.failover.voters.at(1).replication, *parse_endpoint("192.0.2.12:7401"));
  EXPECT_EQ(config.failover.voters.at(3),
            (failover::VoterAddress{failover::make_witness_id(1), *parse_endpoint("192.0.2.31:7300"),
                                    *parse_endpoint("198.51.100.31:7300")}));
  EXPECT_EQ(config.dataplane.media_address, parse_ipv4_address("198.51.100.10"));
  EXPECT_EQ(config.dataplane.on_link_prefix, parse_ipv4_prefix("198.51.100.0/24"));
  EXPECT_EQ(config.control.virtual_endpoints, VirtualEndpointSpace{*parse_ipv4_address("198.51.100.64")});
  EXPECT_EQ(config.api.token, "token-0123456789abcdef");
  EXPECT_EQ(config.api.relays.front().api_url, "https://192.0.2.10:8400");
  EXPECT_TRUE(config.dataplane.emits_udp_checksums);
  EXPECT_TRUE(config.dataplane.control_sources.empty());
  EXPECT_TRUE(config.dataplane.uses_virtual_mac);
  EXPECT_THAT(config.warnings, testing::IsEmpty());
}

TEST_F(RelayConfigTest, EtcdTableIsIgnoredWithAWarningAndCanGoInAReload) {
  const RelayConfig config =
      parse_example("[port]", "[etcd]\nendpoints = ['https://192.0.2.10:2379']\nca_file = 'absent.pem'\n[port]")
          .value();
  EXPECT_THAT(config.warnings, testing::ElementsAre(HasSubstr("etcd: ignored")));
  EXPECT_TRUE(check_reloadable(config, parse_example().value()));
}

TEST_F(RelayConfigTest, SbcLimitsAreCheckedAndReloadable) {
  const std::string entry = "[[sbc_limits]]\nname = 'dialler'\nprefixes = ['203.0.113.0/28']\n";
  const RelayConfig config = parse_example("[port]", entry + "max_calls = 5\nmax_setups_per_s = 2\n[port]").value();
  EXPECT_THAT(config.control.sbc_limits,
              testing::ElementsAre(control::SbcLimit{"dialler", {*parse_ipv4_prefix("203.0.113.0/28")}, 5, 2}));
  EXPECT_TRUE(check_reloadable(parse_example().value(), config));
  const std::string error =
      parse_example("[port]", entry + entry + "max_calls = -1\n[[sbc_limits]]\nname = ''\n[port]").error();
  for (const char* text : {"sbc_limits[1].name: \"dialler\" is listed twice", "sbc_limits[1].prefixes: 203.0.113.0/28",
                           "sbc_limits[1].max_calls:", "sbc_limits[2].name:", "sbc_limits[2].prefixes:"}) {
    EXPECT_THAT(error, HasSubstr(text));
  }
}

TEST_F(RelayConfigTest, RecordsAreInTheStateDirectoryUnlessMovedOrTurnedOff) {
  const auto parse_records = [&](const std::string& keys) {
    const std::string text = config::load_file("packaging/examples/relay.toml").value();
    return parse_relay_config(
        "state_directory = '.'\n" + absl::StrReplaceAll(text, {{"[records]", "[records]\n" + keys + "\n#"}}),
        directory.get_path() / "relay.toml");
  };
  EXPECT_EQ(parse_records("").value().records.directory.lexically_normal(), directory.get_path() / "records");
  EXPECT_EQ(parse_records("directory = '/calls'").value().records.directory, "/calls");
  EXPECT_EQ(parse_records("max_size_mib = 5000").value().records.max_size, std::uint64_t{5000} << 20);
  EXPECT_EQ(parse_records("max_size_mib = 0").value().records.directory, "");
  EXPECT_THAT(parse_records("max_size_mib = -1").error(), HasSubstr("records.max_size_mib"));
}

TEST_F(RelayConfigTest, MisspelledPortTypeIsTheOnlyError) {
  EXPECT_THAT(parse_example("\"xdp\"", "'af_xdp'").error(), testing::MatchesRegex("[^\n]*port.type: [^\n]*af_xdp\""));
}

TEST_F(RelayConfigTest, WorkerCountFollowsTheCoresOrTheirList) {
  EXPECT_EQ(parse_example("# workers = 1", "worker_cpus = [2, 3, 5]").value().port.queue_count, 3U);
  const std::size_t worker_count = parse_example("# workers = 1", "").value().port.queue_count;
  EXPECT_EQ(worker_count > 1, count_cores() >= 8);
}

TEST_F(RelayConfigTest, DirectCallsAreOnUnlessTurnedOff) {
  EXPECT_TRUE(parse_example().value().control.allows_direct_calls);
  EXPECT_FALSE(parse_example("[port]", "[calls]\ndirect = false\n[port]").value().control.allows_direct_calls);
}

TEST_F(RelayConfigTest, NamesKeyAndValueOfInconsistency) {
  const std::vector<std::array<std::string, 3>> cases{
      {"id = 2", "id = 0", "peers[1].id: 0 is the id of this relay or of another peer"},
      {"198.51.100.12", "198.51.100.11", "peers[1].media_address: 198.51.100.11 belongs to another relay"},
      {"198.51.100.10/24", "198.51.100.70/24", "media.address: 198.51.100.70 is one of the virtual IPs"},
      {"198.51.100.10/24", "198.51.100.10", "media.address: expected ADDRESS/LENGTH"},
      {"128/26\"", "128/26\", '198.51.100.130/26'", "sbc_prefixes: 198.51.100.128/26 is listed twice"},
      {"128/26\"]", "128/26\"]\naddress = '192.0.2.1'", "address: expected 198.51.100.64, which is virtual_endpoints"},
      {"[[groups]]", "[[groups]]\nid = 9\nsbc_prefixes = []\naddress = '192.0.2.1'\n[[groups]]",
       "groups[1].address: missing; with several groups"},
      {"[[groups]]", "[[groups]]\nid = 9\nsbc_prefixes = []\n[[groups]]", "groups[0].address: missing"},
      {"[[groups]]", "[[groups]]\nid = 9\nsbc_prefixes = []\naddress = '198.51.100.65'\n[[groups]]",
       "groups[0].address: 198.51.100.65 is one of the virtual IPs"},
      {"# workers = 1", "gateway = '192.0.2.1'", "media.gateway: 192.0.2.1 is outside 198.51.100.0/24"},
      {"# workers = 1", "workers = 1\nworker_cpus = [2, 3]",
       "media.worker_cpus: has 2 entries, but media.workers is 1"},
      {"# workers = 1", "workers = 2\nworker_cpus = [3, 3]", "media.worker_cpus: 3 is listed twice"},
      {"# first_port = 16384", "first_port = 10000", "first_port: expected a multiple of 128, got 10000"},
      {"# port_count = 49152", "port_count = 49280", "port_count: expected an integer from 128 to 49152"},
      {"# port = 2223", "port = 22222", "ng.port: 22222 is a tunnel port or a virtual endpoint's port"},
      {"id = 1\naddress", "id = 0\naddress", "witnesses[1].id: 0 is the id of another witness"},
      {"192.0.2.31:7300", "192.0.2.30:7300", "witnesses[1].address: 192.0.2.30:7300 belongs to another voter"},
      {"100.31:7300", "100.30:7300", "witnesses[1].media_address: 198.51.100.30:7300 belongs to another voter"},
      {"# log_level", "runtime_directory = '/absent' #", "runtime_directory: \"/absent\" is not a directory"},
      {"# log_level", "state_directory = '/absent' #", "state_directory: \"/absent\" is not a directory"},
      {"\"host.crt\"", "'absent.pem'", "api.certificate_file: cannot load"},
      {"# lease_ms = 14", "lease_ms = 5", "timers.lease_ms: expected a number from 12 to"},
      {"group = 0", "group = 1", "groups: expected an entry with id = 1"},
      {"\"api.token\"", "'two.tokens'", "api.token_file: expected one token"},
      {"token_file = \"api.token\"", "", "api.token_file: missing"},
      {"192.0.2.10:8400", "0.0.0.0:8400", "api.url: missing"},
  };
  for (const auto& [original, replacement, expected] : cases) {
    const Result<RelayConfig> config = parse_example(original, replacement);
    ASSERT_FALSE(config) << expected;
    EXPECT_THAT(config.error(), HasSubstr(expected));
  }
}

TEST_F(RelayConfigTest, TokenLeavesTheHostUnencryptedOnlyOnRequest) {
  const auto parse_api_table = [&](std::string_view keys) {
    const std::string text = config::load_file("packaging/examples/relay.toml").value();
    const std::size_t start = text.find("[api]");
    return parse_example(text.substr(start, text.find("[ng]") - start),
                         fmt::format("[api]\ntoken_file = 'api.token'\n{}\n", keys));
  };
  for (const std::string keys : {"listen = '192.0.2.10:8400'", "listen = '0.0.0.0:8400'\nurl = 'https://relay'"}) {
    EXPECT_THAT(parse_api_table(keys).error(), testing::ContainsRegex("api.listen: .* or allow_plain_http = true$"));
    EXPECT_TRUE(parse_api_table(keys + "\nallow_plain_http = true"));
  }
  EXPECT_TRUE(parse_api_table(""));
  EXPECT_TRUE(parse_api_table("listen = '127.1.2.3:8400'"));
}

TEST_F(RelayConfigTest, ReloadRefusesOnlyKeysThatNeedRestart) {
  const RelayConfig current = parse_example().value();
  EXPECT_TRUE(check_reloadable(current, parse_example("192.0.2.12", "192.0.2.13").value()));
  EXPECT_TRUE(check_reloadable(current, parse_example("\"eth1\"", "'eth1' # comment").value()));
  EXPECT_TRUE(check_reloadable(current, parse_example("allowed_sources = []", "allowed_sources = '10.0.0.1'").value()));
  EXPECT_FALSE(check_reloadable(current, parse_example("# port = 2223", "port = 2224").value()));
  const Result<> result = check_reloadable(current, parse_example("# workers = 1", "workers = 17").value());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error(), "a change of media needs a restart");
}

TEST_F(RelayConfigTest, ReloadMovesAPrefixToANewGroup) {
  const std::string groups =
      "sbc_prefixes = '198.51.100.128/26'\naddress = '198.51.100.64'\n"
      "[[groups]]\nid = 1\nsbc_prefixes = '198.51.100.130/32'\naddress = '198.51.100.96'\n#";
  EXPECT_TRUE(check_reloadable(parse_example().value(), parse_example("sbc_prefixes =", groups).value()));
}

TEST_F(RelayConfigTest, ReloadAcceptsOnlyTheNextStepOfASecretRotation) {
  directory.write_file("next.secret", "secret-fedcba9876543210");
  std::vector<RelayConfig> steps;
  for (const char* keys : {"'cluster.secret'", "'cluster.secret'\naccepted_secret_file = 'next.secret'",
                           "'next.secret'\naccepted_secret_file = 'cluster.secret'", "'next.secret'"}) {
    steps.push_back(parse_example("\"cluster.secret\"", keys).value());
  }
  for (int from = 0; from < 4; ++from) {
    for (int to = 0; to < 4; ++to) {
      EXPECT_EQ(check_reloadable(steps[from], steps[to]).has_value(), std::abs(to - from) <= 1) << from << " " << to;
    }
  }
  EXPECT_THAT(check_reloadable(steps[0], steps[3]).error(), HasSubstr("first load it as accepted_secret_file"));
}

}  // namespace
}  // namespace pomona::relay
