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
// A frame that is redirected for longer while its link returns to the kernel counts as overtaken.
constexpr Duration kMaxOrderedDelay = 5ms;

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
  port::Descriptor socket = open_packet_socket(peer_name, ETH_P_ALL);
  const int is_enabled = 1;
  check_system_call(::setsockopt(socket.get(), SOL_SOCKET, SO_RCVMARK, &is_enabled, sizeof(is_enabled)),
                    "enable SO_RCVMARK");
  return socket;
}

struct RedirectedFrame {
  Bytes bytes;
  RedirectMark mark;
};

std::optional<RedirectedFrame> receive_redirected_frame(const port::Descriptor& socket, MutableBytes buffer) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint32_t))> control{};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket.get(), &message, 0);
  if (size < ETH_HLEN) return std::nullopt;
  std::uint32_t mark = 0;
  std::memcpy(&mark, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(mark));
  return RedirectedFrame{buffer.first(size), RedirectMark::decode_value(mark)};
}

// Returns when the kernel received the frame that was last read. The first call turns the timestamps on.
TimePoint get_last_arrival_time(const port::Descriptor& socket, port::TimestampConverter& converter) {
  timespec time{};
  check_system_call(::ioctl(socket.get(), SIOCGSTAMPNS, &time), "read a frame's arrival time");
  const port::TimestampConverter::WallTime timestamp{time.tv_sec * 1s + time.tv_nsec * 1ns};
  const TimePoint now = Clock::now();
  return converter.convert_timestamp(timestamp, std::chrono::system_clock::now(), now);
}

SwitchConfig make_redirect_config(const GroupPlan& group, bool has_guard) {
  // A new epoch may be announced while a frame is delayed behind `pomona guard`, so the redirected path has a guard
  // too. Hosts never move, and only diverted frames would refresh their MAC entries.
  SwitchConfig config = make_switch_config(group);
  if (!has_guard) config.guarded_groups.clear();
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
      check_invariant(switch_.attach_port(address) == interface_indexes_.size(), "ports are numbered in order");
      interface_indexes_.push_back(get_interface_index(get_bridge_port_name(address)));
    }
    thread_ = std::jthread(std::bind_front(&BridgeNode::forward_frames, this));
  }

  void set_link_rules(const std::vector<LinkRule>& rules) override {
    switch_.set_link_rules(rules);
    const std::scoped_lock lock(mutex_);
    rules_ = rules;
    rule_change_time_ = get_lab_time();
    add_impaired_links();
    update_ruleset();
  }

 private:
  static bool is_cut(const LinkRule& rule) { return rule.impairment.loss >= 1; }

  // Requires `mutex_`.
  void add_impaired_links() {
    for (const LinkRule& rule : rules_) {
      if (!is_cut(rule)) redirected_links_.emplace(rule.source, rule.destination);
    }
  }

  // Requires `mutex_`.
  void update_ruleset() {
    std::vector<LinkRule> cut_rules;
    std::ranges::copy_if(rules_, std::back_inserter(cut_rules), is_cut);
    const std::string ruleset = format_ruleset(plan_, node_.index, cut_rules, redirected_links_, redirect_interface_);
    if (std::exchange(ruleset_, ruleset) == ruleset) return;
    const std::filesystem::path path = plan_.state_directory / (node_.name + ".nft");
    write_private_file(path, ruleset);
    run_command({"nft", "--file", path}, log_path_);
  }

  // Returns links to the kernel after their impairments, because forward_frames carries far fewer frames.
  void restore_links(const std::stop_token& stop_token) {
    for (port::Waiter waiter; waiter.wait_unless_stopped(100ms, stop_token);) {
      const std::scoped_lock lock(mutex_);
      if (redirected_links_.empty() || idle_time_.load() <= rule_change_time_) continue;
      const LinkSet previous_links = std::exchange(redirected_links_, {});
      add_impaired_links();
      if (redirected_links_ == previous_links) continue;
      rules_at_restore_ = std::make_shared<const std::vector<LinkRule>>(rules_);
      restore_time_ = TimePoint::max();
      update_ruleset();
      restore_time_ = Clock::now();
    }
  }

  void forward_frames(const std::stop_token& stop_token) {
    Forwarder forwarder(switch_, *this, plan_.settings.seed, &records_);
    port::Waiter waiter;
    port::TimestampConverter timestamp_converter;
    std::array<std::uint8_t, port::kMaxFrameSize> buffer{};
    while (!stop_token.stop_requested()) {
      for (ssize_t size = 0; (size = ::recv(arp_socket_.get(), buffer.data(), buffer.size(), 0)) > 0;) {
        switch_.get_guard().filter_frame(Bytes(buffer).first(size));
      }
      delivery_deadline_ = Clock::now() + kMaxTransitDelay;
      const TimePoint now = get_lab_time();
      forwarder.advance_time(now);
      const std::optional<RedirectedFrame> frame = receive_redirected_frame(socket_, buffer);
      if (!frame) {
        if (forwarder.get_deadline() == TimePoint::max()) idle_time_ = now;
        waiter.wait_until_readable(socket_.get(), std::min<Duration>(forwarder.get_deadline() - now, 100ms));
        continue;
      }
      const TimePoint arrival_time = get_last_arrival_time(socket_, timestamp_converter);
      delivery_deadline_ = arrival_time + kMaxTransitDelay;
      if (Clock::now() > delivery_deadline_) continue;
      set_egress_port(load_mac_key(frame->bytes.data()), frame->mark.egress, now);
      forwarder.forward_frame(frame->mark.ingress, frame->bytes);
      // The kernel cannot hold a restored link's frames for this thread, so a stall here lets them overtake.
      if (arrival_time <= restore_time_.load() && Clock::now() - arrival_time > kMaxOrderedDelay) {
        forwarder.record_overtaken_frame(*rules_at_restore_.load(), frame->mark.ingress, frame->mark.egress,
                                         frame->bytes);
      }
    }
  }

  // Makes the switch choose the port that the bridge has chosen.
  void set_egress_port(std::uint64_t mac_key, PortIndex egress, TimePoint now) {
    const std::shared_ptr<const Topology> topology = switch_.get_topology();
    const auto entry = topology->mac_table.find(mac_key);
    if (entry == topology->mac_table.end() || entry->second.port != egress) switch_.learn_address(mac_key, egress, now);
  }

  void deliver_frame(PortIndex egress, std::uint32_t /*queue_index*/, Bytes frame) override {
    const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = interface_indexes_.at(egress)};
    if (Clock::now() > delivery_deadline_) return;
    ::sendto(socket_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof(address));
  }

  const ClusterPlan& plan_;
  const SegmentPlan& node_;
  std::string redirect_interface_;
  std::filesystem::path log_path_;
  RecordStore records_{plan_.get_record_path(node_)};
  Switch switch_{make_redirect_config(plan_.groups[node_.index], plan_.scenario.cluster.guard)};
  // By Clock. The forwarder reads the time once for several frames, and the process can be paused between them.
  TimePoint delivery_deadline_;
  // When forward_frames last had no queued or delayed frame.
  std::atomic<TimePoint> idle_time_ = TimePoint::min();
  // By Clock: when links last returned to the kernel, or TimePoint::max() while they do.
  std::atomic<TimePoint> restore_time_ = TimePoint::min();
  // Their links stayed redirected at restore_time_. The link of a later rule did not.
  std::atomic<std::shared_ptr<const std::vector<LinkRule>>> rules_at_restore_;
  // Protects the next four.
  std::mutex mutex_;
  std::vector<LinkRule> rules_;
  TimePoint rule_change_time_;
  // After its impairment, a link stays here until new frames cannot overtake those still queued or delayed.
  LinkSet redirected_links_;
  std::string ruleset_;
  // By PortIndex.
  std::vector<int> interface_indexes_;
  port::Descriptor socket_ = open_redirect_socket(redirect_interface_, log_path_);
  port::Descriptor arp_socket_ = open_packet_socket(std::string(kBridgeName), ETH_P_ARP);
  std::jthread thread_;
  std::jthread restore_thread_{std::bind_front(&BridgeNode::restore_links, this)};
};

}  // namespace

std::unique_ptr<Node> make_bridge_node(const ClusterPlan& plan, std::uint32_t group) {
  return std::make_unique<BridgeNode>(plan, group);
}

}  // namespace pomona::lab
