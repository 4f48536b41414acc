#include "ctl/command.hpp"

#include <CLI/CLI.hpp>

#include "api/call_json.hpp"
#include "ctl/readiness.hpp"
#include "ctl/views.hpp"
#include "lab/process/child_process.hpp"
#include "tests/api/server_fixture.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Ctl : public ServerFixture {
 protected:
  // Returns the output, followed after a failure by "error: " and the message.
  std::string run_command(const std::string& arguments) {
    CLI::App app;
    std::ostringstream output;
    ctl::add_ctl_command(app, output);
    try {
      app.parse(fmt::format("ctl --url {} --token-file {} {}", url, token_file.string(), arguments));
    } catch (const std::runtime_error& error) {
      return fmt::format("{}error: {}", output.str(), error.what());
    }
    return output.str();
  }

  void create_call(const std::string& id) {
    backend.submit_request(control::CreateCall{api::parse_call(id, make_echo_call_body()).value()},
                           [](const control::Response&) {});
  }

  TemporaryDirectory directory;
  std::filesystem::path token_file = directory.write_file("token", "\uFEFFfull-token\r\n");
  std::string url = fmt::format("http://127.0.0.1:{}", server->get_port());
};

TEST_F(Ctl, ShowsStatusAndEscapesControlCharacters) {
  server->publish_event({control::Event::Type::repin, Epoch{3}, "engine\x1b[2J", "silent", 6000, 41ms});
  EXPECT_THAT(run_command("status"),
              AllOf(ContainsRegex("Role +active\n"), ContainsRegex("Standbys +relay-2, relay-1\n"),
                    HasSubstr(R"(repin  "engine\x1b[2J"  3      6000   41)")));
  EXPECT_EQ(boost::json::parse(run_command("status --json")), fetch_json("GET /v1/status"));
}

TEST_F(Ctl, ShowsWhichFailuresTheGroupSurvivesAndWaitsForVoters) {
  api::RelayStatus status = backend.get_status();
  status.quorum = {.voters = {{"relay-0", failover::VoterStage::voting}, {"witness-1", failover::VoterStage::joining}},
                   .has_quorum = true,
                   .survives_active = true,
                   .survives_any_host = true};
  backend.set_status(status);
  EXPECT_THAT(run_command("status"),
              AllOf(ContainsRegex("Survives loss of +active, any_host\n"),
                    ContainsRegex("Stops on loss of +control_network\n"), ContainsRegex("witness-1 +joining")));
  EXPECT_THAT(run_command("wait --timeout-s 1"), HasSubstr("1 voters have yet to get a vote"));
  status.quorum.voters.back().stage = failover::VoterStage::disk_failed;
  status.disk_error = "No space left on device";
  backend.set_status(status);
  EXPECT_THAT(run_command("status"), ContainsRegex("Disk error +No space left on device\n"));
  EXPECT_THAT(run_command("wait --timeout-s 1"), HasSubstr("1 voters cannot store their votes"));
  status.quorum.voters.back().stage = failover::VoterStage::voting;
  backend.set_status(status);
  EXPECT_THAT(run_command("wait --feature-level 9 --timeout-s 1"), ContainsRegex("feature level is ., expected 9"));
  for (auto& voter : status.quorum.voters) voter.is_listed = true;
  backend.set_status(status);
  EXPECT_EQ(run_command("wait --voters 2"), "The group is ready.\n");
  EXPECT_THAT(run_command("wait --voters 3 --timeout-s 1"), HasSubstr("2 voters are voting, expected 3"));
  EXPECT_EQ(run_command("wait --max-voters 2"), "The group is ready.\n");
  EXPECT_THAT(run_command("wait --max-voters 1 --timeout-s 1"), HasSubstr("2 voters are voting, expected at most 1"));
}

TEST_F(Ctl, ShowsTheMediaTypeOfAnOpaqueLegAsItsCodec) {
  backend.allow_direct_calls();
  send_request("PUT /v1/calls/fax", R"({"service": {"type": "bridge"}, "legs": [
      {"remote": "198.18.0.10:4000", "codec": "PCMU", "opaque": "image"},
      {"remote": "198.18.0.10:5000", "opaque": "image"}]})");
  EXPECT_THAT(run_command("calls list"), AllOf(HasSubstr("(image)"), testing::Not(HasSubstr("PCMU"))));
  EXPECT_THAT(run_command("calls show fax"), HasSubstr("198.18.0.10:4000  (image)"));
}

TEST_F(Ctl, ShowsAndDeletesCall) {
  config.relays = {{RelayId{0}, "relay-0", url}};
  config.groups.resize(1);
  server->update_config(config);
  create_call("a/b?c@host");
  EXPECT_EQ(run_command("calls list"),
            "ID          SERVICE  ENGINE    AGE      CODECS  REMOTES\n"
            "a/b?c@host  echo     engine-0  0:00:00  PCMU    198.18.0.10:4000\n");
  EXPECT_THAT(run_command("calls show a/b?c@host"),
              AllOf(ContainsRegex("\n198.18.0.10:4000 +[^ ]+ +990 +10 +1.00% +1.50 +4.00 +40.00 +4.30\n"),
                    ContainsRegex(" 198.18.0.10:4000 +1000 +95 +10.00% +3.00 +8.00 +40.00 +3.36\n")));
  EXPECT_THAT(run_command("calls show " + std::string(300, 'a')),
              testing::MatchesRegex("[^\n]*answered 400: id: [^\n]*"));
  EXPECT_THAT(run_command("calls delete a/b?c@host"), HasSubstr("Deleted"));
  EXPECT_THAT(run_command("calls show a/b?c@host"),
              HasSubstr(R"(call "a/b?c@host" does not exist, and has no record)"));
}

TEST_F(Ctl, ShowsAnEndedCallFromTheBestRecordOfAnyRelay) {
  TableBackend peer_backend;
  peer_backend.set_status({.name = "relay-2", .role = api::Role::standby});
  const api::Server peer(config, peer_backend);
  config.relays = {{RelayId{0}, "relay-0", url},
                   {RelayId{1}, "relay-1", "http://" + to_string(allocate_loopback_endpoint())},
                   {RelayId{2}, "relay-2", fmt::format("http://127.0.0.1:{}", peer.get_port())}};
  config.groups.resize(1);
  server->update_config(config);
  EXPECT_THAT(run_command("calls show a"), HasSubstr("has no record\n  the records of \"relay-1\" were not searched"));

  control::EndedCall call = make_ended_call(make_example_call("a"));
  call.engine_name = "\x1b[2J";
  peer_backend.add_record(call);
  call.is_on_active = false;
  backend.add_record(call);
  EXPECT_THAT(run_command("calls show a"),
              AllOf(ContainsRegex("Recorded by +relay-2\n"), ContainsRegex("Takeovers +1\n"), HasSubstr(R"("\x1b[2J")"),
                    ContainsRegex("engine-0 +2027-01-15T07:59:20.000Z +yes\n"), ContainsRegex("1000 +95 +10.00% ")));
  EXPECT_THAT(run_command("calls show a --json"), Not(HasSubstr("earlier_records")));
  call.creation_time = 900s;
  backend.add_record(call);
  EXPECT_EQ(boost::json::parse(run_command("calls show a --json")).at("earlier_records").as_array().size(), 1U);

  // This relay has ended an earlier call, and was down when the later one ended.
  call = make_ended_call(make_example_call("b"));
  backend.add_record(call);
  call.creation_time += 10s;
  call.recordings.emplace_front();
  peer_backend.add_record(call);
  EXPECT_THAT(run_command("calls show b"),
              AllOf(ContainsRegex("Recorded by +relay-2\n.*Recorded by +relay-0\n"),
                    ContainsRegex("Warning +a later call may have ended; the records of \"relay-1\""),
                    HasSubstr("lack a part of the recording")));
  EXPECT_THAT(run_command("recordings export b b.wav"), HasSubstr("error: audio would be missing"));

  create_call("a");
  EXPECT_THAT(run_command("calls show a"), HasSubstr("\nAge "));
  backend.force_response(control::Response{control::Outcome::not_active, "there is no active"});
  EXPECT_THAT(run_command("calls show a"), ContainsRegex("Warning +a later call may be in progress"));
}

TEST_F(Ctl, ShowsTheCallsAndTheStatusOfOtherGroups) {
  const std::string unreachable_url = "http://" + to_string(allocate_loopback_endpoint());
  config.relays = {{RelayId{0}, "relay-0", url}};
  TableBackend peer_backend;
  const api::Server peer(config, peer_backend);
  config.groups = {{GroupId{0}},
                   {GroupId{1}, {}, {unreachable_url, fmt::format("http://127.0.0.1:{}", peer.get_port())}}};
  server->update_config(config);
  backend.add_record(make_ended_call(make_example_call("a")));
  peer_backend.submit_request(control::CreateCall{api::parse_call("a", make_echo_call_body()).value()},
                              [](const control::Response&) {});
  peer_backend.add_record(make_ended_call(make_example_call("b")));
  EXPECT_THAT(run_command("calls show a"), AllOf(HasSubstr("\nAge "), ContainsRegex("\nGroup +1\n")));
  EXPECT_THAT(run_command("calls show b"), ContainsRegex("\nCause +ng_delete\n"));
  EXPECT_THAT(run_command("status --fleet"), ContainsRegex("\n1 +relay-0 +relay-2, relay-1 +0 +1 of 1 +-\n$"));

  config.groups.push_back({GroupId{2}, {}, {unreachable_url}});
  config.groups.push_back({GroupId{3}});
  server->update_config(config);
  EXPECT_THAT(run_command("status --fleet"),
              AllOf(ContainsRegex("\n2 [- ]+" + unreachable_url),
                    ContainsRegex("\n3 [- ]+api_urls is not configured\nerror: not every group has answered")));
  EXPECT_THAT(run_command("calls show c"), HasSubstr("was not found\n  group 2: "));
}

TEST_F(Ctl, ListsCallsAcrossPages) {
  for (int index = 0; index < 2500; ++index) create_call(std::to_string(index));
  EXPECT_EQ(boost::json::parse(run_command("calls list --json")).at("calls").as_array().size(), 2500);
  EXPECT_EQ(std::ranges::count(run_command("calls list --limit 1200"), '\n'), 1201);
}

TEST_F(Ctl, DrainsAndResumesEngine) {
  EXPECT_THAT(run_command("engines list"), ContainsRegex("engine-0 +up .* rack-1 +20 +20 +80 +25% +100\n"));
  run_command("engines drain engine-0");
  EXPECT_TRUE(backend.is_engine_draining());
  run_command("engines resume engine-0");
  EXPECT_FALSE(backend.is_engine_draining());
}

TEST_F(Ctl, SwitchesOverAndFindsGroup) {
  EXPECT_THAT(run_command("switchover --to relay-0"), HasSubstr("already active"));
  EXPECT_THAT(run_command("switchover --to relay-2"), HasSubstr(R"("relay-2" is now active)"));
  EXPECT_EQ(backend.get_status().active, "relay-2");
  EXPECT_EQ(run_command("groups 192.0.2.1"), "error: no group owns the address 192.0.2.1");
  EXPECT_THAT(run_command("groups 198.19.0.1"), HasSubstr("\n1      198.19.0.0/16  http://group-1.invalid:8400\n"));
}

TEST_F(Ctl, RecoveryRequiresConfirmationAndALostTableOnEveryRelay) {
  EXPECT_THAT(run_command("recover --yes"), HasSubstr("answered 409"));
  backend.set_status({.name = "relay-0", .role = api::Role::table_lost});
  TableBackend peer_backend;
  peer_backend.set_status({.role = api::Role::standby});
  const api::Server peer(config, peer_backend);
  config.relays = {{RelayId{0}, "relay-0", url},
                   {RelayId{1}, "relay-1", "http://" + to_string(allocate_loopback_endpoint())},
                   {RelayId{2}, "relay-2", fmt::format("http://127.0.0.1:{}", peer.get_port())}};
  server->update_config(config);
  EXPECT_THAT(run_command("recover --yes"), HasSubstr("error: \"relay-2\" is healthy"));
  peer_backend.set_status({.role = api::Role::table_lost});
  EXPECT_THAT(run_command("recover"), HasSubstr("error: recovery can make two relays active"));
  EXPECT_THAT(run_command("recover --yes"), HasSubstr("without its silent voters"));
}

TEST_F(Ctl, WaitNamesWhatIsMissing) {
  EXPECT_EQ(run_command("wait --standbys 2"), "The group is ready.\n");
  EXPECT_EQ(run_command("wait --standbys 3 --timeout-s 1"),
            "error: timeout after 1 s: 2 standbys are confirmed, expected 3");
  EXPECT_THAT(run_command("engines drain engine-0 --wait --timeout-s 1"), HasSubstr("still has 20 calls"));
}

TEST_F(Ctl, SkipsUnreachableRelay) {
  const std::string unreachable_url = "http://" + to_string(allocate_loopback_endpoint());
  url = unreachable_url + "," + url;
  EXPECT_THAT(run_command("status"), ContainsRegex("Role +active\n"));
  url = unreachable_url + "," + unreachable_url;
  EXPECT_THAT(run_command("status"), HasSubstr("no relay of --url answers:\n  " + unreachable_url));
}

TEST_F(Ctl, FollowsRedirectToActive) {
  create_call("a");
  TableBackend standby_backend;
  standby_backend.force_response(
      control::Response{.outcome = control::Outcome::not_active, .active_relay = RelayId{0}});
  config.relays[0].api_url = url;
  const api::Server standby(config, standby_backend);
  url = fmt::format("http://127.0.0.1:{}", standby.get_port());
  EXPECT_THAT(run_command("calls show a"), HasSubstr("engine-0"));
}

TEST_F(Ctl, RefusesRedirectFromLoopbackToUnencryptedNetwork) {
  // This address is outside 127.0.0.0/8, but a connection to it would not leave the host.
  config.relays[0].api_url = "http://0.0.0.0" + url.substr(url.rfind(':'));
  TableBackend standby_backend;
  standby_backend.force_response(
      control::Response{.outcome = control::Outcome::not_active, .active_relay = RelayId{0}});
  const api::Server standby(config, standby_backend);
  url = fmt::format("http://127.0.0.1:{}", standby.get_port());
  EXPECT_THAT(run_command("calls list"), HasSubstr("without TLS"));
}

TEST_F(Ctl, VerifiesTlsAndRefusesDowngrade) {
  config.tls_certificate_file = directory.get_path() / "certificate.pem";
  config.tls_key_file = directory.get_path() / "key.pem";
  lab::ChildProcess openssl(
      {"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=test", "-addext",
       "subjectAltName=IP:127.0.0.1", "-out", config.tls_certificate_file, "-keyout", config.tls_key_file},
      directory.get_path() / "openssl.log");
  ASSERT_EQ(openssl.wait_for_exit(), 0);
  config.relays[0].api_url = url;
  const api::Server tls_server(config, backend);
  // openssl issues it for 30 days.
  EXPECT_NEAR(tls_server.get_certificate_expiry_time_s(), std::time(nullptr) + 30 * 86400, 600);
  url = fmt::format("https://127.0.0.1:{}", tls_server.get_port());
  EXPECT_THAT(run_command("status"), HasSubstr("certificate verify failed"));
  EXPECT_THAT(run_command("status --ca-file " + config.tls_certificate_file), HasSubstr("relay-0"));
  backend.force_response(control::Response{.outcome = control::Outcome::not_active, .active_relay = RelayId{0}});
  EXPECT_THAT(run_command("calls list --ca-file " + config.tls_certificate_file), HasSubstr("without TLS"));
}

TEST_F(Ctl, ReportsTokenErrors) {
  directory.write_file("token", "wrong");
  EXPECT_THAT(run_command("status"), HasSubstr("answered 401"));
  std::filesystem::remove(token_file);
  EXPECT_THAT(run_command("status"), HasSubstr("error: --token-file"));
}

TEST_F(Ctl, WaitRequiresAStandbyThatCouldTakeOver) {
  api::RelayStatus status = backend.get_status();
  status.unhealthy_standbys = {"relay-2"};
  backend.set_status(status);
  EXPECT_EQ(run_command("wait"), "The group is ready.\n");
  EXPECT_THAT(run_command("wait --standbys 2 --timeout-s 1"), HasSubstr(R"(["relay-2"] could not forward media)"));
  status.quorum.survives_active = false;
  backend.set_status(status);
  EXPECT_THAT(run_command("wait --timeout-s 1"), HasSubstr("too few voters"));
}

TEST_F(Ctl, ServerRefusesAKeyOfAnotherTypeThanItsCertificate) {
  const auto get_path = [&](const std::string& name) { return (directory.get_path() / name).string(); };
  for (const std::string type : {"ed25519", "ed448"}) {
    lab::ChildProcess openssl({"openssl", "req", "-x509", "-newkey", type, "-nodes", "-subj", "/O=test", "-out",
                               get_path(type + ".crt"), "-keyout", get_path(type + ".key")},
                              get_path("openssl.log"));
    ASSERT_EQ(openssl.wait_for_exit(), 0);
  }
  config.tls_certificate_file = get_path("ed25519.crt");
  config.tls_key_file = get_path("ed448.key");
  EXPECT_THAT([&] { server->update_config(config); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("does not belong to")));
}

TEST(CtlStatus, VoterCountsOnlyOnceItHasTheLog) {
  boost::json::value status = boost::json::parse(R"({"standbys": ["relay-1"], "engines": [], "feature_level": 1,
      "voters": [{"state": "voting", "listed": true}, {"state": "voting", "listed": false}]})");
  EXPECT_TRUE(ctl::check_readiness({.min_engine_count = 0, .min_voter_count = 1}, status));
  const ctl::ReadinessOptions options{.min_engine_count = 0, .min_voter_count = 2};
  const Result<> readiness = ctl::check_readiness(options, status);
  ASSERT_FALSE(readiness);
  EXPECT_THAT(readiness.error(), HasSubstr("1 voters do not have the log"));
  // Below level 1, no witness keeps the log.
  status.at("feature_level") = 0;
  EXPECT_TRUE(ctl::check_readiness(options, status));
}

TEST(CtlStatus, SecondVoterOfARecoveredGroupIsReadyOnceItHasTheLog) {
  boost::json::value status = boost::json::parse(R"({"standbys": [], "engines": [], "feature_level": 1, "voters": [
      {"state": "joining", "listed": false}, {"state": "voting", "listed": true}, {"state": "unreachable"}]})");
  const ctl::ReadinessOptions options{.min_standby_count = 0, .min_engine_count = 0};
  EXPECT_FALSE(ctl::check_readiness(options, status));
  status.at_pointer("/voters/0/listed") = true;
  EXPECT_TRUE(ctl::check_readiness(options, status));
  status.at_pointer("/voters/2/state") = "joining";
  EXPECT_FALSE(ctl::check_readiness(options, status));
}

TEST(CtlStatus, ReplacementIsNotCompleteWhileTheRemovedVoterVotes) {
  boost::json::value status = boost::json::parse(R"({"standbys": ["relay-1"], "engines": [], "voters": [
      {"state": "voting"}, {"name": "relay-1", "state": "voting", "omitted": true}, {"state": "unreachable"}]})");
  const ctl::ReadinessOptions options{.min_engine_count = 0, .min_voter_count = 2, .max_voter_count = 2};
  const Result<> readiness = ctl::check_readiness(options, status);
  ASSERT_FALSE(readiness);
  EXPECT_THAT(readiness.error(), HasSubstr(R"("relay-1" is still a voter)"));
  status.at_pointer("/voters/1/omitted") = false;
  EXPECT_TRUE(ctl::check_readiness(options, status));
}

TEST(CtlStatus, AcceptsARelayThatHasNoVoters) {
  const boost::json::value status =
      boost::json::parse(R"({"name": "relay-0", "standbys": ["relay-1"], "engines": [], "failovers": []})");
  EXPECT_THAT(ctl::format_status(status), HasSubstr("relay-1"));
  EXPECT_TRUE(ctl::check_readiness({.min_engine_count = 0}, status));
}

}  // namespace
}  // namespace pomona::test
