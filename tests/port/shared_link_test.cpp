#include "port/shared_link.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <thread>

namespace pomona::port {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// A datagram repeats its serial number, so that any overwritten part shows.
void write_serial_number(SharedLink& link, RingWriter::Cursor& cursor, std::uint32_t serial_number,
                         std::size_t size = kMaxRingDatagramSize) {
  const std::vector<std::uint32_t> words(size / 4, serial_number);
  link.get_writer().write_datagram(cursor, {reinterpret_cast<const std::uint8_t*>(words.data()), size}, {});
}

std::vector<std::uint32_t> parse_serial_numbers(std::span<const ReceivedDatagram> datagrams) {
  std::vector<std::uint32_t> serial_numbers;
  for (const ReceivedDatagram& datagram : datagrams) {
    const Bytes bytes = datagram.bytes;
    EXPECT_EQ(std::memcmp(bytes.data(), bytes.data() + 4, bytes.size() - 4), 0);
    std::memcpy(&serial_numbers.emplace_back(), bytes.data(), 4);
  }
  return serial_numbers;
}

std::vector<std::uint32_t> read_serial_numbers(SharedLink& link) {
  std::vector<std::uint32_t> serial_numbers;
  while (true) {
    const std::vector<std::uint32_t> batch = parse_serial_numbers(link.get_reader().read_datagrams());
    if (batch.empty()) return serial_numbers;
    serial_numbers.insert(serial_numbers.end(), batch.begin(), batch.end());
  }
}

class SharedLinkTest : public testing::Test {
 protected:
  static constexpr std::size_t kBufferSize = 2 * kMaxPortMappedSize;

  SharedLink port{kBufferSize};
  std::unique_ptr<SharedLink> segment = std::make_unique<SharedLink>(port.get_address());
  RingWriter::Cursor cursor;
};

TEST_F(SharedLinkTest, DropsOnlyTheDatagramsBeyondItsChunksOrDescriptors) {
  for (const auto& [size, capacity] : {std::pair{kMaxRingDatagramSize, kBufferSize / kMaxRingDatagramSize},
                                       {4, kRingDescriptorCount},
                                       {8, kRingDescriptorCount}}) {
    const std::uint64_t drop_count = port.get_counters().receive_drop_count;
    std::vector<std::uint32_t> expected;
    for (std::uint32_t index = 0; index < capacity + 3; ++index) {
      write_serial_number(*segment, cursor, index, size);
      if (index < capacity) expected.push_back(index);
    }
    EXPECT_EQ(read_serial_numbers(port), expected);
    EXPECT_EQ(port.get_counters().receive_drop_count, drop_count + 3);
    EXPECT_THAT(read_serial_numbers(*segment), IsEmpty());
  }
}

TEST_F(SharedLinkTest, ReadsDatagramsOfMixedSizesWhilePrefetching) {
  // They extend beyond the mapped chunks.
  std::vector<std::uint32_t> expected;
  for (std::uint32_t index = 0; index < 150; ++index) {
    write_serial_number(*segment, cursor, expected.emplace_back(index), 4 + index * 12'348UL % kMaxRingDatagramSize);
  }
  std::vector<std::uint32_t> serial_numbers;
  for (std::size_t batch_index = 0; port.get_reader().has_datagram(); ++batch_index) {
    const auto batch = port.get_reader().read_datagrams();
    for (std::size_t count = 0; count < batch_index * 20; ++count) port.get_reader().prefetch_next_frame();
    std::ranges::copy(parse_serial_numbers(batch), std::back_inserter(serial_numbers));
  }
  EXPECT_EQ(serial_numbers, expected);
}

TEST_F(SharedLinkTest, PublishesADatagramOnlyAfterItsLastPart) {
  RingWriter& writer = segment->get_writer();
  std::vector<std::uint32_t> expected;
  // They end at the limits of a datagram and of a chunk, and extend beyond the mapped chunks.
  for (std::uint32_t index = 0; index < 120; ++index) {
    const std::vector<std::uint32_t> words(100 + 7 * index, expected.emplace_back(index));
    const Bytes part(reinterpret_cast<const std::uint8_t*>(words.data()), 4 * words.size());
    EXPECT_FALSE(writer.extend_datagram(cursor, part));
    writer.begin_datagram(cursor, part);
    while (writer.extend_datagram(cursor, part)) {
    }
    EXPECT_TRUE(index > 0 || !port.get_reader().has_datagram());
    writer.publish_datagram(cursor, {});
  }
  EXPECT_EQ(read_serial_numbers(port), expected);
}

TEST_F(SharedLinkTest, ANewWriterKeepsTheDatagramsThatAreUnreadOrInUse) {
  write_serial_number(*segment, cursor, 1);
  const auto batch = port.get_reader().read_datagrams();
  write_serial_number(*segment, cursor, 2);
  segment = std::make_unique<SharedLink>(port.get_address());
  cursor = {};
  write_serial_number(*segment, cursor, 3);
  EXPECT_THAT(parse_serial_numbers(batch), ElementsAre(1));
  EXPECT_THAT(read_serial_numbers(port), ElementsAre(2, 3));
}

TEST_F(SharedLinkTest, ANewReaderRepeatsNoDatagram) {
  write_serial_number(port, cursor, 1);
  EXPECT_THAT(parse_serial_numbers(segment->get_reader().read_datagrams()), ElementsAre(1));
  segment.reset();
  write_serial_number(port, cursor, 2);
  segment = std::make_unique<SharedLink>(port.get_address());
  EXPECT_THAT(read_serial_numbers(*segment), ElementsAre(2));
}

TEST_F(SharedLinkTest, WakesOnlyAWaitingReader) {
  RingReader& reader = port.get_reader();
  RingWriter& writer = segment->get_writer();
  EXPECT_FALSE(writer.take_wake_request());
  ASSERT_TRUE(reader.request_wake());
  write_serial_number(*segment, cursor, 1);
  EXPECT_TRUE(writer.take_wake_request());
  EXPECT_FALSE(reader.request_wake());
  EXPECT_FALSE(writer.take_wake_request());
}

TEST_F(SharedLinkTest, KeepsTheOrderOfEachOfSeveralWriters) {
  constexpr std::uint32_t kThreadCount = 4;
  constexpr std::uint32_t kDatagramCount = 200'000;
  std::array<std::jthread, kThreadCount> threads;
  std::array<std::uint32_t, kThreadCount> minimum_numbers{};
  for (std::uint32_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      RingWriter::Cursor thread_cursor;
      for (std::uint32_t number = thread_index; number < kDatagramCount; number += kThreadCount) {
        write_serial_number(*segment, thread_cursor, number, 4 + number % 997 * 4);
      }
    });
  }
  std::uint64_t received_count = 0;
  const TimePoint deadline = Clock::now() + 60s;
  while (received_count + port.get_counters().receive_drop_count < kDatagramCount) {
    ASSERT_LT(Clock::now(), deadline);
    for (const std::uint32_t number : read_serial_numbers(port)) {
      ASSERT_GE(number, std::exchange(minimum_numbers[number % kThreadCount], number + 1));
      ++received_count;
    }
  }
  EXPECT_GT(received_count, 1'000U);
}

TEST_F(SharedLinkTest, OpensOnlyASealedFileWithTheAnnouncedToken) {
  SharedFileAddress address = port.get_address();
  address.token = 1;
  const auto open_link = [&] { SharedLink{address}; };
  EXPECT_THAT(open_link, ThrowsMessage<std::runtime_error>(HasSubstr("is not the shared memory file")));
  const Descriptor unsealed_file(memfd_create("pomona-link-2-0000000000000001", 0));
  ASSERT_EQ(ftruncate(unsealed_file.get(), kBufferSize), 0);
  address.descriptor = unsealed_file.get();
  EXPECT_THAT(open_link, ThrowsMessage<std::runtime_error>(HasSubstr("invalid seals")));
}

}  // namespace
}  // namespace pomona::port
