#include "ng/session_version.hpp"

#include "common/keyed_hash.hpp"
#include "common/text.hpp"

namespace pomona::ng {
namespace {

std::uint64_t hash_text(std::string_view text) {
  static const KeyedHash hash("", "session description");
  return hash.compute_tag(to_bytes(text));
}

std::optional<sdp::Origin> find_origin(const sdp::Description& description) {
  const auto line = std::ranges::find(description.lines, 'o', &sdp::Line::type);
  return line != description.lines.end() ? std::optional(sdp::parse_origin(line->value)) : std::nullopt;
}

std::uint64_t hash_origin(const sdp::Origin& origin) { return hash_text(origin.session) ^ hash_text(origin.address); }

std::uint64_t parse_version(const sdp::Origin& origin) {
  return parse_integer<std::uint64_t>(origin.version).value_or(0);
}

}  // namespace

sdp::OriginChanges update_session_version(proto::ForwardedVersion& last, const sdp::Description& description,
                                          const proto::Media& media) {
  sdp::OriginChanges changes{.replaces_address = last.replaces_origin()};
  last.set_received_hash(hash_description(description));
  const std::optional<sdp::Origin> origin = find_origin(description);
  if (!origin) return changes;
  const std::uint64_t origin_hash = hash_origin(last.replaces_origin() ? sdp::Origin{origin->session} : *origin);
  // The endpoint of a pair of legs never changes, so its index stands for it.
  constexpr sdp::LocalEndpoints kEndpoints{{{{}, 0}, {{}, 1}, {{}, 2}, {{}, 3}}};
  const std::uint64_t content_hash =
      hash_text(sdp::rewrite_description(description, media, kEndpoints, {last.replaces_origin(), 0}));
  const std::uint64_t own_version = parse_version(*origin);
  std::uint64_t version = own_version;
  if (origin_hash == last.origin_hash()) {
    version = last.version() + (content_hash == last.content_hash() ? 0 : 1);
    if (last.repeated_version() != 0) version = last.repeated_version() + 1;
    if (!last.replaces_version()) version = std::max(version, own_version + last.offset());
  }
  last.set_received_origin_hash(hash_origin(*origin));
  last.set_received_version(own_version);
  last.set_origin_hash(origin_hash);
  last.set_content_hash(content_hash);
  last.set_version(version);
  last.clear_repeated_version();
  last.set_offset(version - std::min(version, own_version));
  if (version != own_version) changes.version = version;
  return changes;
}

sdp::OriginChanges repeat_session_version(proto::ForwardedVersion& last, const sdp::Description& description,
                                          const proto::Media& media) {
  proto::ForwardedVersion next = last;
  next.clear_repeated_version();
  const bool is_latest = last.received_hash() == hash_description(description);
  if (!is_latest) next.clear_origin_hash();
  const sdp::OriginChanges changes = update_session_version(next, description, media);
  if (next.origin_hash() == last.origin_hash() && next.version() > last.version())
    last.set_repeated_version(std::max(last.repeated_version(), next.version()));
  return changes;
}

void set_origin_options(proto::ForwardedVersion& last, const Options& options, bool is_in_dialog) {
  last.set_replaces_origin(options.replaces_origin || (is_in_dialog && last.replaces_origin()));
  last.set_replaces_version(options.replaces_version || (is_in_dialog && last.replaces_version()));
}

std::uint64_t hash_description(const sdp::Description& description) { return hash_text(description.text); }

bool has_same_origin(const proto::ForwardedVersion& last, const sdp::Description& description) {
  const std::optional<sdp::Origin> origin = find_origin(description);
  return origin && hash_origin(*origin) == last.received_origin_hash();
}

bool is_earlier_version(const proto::ForwardedVersion& last, const sdp::Description& description) {
  const std::optional<sdp::Origin> origin = find_origin(description);
  return origin && parse_version(*origin) < last.received_version() && has_same_origin(last, description);
}

}  // namespace pomona::ng
