// The places in an SDP that refer to its audio formats, other than m=, a=rtpmap and the start of a=fmtp. They follow
// the formats when the relay renumbers, reorders or removes those.
#pragma once

#include "sdp/description.hpp"

namespace pomona::sdp {

class FormatReferences {
 public:
  // The formats of an SDP as it was received, and as it is forwarded. Both must outlive this object.
  FormatReferences(const Codecs& received, const Codecs& forwarded) : received_(received), forwarded_(forwarded) {}

  // Returns the value that the attribute `line` has in the forwarded SDP, or nothing if its format is not in that.
  std::optional<std::string> rewrite_attribute(const Line& line) const;
  // Returns the parameters of the forwarded `codec`. They are empty if a format that they name is not forwarded.
  std::string rewrite_parameters(const proto::Codec& codec) const;

  // Returns whether rewrite_attribute could change `line`.
  static bool refers_to_formats(const Line& line);

 private:
  // Returns the forwarded form of the received payload type `text`.
  std::optional<std::string> map_payload_type(std::string_view text) const;
  // For a list with one entry per format of the m= line.
  std::string reorder_entries(std::string_view text) const;

  const Codecs& received_;
  const Codecs& forwarded_;
};

}  // namespace pomona::sdp
