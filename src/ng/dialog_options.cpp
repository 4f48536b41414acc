#include "ng/dialog_options.hpp"

namespace pomona::ng {
namespace {

using StoredGroups = google::protobuf::RepeatedPtrField<std::string>;
using CodecList = std::vector<CodecOption>;

std::string_view get_flags(const StoredGroups& groups, int group) {
  return group < groups.size() ? std::string_view(groups[group]) : "";
}

void set_flags(StoredGroups& groups, int group, std::string_view flags) {
  if (flags.empty() && group >= groups.size()) return;
  while (groups.size() <= group) groups.Add();
  groups[group] = flags;
}

// The flags have been accepted before.
void add_flags(std::string_view flags, Options& options) {
  options.flag_count = 0;
  while (!flags.empty()) std::ignore = options.add_flag(take_field(flags, '\n'));
}

Options parse_flags(std::string_view flags) {
  Options options;
  add_flags(flags, options);
  return options;
}

bool has_codec_options(const proto::Party& party) {
  return !get_flags(party.offer_option_groups(), kCodecGroup).empty() || !party.answer_option_groups().empty();
}

bool names_auxiliary_format(const CodecOption& option) {
  return option.name == kTelephoneEventName || option.name == "cn";
}

CodecList join_lists(std::initializer_list<CodecList> lists) {
  CodecList joined;
  for (const CodecList& list : lists) joined.insert(joined.end(), list.begin(), list.end());
  return joined;
}

CodecList select_auxiliary_formats(CodecList list) {
  std::erase_if(list, std::not_fn(names_auxiliary_format));
  return list;
}

// A codec that was hidden from a party is not accepted from it either. select_forwarded_codecs adds the other party's.
CodecOptions reverse_codec_options(const CodecOptions& options) {
  return {.stripped = join_lists({options.stripped, options.masked, options.consumed}),
          .excepted = join_lists({options.excepted, options.offered, options.transcoded}),
          .transcoded = select_auxiliary_formats(join_lists({options.accepted, options.consumed})),
          .accepted = select_auxiliary_formats(options.transcoded)};
}

// Adds what `original`, from an offer of `answerer`, means for an offer in the other direction.
void add_reversed_options(int group, const Options& original, const proto::Party& answerer,
                          const proto::Leg& answerer_leg, Options& options) {
  switch (group) {
    case kCodecGroup:
      options.codecs = reverse_codec_options(original.codecs);
      return;
    case kPtimeGroup:
      options.ptime_ms = answerer_leg.ptime_ms();
      options.reverse_ptime_ms = original.ptime_ms;
      return;
    case kRtcpMuxGroup:
      options.rtcp_mux = {
          .offers = answerer_leg.rtcp_mux(),
          .accepts = true,
          .demultiplexes = !answerer_leg.rtcp_mux(),
          .rejects = !original.rtcp_mux.offers && (original.rtcp_mux.demultiplexes || original.rtcp_mux.rejects)};
      return;
    case kProfileGroup:
      options.is_avpf = answerer.is_avpf();
      return;
    default:
      options.removes_keys = original.removes_keys;
  }
}

}  // namespace

void store_options(const Options& options, proto::Offer& offer) {
  for (int group = 0; group < kOptionGroupCount; ++group)
    set_flags(*offer.mutable_option_groups(), group, options.group_flags.at(group));
}

void record_exchange(const proto::Offer& offer, const Options& answer_options, bool is_in_dialog, proto::Party& offerer,
                     proto::Party& answerer) {
  // The forks of an INVITE start with copies of one party.
  if (!is_in_dialog) offerer.clear_offer_option_groups();
  for (int group = 0; group < offer.option_groups_size(); ++group) {
    if (offer.option_groups(group).empty()) continue;
    set_flags(*offerer.mutable_offer_option_groups(), group, offer.option_groups(group));
    set_flags(*answerer.mutable_offer_option_groups(), group, "");
    if (group == kProfileGroup) offerer.set_is_avpf(offer.media().is_avpf());
    if (group != kCodecGroup) continue;
    offerer.clear_answer_option_groups();
    answerer.clear_answer_option_groups();
  }
  if (const std::string& flags = answer_options.group_flags[kCodecGroup]; !flags.empty())
    set_flags(*answerer.mutable_answer_option_groups(), kCodecGroup, flags);
}

Options inherit_offer_options(Options options, const proto::Media& media, const proto::Party& offerer,
                              const proto::Party& answerer, const std::optional<CurrentLegs>& legs) {
  std::array<std::string, kOptionGroupCount> group_flags = options.group_flags;
  for (int group = 0; group < kOptionGroupCount; ++group) {
    if (!group_flags.at(group).empty()) continue;
    add_flags(get_flags(offerer.offer_option_groups(), group), options);
    const std::string_view flags = get_flags(answerer.offer_option_groups(), group);
    if (flags.empty()) continue;
    if (!legs && (group == kPtimeGroup || group == kRtcpMuxGroup)) {
      group_flags.at(group) = kNoFlags;
    } else {
      add_reversed_options(group, parse_flags(flags), answerer, legs ? legs->answerer : proto::Leg::default_instance(),
                           options);
    }
  }
  CodecOptions& codecs = options.codecs;
  const bool inherits_codecs = group_flags[kCodecGroup].empty();
  if (const std::string_view flags = get_flags(offerer.answer_option_groups(), kCodecGroup);
      inherits_codecs && !flags.empty()) {
    const CodecOptions answer_codecs = parse_flags(flags).codecs;
    codecs.stripped = join_lists({codecs.stripped, answer_codecs.stripped});
    codecs.excepted = join_lists({codecs.excepted, answer_codecs.excepted, answer_codecs.offered});
  }
  // A party that gives up its codec, as for a fax, starts a new negotiation, which later offers continue.
  if (inherits_codecs && (has_codec_options(offerer) || has_codec_options(answerer)) &&
      (!legs || PayloadFormats(media.codecs()).find_same_encoding(legs->offerer.codec()) == nullptr)) {
    codecs = {.transcoded = select_auxiliary_formats(codecs.transcoded),
              .accepted = select_auxiliary_formats(join_lists({codecs.accepted, codecs.consumed}))};
    std::string& flags = group_flags[kCodecGroup] = kNoFlags;
    for (const CodecOption& option : codecs.transcoded) flags += fmt::format("codec-transcode-{}\n", option.name);
    for (const CodecOption& option : codecs.accepted) flags += fmt::format("codec-accept-{}\n", option.name);
  }
  options.group_flags = std::move(group_flags);
  return options;
}

Options inherit_answer_options(Options options, const proto::Offer& offer, const proto::Party& answerer) {
  if (options.group_flags[kCodecGroup].empty() && get_flags(offer.option_groups(), kCodecGroup).empty())
    add_flags(get_flags(answerer.answer_option_groups(), kCodecGroup), options);
  return options;
}

}  // namespace pomona::ng
