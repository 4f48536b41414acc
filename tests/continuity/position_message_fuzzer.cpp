#include "continuity/field_codec.hpp"
#include "continuity/position_message.hpp"

// The input gets a valid tag, so that the fuzzer reaches the parser.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  using namespace continuity;
  static const Authenticator key("secret", kPositionKeyPurpose);
  EncodedPositionMessage input(data, data + std::min(size, kMaxPositionMessageSize - sizeof(std::uint64_t)));
  const std::uint64_t tag = key.compute_tag({input.data(), input.size()});
  append_fields(std::tie(tag), input);
  if (const auto message = decode_position_message({input.data(), input.size()}, {}, key)) {
    const auto encoded = std::visit([](const auto& body) { return encode_position_message(body, {}, key); }, *message);
    check_invariant(decode_position_message({encoded.data(), encoded.size()}, {}, key) == message,
                    "a decoded message survives encoding");
  }
  return 0;
}
