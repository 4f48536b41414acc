// Which dialogs a BYE ends.
#include "ng/sip_event.hpp"

namespace pomona::ng {
namespace {

using proto::Dialog;

bool has_party(const Dialog& dialog, const std::string& tag) {
  return tag.empty() || dialog.parties(0).tag() == tag || dialog.parties(1).tag() == tag;
}

bool has_parties(const Dialog& dialog, const DialogKeys& keys) {
  return has_party(dialog, keys.from_tag) && has_party(dialog, keys.to_tag);
}

// The call continues if another fork has accepted it, or still can.
bool survives_bye(CallState call, const DialogKeys& keys) {
  if (keys.to_tag.empty()) return false;
  const DialogSet dialogs(call.signaling);
  const auto& all_dialogs = call.signaling.dialogs();
  const auto match = dialogs.find_dialog(keys);
  if (match && is_accepted(*match->dialog)) return std::ranges::count_if(all_dialogs, is_accepted) > 1;
  if (call.is_ringing || all_dialogs.size() > 1) return true;
  // A lone dialog that has no response is the BYE's own, if the command for its 2xx was lost.
  return !match && (all_dialogs[0].state() != Dialog::OFFERED || dialogs.find_ended_dialog(keys) != nullptr);
}

}  // namespace

bool is_established(CallState call) {
  const DialogSet dialogs(call.signaling);
  return dialogs.has_dialog(is_accepted) || (!call.is_ringing && dialogs.has_dialog(is_answered)) ||
         !std::ranges::all_of(call.signaling.dialogs(), is_current);
}

DialogEnding make_call_ending(const DialogSet& dialogs, const DialogKeys& keys) {
  return {dialogs.list_dialogs([&](const Dialog& dialog) { return !is_joining(dialog) || has_parties(dialog, keys); })};
}

SipEvent make_early_ending(CallState call, const DialogKeys& keys) {
  DialogSet dialogs(call.signaling);
  if (const auto match = dialogs.find_dialog(keys)) {
    // The first INVITE outlives its early dialogs, and a fork that has sent no SDP yet may accept it.
    if (call.is_ringing && is_current(*match->dialog)) dialogs.keep_offer(*match->dialog);
    return {.ending = {{match->dialog}, keys.via_branch}};
  }
  if (dialogs.find_ended_dialog(keys) != nullptr) return {};
  dialogs.record_ended_tags(keys);
  return {.needs_write = true};
}

SipEvent make_bye_event(CallState call, const DialogKeys& keys) {
  const DialogSet dialogs(call.signaling);
  const auto named_dialogs = dialogs.list_dialogs([&](const Dialog& dialog) { return has_parties(dialog, keys); });
  if (!dialogs.find_dialog({.from_tag = keys.from_tag})) return {};
  if (!named_dialogs.empty() && std::ranges::none_of(named_dialogs, [](auto* dialog) { return is_current(*dialog); })) {
    return {.ending = {named_dialogs}};
  }
  if (!survives_bye(call, keys)) return {.ending = make_call_ending(dialogs, keys)};
  return call.is_ringing || !named_dialogs.empty() ? make_early_ending(call, keys) : SipEvent();
}

}  // namespace pomona::ng
