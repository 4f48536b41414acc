#include <sstream>

#include "agent/recording_spool.hpp"
#include "common/bytes.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const auto measure_prefix = [data](std::size_t prefix_size) {
    std::istringstream file{std::string(to_string_view({data, prefix_size}))};
    return agent::measure_complete_records(file);
  };
  if (const auto complete_size = measure_prefix(size)) {
    check_invariant(std::cmp_less_equal(*complete_size, size) && measure_prefix(*complete_size) == complete_size,
                    "a repaired file is complete");
  }
  return 0;
}
