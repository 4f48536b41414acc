#include "audio/wav_header.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "common/bytes.hpp"

namespace pomona::audio {
namespace {

constexpr std::int64_t kNameSize = 4;
constexpr std::int64_t kChunkHeaderSize = 8;
constexpr int kMaxChunkCount = 1000;

struct Chunk {
  std::string name;
  std::int64_t end_offset = 0;

  // Chunks start at even offsets.
  std::int64_t get_next_offset() const { return end_offset + end_offset % 2; }
};

std::optional<Chunk> read_chunk(std::istream& file, std::int64_t offset) {
  std::string header(kChunkHeaderSize, '\0');
  file.clear();
  if (!file.seekg(offset).read(header.data(), kChunkHeaderSize)) return std::nullopt;
  return Chunk{header.substr(0, kNameSize),
               offset + kChunkHeaderSize + boost::endian::load_little_u32(&to_bytes(header)[kNameSize])};
}

// Taggers append ID3 tags without a chunk around them.
bool is_audio_at(std::istream& file, std::int64_t offset, std::int64_t file_size) {
  const std::optional<Chunk> chunk = read_chunk(file, offset);
  if (!chunk || chunk->name.starts_with("ID3") || chunk->name.starts_with("TAG")) return false;
  return !std::ranges::all_of(chunk->name, absl::ascii_isprint) || chunk->end_offset > file_size;
}

}  // namespace

std::optional<std::int64_t> find_stale_data_size(std::istream& file, std::int64_t file_size) {
  if (const auto riff = read_chunk(file, 0); !riff || riff->name != "RIFF") return std::nullopt;
  std::int64_t offset = kChunkHeaderSize + kNameSize;
  for (int count = 0; count < kMaxChunkCount; ++count) {
    const std::optional<Chunk> chunk = read_chunk(file, offset);
    if (!chunk) break;
    if (chunk->name == "data") {
      // Some writers omit the padding byte after an odd size.
      const bool is_stale =
          is_audio_at(file, chunk->end_offset, file_size) && is_audio_at(file, chunk->get_next_offset(), file_size);
      return is_stale ? std::optional(offset + kNameSize) : std::nullopt;
    }
    offset = chunk->get_next_offset();
  }
  return std::nullopt;
}

}  // namespace pomona::audio
