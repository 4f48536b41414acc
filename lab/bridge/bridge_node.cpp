#include "lab/bridge/bridge_node.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <thread>

#include "lab/bridge/ruleset.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/process.hpp"
#include "lab/cluster/state_directory.hpp"
#include "lab/segment/forwarder.hpp"
#include "port/port.hpp"
#include "port/timestamp_converter.hpp"

#include "lab/segment/segment_node.hpp"

namespace pomona::lab {
namespace {

constexpr int kBufferSize = 64 << 20;

int get_interface_index(const std::string& name) {
  const int index = static_cast<int>(::if_nametoindex(name.c_str()));
  return check_system_call(index == 0 ? -1 : index, "find the interface " + name);
}

port::Descriptor open_packet_socket(const std::string& interface_name, std::uint16_t ether_type) {
  port::Descriptor socket(check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), "open a packet socket"));
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ether_type), .sll_ifindex = get_interface_index(interface_name)};
  check_system_call(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "bind to " + interface_name);
  for (const int option : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    check_system_call(::setsockopt(socket.get(), SOL_SOCKET, option, &kBufferSize, sizeof(kBufferSize)),
                      "size a socket buffer");
  }
  return socket;
}

// Returns a socket that receives what is sent to the interface `name`.
port::Descriptor open_redirect_socket(const std::string& name, const std::filesystem::path& log_path) {
  const std::string peer_name = name + "-end";
  if (::if_nametoindex(name.c_str()) == 0)
    run_command({"ip", "link", "add", name, "up", "type", "veth", "peer", "name", peer_name}, log_path);
  run_command({"ip", "link", "set", peer_name, "up"}, log_path);
  return open_packet_socket(peer_name, ETH_P_ALL);
}

// Returns how long ago the kernel received the frame that was last read. The first call turns the timestamps on.
Duration get_last_frame_age(const port::Descriptor& socket, port::TimestampConverter& converter) {
  timespec time{};
  check_system_call(::ioctl(socket.get(), SIOCGSTAMPNS, &time), "read a frame's arrival time");
  const port::TimestampConverter::WallTime timestamp{time.tv_sec * 1s + time.tv_nsec * 1ns};
  const TimePoint now = Clock::now();
  return now - converter.convert_timestamp(timestamp, std::chrono::system_clock::now(), now);
}

SwitchConfig make_redirect_config(const GroupPlan& group) {
  // A new epoch may be announced while a frame is delayed behind `pomona guard`, so the redirected path has a guard
  // too. Hosts never move, and only diverted frames would refresh their MAC entries.
  SwitchConfig config = make_switch_config(group);
  config.mac_ageing_time = std::chrono::years(1);
  config.floods_unknown_unicast = false;
  return config;
}

// Impaired frames are redirected through a veth pair to the segment's own Forwarder, so that both networks impair and
// record alike, with or without netem in the kernel.
class BridgeNode final : public Node, FrameSink {
 public:
  BridgeNode(const ClusterPlan& plan, std::uint32_t group)
      : plan_(plan),
        node_(plan.groups.at(group).segment),
        redirect_interface_(fmt::format("redirect{}", group)),
        log_path_(get_log_path(plan.state_directory, node_.name)) {
    for (const MacAddress& address : list_bridge_hosts(plan)) {
      ports_[address] = switch_.attach_port(address).value();
      switch_.learn_address(load_mac_key(address.data()), ports_[address], get_lab_time());
      interface_indexes_.push_back(get_interface_index(get_bridge_port_name(address)));
    }
    thread_ = std::jthread(std::bind_front(&BridgeNode::forward_frames, this));
  }

  void set_link_rules(const std::vector<LinkRule>& rules) override {
    switch_.set_link_rules(rules);
    std::vector<LinkRule> cut_rules;
    for (const LinkRule& rule : rules) {
      if (rule.impairment.loss >= 1) {
        cut_rules.push_back(rule);
      } else {
        redirected_links_.emplace(rule.source, rule.destination);
      }
    }
    const std::string ruleset = format_ruleset(plan_, node_.index, cut_rules, redirected_links_, redirect_interface_);
    if (std::exchange(ruleset_, ruleset) == ruleset) return;
    const std::filesystem::path path = plan_.state_directory / (node_.name + ".nft");
    write_private_file(path, ruleset);
    run_command({"nft", "--file", path}, log_path_);
  }

 private:
  void forward_frames(const std::stop_token& stop_token) {
    Forwarder forwarder(switch_, *this, plan_.settings.seed, &records_);
    port::Waiter waiter;
    port::TimestampConverter timestamp_converter;
    std::array<std::uint8_t, port::kMaxFrameSize> buffer{};
    while (!stop_token.stop_requested()) {
      for (ssize_t size = 0; (size = ::recv(arp_socket_.get(), buffer.data(), buffer.size(), 0)) > 0;) {
        switch_.get_guard().filter_frame(Bytes(buffer).first(size));
      }
      const TimePoint now = get_lab_time();
      forwarder.advance_time(now);
      const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (size < ETH_HLEN) {
        waiter.wait_until_readable(socket_.get(), std::min<Duration>(forwarder.get_deadline() - now, 100ms));
      } else if (const auto ingress = ports_.find(packet::load_mac_address(&buffer[ETH_ALEN]));
                 ingress != ports_.end() && get_last_frame_age(socket_, timestamp_converter) <= kMaxTransitDelay) {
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
  std::string redirect_interface_;
  std::filesystem::path log_path_;
  RecordStore records_{plan_.get_record_path(node_)};
  Switch switch_{make_redirect_config(plan_.groups[node_.index])};
  std::map<MacAddress, PortIndex> ports_;
  // A link stays here after its impairment ends. Otherwise new frames would overtake those still queued or delayed.
  LinkSet redirected_links_;
  std::string ruleset_;
  // By PortIndex.
  std::vector<int> interface_indexes_;
  port::Descriptor socket_ = open_redirect_socket(redirect_interface_, log_path_);
  port::Descriptor arp_socket_ = open_packet_socket(std::string(kBridgeName), ETH_P_ARP);
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Node> make_bridge_node(const ClusterPlan& plan, std::uint32_t group) {
  return std::make_unique<BridgeNode>(plan, group);
}

}  // namespace pomona::lab
