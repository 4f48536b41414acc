#include "lab/channel/file_delta.hpp"

#include <array>
#include <boost/endian/conversion.hpp>

#include "common/bytes.hpp"

namespace pomona::lab {
namespace {

// A delta is the file's size, and then the offset and bytes of each block. Only the file's last block is shorter.
constexpr std::size_t kBlockSize = 256;
constexpr std::size_t kMaxDeltaSize = 1 << 20;
constexpr std::size_t kIntegerSize = sizeof(std::uint64_t);

void append_integer(std::uint64_t value, std::string& delta) {
  std::array<std::uint8_t, kIntegerSize> bytes{};
  boost::endian::store_big_u64(bytes.data(), value);
  delta.append(to_string_view(bytes));
}

std::uint64_t take_integer(std::string_view& delta) {
  const Bytes bytes = to_bytes(delta);
  // Throws if `delta` is truncated.
  delta = delta.substr(kIntegerSize);
  return boost::endian::load_big_u64(bytes.data());
}

}  // namespace

std::string make_file_delta(std::string_view content, std::string& copy) {
  copy.resize(content.size());
  std::string delta;
  append_integer(content.size(), delta);
  for (std::size_t offset = 0; offset < content.size() && is_final_delta(delta); offset += kBlockSize) {
    const std::string_view block = content.substr(offset, kBlockSize);
    if (copy.compare(offset, kBlockSize, block) == 0) continue;
    append_integer(offset, delta);
    delta.append(block);
  }
  apply_file_delta(delta, copy);
  return delta;
}

bool is_final_delta(std::string_view delta) { return delta.size() < kMaxDeltaSize; }

void apply_file_delta(std::string_view delta, std::string& copy) {
  copy.resize(take_integer(delta));
  while (!delta.empty()) {
    const std::uint64_t offset = take_integer(delta);
    const std::string_view block = delta.substr(0, kBlockSize);
    copy.replace(offset, block.size(), block);
    delta.remove_prefix(block.size());
  }
}

}  // namespace pomona::lab
