#include "ng/replies.hpp"

#include <span>

#include "ng/codec_selection.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxListSize = 60000;
constexpr std::size_t kMaxWarningEntryCount = 16;

// Returns an empty string if there are no `entries`.
std::string format_list(std::string_view title, const std::vector<std::string>& entries) {
  if (entries.empty()) return "";
  const auto listed = std::span(entries).first(std::min(entries.size(), kMaxWarningEntryCount));
  return fmt::format("{}: {}{}", title, fmt::join(listed, ", "), listed.size() < entries.size() ? " and others" : "");
}

void append_warning(std::string_view text, Reply& reply) {
  if (text.empty()) return;
  json::value& warning = reply.get_object()["warning"];
  warning.is_string() ? warning.get_string().append("; ").append(text) : warning.emplace_string().append(text);
}

}  // namespace

Reply make_reply(std::string_view result) { return json::object{{"result", result}}; }

Reply make_reply(std::string_view result, std::string_view key, std::string_view value) {
  return json::object{{"result", result}, {key, value}};
}

Reply make_error_reply(std::string_view reason) { return make_reply("error", "error-reason", reason); }

Reply make_refusal_reply(const Command& command, const control::Response& response) {
  if (command.options.supports_load_limit) return make_reply("load limit", "message", response.message);
  const bool lacks_ports = response.outcome == control::Outcome::no_ports;
  Reply reply = make_error_reply(lacks_ports ? "Ran out of ports" : "Parallel session limit reached");
  reply.get_object()["message"] = response.message;
  return reply;
}

Reply make_unknown_delete_reply(const Command& command) {
  return command.options.is_fatal ? make_error_reply(kUnknownCallReason)
                                  : make_reply("ok", "warning", "Call-ID not found or tags didn't match");
}

void add_warnings(const Options& options, const sdp::Description& description, Reply& reply) {
  if (reply.at("result") != "ok") return;
  append_warning(options.format_warning(), reply);
  if (!reply.get_object().contains("sdp")) return;
  append_warning(format_list("declined in the SDP", sdp::list_declined_parts(description)), reply);
  const CodecOptions& codecs = options.codecs;
  const RtcpMuxOptions& mux = options.rtcp_mux;
  if (!description.opaque_streams.empty() &&
      (!codecs.stripped.empty() || !codecs.masked.empty() || !codecs.offered.empty() || options.keeps_single_codec ||
       mux.offers || mux.accepts || mux.demultiplexes || mux.rejects)) {
    append_warning("the codec and rtcp-mux options do not apply to opaque streams", reply);
  }
  append_warning(format_list("codecs that no engine can encode",
                             list_unavailable_codecs(description.audio.codecs(), options.codecs)),
                 reply);
}

Reply make_list_reply(const std::vector<control::CallRecord>& calls) {
  Reply reply = make_reply("ok");
  json::array& identifiers = reply.get_object()["calls"].emplace_array();
  std::size_t encoded_size = 0;
  for (const control::CallRecord& call : calls) {
    // An upper bound for both encodings: a length prefix, or quotes, a comma and escapes.
    encoded_size += call.id.size() + 4 + std::ranges::count(call.id, '"') + std::ranges::count(call.id, '\\');
    if (encoded_size > kMaxListSize) break;
    identifiers.emplace_back(call.id);
  }
  return reply;
}

}  // namespace pomona::ng
