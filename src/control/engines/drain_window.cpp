#include "control/engines/drain_window.hpp"

#include "common/payload_formats.hpp"

namespace pomona::control {
namespace {

// Their setups together take less than one ptime.
constexpr std::size_t kWindowSize = 4;
// An engine that does not answer only slows the drain.
constexpr Duration kSetupTimeout = 100ms;

bool may_transcode(const proto::Leg& source, const proto::Leg& destination) {
  const PayloadFormats accepted(destination, LegDirection::to_sbc);
  return needs_repacketization(source, destination) ||
         std::ranges::any_of(PayloadFormats(source, LegDirection::from_sbc), [&](const PayloadFormat& format) {
           return is_voice_codec(format) && accepted.find_same_encoding(format) == nullptr;
         });
}

bool has_slow_setup(const rules::Rule& rule) {
  proto::Call call;
  if (!call.ParseFromString(std::string(rule.call.get_bytes())) || call.service().record()) return true;
  if (call.service().type() == proto::Service::TYPE_PROMPT)
    return !has_name(call.legs(0).codec(), {"PCMU", "PCMA", "G722"});
  return call.legs_size() > 1 && call.legs(1).has_codec() &&
         (may_transcode(call.legs(0), call.legs(1)) || may_transcode(call.legs(1), call.legs(0)));
}

}  // namespace

void DrainWindow::admit_moves(std::vector<placement::Move>& moves,
                              const std::function<bool(rules::CallKey)>& is_in_transit, TimePoint now) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return now >= entry.move_time + kSetupTimeout || !is_in_transit(entry.key);
  });
  for (const placement::Move& move : std::exchange(moves, {})) {
    if (has_slow_setup(*move.rule)) {
      if (entries_.size() == kWindowSize) continue;
      entries_.push_back({move.rule->get_key(), now});
    }
    moves.push_back(move);
  }
}

}  // namespace pomona::control
