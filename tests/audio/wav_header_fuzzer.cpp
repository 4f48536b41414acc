#include <sstream>

#include "audio/wav_header.hpp"
#include "common/bytes.hpp"
#include "common/result.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const std::string bytes(to_string_view({data, size}));
  std::istringstream file(bytes);
  if (const auto offset = audio::find_stale_data_size(file, std::ssize(bytes))) {
    check_invariant(*offset + 4 < std::ssize(bytes) && bytes.substr(*offset - 4, 4) == "data",
                    "the offset is that of a data chunk's size, and audio follows it");
  }
  return 0;
}
