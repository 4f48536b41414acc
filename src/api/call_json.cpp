#include "api/call_json.hpp"

#include <absl/strings/match.h>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "api/call_record.hpp"
#include "api/call_validation.hpp"
#include "api/controls_json.hpp"
#include "api/json_text.hpp"
#include "api/media_commands.hpp"
#include "common/text.hpp"
#include "control/requests.hpp"
#include "records/record_json.hpp"
#include "sdp/codecs.hpp"
#include "sdp/proto_conversion.hpp"

#include "api/json_field.hpp"

namespace pomona::api {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxJsonDepth = 8;
constexpr std::size_t kMaxPromptLength = 255;
constexpr std::size_t kMaxFormatCount = 32;
constexpr std::size_t kMaxCodecNameLength = 32;
constexpr std::size_t kMaxFormatParametersLength = 256;

// Indexed by the values of the corresponding fields.
constexpr std::array<std::string_view, 3> kServiceNames = {"echo", "bridge", "prompt"};
constexpr std::array<std::string_view, 2> kPriorityNames = {"normal", "emergency"};
constexpr std::array<std::string_view, 2> kRouteNames = {"auto", "engine"};

constexpr std::array<std::string_view, 5> kMediaTypes = {"audio", "video", "text", "image", "application"};

const sdp::CodecInfo& read_codec(const Field& field) {
  if (const sdp::CodecInfo* codec = sdp::find_codec(field.get_text())) return *codec;
  return sdp::kCodecs[field.read_choice(sdp::kCodecNames)];
}

Endpoint read_remote(const Field& field) {
  const Result<Endpoint> remote = parse_endpoint(field.get_text());
  if (!remote) {
    field.reject_value("IPV4_ADDRESS:PORT with a port of 1 to 65535");
  } else if (const Result<> validity = validate_remote(*remote); !validity) {
    field.report_error(validity.error());
  }
  return remote.value_or(Endpoint{});
}

std::string read_format_parameters(const Field& field) {
  if (!std::ranges::all_of(field.get_text(), absl::ascii_isprint)) field.reject_value("printable ASCII");
  return field.read_string(kMaxFormatParametersLength);
}

proto::Codec read_format(const Field& object) {
  object.check_keys({"name", "payload_type", "clock_rate", "channel_count", "format_parameters"});
  proto::Codec codec;
  if (const auto field = object.find_member("name", true)) {
    const std::string name = field->read_string(kMaxCodecNameLength);
    if (name.empty() || !std::ranges::all_of(name, absl::ascii_isgraph) || name.find('/') != std::string::npos) {
      field->reject_value("an encoding name as in a=rtpmap, without a clock rate");
    }
    const sdp::CodecInfo* info = sdp::find_codec(name);
    codec = sdp::to_proto(info != nullptr ? *info : sdp::CodecInfo{name});
  }
  const bool lacks_defaults = codec.clock_rate() == 0;
  if (const auto field = object.find_member("payload_type", lacks_defaults)) {
    codec.set_payload_type(field->read_integer(0, sdp::kMaxPayloadType));
  }
  if (const auto field = object.find_member("clock_rate", lacks_defaults)) {
    codec.set_clock_rate(field->read_integer(sdp::kMinClockRate, sdp::kMaxClockRate));
  }
  if (const auto field = object.find_member("channel_count")) {
    codec.set_channel_count(field->read_integer(0, UINT8_MAX));
  }
  if (const auto field = object.find_member("format_parameters")) {
    codec.set_format_parameters(read_format_parameters(*field));
  }
  return codec;
}

sdp::Codecs read_formats(const Field& array) {
  sdp::Codecs codecs;
  const int format_count = array.read_array_size(kMaxFormatCount, 0);
  for (int index = 0; index < format_count; ++index) codecs.Add(read_format(array.get_element(index)));
  return codecs;
}

// Reads the fields that do not depend on the payload.
void read_transport(const Field& object, bool is_new, proto::Leg& leg) {
  if (const auto field = object.find_member("remote", is_new)) {
    const Endpoint remote = read_remote(*field);
    // The previous RTCP endpoint is released together with the previous RTP endpoint.
    if (remote != to_endpoint(leg.remote())) leg.clear_remote_rtcp();
    set_endpoint(*leg.mutable_remote(), remote);
  }
  if (const auto field = object.find_member("remote_rtcp")) {
    if (field->is_null()) {
      leg.clear_remote_rtcp();
    } else {
      set_endpoint(*leg.mutable_remote_rtcp(), read_remote(*field));
    }
  }
  if (const auto field = object.find_member("direction")) {
    leg.set_direction(static_cast<proto::Direction>(field->read_choice(sdp::kDirectionNames)));
  }
  if (const auto field = object.find_member("rtcp_mux")) leg.set_rtcp_mux(field->read_boolean());
  if (const auto field = object.find_member("shares_endpoint")) leg.set_shares_endpoint(field->read_boolean());
  if (const auto field = object.find_member("opaque"); field && field->is_null()) {
    leg.clear_opaque();
  } else if (field) {
    leg.mutable_opaque()->set_media_type(std::string(kMediaTypes[field->read_choice(kMediaTypes)]));
  }
  if (const auto field = object.find_member("label")) {
    if (!std::ranges::all_of(field->get_text(), absl::ascii_isprint)) field->reject_value("printable ASCII");
    leg.set_label(field->read_string(kMaxIdentifierLength));
  }
}

void read_extra_leg(const Field& object, proto::Leg& leg) {
  if (object.is_null()) return leg.Clear();
  object.check_keys({"remote", "remote_rtcp", "opaque", "label", "direction", "rtcp_mux", "shares_endpoint"});
  const bool is_new = !is_opaque(leg);
  if (const auto field = object.find_member("opaque", is_new)) field->read_choice(kMediaTypes);
  read_transport(object, is_new, leg);
}

void read_leg(const Field& object, bool is_new, proto::Leg& leg) {
  object.check_keys({"remote", "remote_rtcp", "codec", "payload_type", "dtmf_payload_type", "format_parameters",
                     "other_codecs", "sent_codecs", "ptime_ms", "direction", "rtcp_mux", "shares_endpoint",
                     "block_dtmf", "block_media", "playback", "digits", "opaque", "label"});
  read_transport(object, is_new, leg);
  const bool lacks_formats = !leg.has_codec();
  if (leg.ptime_ms() == 0) {
    leg.set_ptime_ms(sdp::kDefaultPtimeMs);
    if (lacks_formats) leg.set_dtmf_payload_type(sdp::kDefaultDtmfPayloadType);
  }
  if (const auto field = object.find_member("codec", lacks_formats && !is_opaque(leg))) {
    proto::Codec codec = sdp::to_proto(read_codec(*field));
    if (!absl::EqualsIgnoreCase(codec.name(), leg.codec().name())) *leg.mutable_codec() = std::move(codec);
  }
  if (const auto field = object.find_member("payload_type"); field && leg.has_codec()) {
    leg.mutable_codec()->set_payload_type(field->read_integer(0, sdp::kMaxPayloadType));
  }
  if (const auto field = object.find_member("dtmf_payload_type")) {
    leg.set_dtmf_payload_type(field->read_integer(0, sdp::kMaxPayloadType));
  }
  if (const auto field = object.find_member("format_parameters"); field && leg.has_codec()) {
    leg.mutable_codec()->set_format_parameters(read_format_parameters(*field));
  }
  if (const auto field = object.find_member("other_codecs")) *leg.mutable_other_codecs() = read_formats(*field);
  if (const auto field = object.find_member("sent_codecs")) *leg.mutable_sent_codecs() = read_formats(*field);
  if (const auto field = object.find_member("ptime_ms")) {
    leg.set_ptime_ms(field->read_integer(sdp::kMinPtimeMs, sdp::kMaxPtimeMs));
  }
}

void read_service(const Field& object, bool is_new, proto::Call& call) {
  proto::Service& service = *call.mutable_service();
  object.check_keys({"type", "prompt", "loop", "record", "recording_paused", "engine_parameters"});
  if (const auto field = object.find_member("type", is_new)) {
    service.set_type(static_cast<proto::Service::Type>(field->read_choice(kServiceNames)));
    if (service.type() != proto::Service::TYPE_PROMPT) service.clear_prompt();
  }
  if (const auto field = object.find_member("prompt")) service.set_prompt(field->read_string(kMaxPromptLength));
  if (const auto field = object.find_member("loop")) service.set_loop(field->read_boolean());
  read_recording(object, call);
  if (const auto field = object.find_member("engine_parameters")) {
    service.set_engine_parameters(field->read_string(kMaxEngineParametersLength));
  }
}

void read_call(const Field& object, std::optional<std::uint64_t> request_id, proto::Call& call) {
  const bool is_new = call.legs().empty();
  object.check_keys({"legs", "service", "cost", "priority", "route", "request_order"});
  if (const auto field = object.find_member("legs", is_new)) {
    const int leg_count = field->read_array_size(call.legs_size() == 1 ? 1 : kMaxTotalLegCount);
    for (int index = 0; index < leg_count; ++index) {
      if (index >= kFirstExtraLegIndex) {
        read_extra_leg(field->get_element(index), get_mutable_leg(call, index));
      } else {
        read_leg(field->get_element(index), is_new, is_new ? *call.add_legs() : *call.mutable_legs(index));
      }
    }
    read_leg_controls(*field, request_id, call);
  }
  if (const auto field = object.find_member("service", is_new)) read_service(*field, is_new, call);
  if (const auto field = object.find_member("cost")) call.set_cost(field->read_integer(1, kMaxCost));
  if (const auto field = object.find_member("priority")) call.set_is_emergency(field->read_choice(kPriorityNames) == 1);
  if (const auto field = object.find_member("route")) call.set_requires_engine(field->read_choice(kRouteNames) == 1);
  if (const auto field = object.find_member("request_order")) {
    call.set_request_order(field->read_integer(0, UINT64_MAX));
  }
}

json::value format_endpoint(const proto::Endpoint& endpoint) {
  return endpoint.port() == 0 ? json::value() : json::value(to_string(to_endpoint(endpoint)));
}

json::array format_codecs(const sdp::Codecs& codecs) {
  json::array array;
  for (const proto::Codec& codec : codecs) {
    array.push_back({{"name", codec.name()},
                     {"payload_type", codec.payload_type()},
                     {"clock_rate", codec.clock_rate()},
                     {"channel_count", codec.channel_count()},
                     {"format_parameters", codec.format_parameters()}});
  }
  return array;
}

void add_leg_fields(const proto::Leg& leg, const control::LegRecord& record, json::object& object) {
  object.reserve(16);
  object["remote"] = format_endpoint(leg.remote());
  object["remote_rtcp"] = format_endpoint(leg.remote_rtcp());
  object["codec"] = leg.codec().name();
  object["payload_type"] = leg.codec().payload_type();
  object["dtmf_payload_type"] = leg.dtmf_payload_type();
  object["format_parameters"] = leg.codec().format_parameters();
  object["other_codecs"] = format_codecs(leg.other_codecs());
  object["sent_codecs"] = format_codecs(leg.sent_codecs());
  object["ptime_ms"] = leg.ptime_ms();
  object["direction"] = sdp::kDirectionNames.at(leg.direction());
  object["rtcp_mux"] = leg.rtcp_mux();
  object["shares_endpoint"] = leg.shares_endpoint();
  object["detached"] = record.is_detached;
  if (is_opaque(leg)) object["opaque"] = leg.opaque().media_type();
  if (!leg.label().empty()) object["label"] = leg.label();
}

}  // namespace

Result<proto::Call> parse_call(std::string_view id, std::string_view body) {
  proto::Call call;
  call.set_id(id.data(), id.size());
  call.set_cost(1);
  return patch_call(std::move(call), body);
}

Result<proto::Call> patch_call(proto::Call call, std::string_view body, std::optional<std::uint64_t> request_id) {
  std::array<unsigned char, 2048> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const Result<json::value> document = parse_json(skip_byte_order_mark(body), &memory, kMaxJsonDepth);
  if (!document) return make_error("body: {}", document.error());
  const bool had_service = !find_payload_service(call).empty();
  std::string error;
  read_call(Field(*document, error), request_id, call);
  if (!error.empty()) return tl::make_unexpected(std::move(error));
  remove_mismatched_candidates(call);
  return validate_call(call).and_then([&] { return had_service ? Result<>() : validate_service_start(call); }).map([&] {
    return std::move(call);
  });
}

json::object format_call_summary(const control::CallRecord& record) {
  json::object object(4);
  object["id"] = record.id;
  object["version"] = control::get_client_version(record.version);
  object["engine"] = record.engine_name.empty() ? json::value() : json::value(record.engine_name);
  json::array& legs = object["legs"].emplace_array();
  for (const control::LegRecord& leg : record.legs) {
    legs.push_back({{"local", to_string(leg.local)}, {"ssrc", to_underlying(leg.ssrc)}});
    // The SSRC of an extra leg is half of its token.
    if (legs.size() > kMaxLegCount) legs.back().get_object().erase("ssrc");
  }
  return object;
}

json::object format_call(const control::CallRecord& record) {
  const proto::Call call = parse_description(record);
  json::object object = format_call_summary(record);
  object.reserve(16);
  const records::CallQuality quality(call, record.legs);
  for (int index = 0; index < std::ssize(record.legs); ++index) {
    json::object& leg = object["legs"].get_array()[index].get_object();
    add_leg_fields(get_leg(call, index), record.legs[index], leg);
    if (const auto& statistics = record.legs[index].statistics) {
      leg["statistics"] = json::parse(records::format_statistics(quality, index, *statistics));
    }
    if (index < kFirstExtraLegIndex) add_leg_controls(call, index, leg);
  }
  object["service"] = {{"type", kServiceNames.at(call.service().type())},
                       {"prompt", call.service().prompt()},
                       {"loop", call.service().loop()},
                       {"record", is_recording_on(call)},
                       {"engine_parameters", call.service().engine_parameters()}};
  if (call.controls().pauses_recording()) object["service"].get_object()["recording_paused"] = true;
  object["cost"] = call.cost();
  object["priority"] = kPriorityNames[call.is_emergency() ? 1 : 0];
  object["route"] = kRouteNames[call.requires_engine() ? 1 : 0];
  object["direct"] = record.is_direct;
  if (call.has_request_order()) object["request_order"] = call.request_order();
  object["age_ms"] = record.age / 1ms;
  if (record.engine_error) object["engine_error"] = *record.engine_error;
  if (is_recording_on(call) || !record.recordings.empty()) {
    json::array parts;
    for (const auto& [engine_name, path] : record.recordings) {
      if (!path.empty()) parts.push_back({{"engine", engine_name}, {"path", path}});
    }
    if (parts.size() < record.recordings.size()) object["recording_incomplete"] = true;
    object["recordings"] = std::move(parts);
  }
  return object;
}

}  // namespace pomona::api
