#include "port/shared_ring.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <boost/align/align_up.hpp>
#include <utility>

namespace pomona::port {
namespace {

constexpr std::size_t kTimestampSize = sizeof(TimePoint);
// A cache line, so that the writer of a datagram does not disturb the reader of the previous one.
constexpr std::size_t kRecordAlignment = 64;
constexpr std::uint64_t kReservedChunk = std::numeric_limits<std::uint64_t>::max();

std::uint16_t get_generation(std::uint64_t index) { return index / kRingDescriptorCount + 1; }

std::size_t get_record_size(RingDescriptor descriptor) { return kTimestampSize + descriptor.datagram_size; }

std::optional<RingDescriptor> find_published_descriptor(const RingHeader& header, std::uint64_t index) {
  const RingDescriptor descriptor = header.descriptors[index % kRingDescriptorCount];
  return descriptor.generation == get_generation(index) ? std::optional(descriptor) : std::nullopt;
}

// Ordinary stores first fetch each cache line from the core that read it last. Non-temporal stores do not, and they
// keep the writer's own tables in its cache.
void copy_for_other_core(Bytes input, std::uint8_t* output) {
  std::size_t offset = 0;
#ifdef __SSE2__
  offset = std::min(input.size(), -reinterpret_cast<std::uintptr_t>(output) % kRecordAlignment);
  std::memcpy(output, input.data(), offset);
  for (; offset + kRecordAlignment <= input.size(); offset += kRecordAlignment) {
    const auto* const source = reinterpret_cast<const __m128i*>(&input[offset]);
    for (std::size_t index = 0; index < kRecordAlignment / sizeof(__m128i); ++index)
      _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset) + index, _mm_loadu_si128(source + index));
  }
#endif
  std::memcpy(output + offset, input.data() + offset, input.size() - offset);
}

// Orders the non-temporal stores before all later ones.
void finish_copies() {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

std::size_t get_record_offset(const RingWriter::Cursor& cursor) {
  return *cursor.chunk_index * kRingChunkSize + cursor.used_size;
}

}  // namespace

RingStorage::RingStorage(const Descriptor& file, const RingLayout& layout)
    : file_(file),
      data_file_offset_(layout.file_offset + kRingHeaderSize),
      data_size_(layout.data_size),
      mapping_size_(kRingHeaderSize + layout.mapped_size),
      mapping_(mmap(nullptr, mapping_size_, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), layout.file_offset)) {
  if (mapping_ == MAP_FAILED) throw fmt::system_error(errno, "cannot map {} bytes of shared memory", mapping_size_);
}

RingStorage::~RingStorage() { munmap(mapping_, mapping_size_); }

std::uint8_t* RingStorage::find_mapped_data(std::size_t offset, std::size_t size) const {
  offset += kRingHeaderSize;
  return offset + size <= mapping_size_ ? static_cast<std::uint8_t*>(mapping_) + offset : nullptr;
}

bool RingStorage::read_data(std::size_t offset, MutableBytes output) const {
  return pread(file_.get(), output.data(), output.size(), data_file_offset_ + offset) == std::ssize(output);
}

bool RingStorage::write_data(std::size_t offset, Bytes input) const {
  if (std::uint8_t* const output = find_mapped_data(offset, input.size())) {
    copy_for_other_core(input, output);
    return true;
  }
  return pwrite(file_.get(), input.data(), input.size(), data_file_offset_ + offset) == std::ssize(input);
}

RingWriter::RingWriter(const Descriptor& file, const RingLayout& layout)
    : storage_(file, layout), chunk_end_indexes_(layout.data_size / kRingChunkSize) {
  const RingHeader& header = storage_.get_header();
  const std::uint64_t released_index = header.released_index;
  for (std::size_t distance = 0; distance < kRingDescriptorCount; ++distance) {
    const auto descriptor = find_published_descriptor(header, released_index + distance);
    if (!descriptor) break;
    if (descriptor->offset < layout.data_size) {
      chunk_end_indexes_[descriptor->offset / kRingChunkSize] = released_index + distance + 1;
    }
  }
}

void RingWriter::begin_datagram(Cursor& cursor, Bytes first_part) {
  check_invariant(first_part.size() <= kMaxRingDatagramSize, "a datagram has at most kMaxRingDatagramSize bytes");
  cursor.pending_size = 0;
  const bool has_room = cursor.chunk_index && cursor.used_size + kTimestampSize + first_part.size() <= kRingChunkSize;
  if ((!has_room && !replace_chunk(cursor)) || !append_part(cursor, first_part)) ++storage_.get_header().drop_count;
}

bool RingWriter::extend_datagram(Cursor& cursor, Bytes part) {
  const std::size_t size = cursor.pending_size + part.size();
  return cursor.pending_size != 0 && size <= kMaxRingDatagramSize &&
         cursor.used_size + kTimestampSize + size <= kRingChunkSize && append_part(cursor, part);
}

bool RingWriter::append_part(Cursor& cursor, Bytes part) {
  if (!storage_.write_data(get_record_offset(cursor) + kTimestampSize + cursor.pending_size, part)) return false;
  cursor.pending_size += part.size();
  return true;
}

void RingWriter::publish_datagram(Cursor& cursor, TimePoint now) {
  if (cursor.pending_size == 0) return;
  const RingDescriptor descriptor{static_cast<std::uint32_t>(get_record_offset(cursor)),
                                  static_cast<std::uint16_t>(std::exchange(cursor.pending_size, 0)), 0};
  const bool is_written =
      storage_.write_data(descriptor.offset, std::bit_cast<std::array<std::uint8_t, kTimestampSize>>(now));
  finish_copies();
  if (is_written && publish_descriptor(cursor, descriptor)) {
    cursor.used_size += boost::alignment::align_up(get_record_size(descriptor), kRecordAlignment);
  } else {
    ++storage_.get_header().drop_count;
  }
}

bool RingWriter::replace_chunk(Cursor& cursor) {
  if (cursor.chunk_index) chunk_end_indexes_[*cursor.chunk_index] = cursor.end_index;
  cursor = {};
  const std::uint64_t released_index = storage_.get_header().released_index;
  for (std::size_t index = 0; index < chunk_end_indexes_.size(); ++index) {
    std::uint64_t end_index = chunk_end_indexes_[index];
    if (end_index <= released_index && chunk_end_indexes_[index].compare_exchange_strong(end_index, kReservedChunk)) {
      cursor.chunk_index = index;
      return true;
    }
  }
  return false;
}

bool RingWriter::publish_descriptor(Cursor& cursor, RingDescriptor descriptor) {
  RingHeader& header = storage_.get_header();
  std::uint64_t index = write_index_hint_.load(std::memory_order_acquire);
  for (std::size_t attempt = 0; attempt < kRingDescriptorCount; ++attempt, ++index) {
    const std::uint64_t released_index = header.released_index;
    index = std::max(index, released_index);
    if (index - released_index >= kRingDescriptorCount) return false;
    std::atomic<RingDescriptor>& entry = header.descriptors[index % kRingDescriptorCount];
    RingDescriptor previous = entry;
    descriptor.generation = previous.generation + 1;
    // Either condition fails only if another thread has published at `index`.
    if (descriptor.generation == get_generation(index) && entry.compare_exchange_strong(previous, descriptor)) {
      cursor.end_index = index + 1;
      write_index_hint_.store(cursor.end_index, std::memory_order_release);
      return true;
    }
  }
  return false;
}

bool RingWriter::take_wake_request() {
  std::atomic<std::uint32_t>& has_request = storage_.get_header().has_wake_request;
  return has_request != 0 && has_request.exchange(0) != 0;
}

RingReader::RingReader(const Descriptor& file, const RingLayout& layout)
    : storage_(file, layout), read_index_(storage_.get_header().read_index) {}

std::span<const ReceivedDatagram> RingReader::read_datagrams() {
  RingHeader& header = storage_.get_header();
  // A poll of an idle ring writes nothing, and so leaves the header in the writer's cache.
  if (header.released_index != read_index_) header.released_index.store(read_index_, std::memory_order_release);
  if (header.has_wake_request != 0) header.has_wake_request = 0;
  datagrams_.clear();
  std::size_t batch_size = 0;
  for (std::size_t count = 0; count < datagrams_.capacity(); ++count) {
    const std::optional<RingDescriptor> descriptor = peek_descriptor();
    if (!descriptor || (batch_size > 0 && batch_size + get_record_size(*descriptor) > kMaxBatchSize)) break;
    header.read_index.store(++read_index_, std::memory_order_relaxed);
    const MutableBytes record = load_record(*descriptor, batch_size);
    if (record.empty()) {
      ++header.drop_count;
      continue;
    }
    // Otherwise the walk from one frame's size to the next would take its cache misses one at a time.
    if (read_index_ > prefetch_index_) prefetch_bytes(record.data(), record.size());
    batch_size += record.size();
    datagrams_.push_back({.bytes = record.subspan(kTimestampSize)});
    std::memcpy(&datagrams_.back().arrival_time, record.data(), kTimestampSize);
  }
  if (prefetch_index_ <= read_index_) {
    prefetch_index_ = read_index_;
    unprefetched_bytes_ = {};
  }
  return {datagrams_.data(), datagrams_.size()};
}

void RingReader::start_next_prefetch() {
  const auto descriptor = find_published_descriptor(storage_.get_header(), prefetch_index_);
  if (!descriptor) return;
  ++prefetch_index_;
  const std::size_t size = get_record_size(*descriptor);
  if (const std::uint8_t* record = storage_.find_mapped_data(descriptor->offset, size)) {
    unprefetched_bytes_ = {record, size};
  }
}

// Returns the timestamp and the datagram, or an empty span if `descriptor` is invalid.
MutableBytes RingReader::load_record(RingDescriptor descriptor, std::size_t buffer_offset) {
  const std::size_t size = get_record_size(descriptor);
  if (descriptor.datagram_size > kMaxRingDatagramSize || descriptor.offset + size > storage_.get_data_size()) return {};
  if (std::uint8_t* const record = storage_.find_mapped_data(descriptor.offset, size)) return {record, size};
  const MutableBytes record(&buffer_[buffer_offset], size);
  return storage_.read_data(descriptor.offset, record) ? record : MutableBytes();
}

std::optional<RingDescriptor> RingReader::peek_descriptor() const {
  return find_published_descriptor(storage_.get_header(), read_index_);
}

// The reader stores the request before it looks for a descriptor, and the writer stores the descriptor before it looks
// for a request. All four accesses are sequentially consistent, so at least one side sees the other's store.
bool RingReader::request_wake() {
  if (has_datagram()) return false;
  std::atomic<std::uint32_t>& has_request = storage_.get_header().has_wake_request;
  if (has_request == 0) has_request = 1;
  return !has_datagram();
}

}  // namespace pomona::port
