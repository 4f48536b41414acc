#include "lab/bridge/bridge_node.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>

#include <thread>

#include "lab/bridge/ruleset.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/process.hpp"
#include "lab/cluster/state_directory.hpp"
#include "lab/segment/forwarder.hpp"
#include "port/port.hpp"

namespace pomona::lab {
namespace {

constexpr int kReceiveBufferSize = 64 << 20;

int get_interface_index(const std::string& name) {
  const int index = static_cast<int>(::if_nametoindex(name.c_str()));
  return check_system_call(index == 0 ? -1 : index, "find the interface " + name);
}

// Impaired frames make a detour through a veth pair to the segment's own Forwarder, so that both networks impair and
// record alike, with or without netem in the kernel.
class BridgeNode final : public Node, FrameSink {
 public:
  BridgeNode(const ClusterPlan& plan, std::uint32_t group)
      : plan_(plan),
        node_(plan.groups.at(group).segment),
        detour_name_(fmt::format("detour{}", group)),
        log_path_(get_log_path(plan.state_directory, node_.name)) {
    for (const MacAddress& address : list_bridge_hosts(plan)) {
      ports_[address] = switch_.attach_port(address).value();
      switch_.learn_address(load_mac_key(address.data()), ports_[address], get_lab_time());
      interface_indexes_.push_back(get_interface_index(get_bridge_port_name(address)));
    }
    open_detour();
    thread_ = std::jthread(std::bind_front(&BridgeNode::forward_frames, this));
  }

  void set_link_rules(const std::vector<LinkRule>& rules) override {
    switch_.set_link_rules(rules);
    const std::filesystem::path path = plan_.state_directory / (node_.name + ".nft");
    write_private_file(path, format_ruleset(plan_, node_.index, rules, detour_name_));
    run_command({"nft", "--file", path}, log_path_);
  }

 private:
  void open_detour() {
    const std::string peer_name = detour_name_ + "-end";
    if (::if_nametoindex(detour_name_.c_str()) == 0) {
      run_command({"ip", "link", "add", detour_name_, "up", "type", "veth", "peer", "name", peer_name}, log_path_);
    }
    run_command({"ip", "link", "set", peer_name, "up"}, log_path_);
    const sockaddr_ll address{
        .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = get_interface_index(peer_name)};
    check_system_call(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                      "bind to " + peer_name);
    check_system_call(
        ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kReceiveBufferSize, sizeof(kReceiveBufferSize)),
        "size the receive buffer");
  }

  void forward_frames(const std::stop_token& stop_token) {
    Forwarder forwarder(switch_, *this, plan_.settings.seed);
    port::Waiter waiter;
    std::array<std::uint8_t, port::kMaxFrameSize> buffer{};
    while (!stop_token.stop_requested()) {
      const TimePoint now = get_lab_time();
      forwarder.advance_time(now);
      const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size < ETH_HLEN) {
        waiter.wait_until_readable(socket_.get(), std::min<Duration>(forwarder.get_deadline() - now, 100ms));
      } else if (const auto ingress = ports_.find(packet::load_mac_address(&buffer[ETH_ALEN]));
                 ingress != ports_.end()) {
        forwarder.forward_frame(ingress->second, Bytes(buffer).first(size));
      }
    }
  }

  void deliver_frame(PortIndex egress, std::uint32_t /*queue_index*/, Bytes frame) override {
    const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = interface_indexes_.at(egress)};
    ::sendto(socket_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof(address));
  }

  const ClusterPlan& plan_;
  const SegmentPlan& node_;
  std::string detour_name_;
  std::filesystem::path log_path_;
  // Hosts never move, and only diverted frames would refresh an entry.
  Switch switch_{{.mac_ageing_time = std::chrono::years(1), .floods_unknown_unicast = false}};
  std::map<MacAddress, PortIndex> ports_;
  // By PortIndex.
  std::vector<int> interface_indexes_;
  port::Descriptor socket_{check_system_call(::socket(AF_PACKET, SOCK_RAW, 0), "open a packet socket")};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Node> make_bridge_node(const ClusterPlan& plan, std::uint32_t group) {
  return std::make_unique<BridgeNode>(plan, group);
}

}  // namespace pomona::lab
