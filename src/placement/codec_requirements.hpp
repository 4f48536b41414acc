// Which engines have the codecs that a call needs.
#pragma once

#include "rules/rule.hpp"

namespace pomona::placement {

// Returns whether the engines that accept calls have registered different capabilities.
bool have_mixed_codecs(std::span<const rules::Engine> engines);

// Returns whether an engine can encode the prompt of `call`, or get one voice codec of each leg to its receiver. An
// engine that has registered no capabilities may be able to serve any call without a playback or digits.
bool has_required_codecs(const proto::EngineRecord& engine, const proto::Call& call);

// Returns the entries of kEncoderNames that every engine which accepts calls is known to lack; 0 without such an
// engine.
std::uint32_t find_missing_encoders(std::span<const rules::Engine> engines);

}  // namespace pomona::placement
