// The options of an ng request. Each is honored, refused, known to leave media unchanged, or named in a warning.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/result.hpp"

namespace pomona::ng {

inline constexpr std::size_t kMaxOptionCount = 256;

struct CodecOption {
  // A codec's name, or "all".
  std::string name;
  std::optional<std::uint32_t> clock_rate;
  std::string format_parameters;
};

struct CodecOptions {
  std::vector<CodecOption> stripped;
  std::vector<CodecOption> masked;
  // Both masked and accepted.
  std::vector<CodecOption> consumed;
  std::vector<CodecOption> excepted;
  std::vector<CodecOption> offered;
  std::vector<CodecOption> transcoded;
  std::vector<CodecOption> accepted;
};

struct RtcpMuxOptions {
  bool offers = false;
  bool accepts = false;
  bool demultiplexes = false;
  bool rejects = false;
};

// The options of one group are inherited, or replaced, together. Stored calls have these indexes.
inline constexpr int kCodecGroup = 0;
inline constexpr int kPtimeGroup = 1;
inline constexpr int kRtcpMuxGroup = 2;
inline constexpr int kProfileGroup = 3;
inline constexpr int kKeyGroup = 4;
inline constexpr int kOptionGroupCount = 5;

struct Options {
  // Takes the flat form of an option, such as "codec-mask-all" or "ptime=20".
  Result<> add_flag(std::string_view text);
  // Takes the value of the key "metadata".
  void set_recording_metadata(std::string_view text);
  // Returns an empty string if every option is honored.
  std::string format_warning() const;

  CodecOptions codecs;
  RtcpMuxOptions rtcp_mux;
  std::optional<bool> records;
  // Printable ASCII.
  std::string recording_metadata;
  // Printable ASCII. With an SDP, it names the sender in statistics and records.
  std::string label;
  // Of the receiver of an offer.
  std::string to_label;
  std::optional<bool> is_avpf;
  std::optional<bool> requires_engine;
  std::optional<std::uint32_t> cost;
  std::optional<std::uint32_t> list_limit;
  // Toward the answerer, and toward the offerer.
  std::optional<std::uint32_t> ptime_ms;
  std::optional<std::uint32_t> reverse_ptime_ms;
  bool replaces_origin = false;
  bool replaces_version = false;
  bool keeps_single_codec = false;
  // Of the SDP, so that its audio is plain RTP.
  bool removes_keys = false;
  bool supports_load_limit = false;
  bool is_fatal = false;
  bool refuses_lost_answer = false;
  // It turns "stop recording" into "pause recording".
  bool asks_for_pause = false;
  bool is_emergency = false;
  bool shares_endpoints = false;
  // The first INVITE has no final response yet.
  bool is_provisional = false;
  // The proxy reports the first response to this offer's INVITE. If no command follows, it has abandoned the offer.
  bool is_tentative = false;
  // The command is for a 2xx to the first INVITE, or for a BYE.
  bool is_final = false;
  // The query tests whether the relay can store a change of the call now, so an unknown call is no error.
  bool is_probe = false;
  // The probe precedes the first offer of its call.
  bool is_new_call = false;
  // The proxy repeats a command that has failed, to learn whether its SDP is refused permanently.
  bool expects_refusal = false;
  // Set to the reason if the media that the command asks for cannot be carried.
  std::optional<std::string> refusal;
  std::vector<std::string> ignored_flags;
  std::size_t flag_count = 0;
  // The flags of each group as add_flag has got them, each followed by a line feed.
  std::array<std::string, kOptionGroupCount> group_flags;
  // No option of the request: see control::Response.
  std::uint32_t missing_encoder_mask = 0;
};

// Clients write multi-word names with spaces, hyphens or underscores, and in either case. Keeps the length of `text`.
std::string normalize_name(std::string_view text);

}  // namespace pomona::ng
