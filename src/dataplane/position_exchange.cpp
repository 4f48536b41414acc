#include "dataplane/position_exchange.hpp"

#include <numeric>

#include "dataplane/staged_loop.hpp"

namespace pomona::dataplane {
namespace {

using continuity::StreamTime;

// Each request also flushes a batch that is not yet full.
constexpr Duration kRequestInterval = 20ms;
// A network outage thus ends the reports before streams resume beyond their limits, which would cost a commit each.
constexpr Duration kSubscriptionTimeout = 5 * kRequestInterval;
// A leg's quality is sent after each RTCP packet, and in one of this many rounds. In each, it would double the traffic.
constexpr std::uint32_t kRoundsPerQualityCopy = 50;

}  // namespace

// As for the lease, clock rates may differ by 1%.
Duration PositionExchange::ClockBound::get_max_group_time(TimePoint now) const {
  const Duration elapsed_time = std::max(now - time, Duration{});
  return group_time + elapsed_time + elapsed_time / 100;
}

// The tighter bound stays, unless the active has set its clock beyond it.
bool PositionExchange::ClockBound::replaces_bound(const ClockBound& other, TimePoint now) const {
  if (epoch != other.epoch) return epoch > other.epoch;
  return get_max_group_time(now) < other.get_max_group_time(now) || group_time > other.get_max_group_time(now);
}

void PositionExchange::send_message(Endpoint destination, const continuity::EncodedPositionMessage& payload) {
  // LinkMonitor keeps the peers resolved.
  const NeighborIndex index = neighbors_.acquire_next_hop(destination.address);
  neighbors_.release_neighbor(index);
  const Neighbor& next_hop = neighbors_.get_neighbor(index);
  if (!next_hop.is_resolved) return;
  const Endpoint source{context_.config.media_address, get_position_port(context_.worker_index)};
  transmitter_.send_udp(Fencing::exempt, next_hop.mac, source, destination, payload.size(),
                        [&](std::uint8_t* output) { std::memcpy(output, payload.data(), payload.size()); });
}

void PositionExchange::receive_datagram(Ipv4Address source, Bytes payload) {
  const auto& peers = context_.shared.peer_media_addresses;
  const bool is_peer = std::ranges::any_of(peers, [&](const auto& address) { return address == source; });
  const auto message = is_peer ? continuity::decode_position_message(payload, source, key_) : std::nullopt;
  if (!message) return context_.count_drop(DropReason::not_authenticated);
  std::visit([&](const auto& body) { handle_message(source, body); }, *message);
}

void PositionExchange::handle_message(Ipv4Address source, const continuity::PositionRequest& request) {
  if (!context_.may_transmit(context_.now)) return;
  auto subscription = std::ranges::find_if(subscriptions_, [&](const Subscription& candidate) {
    return candidate.worker_index == request.worker_index && candidate.worker_count == request.worker_count &&
           candidate.batch.epoch == context_.role.epoch;
  });
  if (subscription == subscriptions_.end()) {
    subscription =
        subscriptions_.insert(subscription, {request.worker_index, request.worker_count, {context_.role.epoch}});
  }
  const auto [entry, is_new] = subscription->subscribers.try_emplace(source);
  Subscriber& subscriber = entry->second;
  if (is_new || subscriber.incarnation != request.incarnation) subscriber = {request.incarnation, context_.now};
  subscriber.expiry_time = context_.now + kSubscriptionTimeout;
  // The start of this poll can precede the sending of the request.
  const continuity::PositionReply reply{request, context_.group_clock.to_group_time(context_.shared.read_clock()),
                                        context_.role.epoch, worker_count_};
  send_message({source, get_position_port(request.worker_index)}, encode_message(reply));
  send_batches(*subscription);
}

void PositionExchange::handle_message(Ipv4Address /*source*/, const continuity::PositionReply& reply) {
  if (reply.request.incarnation != context_.config.incarnation || context_.role.is_active) return;
  const ClockBound bound{reply.epoch, reply.request.time, reply.request_arrival_time};
  if (!active_clock_ || bound.replaces_bound(*active_clock_, context_.shared.read_clock())) {
    active_clock_ = bound;
    active_worker_count_ = reply.worker_count;
  }
}

// Calls `prefetch_leg`, and later `handle_entry`, for each of `entries` whose slot has a leg.
void PositionExchange::visit_entries(const auto& entries, auto prefetch_leg, auto handle_entry) {
  const auto visit_leg = [&](auto visitor) {
    return [&, visitor](const auto& entry) {
      if (Leg* const leg = table_.contains(entry.slot) ? table_.locate_leg(entry.slot) : nullptr) visitor(entry, *leg);
    };
  };
  process_in_stages(std::span(entries.data(), entries.size()),
                    visit_leg([&](const auto& /*entry*/, const Leg& leg) { prefetch_line(&leg.outbound); }),
                    visit_leg([&](const auto& /*entry*/, const Leg& leg) { prefetch_leg(leg); }),
                    visit_leg(handle_entry));
}

void PositionExchange::handle_message(Ipv4Address /*source*/, const continuity::PositionBatch& batch) {
  const bool is_current =
      to_underlying(batch.epoch) + (context_.role.follows_switchover ? 1 : 0) >= to_underlying(context_.role.epoch);
  const auto prefetch_leg = [&](const Leg& leg) {
    leg.stream.prefetch_received_position();
    table_.prefetch_kernel_copy(leg);
  };
  visit_entries(batch.positions, prefetch_leg, [&](const continuity::LegPosition& position, Leg& leg) {
    table_.reclaim_leg(leg);
    if (leg.stream.receive_position(position.report, batch.epoch) && position.has_confirmed_source && is_current)
      sources_.confirm_source(leg);
  });
}

void PositionExchange::handle_message(Ipv4Address /*source*/, const continuity::TotalsBatch& batch) {
  const auto prefetch_leg = [&](const Leg& leg) {
    prefetch_line(&leg.inbound);
    prefetch_line(&leg.swept_sent_packet_count);
    table_.prefetch_kernel_copy(leg);
  };
  visit_entries(batch.totals, prefetch_leg, [&](const continuity::LegTotals& totals, Leg& leg) {
    table_.reclaim_leg(leg);
    if (leg.outbound.ssrc != totals.ssrc) return;
    if (totals.received_packet_count > leg.inbound.statistics.packet_count) {
      leg.inbound.statistics = {totals.received_byte_count, totals.received_packet_count, totals.lost_packet_count};
    }
    leg.swept_sent_packet_count = std::max<std::uint32_t>(
        totals.sent_packet_count, leg.swept_sent_packet_count + std::exchange(leg.outbound.sent_packet_count, 0));
  });
}

void PositionExchange::handle_message(Ipv4Address /*source*/, const continuity::QualityBatch& batch) {
  const auto prefetch_leg = [&](const Leg& leg) {
    prefetch_bytes(&table_.get_meter(leg), sizeof(continuity::QualityMeter));
  };
  visit_entries(batch.copies, prefetch_leg, [&](const continuity::QualityCopy& copy, const Leg& leg) {
    if (leg.outbound.ssrc == copy.ssrc) table_.get_meter(leg).adopt_copy(copy.quality, copy.receiver_report);
  });
}

void PositionExchange::send_due_messages(bool is_forwarding) {
  for (Subscription& subscription : subscriptions_) {
    std::erase_if(subscription.subscribers,
                  [&](const auto& entry) { return entry.second.expiry_time <= context_.now; });
  }
  std::erase_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.subscribers.empty() || subscription.batch.epoch != context_.role.epoch;
  });
  if (is_forwarding && context_.stream_context.reports_positions) {
    sweep_.visit_due_legs(table_, context_.now, [&](Leg& leg) { report_leg(leg, /*is_final=*/false); });
  } else if (!context_.role.is_active && context_.now >= next_request_time_ && !table_.get_entries().empty()) {
    send_requests();
  }
}

// Asks each worker of each peer that has any of this worker's steering buckets. Only the active answers.
void PositionExchange::send_requests() {
  next_request_time_ = context_.now + kRequestInterval;
  const continuity::PositionRequest request{context_.config.incarnation, context_.now,
                                            static_cast<std::uint8_t>(context_.worker_index), worker_count_};
  const std::uint32_t bucket_count =
      std::min(std::lcm<unsigned, unsigned>(worker_count_, active_worker_count_), kSteeringBucketCount);
  for (const Ipv4Address address : context_.shared.peer_media_addresses) {
    if (address == Ipv4Address{}) continue;
    for (std::uint32_t bucket = request.worker_index; bucket < bucket_count; bucket += worker_count_) {
      send_message({address, get_position_port(bucket)}, encode_message(request));
    }
  }
}

void PositionExchange::report_final_positions() {
  if (context_.stream_context.epoch != context_.role.epoch || !context_.stream_context.reports_positions) return;
  LegSweep sweep(continuity::kPositionInterval, context_.now);
  sweep.make_all_legs_due(table_);
  sweep.visit_due_legs(table_, context_.now, [&](Leg& leg) { report_leg(leg, /*is_final=*/true); });
  for (Subscription& subscription : subscriptions_) send_batches(subscription);
  if (!has_new_subscriber()) return;
  // The copies are larger than the positions, so they come last, and only if the successor may lack some.
  for (const Leg& leg : table_.get_entries()) {
    if (leg.slot) report_quality(leg);
  }
  for (Subscription& subscription : subscriptions_) send_batches(subscription);
}

bool PositionExchange::has_new_subscriber() const {
  // A standby subscribes while it still loads its legs.
  constexpr Duration kMaxLoadDuration = 1s;
  const TimePoint min_time = context_.now - kRoundsPerQualityCopy * continuity::kPositionInterval - kMaxLoadDuration;
  return std::ranges::any_of(subscriptions_, [&](const Subscription& subscription) {
    return std::ranges::any_of(subscription.subscribers,
                               [&](const auto& entry) { return entry.second.start_time > min_time; });
  });
}

void PositionExchange::append_entry(LegSlot slot, auto batch_member, auto entries_member, const auto& entry) {
  for (Subscription& subscription : subscriptions_) {
    if (get_steering_bucket(slot) % subscription.worker_count != subscription.worker_index) continue;
    auto& entries = subscription.*batch_member.*entries_member;
    entries.push_back(entry);
    if (entries.size() == entries.capacity()) send_batch(subscription, subscription.*batch_member, entries);
  }
}

void PositionExchange::report_quality(const Leg& leg) {
  const continuity::QualityMeter& meter = table_.get_meter(leg);
  append_entry(*leg.slot, &Subscription::quality_batch, &continuity::QualityBatch::copies,
               continuity::QualityCopy{*leg.slot, leg.outbound.ssrc, meter.get_quality(), meter.get_receiver_report()});
}

void PositionExchange::report_leg(Leg& leg, bool is_final) {
  const auto report = leg.stream.report_position(context_.stream_context, is_final);
  const continuity::ReceptionStatistics& received = leg.inbound.statistics;
  const continuity::LegTotals totals{
      *leg.slot,           leg.outbound.ssrc,   received.packet_count,
      received.lost_count, received.byte_count, leg.swept_sent_packet_count + leg.outbound.sent_packet_count};
  const std::uint32_t round = context_.now.time_since_epoch() / continuity::kPositionInterval;
  const bool sends_quality = leg.has_new_quality || (round + to_underlying(*leg.slot)) % kRoundsPerQualityCopy == 0;
  leg.has_new_quality = false;
  // The log gets a confirmation only at the next sweep.
  if (report) {
    append_entry(*leg.slot, &Subscription::batch, &continuity::PositionBatch::positions,
                 continuity::LegPosition{*leg.slot, *report, is_final && leg.has_confirmed_source()});
  }
  if (totals.received_packet_count != 0 || totals.sent_packet_count != 0)
    append_entry(*leg.slot, &Subscription::totals_batch, &continuity::TotalsBatch::totals, totals);
  if (sends_quality) report_quality(leg);
}

void PositionExchange::send_batches(Subscription& subscription) {
  send_batch(subscription, subscription.batch, subscription.batch.positions);
  send_batch(subscription, subscription.totals_batch, subscription.totals_batch.totals);
  send_batch(subscription, subscription.quality_batch, subscription.quality_batch.copies);
}

void PositionExchange::send_batch(const Subscription& subscription, const auto& batch, auto& entries) {
  if (entries.empty()) return;
  const continuity::EncodedPositionMessage payload = encode_message(batch);
  for (const auto& [address, subscriber] : subscription.subscribers) {
    send_message({address, get_position_port(subscription.worker_index)}, payload);
  }
  entries.clear();
}

void PositionExchange::update_stream_context() {
  continuity::Context& stream_context = context_.stream_context;
  stream_context.reports_positions = !subscriptions_.empty();
  stream_context.follows_switchover = context_.role.follows_switchover;
  stream_context.predecessor_clock_lead.reset();
  // A relay that was not a listed standby may lack the commit that canceled a position.
  if (!active_clock_ || to_underlying(active_clock_->epoch) + 1 != to_underlying(context_.role.epoch) ||
      context_.role.is_recovery) {
    return;
  }
  stream_context.predecessor_clock_lead =
      std::chrono::ceil<StreamTime>(active_clock_->get_max_group_time(context_.role.election_time)) -
      stream_context.predecessor_end_time;
}

}  // namespace pomona::dataplane
