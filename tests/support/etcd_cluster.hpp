#pragma once

#include "lab/process/child_process.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::test {

// Real etcd members on loopback. The constructor does not wait for them to elect a leader.
class EtcdCluster {
 public:
  explicit EtcdCluster(std::size_t member_count, const std::vector<std::string>& tls_arguments = {}) {
    std::vector<std::string> peer_urls;
    std::vector<std::string> initial_members;
    for (std::size_t index = 0; index < member_count; ++index) {
      client_urls_.push_back((tls_arguments.empty() ? "http://" : "https://") +
                             to_string(allocate_loopback_endpoint()));
      peer_urls.push_back("http://" + to_string(allocate_loopback_endpoint()));
      initial_members.push_back(fmt::format("member-{}={}", index, peer_urls.back()));
    }
    for (std::size_t index = 0; index < member_count; ++index) {
      std::vector<std::string> arguments{"etcd",
                                         fmt::format("--name=member-{}", index),
                                         fmt::format("--data-dir={}/{}", directory_.get_path().string(), index),
                                         fmt::format("--initial-cluster={}", fmt::join(initial_members, ",")),
                                         "--listen-client-urls=" + client_urls_[index],
                                         "--advertise-client-urls=" + client_urls_[index],
                                         "--listen-peer-urls=" + peer_urls[index],
                                         "--initial-advertise-peer-urls=" + peer_urls[index],
                                         "--heartbeat-interval=20",
                                         "--election-timeout=200"};
      arguments.insert(arguments.end(), tls_arguments.begin(), tls_arguments.end());
      members_.push_back(std::make_unique<lab::ChildProcess>(arguments, directory_.get_path() / "etcd.log"));
    }
  }

  const std::vector<std::string>& get_client_urls() const { return client_urls_; }
  lab::ChildProcess& get_member(std::size_t index) { return *members_.at(index); }

 private:
  TemporaryDirectory directory_;
  std::vector<std::string> client_urls_;
  std::vector<std::unique_ptr<lab::ChildProcess>> members_;
};

}  // namespace pomona::test
