#include "service/session_table.hpp"

#include "common/cpu_time.hpp"
#include "common/media_controls.hpp"
#include "common/prefetch.hpp"

namespace pomona::service {
namespace {

// Bounds the time for which a backlog of prompts delays reception and probe replies.
constexpr Duration kMaxTimerDuration = 2ms;

}  // namespace

bool SessionTable::can_refuse(const proto::Call& call) const {
  if (call.service().record() || call.service().type() == proto::Service::TYPE_PROMPT || has_engine_controls(call))
    return true;
  const Result<Load> load = check_call(resources_.codecs, call);
  return !load || load->work > load->cost;
}

std::uint32_t SessionTable::compute_work(const proto::Call& call) const {
  const Result<Load> load = check_call(resources_.codecs, call);
  return load ? load->work : call.cost();
}

void SessionTable::start_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                 TimePoint now) {
  if (index >= entries_.size()) entries_.resize(index + 1);
  entries_[index].session = std::make_unique<Session>(resources_, now);
  update_session(index, description, now);
  if (log_) log_->record_start(index, description.call);
}

void SessionTable::stop_session(engine::SessionIndex index, TimePoint /*now*/) {
  entries_[index] = {};
  if (log_) log_->record_stop(index);
}

void SessionTable::update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                  TimePoint now) {
  entries_[index].session->set_description(description, now);
  schedule_timer(index, now);
}

void SessionTable::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                                  engine::MediaOutput& output) {
  for (const engine::MediaPacket& packet : packets) prefetch_line(&entries_[packet.session]);
  for (const auto& [index, tunnel] : packets) entries_[index].session->prefetch_leg(tunnel.header.leg_index);
  for (const engine::MediaPacket& packet : packets) entries_[packet.session].session->prefetch_recording();
  for (const auto& [index, tunnel] : packets)
    schedule_timer(index, entries_[index].session->handle_packet(tunnel, now, output));
}

void SessionTable::handle_tick(TimePoint now, engine::MediaOutput& output) {
  const TimePoint end_time = Clock::now() + kMaxTimerDuration;
  while (!timers_.empty() && timers_.top().first <= now && Clock::now() < end_time) {
    const auto [time, index] = timers_.top();
    timers_.pop();
    Entry& entry = entries_[index];
    if (entry.timer_time != time) continue;
    entry.timer_time = TimePoint::max();
    const Epoch epoch = epochs_[entry.session->get_group()];
    schedule_timer(index, std::max(entry.session->handle_timer(epoch, now, output), now + 1ns));
  }
  if (now >= measurement_time_ + 1s) measure_utilization(now);
}

void SessionTable::schedule_timer(engine::SessionIndex index, TimePoint time) {
  if (time >= entries_[index].timer_time) return;
  entries_[index].timer_time = time;
  timers_.emplace(time, index);
}

void SessionTable::measure_utilization(TimePoint now) {
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_cpu_time(CLOCK_THREAD_CPUTIME_ID));
  utilization_ = to_seconds(cpu_time_ - previous_cpu_time) / to_seconds(now - std::exchange(measurement_time_, now));
}

}  // namespace pomona::service
