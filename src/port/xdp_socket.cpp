#include "port/xdp_socket.hpp"

#include <sys/socket.h>

#include <bit>
#include <cstring>

#include "port/descriptor.hpp"

namespace pomona::port {
namespace {

// A frame waits for at most two marks. That must be well below the relay's drain interval.
constexpr Duration kMaxMarkAge = 20ms;

void check_libxdp_result(int result, std::string_view operation) {
  if (result != 0) throw fmt::system_error(-result, "cannot {}", operation);
}

template <typename Option>
Option get_xdp_option(int descriptor, int name) {
  Option option{};
  socklen_t size = sizeof(option);
  check_system_call(getsockopt(descriptor, SOL_XDP, name, &option, &size), "read an AF_XDP socket option");
  return option;
}

std::vector<std::uint64_t> list_chunk_offsets(std::uint32_t first_chunk, std::uint32_t chunk_count) {
  std::vector<std::uint64_t> offsets(chunk_count);
  for (std::uint32_t index = 0; index < chunk_count; ++index) offsets[index] = (first_chunk + index) * kXdpChunkSize;
  return offsets;
}

}  // namespace

Umem::Umem(std::uint32_t receive_chunk_count) {
  const std::uint64_t size = (kTransmitChunkCount + receive_chunk_count) * kXdpChunkSize;
  memory_.reset(static_cast<std::uint8_t*>(std::aligned_alloc(getpagesize(), size)));
  const xsk_umem_config config{.fill_size = std::bit_ceil(2 * receive_chunk_count),
                               .comp_size = kTransmitChunkCount,
                               .frame_size = kXdpChunkSize};
  xsk_umem* handle = nullptr;
  check_libxdp_result(xsk_umem__create(&handle, memory_.get(), size, &fill_ring_, &completion_ring_, &config),
                      fmt::format("register {} MiB of AF_XDP memory (needs CAP_NET_RAW and CAP_IPC_LOCK)", size >> 20));
  handle_.reset(handle);
  std::vector<std::uint64_t> offsets = list_chunk_offsets(kTransmitChunkCount, receive_chunk_count);
  try_refill(offsets);
}

bool Umem::try_refill(std::vector<std::uint64_t>& offsets) {
  const std::unique_lock lock(fill_mutex_, std::try_to_lock);
  std::uint32_t ring_index = 0;
  if (!lock || xsk_ring_prod__reserve(&fill_ring_, offsets.size(), &ring_index) == 0) return false;
  for (const std::uint64_t offset : offsets) *xsk_ring_prod__fill_addr(&fill_ring_, ring_index++) = offset;
  xsk_ring_prod__submit(&fill_ring_, offsets.size());
  offsets.clear();
  return xsk_ring_prod__needs_wakeup(&fill_ring_) != 0;
}

XdpSocket::XdpSocket(const Interface& interface, std::uint32_t device_queue, std::shared_ptr<Umem> umem,
                     std::uint32_t receive_ring_size)
    : umem_(std::move(umem)) {
  // Without XDP_COPY or XDP_ZEROCOPY, the kernel uses zero-copy if the driver has it.
  const xsk_socket_config config{.rx_size = receive_ring_size,
                                 .tx_size = kTransmitChunkCount,
                                 .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                 .bind_flags = XDP_USE_NEED_WAKEUP};
  xsk_socket* handle = nullptr;
  check_libxdp_result(
      xsk_socket__create_shared(&handle, interface.name.c_str(), device_queue, umem_->handle_.get(), &receive_ring_,
                                &transmit_ring_, &umem_->fill_ring_, &umem_->completion_ring_, &config),
      fmt::format("bind an AF_XDP socket to queue {} of interface {:?}", device_queue, interface.name));
  handle_.reset(handle);
}

void XdpSocket::receive_frames(std::vector<MutableBytes>& frames) {
  if (!received_offsets_.empty() && umem_->try_refill(received_offsets_))
    recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
  std::uint32_t ring_index = 0;
  const std::uint32_t frame_count = xsk_ring_cons__peek(&receive_ring_, kXdpBatchSize, &ring_index);
  if (frame_count == 0) return;
  for (std::uint32_t index = 0; index < frame_count; ++index) {
    const xdp_desc& entry = *xsk_ring_cons__rx_desc(&receive_ring_, ring_index + index);
    frames.emplace_back(umem_->get_data(entry.addr), entry.len);
    received_offsets_.push_back(entry.addr - entry.addr % kXdpChunkSize);
  }
  xsk_ring_cons__release(&receive_ring_, frame_count);
}

bool XdpSocket::is_zero_copy() const {
  return (get_xdp_option<xdp_options>(get_descriptor(), XDP_OPTIONS).flags & XDP_OPTIONS_ZEROCOPY) != 0;
}

std::uint64_t XdpSocket::get_receive_drop_count() const {
  const auto statistics = get_xdp_option<xdp_statistics>(get_descriptor(), XDP_STATISTICS);
  return statistics.rx_dropped + statistics.rx_ring_full;
}

XdpTransmitter::XdpTransmitter(XdpSocket& socket)
    : socket_(socket), free_offsets_(list_chunk_offsets(0, kTransmitChunkCount)) {}

std::uint8_t* XdpTransmitter::allocate_frame(std::size_t size) {
  check_frame_size(size);
  if (batch_.size() == kXdpBatchSize) return nullptr;
  if (free_offsets_.empty()) reclaim_chunks();
  if (free_offsets_.empty()) {
    ++drop_count_;
    return overflow_buffer_.data();
  }
  batch_.push_back({.addr = free_offsets_.back(), .len = static_cast<std::uint32_t>(size)});
  free_offsets_.pop_back();
  return socket_.umem_->get_data(batch_.back().addr);
}

void XdpTransmitter::transmit_frames() {
  service_ring();
  xsk_ring_prod& ring = socket_.transmit_ring_;
  std::uint32_t ring_index = 0;
  if (xsk_ring_prod__reserve(&ring, batch_.size(), &ring_index) != batch_.size()) {
    drop_count_ += batch_.size();
    discard_frames();
  }
  for (const xdp_desc& entry : batch_) *xsk_ring_prod__tx_desc(&ring, ring_index++) = entry;
  xsk_ring_prod__submit(&ring, batch_.size());
  batch_.clear();
  run_driver();
  reclaim_chunks();
  if (get_unsent_count() > 0) submit_time_ = Clock::now();
}

bool XdpTransmitter::service_ring() {
  const std::uint32_t producer_index = socket_.transmit_ring_.cached_prod;
  const std::uint32_t unsent_count = get_unsent_count();
  if (unsent_count <= producer_index - marked_index_) {
    marked_index_ = producer_index;
    mark_time_ = submit_time_;
  }
  if (unsent_count == 0) {
    stall_duration_.store({}, std::memory_order_relaxed);
    return false;
  }
  const TimePoint now = Clock::now();
  if (now - mark_time_ > kMaxMarkAge) erase_unsent_frames();
  if (now < retry_time_) return true;
  retry_time_ = now + kTransmitRetryInterval;
  run_driver();
  // Completions would not show progress: some drivers report them only once per quarter of the NIC's ring. Retries are
  // counted instead of time, so that a stall of this thread adds nothing.
  const std::uint32_t consumer_index = producer_index - get_unsent_count();
  const bool has_progressed = std::exchange(consumer_index_, consumer_index) != consumer_index;
  stall_duration_.store(has_progressed ? Duration::zero() : get_stall_duration() + kTransmitRetryInterval,
                        std::memory_order_relaxed);
  return true;
}

void XdpTransmitter::discard_frames() {
  for (const xdp_desc& entry : batch_) free_offsets_.push_back(entry.addr);
  batch_.clear();
}

void XdpTransmitter::reclaim_chunks() {
  xsk_ring_cons& ring = socket_.umem_->completion_ring_;
  std::uint32_t ring_index = 0;
  const std::uint32_t chunk_count = xsk_ring_cons__peek(&ring, kTransmitChunkCount, &ring_index);
  for (std::uint32_t index = 0; index < chunk_count; ++index) {
    free_offsets_.push_back(*xsk_ring_cons__comp_addr(&ring, ring_index + index));
  }
  xsk_ring_cons__release(&ring, chunk_count);
}

std::uint32_t XdpTransmitter::get_unsent_count() {
  return kTransmitChunkCount - xsk_prod_nb_free(&socket_.transmit_ring_, kTransmitChunkCount);
}

// In copy mode frames leave only inside the system call, at most 32 at a time.
void XdpTransmitter::run_driver() {
  std::uint32_t unsent_count = get_unsent_count();
  while (unsent_count > 0 && xsk_ring_prod__needs_wakeup(&socket_.transmit_ring_) != 0) {
    if (send(socket_.get_descriptor(), nullptr, 0, MSG_DONTWAIT) < 0) {
      if (errno == EBUSY) ++drop_count_;
      if (errno == ENETDOWN) return erase_unsent_frames();
    }
    const std::uint32_t previous_count = std::exchange(unsent_count, get_unsent_count());
    if (unsent_count == previous_count) return;
  }
}

// Submitted frames cannot be withdrawn, and would leave when the link comes up or unblocks, perhaps after their call
// has ended. No switch forwards a frame of zeros.
void XdpTransmitter::erase_unsent_frames() {
  xsk_ring_prod& ring = socket_.transmit_ring_;
  const std::uint32_t frame_count = std::min(get_unsent_count(), ring.cached_prod - erased_index_);
  erased_index_ = ring.cached_prod;
  drop_count_ += frame_count;
  for (std::uint32_t distance = frame_count; distance > 0; --distance) {
    const xdp_desc& entry = *xsk_ring_prod__tx_desc(&ring, ring.cached_prod - distance);
    std::memset(socket_.umem_->get_data(entry.addr), 0, entry.len);
  }
}

}  // namespace pomona::port
