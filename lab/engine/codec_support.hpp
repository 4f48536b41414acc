// Which codecs the reference engine can serve.
#pragma once

#include "common/result.hpp"
#include "proto/call.pb.h"

namespace pomona::lab {

tl::unexpected<std::string> make_transcoding_error(std::string_view source_name, const proto::Leg& destination);

// Fails if the service can process none of the voice codecs of a leg of `call`.
Result<> check_codec_support(const proto::Call& call);

}  // namespace pomona::lab
