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
  static const proto::Call kBridge = api::parse_call("a", R"({"service": {"type": "bridge"}, "legs": [
      {"remote": "198.18.0.10:4000", "codec": "PCMU"}, {"remote": "198.18.0.10:5000", "codec": "PCMU"}]})")
                                         .value();
  if (const Result<proto::Call> call = api::patch_call(kBridge, body, 1)) {
    const Result<proto::Call> repeated = api::patch_call(*call, body, 1);
    check_invariant(repeated && repeated->SerializeAsString() == call->SerializeAsString(),
                    "the repetition of a patch changes nothing");
    check_invariant(proto::Call().ParseFromString(call->SerializeAsString()), "a patched call can be parsed");
  }
  return 0;
}
