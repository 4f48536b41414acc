// Opens a ring that an earlier process has left, whose positions and entries are the input, and reads the input as a
// pcap file.
#include "recording/pcap_format.hpp"
#include "recording/write_ring.hpp"
#include "tests/support/temporary_directory.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  constexpr std::size_t kHeaderSize = 64 << 10;
  const std::string pcap =
      std::string(to_string_view(recording::get_pcap_header())).append(to_string_view({data, size}));
  recording::visit_packets(to_bytes(pcap),
                           [](Bytes packet) { std::ignore = std::hash<std::string_view>()(to_string_view(packet)); });
  if (size < 16) return 0;
  const std::string_view input = to_string_view({data, size});
  std::string content = "PMNRING1";
  for (const auto& [offset, part] : {std::pair<std::size_t, std::string_view>(64, input.substr(0, 8)),
                                     {128, input.substr(8, 8)},
                                     {kHeaderSize, input.substr(16)}}) {
    content.resize(offset);
    content += part;
  }
  static const test::TemporaryDirectory kDirectory;
  const recording::WriteRing ring(kDirectory.write_file("old.ring", content));
  std::string visited_bytes;
  ring.visit_writes(ring.get_end(), [&](const recording::FileWrite& write) {
    visited_bytes.append(write.name).append(to_string_view(write.bytes));
  });
  check_invariant(visited_bytes.size() <= ring.get_capacity(), "the writes are inside the ring");
  return 0;
}
