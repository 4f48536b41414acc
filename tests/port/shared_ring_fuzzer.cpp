// Runs a ring's writer and reader on a header that the other process has filled with the input.
#include <sys/mman.h>

#include "port/shared_link.hpp"

using namespace pomona;
using namespace pomona::port;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr RingLayout kLayout{.data_size = 2 * kMaxPortMappedSize, .mapped_size = kMaxPortMappedSize};
  const Bytes input(data, std::min(size, kMaxRingDatagramSize));
  parse_shared_file_address(input);
  const Descriptor file(memfd_create("fuzzer", 0));
  check_system_call(ftruncate(file.get(), kRingHeaderSize + kLayout.data_size), "resize the file");
  const RingStorage storage(file, kLayout);
  std::ranges::copy(input, reinterpret_cast<std::uint8_t*>(&storage.get_header()));

  RingWriter::Cursor cursor;
  RingWriter(file, kLayout).write_datagram(cursor, input, {});
  RingReader reader(file, kLayout);
  for (const ReceivedDatagram& datagram : reader.read_datagrams()) std::ranges::fill(datagram.bytes, 0);
  return 0;
}
