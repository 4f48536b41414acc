// A lock-free queue of datagrams from the threads of one process to one thread of another, in a shared file.
//
// The file holds a ring of descriptors and an array of chunks. Writers fill the lowest free chunk, so that a short
// queue stays in the cache. Each side validates what it reads, never waits for the other, and may be replaced by a new
// process at any instruction. See journal/shared-memory.md.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "common/prefetch.hpp"
#include "port/datagram_socket.hpp"

namespace pomona::port {

inline constexpr std::size_t kRingChunkSize = 64 << 10;
inline constexpr std::size_t kRingDescriptorCount = 8192;
// With its timestamp, half a chunk.
inline constexpr std::size_t kMaxRingDatagramSize = kRingChunkSize / 2 - sizeof(TimePoint);

struct RingDescriptor {
  // Of the timestamp, which the datagram follows.
  std::uint32_t offset;
  std::uint16_t datagram_size;
  // Counts the uses of this entry, so that one store publishes the datagram.
  std::uint16_t generation;
};

// Precedes the chunks. All zeros is an empty ring. Indexes count descriptors and do not wrap around.
struct RingHeader {
  // The reader has taken the datagrams before `read_index`, and has finished with those before `released_index`.
  std::atomic<std::uint64_t> read_index;
  std::atomic<std::uint64_t> released_index;
  alignas(64) std::atomic<std::uint32_t> has_wake_request;
  // Datagrams that found the ring full, and invalid descriptors.
  std::atomic<std::uint64_t> drop_count;
  alignas(64) std::array<std::atomic<RingDescriptor>, kRingDescriptorCount> descriptors;
};
static_assert(std::atomic<RingDescriptor>::is_always_lock_free);

inline constexpr std::size_t kRingHeaderSize = 2 * kRingChunkSize;
static_assert(sizeof(RingHeader) <= kRingHeaderSize);

// One ring's part of a file. All values are multiples of kRingChunkSize.
struct RingLayout {
  std::size_t file_offset = 0;
  // Of all chunks.
  std::size_t data_size = 0;
  // Of the first chunks, which this process maps. It accesses the others by system calls.
  std::size_t mapped_size = 0;
};

class RingStorage {
 public:
  // `file` must outlive it. Throws std::system_error.
  RingStorage(const Descriptor& file, const RingLayout& layout);
  ~RingStorage();
  RingStorage(const RingStorage&) = delete;

  RingHeader& get_header() const { return *static_cast<RingHeader*>(mapping_); }
  std::size_t get_data_size() const { return data_size_; }
  // Returns the address of `size` bytes of the chunks, or nullptr if they are not all mapped.
  std::uint8_t* find_mapped_data(std::size_t offset, std::size_t size) const;
  // These two return false if the kernel has no memory.
  bool read_data(std::size_t offset, MutableBytes output) const;
  bool write_data(std::size_t offset, Bytes input) const;

 private:
  const Descriptor& file_;
  std::size_t data_file_offset_;
  std::size_t data_size_;
  std::size_t mapping_size_;
  void* mapping_;
};

class RingWriter {
 public:
  // One thread's position in a chunk that only it fills. The chunk stays reserved while the writer exists.
  struct Cursor {
    std::optional<std::size_t> chunk_index;
    std::size_t used_size = 0;
    // Of the datagram that has been begun behind `used_size`, and not published. Setting it to 0 discards that.
    std::size_t pending_size = 0;
    // Follows the last descriptor that was published through this cursor.
    std::uint64_t end_index = 0;
  };

  // Continues after the datagrams of an earlier writer. The parameters are those of RingStorage.
  RingWriter(const Descriptor& file, const RingLayout& layout);

  // Drops `datagram` if the ring is full. It has at most kMaxRingDatagramSize bytes. Thread-safe.
  void write_datagram(Cursor& cursor, Bytes datagram, TimePoint now) {
    begin_datagram(cursor, datagram);
    publish_datagram(cursor, now);
  }
  // The steps of write_datagram, for a thread that cannot keep a whole datagram for each of its rings in its cache.
  void begin_datagram(Cursor& cursor, Bytes first_part);
  // Returns false, with nothing changed, if no datagram is pending or it has no room for `part`.
  bool extend_datagram(Cursor& cursor, Bytes part);
  // Does nothing if no datagram is pending.
  void publish_datagram(Cursor& cursor, TimePoint now);
  // Returns true once for each RingReader::request_wake. Call it after publishing.
  bool take_wake_request();
  std::uint64_t get_drop_count() const { return storage_.get_header().drop_count; }

 private:
  bool append_part(Cursor& cursor, Bytes part);
  bool replace_chunk(Cursor& cursor);
  bool publish_descriptor(Cursor& cursor, RingDescriptor descriptor);

  RingStorage storage_;
  // A chunk is free once the reader's released_index reaches its value.
  std::vector<std::atomic<std::uint64_t>> chunk_end_indexes_;
  // At most the index of the first unpublished descriptor.
  std::atomic<std::uint64_t> write_index_hint_ = 0;
};

class RingReader {
 public:
  // Continues after the datagrams that an earlier reader took. The parameters are those of RingStorage.
  RingReader(const Descriptor& file, const RingLayout& layout);

  // The datagrams are valid and writable until the next call. Their `arrival_time` is the writer's `now`.
  std::span<const ReceivedDatagram> read_datagrams();
  // Starts to load about one more frame of the datagrams behind the current batch. Called once per processed frame, it
  // overlaps their cache misses with that work.
  void prefetch_next_frame() {
    if (unprefetched_bytes_.size() < kPrefetchStepSize) return start_next_prefetch();
    for (std::size_t offset = 0; offset < kPrefetchStepSize; offset += kCacheLineSize) {
      prefetch_line(&unprefetched_bytes_[offset]);
    }
    unprefetched_bytes_ = unprefetched_bytes_.subspan(kPrefetchStepSize);
  }
  bool has_datagram() const { return peek_descriptor().has_value(); }
  // Until the next read, asks the writer for a wake-up. Returns false if a datagram is pending, for which none may
  // come.
  bool request_wake();

  // May be called from any thread.
  std::uint64_t get_drop_count() const { return storage_.get_header().drop_count; }

 private:
  static constexpr std::size_t kMaxBatchSize = kRingChunkSize;
  static constexpr std::size_t kPrefetchStepSize = 256;

  void start_next_prefetch();
  std::optional<RingDescriptor> peek_descriptor() const;
  MutableBytes load_record(RingDescriptor descriptor, std::size_t buffer_offset);

  RingStorage storage_;
  std::uint64_t read_index_;
  // The first datagram that prefetch_next_frame has not reached, and the rest of the previous one.
  std::uint64_t prefetch_index_ = 0;
  Bytes unprefetched_bytes_;
  // For datagrams that are not mapped.
  std::unique_ptr<std::uint8_t[]> buffer_ = std::make_unique_for_overwrite<std::uint8_t[]>(kMaxBatchSize);
  boost::container::static_vector<ReceivedDatagram, 16> datagrams_;
};

}  // namespace pomona::port
