#include "control/calls/playback_progress.hpp"

#include "common/playback_length.hpp"

namespace pomona::control {
namespace {

// Lets the data plane take a call that was direct to its engine, before the first packet.
constexpr Duration kStartDelay = 20ms;

const proto::PlaybackReport::ReadyItem* find_ready_item(const proto::PlaybackReport& report, const auto& item) {
  const auto ready = std::ranges::find(report.ready_items(), item.id(), &proto::PlaybackReport::ReadyItem::id);
  return !item.has_start_time_ms() && ready != report.ready_items().end() ? &*ready : nullptr;
}

// Returns whether `leg` changes.
bool apply_leg_progress(const proto::PlaybackReport& report, std::uint64_t start_time_ms, proto::LegControls& leg) {
  const auto is_finished = [&](const auto& item) { return std::ranges::count(report.finished_ids(), item.id()) != 0; };
  auto& digits = *leg.mutable_digits();
  const auto finished_digits = std::remove_if(digits.begin(), digits.end(), is_finished);
  bool is_changed = finished_digits != digits.end();
  digits.erase(finished_digits, digits.end());

  if (leg.has_playback() && is_finished(leg.playback())) {
    leg.clear_playback();
    is_changed = true;
  } else if (const auto* ready = leg.has_playback() ? find_ready_item(report, leg.playback()) : nullptr) {
    leg.mutable_playback()->set_start_time_ms(start_time_ms);
    leg.mutable_playback()->set_sample_count(ready->sample_count());
    is_changed = true;
  }
  for (proto::Digit& digit : digits) {
    if (find_ready_item(report, digit) != nullptr) {
      digit.set_start_time_ms(start_time_ms);
      is_changed = true;
    }
    if (!digit.has_start_time_ms()) break;
    start_time_ms = std::max(start_time_ms, digit.start_time_ms() + digit.duration_ms() + digit.pause_ms());
  }
  return is_changed;
}

}  // namespace

proto::PlaybackReport list_finished_media(const proto::Call& call, Duration age) {
  proto::PlaybackReport report;
  const auto add_if_finished = [&](const auto& item, std::uint64_t duration_ms) {
    if (item.has_start_time_ms() && std::cmp_less_equal(item.start_time_ms() + duration_ms, age / 1ms))
      report.add_finished_ids(item.id());
  };
  for (const proto::LegControls& leg : call.controls().legs()) {
    add_if_finished(leg.playback(), count_playback_samples(leg.playback()) / kPlaybackSamplesPerMs);
    for (const proto::Digit& digit : leg.digits()) add_if_finished(digit, digit.duration_ms() + digit.pause_ms());
  }
  return report;
}

bool apply_playback_report(const proto::PlaybackReport& report, Duration age, proto::Call& call) {
  if (!plays_media(call)) return false;
  bool is_changed = false;
  for (proto::LegControls& leg : *call.mutable_controls()->mutable_legs()) {
    is_changed |= apply_leg_progress(report, (std::max(age, Duration{}) + kStartDelay) / 1ms, leg);
  }
  normalize_controls(call);
  return is_changed;
}

}  // namespace pomona::control
