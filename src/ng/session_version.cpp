#include "ng/session_version.hpp"

#include "common/keyed_hash.hpp"
#include "common/text.hpp"

namespace pomona::ng {
namespace {

std::uint64_t hash_text(std::string_view text) {
  static const KeyedHash hash("", "session description");
  return hash.compute_tag(to_bytes(text));
}

}  // namespace

sdp::OriginChanges update_session_version(proto::ForwardedVersion& last, const sdp::Description& description,
                                          const proto::Media& media, const Options& options) {
  sdp::OriginChanges changes{.replaces_address = options.replaces_origin};
  const auto line = std::ranges::find(description.lines, 'o', &sdp::Line::type);
  if (line == description.lines.end()) return changes;
  const sdp::Origin origin = sdp::parse_origin(line->value);
  const std::uint64_t origin_hash =
      hash_text(origin.session) ^ hash_text(options.replaces_origin ? "" : origin.address);
  // `media` has no endpoint yet, but that never changes.
  const std::uint64_t content_hash =
      hash_text(sdp::rewrite_description(description, media, {options.replaces_origin, 0}));
  const std::uint64_t own_version = parse_integer<std::uint64_t>(origin.version).value_or(0);
  std::uint64_t version = own_version;
  if (origin_hash == last.origin_hash()) {
    version = last.version() + (content_hash == last.content_hash() ? 0 : 1);
    if (!options.replaces_version) version = std::max(version, own_version + last.offset());
  }
  last.set_origin_hash(origin_hash);
  last.set_content_hash(content_hash);
  last.set_version(version);
  last.set_offset(version - std::min(version, own_version));
  if (version != own_version) changes.version = version;
  return changes;
}

}  // namespace pomona::ng
