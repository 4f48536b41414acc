#include "etcd/client.hpp"

#include <gtest/gtest.h>

#include "etcd/gateway_codec.hpp"
#include "tests/support/etcd_cluster.hpp"

#include <algorithm>

namespace pomona::etcd {
namespace {

using failover::StoreRequest;
using failover::StoreResult;
using Outcome = StoreResult::Outcome;

StoreRequest make_swap(std::optional<std::string> expected_value, std::string new_value) {
  return {0, StoreRequest::Type::compare_and_swap, std::move(expected_value), std::move(new_value)};
}

class Store {
 public:
  explicit Store(const test::EtcdCluster& cluster, const net::TlsClientConfig& tls = {}) {
    ClientConfig config{.tls = tls, .key = "/pomona/test"};
    for (const std::string& url : cluster.get_client_urls()) config.endpoints.push_back(*net::parse_url(url));
    client_.emplace(loop_, config, [this](const StoreResult& result) { results_.push_back(result); });
  }

  std::vector<StoreResult> send_requests(const std::vector<StoreRequest>& requests) {
    for (const StoreRequest& request : requests) client_->send_request(request);
    EXPECT_TRUE(test::run_until(loop_, [&] { return results_.size() == requests.size(); }));
    return std::exchange(results_, {});
  }

  // Repeats `request` until its outcome is known, as the coordinator does.
  std::pair<Outcome, std::optional<std::string>> resolve_request(const StoreRequest& request) {
    StoreResult result;
    test::run_until(loop_, [&] { return (result = send_requests({request}).at(0)).outcome != Outcome::unknown; });
    return {result.outcome, result.value};
  }

 private:
  net::EventLoop loop_;
  std::vector<StoreResult> results_;
  std::optional<Client> client_;
};

auto make_result(Outcome outcome, std::optional<std::string> value) { return std::pair(outcome, std::move(value)); }

TEST(EtcdClient, ComparesAndSwapsValue) {
  const test::EtcdCluster cluster(1);
  Store store(cluster);
  EXPECT_EQ(store.resolve_request({}), make_result(Outcome::success, std::nullopt));
  EXPECT_EQ(store.resolve_request(make_swap("a", "b")), make_result(Outcome::conflict, std::nullopt));
  EXPECT_EQ(store.resolve_request(make_swap(std::nullopt, "a")), make_result(Outcome::success, "a"));
  EXPECT_EQ(store.resolve_request(make_swap(std::nullopt, "a")), make_result(Outcome::success, "a"));
  EXPECT_EQ(store.resolve_request(make_swap(std::nullopt, "b")), make_result(Outcome::conflict, "a"));
  EXPECT_EQ(store.resolve_request(make_swap("c", "b")), make_result(Outcome::conflict, "a"));
  EXPECT_EQ(store.resolve_request(make_swap("a", "\xFF\xFE\"")), make_result(Outcome::success, "\xFF\xFE\""));
  EXPECT_EQ(store.resolve_request({}), make_result(Outcome::success, "\xFF\xFE\""));
  EXPECT_EQ(store.resolve_request(make_swap("\xFF\xFE\"", "")), make_result(Outcome::success, ""));
  EXPECT_EQ(store.resolve_request({}), make_result(Outcome::success, ""));
}

TEST(EtcdClient, OneOfConcurrentSwapsWins) {
  const test::EtcdCluster cluster(3);
  Store store(cluster);
  std::optional<std::string> value = store.resolve_request({}).second;
  for (int round = 0; round < 10; ++round) {
    std::vector<StoreRequest> requests;
    while (requests.size() < 8) requests.push_back(make_swap(value, fmt::format("{}/{}", round, requests.size())));
    const std::vector<StoreResult> results = store.send_requests(requests);
    value = store.resolve_request(requests[0]).second;
    ASSERT_TRUE(value.value().starts_with(std::to_string(round)));
    EXPECT_LE(std::ranges::count(results, Outcome::success, &StoreResult::outcome), 1);
    for (const StoreResult& result : results) EXPECT_TRUE(result.outcome == Outcome::unknown || result.value == value);
  }
}

TEST(EtcdClient, SurvivesAnySilentMemberButNeverAnswersWithoutQuorum) {
  test::EtcdCluster cluster(3);
  Store store(cluster);
  ASSERT_EQ(store.resolve_request(make_swap(std::nullopt, "0")).first, Outcome::success);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.get_member(index).send_signal(SIGSTOP);
    EXPECT_EQ(store.resolve_request(make_swap(std::to_string(index), std::to_string(index + 1))).first,
              Outcome::success);
    cluster.get_member(index).send_signal(SIGCONT);
  }
  for (std::size_t index = 0; index < 2; ++index) {
    cluster.get_member(index).send_signal(SIGKILL);
    cluster.get_member(index).wait_for_exit();
  }
  for (const StoreResult& result : store.send_requests({{}, make_swap("3", "4"), make_swap("0", "5")})) {
    EXPECT_EQ(result.outcome, Outcome::unknown);
  }
}

TEST(EtcdClient, VerifiesServerAndPresentsClientCertificate) {
  const test::TemporaryDirectory directory;
  const std::string certificate = directory.get_path() / "certificate.pem";
  const std::string key = directory.get_path() / "key.pem";
  lab::ChildProcess openssl({"openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/O=test", "-addext",
                             "subjectAltName=IP:" + to_string(test::allocate_loopback_endpoint().address), "-out",
                             certificate, "-keyout", key},
                            directory.get_path() / "openssl.log");
  ASSERT_EQ(openssl.wait_for_exit(), 0);
  const test::EtcdCluster cluster(
      1, {"--cert-file=" + certificate, "--key-file=" + key, "--trusted-ca-file=" + certificate, "--client-cert-auth"});
  EXPECT_EQ(Store(cluster, {certificate, certificate, key}).resolve_request({}).first, Outcome::success);
  EXPECT_EQ(Store(cluster, {certificate, "", ""}).send_requests({{}}).at(0).outcome, Outcome::unknown);
  EXPECT_EQ(Store(cluster, {"", certificate, key}).send_requests({{}}).at(0).outcome, Outcome::unknown);
}

TEST(GatewayCodec, UnrelatedBodyIsNotAnAbsentKey) {
  for (const char* body : {"", "{}", "[]", "<html>", R"({"error":"no leader","code":14})"}) {
    EXPECT_FALSE(decode_response({}, body)) << body;
    EXPECT_FALSE(decode_response(make_swap("a", "b"), body)) << body;
  }
}

}  // namespace
}  // namespace pomona::etcd
