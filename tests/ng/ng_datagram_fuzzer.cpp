// The input is a sequence of datagrams, separated by "|".
#include "common/bytes.hpp"
#include "tests/ng/proxy.hpp"

namespace {

// A datagram without a cookie cannot be answered, and answering a reply would create a loop.
bool is_request(std::string_view datagram) {
  const auto message = pomona::ng::split_message(datagram);
  if (!message) return false;
  const auto body = pomona::ng::decode_body(*message);
  return !body || body->contains("command") || !body->contains("result");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  test::Proxy proxy;
  for (std::string_view input = to_string_view({data, size}); !input.empty();) {
    const std::string datagram(take_field(input, '|'));
    const std::string reply = proxy.send_datagram(datagram);
    check_invariant(is_request(datagram) ? test::Proxy::decode_reply(reply).contains("result") : reply.empty(),
                    "exactly the requests get a well-formed reply");
  }
  return 0;
}
