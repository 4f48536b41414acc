#include "port/datagram_socket.hpp"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace pomona::port {
namespace {

sockaddr_in to_socket_address(Endpoint endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(to_underlying(endpoint.address))}};
}

Endpoint to_endpoint(const sockaddr_in& address) {
  return {Ipv4Address{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

int set_socket_option(int descriptor, int name, int value) {
  return setsockopt(descriptor, SOL_SOCKET, name, &value, sizeof(value));
}

std::array<std::uint32_t, SK_MEMINFO_VARS> get_memory_information(int descriptor) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  check_system_call(getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size), "read SO_MEMINFO");
  return values;
}

TimePoint read_timestamp(const msghdr& message, TimestampConverter& converter) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return {};
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof(time));
  // In this order, a stall between the two readings cannot make a datagram look newer.
  const TimePoint now = Clock::now();
  return converter.convert_timestamp(TimestampConverter::WallTime(time.tv_sec * 1s + time.tv_nsec * 1ns),
                                     std::chrono::system_clock::now(), now);
}

// A call that reports the ICMP error of an earlier datagram transfers nothing, so it is repeated once.
template <typename Transfer>
ssize_t transfer_datagram(Transfer transfer) {
  const ssize_t size = transfer();
  return size < 0 && errno != EAGAIN ? transfer() : size;
}

}  // namespace

DatagramSocket::DatagramSocket(std::size_t buffer_size)
    : descriptor_(
          check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a UDP socket")) {
  for (const auto& [privileged, unprivileged] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (set_socket_option(get_descriptor(), privileged, buffer_size) == 0) continue;
    check_system_call(set_socket_option(get_descriptor(), unprivileged, buffer_size), "set a socket buffer size");
  }
}

void DatagramSocket::enable_port_reuse() {
  check_system_call(set_socket_option(get_descriptor(), SO_REUSEPORT, 1), "set SO_REUSEPORT");
}

void DatagramSocket::enable_timestamps() {
  check_system_call(set_socket_option(get_descriptor(), SO_TIMESTAMPNS, 1), "set SO_TIMESTAMPNS");
}

void DatagramSocket::bind_to(Endpoint local) {
  const sockaddr_in address = to_socket_address(local);
  const std::string operation = "bind to " + to_string(local);
  check_system_call(bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), operation);
}

void DatagramSocket::connect_to(Endpoint remote) {
  const sockaddr_in address = to_socket_address(remote);
  const std::string operation = "connect to " + to_string(remote);
  check_system_call(connect(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), operation);
}

void DatagramSocket::send_datagram(Bytes datagram) {
  if (transfer_datagram([&] { return send(get_descriptor(), datagram.data(), datagram.size(), 0); }) < 0) {
    ++transmit_drop_count_;
  }
}

Endpoint DatagramSocket::get_local_endpoint() const {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  check_system_call(getsockname(get_descriptor(), reinterpret_cast<sockaddr*>(&address), &size),
                    "read a socket's address");
  return to_endpoint(address);
}

std::size_t DatagramSocket::get_receive_buffer_size() const {
  // The kernel doubles the requested size to allow for its own overhead.
  return get_memory_information(get_descriptor())[SK_MEMINFO_RCVBUF] / 2;
}

PortCounters DatagramSocket::get_counters() const {
  return {get_memory_information(get_descriptor())[SK_MEMINFO_DROPS], transmit_drop_count_};
}

std::span<const ReceivedDatagram> DatagramReceiver::receive_datagrams(const DatagramSocket& socket) {
  datagrams_.clear();
  for (batch_size_ = 0; !is_batch_full(); batch_size_ += datagrams_.back().bytes.size()) {
    sockaddr_in source{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    iovec vector{&buffer_[batch_size_], kMaxDatagramSize};
    msghdr message{.msg_name = &source,
                   .msg_namelen = sizeof(source),
                   .msg_iov = &vector,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = transfer_datagram([&] { return recvmsg(socket.get_descriptor(), &message, 0); });
    if (size < 0) break;
    datagrams_.push_back({to_endpoint(source), MutableBytes(&buffer_[batch_size_], size),
                          read_timestamp(message, timestamp_converter_)});
  }
  return {datagrams_.data(), datagrams_.size()};
}

}  // namespace pomona::port
