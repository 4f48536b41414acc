#include "port/shared_link.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <boost/align/align_up.hpp>
#include <filesystem>

#include "common/random.hpp"

namespace pomona::port {
namespace {

// The fields follow the header and a frame size of 0, which no frame has.
constexpr std::size_t kProcessIdOffset = kDatagramHeaderSize + kFramePrefixSize;
constexpr std::size_t kDescriptorOffset = kProcessIdOffset + 4;
constexpr std::size_t kTokenOffset = kDescriptorOffset + 4;
constexpr std::size_t kAddressDatagramSize = kTokenOffset + 8;

// An access to a mapping beyond the end of its file would raise SIGBUS.
constexpr int kRequiredSeals = F_SEAL_SHRINK | F_SEAL_SEAL;

// The name includes the version of the file's layout.
std::string format_file_name(std::uint64_t token) { return fmt::format("pomona-link-2-{:016x}", token); }

// Ring 0 leads to the port, and ring 1 to the segment. The segment maps all chunks, because system calls would make its
// threads slowest when they are behind, and would make them wait for each other on the file's lock.
RingLayout make_layout(std::size_t ring_index, std::size_t data_size, bool is_port) {
  return {ring_index * (kRingHeaderSize + data_size), data_size,
          is_port ? std::min(data_size, kMaxPortMappedSize) : data_size};
}

}  // namespace

void append_shared_file_address(std::vector<std::uint8_t>& datagram, const SharedFileAddress& address) {
  datagram.resize(kAddressDatagramSize);
  packet::store_big_endian(&datagram[kProcessIdOffset], address.process_id);
  packet::store_big_endian(&datagram[kDescriptorOffset], address.descriptor);
  packet::store_big_endian(&datagram[kTokenOffset], address.token);
}

std::optional<SharedFileAddress> parse_shared_file_address(Bytes datagram) {
  if (datagram.size() != kAddressDatagramSize ||
      packet::load_big_endian<std::uint16_t>(&datagram[kDatagramHeaderSize]) != 0) {
    return std::nullopt;
  }
  return SharedFileAddress{packet::load_big_endian<std::uint32_t>(&datagram[kProcessIdOffset]),
                           packet::load_big_endian<std::uint32_t>(&datagram[kDescriptorOffset]),
                           packet::load_big_endian<std::uint64_t>(&datagram[kTokenOffset])};
}

SharedLink::SharedLink(std::size_t buffer_size) : SharedLink(create_file(buffer_size), true) {}

SharedLink::SharedLink(const SharedFileAddress& address) : SharedLink(open_file(address), false) {}

SharedLink::SharedLink(File file, bool is_port)
    : address_(file.address),
      file_(std::move(file.descriptor)),
      reader_(file_, make_layout(is_port ? 0 : 1, file.data_size, is_port)),
      writer_(file_, make_layout(is_port ? 1 : 0, file.data_size, is_port)) {}

SharedLink::File SharedLink::create_file(std::size_t buffer_size) {
  const std::uint64_t token = generate_random_integer();
  Descriptor file(check_system_call(memfd_create(format_file_name(token).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
                                    "create a shared memory file"));
  const std::size_t data_size = boost::alignment::align_up(buffer_size, kRingChunkSize);
  check_system_call(ftruncate(file.get(), 2 * (kRingHeaderSize + data_size)), "resize a shared memory file");
  check_system_call(fcntl(file.get(), F_ADD_SEALS, kRequiredSeals), "seal a shared memory file");
  const SharedFileAddress address{static_cast<std::uint32_t>(getpid()), static_cast<std::uint32_t>(file.get()), token};
  return {address, std::move(file), data_size};
}

SharedLink::File SharedLink::open_file(const SharedFileAddress& address) {
  const std::string path = fmt::format("/proc/{}/fd/{}", address.process_id, address.descriptor);
  // `address` comes from the network, and may name any file. O_PATH refers to that file without opening it.
  const Descriptor reference(check_system_call(open(path.c_str(), O_PATH | O_CLOEXEC), "find " + path));
  const std::string local_path = fmt::format("/proc/self/fd/{}", reference.get());
  const std::string name = format_file_name(address.token);
  if (!std::filesystem::read_symlink(local_path).native().starts_with("/memfd:" + name)) {
    throw std::runtime_error(fmt::format("{} is not the shared memory file {}", path, name));
  }

  Descriptor file(check_system_call(open(local_path.c_str(), O_RDWR | O_CLOEXEC), "open " + path));
  const int seals = check_system_call(fcntl(file.get(), F_GET_SEALS), "read the seals of " + path);
  const std::size_t ring_size = std::filesystem::file_size(local_path) / 2;
  if ((seals & kRequiredSeals) != kRequiredSeals || ring_size % kRingChunkSize != 0 || ring_size <= kRingHeaderSize ||
      ring_size > std::numeric_limits<std::uint32_t>::max()) {
    throw std::runtime_error(fmt::format("{} has invalid seals {:#x} or ring size {}", path, seals, ring_size));
  }
  return {address, std::move(file), ring_size - kRingHeaderSize};
}

void discard_datagrams(const DatagramSocket& socket) {
  std::array<mmsghdr, 16> messages{};
  recvmmsg(socket.get_descriptor(), messages.data(), messages.size(), 0, nullptr);
}

}  // namespace pomona::port
