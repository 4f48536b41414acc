// Translates a leg's RTCP between the current engine source and the stream that the SBC sees (RFC 8079 section 3.2).
#pragma once

#include "continuity/stream.hpp"
#include "packet/rtcp.hpp"

namespace pomona::continuity {

// The output of a translation exceeds its input by at most this many bytes.
inline constexpr std::size_t kMaxRtcpGrowth = 16;

class RtcpTranslator {
 public:
  // Both write to `output` and return the size, which is 0 if no part of `compound` is left. `ssrc` is the leg's fixed
  // SSRC; `source` is empty while no source is anchored.
  std::size_t translate_to_remote(const packet::RtcpCompound& compound, Ssrc ssrc,
                                  const std::optional<SourceView>& source, std::uint8_t* output);
  std::size_t translate_to_engine(const packet::RtcpCompound& compound, Ssrc ssrc,
                                  const std::optional<SourceView>& source, std::uint8_t* output);

 private:
  void select_source(const std::optional<SourceView>& source);
  std::uint8_t* write_report_to_remote(const packet::RtcpPacket& report, Ssrc ssrc,
                                       const std::optional<SourceView>& source, std::uint8_t* output);
  std::uint8_t* write_report_to_engine(const packet::RtcpPacket& report, Ssrc ssrc,
                                       const std::optional<SourceView>& source, std::uint8_t* output);
  void translate_report_block(std::uint8_t* block, const SourceView& source);

  // Identifies the source that the other members describe.
  Ssrc source_ssrc_{};
  // LSR values of the first and the latest sender report forwarded; 0 if there was none.
  std::uint32_t first_report_time_ = 0;
  std::uint32_t latest_report_time_ = 0;
  // Cumulative loss that belongs to earlier sources.
  std::uint32_t loss_baseline_ : 24 = 0;
  bool has_loss_baseline_ = false;
};

}  // namespace pomona::continuity
