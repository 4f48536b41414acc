#include "lab/engine/reference_engine.hpp"

#include "common/prefetch.hpp"
#include "lab/node/lab_clock.hpp"

namespace pomona::lab {
namespace {

// Bounds the time for which a backlog of due packets delays reception and probe replies.
constexpr int kMaxSendBatchesPerTick = 32;

TimePoint to_lab_time(TimePoint now) { return now + lab_clock_offset.load(std::memory_order_relaxed); }

// Returns nothing unless `call` is a load call.
std::optional<CallProfile> find_load_profile(const proto::Call& call) {
  // An ng call has no parameters. Its identifier is "load-NUMBER.PROFILE".
  const std::string_view id = call.id();
  const std::string_view parameters = call.service().engine_parameters();
  const std::optional<CallProfile> profile =
      parse_call_profile(parameters.empty() ? id.substr(id.find('.') + 1) : parameters);
  return profile && std::cmp_equal(profile->leg_count, call.legs_size()) ? profile : std::nullopt;
}

}  // namespace

ReferenceEngine::ReferenceEngine(const ReferenceEngineConfig& config, RecordStore& records)
    : batch_schedule_(config.batch_interval),
      prompts_(config.prompt_directory, disk_thread_),
      recorder_(config.recorder),
      audio_sessions_({codecs_, prompts_, recorder_.get_writer(0), load_account_, config.media_address}),
      traffic_(config.engine_index, config.seed, records, [this](const packet::TunnelHeader& header, std::size_t size) {
        return output_->allocate_packet(header, size);
      }) {}

bool ReferenceEngine::can_refuse(const proto::Call& call) const {
  return !find_load_profile(call) && audio_sessions_.can_refuse(call);
}

void ReferenceEngine::start_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                    TimePoint now) {
  if (index >= sessions_.size()) sessions_.resize(index + 1);
  const std::size_t leg_count = description.call.legs_size();
  if (const std::optional<CallProfile> profile = find_load_profile(description.call)) {
    const auto& [group, pin_token, leg_slots] = description.address;
    sessions_[index].load =
        traffic_.open_session(*profile, group, pin_token, std::span(leg_slots).first(leg_count), to_lab_time(now));
  } else {
    audio_sessions_.start_session(index, description, now);
  }
  ++session_count_;
  update_session(index, description, now);
}

void ReferenceEngine::update_session(engine::SessionIndex index, const engine::SessionDescription& description,
                                     TimePoint now) {
  Session& session = sessions_[index];
  cost_in_use_ += std::uint64_t{description.call.cost()} - std::exchange(session.cost, description.call.cost());
  if (!session.is_load_call()) audio_sessions_.update_session(index, description, now);
}

void ReferenceEngine::stop_session(engine::SessionIndex index, TimePoint now) {
  const Session session = std::exchange(sessions_[index], {});
  if (session.is_load_call()) {
    traffic_.close_session(session.load, to_lab_time(now));
  } else {
    audio_sessions_.stop_session(index, now);
  }
  cost_in_use_ -= session.cost;
  --session_count_;
}

void ReferenceEngine::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now,
                                     engine::MediaOutput& output) {
  if (is_stalled_) return;
  const TimePoint lab_time = to_lab_time(now);
  const auto prefetch_leg = [this](const engine::MediaPacket& packet) {
    EngineTraffic::prefetch_leg(sessions_[packet.session].load, packet.tunnel.header.leg_index);
  };
  // The sessions are prefetched one burst ahead of their legs.
  std::size_t prefetch_index = 0;
  const auto prefetch_session = [&] {
    if (prefetch_index < packets.size()) prefetch_line(&sessions_[packets[prefetch_index++].session]);
  };
  for (std::size_t count = 0; count < 3 * kPrefetchBurstSize; ++count) prefetch_session();
  process_with_prefetch(packets, prefetch_leg, [&](const engine::MediaPacket& packet) {
    prefetch_session();
    const auto& [index, tunnel] = packet;
    const Session& session = sessions_[index];
    if (tunnel.header.leg_index < session.load.leg_count) {
      traffic_.receive_packet(session.load, tunnel, lab_time);
    } else if (!session.is_load_call()) {
      audio_sessions_.handle_packets({&packet, 1}, now, output);
    }
  });
  received_packet_count_ += packets.size();
}

void ReferenceEngine::handle_unmatched_packet(const packet::TunnelPacket& tunnel, TimePoint now) {
  traffic_.receive_unmatched_packet(tunnel, to_lab_time(now));
}

void ReferenceEngine::handle_tick(TimePoint now, engine::MediaOutput& output) {
  const TimePoint lab_time = to_lab_time(batch_schedule_.start_tick(now));
  if (is_stalled_) return;
  output_ = &output;
  for (int batch = 0; batch < kMaxSendBatchesPerTick; ++batch) {
    if (traffic_.send_due_packets(lab_time) > lab_time) break;
  }
  audio_sessions_.handle_tick(now, output);
}

}  // namespace pomona::lab
