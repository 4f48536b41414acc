#include "api/call_json.hpp"
#include "common/bytes.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  const std::string_view body = to_string_view({data, size});
  if (const Result<proto::Call> call = api::parse_call("a", body)) {
    const Result<proto::Call> patched = api::patch_call(*call, body);
    check_invariant(patched && patched->SerializeAsString() == call->SerializeAsString(),
                    "patching a call with its own description changes nothing");
  }
  return 0;
}
