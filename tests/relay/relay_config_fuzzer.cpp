#include "common/bytes.hpp"
#include "relay/relay_config.hpp"
#include "tests/support/temporary_directory.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  static const test::TemporaryDirectory directory;
  static const std::filesystem::path source_path = [] {
    for (const char* name : {"cluster.secret", "api.token"}) directory.write_file(name, "0123456789abcdef");
    return directory.get_path() / "relay.toml";
  }();
  const auto config = relay::parse_relay_config(to_string_view({data, size}), source_path);
  check_invariant(config || config.error().starts_with(source_path.string()), "an error names the file");
  return 0;
}
