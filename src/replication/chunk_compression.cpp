#include "replication/chunk_compression.hpp"

#include <zstd.h>

#include <memory>

#include "replication/state_machine.hpp"

namespace pomona::replication {
namespace {

// Level 1 saves 4% more, and takes 40% longer.
constexpr int kCompressionLevel = -1;
// No CommandBatch starts with it, because that has no field 5.
constexpr std::string_view kFrameMagic = "\x28\xb5\x2f\xfd";

}  // namespace

std::string compress_chunk(std::string_view chunk) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(chunk.size()), '\0');
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), chunk.data(), chunk.size(), kCompressionLevel);
  check_invariant(ZSTD_isError(size) == 0, "a chunk can be compressed");
  frame.resize(size);
  return frame;
}

Result<std::string_view> decompress_chunk(std::string_view payload, std::string& buffer) {
  if (!payload.starts_with(kFrameMagic)) return payload;
  const std::uint64_t size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size > kMaxPayloadSize) return make_error("a compressed chunk states no size of at most {}", kMaxPayloadSize);
  buffer.resize(size);
  const std::size_t result = ZSTD_decompress(buffer.data(), buffer.size(), payload.data(), payload.size());
  if (ZSTD_isError(result) != 0) return make_error("a compressed chunk is malformed: {}", ZSTD_getErrorName(result));
  return buffer;
}

}  // namespace pomona::replication
