#include "records/record_json.hpp"

#include <fmt/chrono.h>

#include <boost/json/serializer.hpp>
#include <cmath>

#include "common/call_legs.hpp"
#include "common/stack_message.hpp"
#include "proto/signaling.pb.h"

namespace pomona::records {
namespace {

// The active measures from its first sweep of a leg on, about a second after the setup.
constexpr GroupTime kMaxMeasurementDelay = 5s;

// Appends to a JSON text. A `key` needs no escapes, and is empty for the element of an array.
class JsonWriter {
 public:
  void open_container(std::string_view key, char bracket) { add_literal(key, {&bracket, 1}); }
  void close_container(char bracket) { text_.push_back(bracket); }

  void add_literal(std::string_view key, std::string_view literal) {
    if (text_.size() > 0 && text_[text_.size() - 1] != '{' && text_[text_.size() - 1] != '[') text_.push_back(',');
    if (!key.empty()) {
      text_.push_back('"');
      text_.append(key);
      text_.append(std::string_view("\":"));
    }
    text_.append(literal);
  }

  void add_boolean(std::string_view key, bool value) { add_literal(key, value ? "true" : "false"); }

  void add_integer(std::string_view key, std::uint64_t value) {
    const fmt::format_int digits(value);
    add_literal(key, {digits.data(), digits.size()});
  }

  // Rounds `value`, which is not negative, to two decimals.
  void add_decimal(std::string_view key, double value) {
    const std::uint64_t hundredths = std::llround(100 * value);
    add_integer(key, hundredths / 100);
    text_.append(
        std::array{'.', static_cast<char>('0' + hundredths / 10 % 10), static_cast<char>('0' + hundredths % 10)});
  }

  // An empty `value` is null.
  void add_string(std::string_view key, std::string_view value) {
    if (value.empty()) return add_literal(key, "null");
    add_literal(key, "");
    std::array<char, 256> buffer;
    for (serializer_.reset(value); !serializer_.done();) {
      text_.append(std::string_view(serializer_.read(buffer.data(), buffer.size())));
    }
  }

  std::string get_text() const { return fmt::to_string(text_); }

 private:
  fmt::basic_memory_buffer<char, 2048> text_;
  boost::json::serializer serializer_;
};

void add_statistics(JsonWriter& json, std::string_view key, const CallQuality& quality, int leg_index,
                    const dataplane::LegStatistics& statistics) {
  json.open_container(key, '{');
  json.add_integer("received_packet_count", statistics.received_packet_count);
  json.add_integer("received_byte_count", statistics.received_byte_count);
  json.add_integer("lost_packet_count", statistics.lost_packet_count);
  json.add_decimal("jitter_ms", statistics.jitter_ms);
  if (const auto stream = quality.rate_received_stream(leg_index)) {
    json.add_decimal("loss_percent", 100 * stream->loss_fraction);
    json.add_decimal("mean_jitter_ms", stream->mean_jitter_ms);
    json.add_decimal("max_jitter_ms", stream->max_jitter_ms);
    json.add_decimal("mos", stream->mos);
  }
  json.add_integer("rtcp_packet_count", statistics.quality.rtcp_packet_count);
  json.add_integer("sent_packet_count", statistics.sent_packet_count);
  if (const auto stream = quality.rate_sent_stream(leg_index)) {
    json.add_decimal("sent_loss_percent", 100 * stream->loss_fraction);
    json.add_decimal("sent_mean_jitter_ms", stream->mean_jitter_ms);
    json.add_decimal("sent_max_jitter_ms", stream->max_jitter_ms);
    json.add_decimal("sent_mos", stream->mos);
    json.open_container("receiver_report", '{');
    json.add_integer("expected_packet_count", stream->expected_packet_count);
    json.add_integer("lost_packet_count", stream->lost_packet_count);
    json.add_decimal("jitter_ms", statistics.reported_jitter_ms);
    json.close_container('}');
  }
  if (statistics.quality.round_trip_ms.count > 0)
    json.add_decimal("round_trip_ms", statistics.quality.round_trip_ms.mean);
  if (statistics.wrong_source) json.add_string("wrong_source", to_string(*statistics.wrong_source));
  json.close_container('}');
}

// Returns the dialog that the legs belong to, else the newest one, or nullptr for a call of the HTTP API.
const proto::Dialog* find_dialog(const proto::SignalingState& state) {
  if (state.dialogs().empty()) return nullptr;
  const auto connected = std::ranges::find_if(state.dialogs(), &proto::Dialog::is_connected);
  return connected != state.dialogs().end() ? &*connected : &*state.dialogs().rbegin();
}

void add_legs(JsonWriter& json, const proto::Call& call, const LegRecords& legs, const proto::Dialog* dialog) {
  const CallQuality quality(call, legs);
  json.open_container("legs", '[');
  for (int index = 0; const control::LegRecord& leg : legs) {
    const proto::Leg& description = get_leg(call, index);
    const Endpoint remote = to_endpoint(description.remote());
    json.open_container("", '{');
    if (dialog != nullptr) {
      json.add_string("tag", dialog->parties(index % 2).tag());
      json.add_string("label", dialog->parties(index % 2).label());
    }
    json.add_string("local", to_string(leg.local));
    json.add_string("remote", remote.is_specified() ? to_string(remote) : "");
    json.add_string("codec", is_opaque(description) ? std::string_view() : description.codec().name());
    if (is_opaque(description)) json.add_string("opaque", description.opaque().media_type());
    if (index < kFirstExtraLegIndex) json.add_integer("ssrc", to_underlying(leg.ssrc));
    json.add_boolean("detached", leg.is_detached);
    if (leg.statistics) add_statistics(json, "statistics", quality, index, *leg.statistics);
    json.close_container('}');
    ++index;
  }
  json.close_container(']');
}

void add_failovers(JsonWriter& json, const control::EndedCall& end, WallTime group_time_origin) {
  if (end.creation_epoch != Epoch{} && end.creation_epoch <= end.end_epoch) {
    json.add_integer("takeover_count",
                     to_underlying(end.end_epoch) - to_underlying(end.creation_epoch) - end.skipped_epoch_count);
  }
  json.add_integer("engine_failure_count", end.engine_history.empty() ? 0 : end.engine_history.front().failure_count);
  json.add_string("engine", end.engine_name);
  if (end.engine_history.empty()) return;
  rules::EngineHistory changes = end.engine_history;
  changes.reverse();
  json.open_container("previous_engines", '[');
  for (const rules::EngineChange& change : changes) {
    json.open_container("", '{');
    json.add_string("engine", change.engine_name);
    json.add_string("end_time", format_time(group_time_origin + change.time));
    json.add_boolean("failed", change.is_failure);
    json.close_container('}');
  }
  json.close_container(']');
}

void add_recordings(JsonWriter& json, const control::EndedCall& end) {
  if (end.recordings.empty()) return;
  if (std::ranges::count(end.recordings, "", &proto::RecordingPart::path) != 0)
    json.add_boolean("recording_incomplete", true);
  json.open_container("recordings", '[');
  for (const proto::RecordingPart& part : end.recordings) {
    if (part.path().empty()) continue;
    json.open_container("", '{');
    json.add_string("engine", part.engine_name());
    json.add_string("path", part.path());
    json.close_container('}');
  }
  json.close_container(']');
}

}  // namespace

std::string format_time(WallTime time) {
  const std::tm fields = fmt::gmtime(time);
  return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", fields.tm_year + 1900, fields.tm_mon + 1,
                     fields.tm_mday, fields.tm_hour, fields.tm_min, fields.tm_sec,
                     time.time_since_epoch() / 1ms % 1000);
}

std::string_view get_cause_name(proto::EndCause cause) {
  switch (cause) {
    case proto::END_CAUSE_API_DELETE:
      return "api_delete";
    case proto::END_CAUSE_NG_DELETE:
      return "ng_delete";
    case proto::END_CAUSE_IDLE_TIMEOUT:
      return "idle_timeout";
    default:
      return "unknown";
  }
}

std::string format_statistics(const CallQuality& quality, int leg_index, const dataplane::LegStatistics& statistics) {
  JsonWriter json;
  add_statistics(json, "", quality, leg_index, statistics);
  return json.get_text();
}

std::string format_key(const control::EndedCall& end, const Origin& origin) {
  return fmt::format("{:x}-{:x}-{:x}", to_underlying(origin.group), to_underlying(end.legs[0].slot),
                     end.creation_time.count());
}

std::string format_record(const CompletedCall& completed, const proto::Call& call, const Origin& origin,
                          WallTime end_time) {
  const auto& [end, legs] = completed;
  StackMessage<proto::SignalingState, 8192> state;
  check_invariant(state->ParseFromString(call.signaling_state()), "signaling_state holds a SignalingState");
  const GroupTime duration = std::max(end.end_time - end.creation_time, GroupTime{});
  const WallTime group_time_origin = end_time - end.end_time;

  JsonWriter json;
  json.open_container("", '{');
  json.add_string("id", call.id());
  json.add_string("key", format_key(end, origin));
  json.add_integer("group", to_underlying(origin.group));
  json.add_string("relay", origin.relay_name);
  json.add_string("role", end.is_on_active ? "active" : "standby");
  json.add_string("start_time", format_time(end_time - duration));
  json.add_string("end_time", format_time(end_time));
  json.add_integer("duration_ms", duration / 1ms);
  json.add_string("cause", get_cause_name(end.cause));
  // A measurement that no sweep has started yet began less than a second ago.
  const std::uint32_t start_time_s = legs[0].statistics ? legs[0].statistics->quality.start_time_s : 0;
  const GroupTime measurement_time = start_time_s != 0 ? start_time_s * 1s : end.end_time;
  if (legs[0].statistics && measurement_time > end.creation_time + kMaxMeasurementDelay) {
    json.add_string("measured_since", format_time(group_time_origin + measurement_time));
  }
  json.add_string("priority", call.is_emergency() ? "emergency" : "normal");
  add_failovers(json, end, group_time_origin);
  const std::string& metadata =
      state->recording_metadata().empty() ? call.service().engine_parameters() : state->recording_metadata();
  if (!metadata.empty()) json.add_string("metadata", metadata);
  add_recordings(json, end);
  add_legs(json, call, legs, find_dialog(*state));
  json.close_container('}');
  return json.get_text();
}

}  // namespace pomona::records
