// What becomes of each payload type on its way from one leg to another.
#pragma once

#include <boost/container/small_vector.hpp>

#include "service/packetizer.hpp"

namespace pomona::service {

struct OutputFormat {
  std::uint32_t clock_rate = 0;
  std::uint8_t payload_type = 0;
};

// Maps each byte of a payload.
using SampleMap = std::array<std::uint8_t, 256>;

// The parts of a voice route that need the stream's history.
struct VoiceProcessing {
  // Null if the payload passes without them.
  std::unique_ptr<audio::AudioCodec> decoder;
  std::unique_ptr<Packetizer> packetizer;
  // Null if the receiver has telephone-event, or if `packetizer` encodes the tones.
  std::unique_ptr<Packetizer> tone_packetizer;
  // Unless 0, `decoder` only divides a payload into frames of this size, and any other payload passes whole.
  std::size_t frame_size = 0;
  // What accompanies audio whose clock changes.
  std::optional<OutputFormat> event_format;
  std::optional<OutputFormat> noise_format;

  // Returns nullptr if there is no encoder.
  Packetizer* get_tone_packetizer() const {
    return tone_packetizer ? tone_packetizer.get() : frame_size == 0 ? packetizer.get() : nullptr;
  }
};

struct Route {
  enum class Type : std::uint8_t { voice, event, comfort_noise, redundancy };

  Type type = Type::voice;
  std::uint8_t input_payload_type = 0;
  // The output is the input with another payload type, and with `sample_map` applied.
  bool is_stateless = false;
  std::uint32_t input_clock_rate = 0;
  // Unset if the receiver has no use for it: voice is then lost, an event becomes a tone, comfort noise is dropped, and
  // redundancy is reduced to its primary block.
  std::optional<OutputFormat> output;
  const SampleMap* sample_map = nullptr;
  // With `sample_map`, a larger payload exceeds the receiver's ptime, and is divided.
  std::size_t max_payload_size = SIZE_MAX;
  std::unique_ptr<VoiceProcessing> processing;

  bool changes_clock() const { return output && output->clock_rate != input_clock_rate; }
};

// Makes one choice per payload type: it passes if the receiver lists its format, and is otherwise transcoded to the
// first of the receiver's codecs that can be encoded.
class RouteTable {
 public:
  RouteTable() = default;
  RouteTable(const codec::CodecTable& codecs, const proto::Leg& source, const proto::Leg& destination);

  // Returns nullptr if the source has not negotiated `payload_type`.
  const Route* find_route(std::uint8_t payload_type) const {
    const auto route = std::ranges::find(routes_, payload_type, &Route::input_payload_type);
    return route != routes_.end() ? &*route : nullptr;
  }
  // Returns the source's first codec that reaches the receiver, or nullptr.
  const Route* find_first_voice_route() const;
  // Returns whether events become tones.
  bool needs_tones() const;

  // Fails if the source has voice codecs and none reaches the receiver.
  Result<> check_voice_routes() const;
  // Requires a voice route without an output.
  tl::unexpected<std::string> get_error(std::uint8_t payload_type) const;
  // In the units of CodecType::cost, for the first voice route.
  double get_cost() const { return cost_; }

 private:
  void add_voice_route(const codec::CodecTable& codecs, const PayloadFormat& format, const proto::Leg& source,
                       const proto::Leg& destination);

  boost::container::small_vector<Route, 2> routes_;
  std::vector<std::pair<std::uint8_t, std::string>> errors_;
  double cost_ = 0;
};

// Returns a value that changes whenever the RouteTable of the two legs would.
std::size_t hash_formats(const proto::Leg& source, const proto::Leg& destination);

}  // namespace pomona::service
