// The input is a sequence of datagrams, separated by "|".
#include "common/bytes.hpp"
#include "tests/ng/proxy.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  test::Proxy proxy;
  for (std::string_view input = to_string_view({data, size}); !input.empty();) {
    const std::string datagram(take_field(input, '|'));
    const std::string reply = proxy.send_datagram(datagram);
    check_invariant(ng::split_message(datagram) ? test::Proxy::decode_reply(reply).contains("result") : reply.empty(),
                    "exactly the datagrams with a cookie get a well-formed reply");
  }
  return 0;
}
