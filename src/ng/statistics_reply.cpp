// The statistics of query and delete, with rtpengine's keys and units.
#include <boost/json/monotonic_resource.hpp>
#include <cmath>

#include "common/call_legs.hpp"
#include "common/endpoint_proto.hpp"
#include "ng/replies.hpp"
#include "records/call_quality.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

// One block of this size replaces the many small allocations of a reply.
constexpr std::size_t kReplySize = 8192;

struct Totals {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t error_count = 0;
};

// What a party has heard, in one report or on average.
struct Rating {
  double mos = 0;
  double loss_fraction = 0;
  double jitter_ms = 0;
  // Since the call was created.
  std::uint32_t elapsed_s = 0;
};

void set_totals(json::value& target, const Totals& totals) {
  target = {{"packets", totals.packet_count}, {"bytes", totals.byte_count}, {"errors", totals.error_count}};
}

Totals get_rtp_totals(const control::LegRecord& leg) {
  if (!leg.statistics) return {};
  return {leg.statistics->received_packet_count, leg.statistics->received_byte_count,
          leg.statistics->lost_packet_count};
}

// Kamailio prints each value into a buffer of 8 bytes, and uses the length that it would have had.
std::int64_t round_value(double value) { return std::min<std::int64_t>(std::llround(value), 9'999'999); }

// The key of a party in "SSRC". The leg's own stands in for a party that has sent no RTP, or has the other's SSRC.
std::uint32_t select_ssrc(const control::CallRecord& record, int index) {
  const auto get_remote_ssrc = [&](int leg_index) {
    const auto& statistics = record.legs[leg_index].statistics;
    return statistics ? statistics->quality.remote_ssrc : Ssrc{};
  };
  const bool is_usable =
      get_remote_ssrc(index) != Ssrc{} && (index == 0 || get_remote_ssrc(0) != get_remote_ssrc(index));
  return to_underlying(is_usable ? get_remote_ssrc(index) : record.legs[index].ssrc);
}

// As in rtpengine, a party's SSRC has the ratings of its own reports. Without any, the relay's reception of the other
// party stands in, with 0 samples.
void add_ratings(const CallSession& session, const control::CallRecord& record, int index, json::object& ssrcs) {
  const records::CallQuality quality(session.get_call(), record.legs);
  std::optional<records::StreamQuality> stream = quality.rate_sent_stream(index);
  if (!stream && record.legs.size() > 1) stream = quality.rate_received_stream(1 - index);
  if (!stream || !record.legs[index].statistics) return;
  const LegQuality& leg = record.legs[index].statistics->quality;
  const Rating average{stream->mos, stream->loss_fraction, stream->mean_jitter_ms,
                       static_cast<std::uint32_t>(record.age / 1s)};
  const auto rate_report = [&](const ReportSample& report) {
    if (leg.reported_jitter_ms.count == 0) return average;
    return Rating{quality.rate_report(index, report), report.loss_fraction, report.jitter_ms, report.elapsed_s};
  };

  json::object& entry = ssrcs[std::to_string(select_ssrc(record, index))].emplace_object();
  entry["cumulative loss"] = stream->lost_packet_count;
  const auto add_rating = [&](std::string_view key, const Rating& rating, std::string_view last_key,
                              std::int64_t last_value) {
    entry[key] = {{"MOS", round_value(10 * rating.mos)},
                  {"round-trip time", round_value(1000 * quality.get_round_trip_ms())},
                  {"round-trip time leg", round_value(1000 * leg.round_trip_ms.mean)},
                  {"jitter", round_value(rating.jitter_ms)},
                  {"packet loss", round_value(100 * rating.loss_fraction)},
                  {last_key, last_value}};
  };
  add_rating("average MOS", average, "samples", leg.reported_jitter_ms.count);
  // The average is from the cumulative loss, which also covers the intervals whose reports were lost.
  const Rating lowest = std::ranges::min(rate_report(leg.worst_report), average, {}, &Rating::mos);
  const Rating highest = std::ranges::max(rate_report(leg.best_report), average, {}, &Rating::mos);
  add_rating("lowest MOS", lowest, "reported at", session.get_creation_time() / 1s + lowest.elapsed_s);
  add_rating("highest MOS", highest, "reported at", session.get_creation_time() / 1s + highest.elapsed_s);
}

void set_media(json::value& target, const proto::Leg& leg, const control::LegRecord& record, std::uint32_t ssrc) {
  const Endpoint remote = to_endpoint(leg.remote());
  target = {{"index", leg.line_index() + 1},
            {"type", "audio"},
            {"protocol", "RTP/AVP"},
            {"codec", leg.codec().name()},
            {"streams", nullptr}};
  if (is_opaque(leg)) {
    target.at("type") = leg.opaque().media_type();
    target.at("protocol") = leg.opaque().protocol() == "UDPTL" ? "udptl" : leg.opaque().protocol();
    target.get_object().erase("codec");
  }
  if (!leg.label().empty()) target.get_object()["label"] = leg.label();
  json::value& stream = target.at("streams").emplace_array().emplace_back(nullptr);
  stream = {{"local address", to_string(record.local.address)},
            {"local port", record.local.port},
            {"endpoint", {{"family", "IPv4"}, {"address", to_string(remote.address)}, {"port", remote.port}}},
            {"SSRC", ssrc},
            {"stats", nullptr}};
  set_totals(stream.at("stats"), get_rtp_totals(record));
}

}  // namespace

Reply make_statistics_reply(const CallSession& session, const control::CallRecord& record, bool has_ratings) {
  const Duration creation_time = session.get_creation_time();
  Reply reply(json::make_shared_resource<json::monotonic_resource>(kReplySize));
  reply = {{"result", "ok"},
           {"created", creation_time / 1s},
           {"last signal", (creation_time + session.get_last_signal_time()) / 1s},
           {"engine", record.engine_name},
           {"SSRC", json::object()},
           {"tags", json::object()},
           {"totals", {{"RTP", nullptr}, {"RTCP", nullptr}}}};
  const proto::Dialog* dialog = session.get_connected_dialog();
  Totals rtp;
  Totals rtcp;
  for (const control::LegRecord& leg : record.legs) {
    const dataplane::LegStatistics statistics = leg.statistics.value_or(dataplane::LegStatistics{});
    rtp.packet_count += statistics.received_packet_count;
    rtp.byte_count += statistics.received_byte_count;
    rtp.error_count += statistics.lost_packet_count;
    rtcp.packet_count += statistics.quality.rtcp_packet_count;
    rtcp.byte_count += statistics.quality.rtcp_byte_count;
  }
  const proto::Call& call = session.get_call();
  for (int index = 0; index < call.legs_size(); ++index) {
    if (has_ratings) add_ratings(session, record, index, reply.at("SSRC").get_object());
    if (dialog == nullptr || dialog->parties(index).tag().empty()) continue;
    json::value& party = reply.at("tags").get_object()[dialog->parties(index).tag()];
    party = {{"tag", dialog->parties(index).tag()},
             {"created", creation_time / 1s},
             {"in dialogue with", dialog->parties(1 - index).tag()},
             {"medias", nullptr}};
    if (const std::string& label = dialog->parties(index).label(); !label.empty()) party.get_object()["label"] = label;
    json::array& medias = party.at("medias").emplace_array();
    set_media(medias.emplace_back(nullptr), call.legs(index), record.legs[index], select_ssrc(record, index));
    for (int extra_index = kFirstExtraLegIndex + index; extra_index < get_leg_count(call); extra_index += 2) {
      const control::LegRecord& leg = record.legs[extra_index];
      if (!is_opaque(get_leg(call, extra_index))) continue;
      set_media(medias.emplace_back(nullptr), get_leg(call, extra_index), leg,
                leg.statistics ? to_underlying(leg.statistics->quality.remote_ssrc) : 0);
    }
  }
  set_totals(reply.at("totals").at("RTP"), rtp);
  set_totals(reply.at("totals").at("RTCP"), rtcp);
  return reply;
}

}  // namespace pomona::ng
