#include "lab/segment/forwarder.hpp"

#include <algorithm>

#include "port/steering.hpp"

namespace pomona::lab {
namespace {

bool is_arp(Bytes frame) {
  const auto ethernet = packet::parse_ethernet(frame);
  return ethernet && ethernet->ether_type == packet::EtherType::arp;
}

bool is_matching_port(const std::optional<MacAddress>& pattern, const Topology::Port& port) {
  return !pattern || load_mac_key(pattern->data()) == load_mac_key(port.mac_address.data());
}

}  // namespace

Forwarder::Forwarder(Switch& shared_switch, FrameSink& sink, std::uint64_t seed, RecordStore* records)
    : switch_(shared_switch), sink_(sink), topology_(switch_.get_topology()), random_generator_(seed) {
  if (records != nullptr) record_writer_.emplace(*records);
}

inline void Forwarder::refresh_topology() {
  if (topology_->version == switch_.get_topology_version()) [[likely]]
    return;
  topology_ = switch_.get_topology();
  learned_source_.reset();
}

inline void Forwarder::deliver_frame(PortIndex egress, Bytes frame) {
  ++counters_[SegmentCounter::delivered_frames];
  sink_.deliver_frame(egress, port::select_queue(frame, topology_->ports[egress].queue_count), frame);
}

inline void Forwarder::send_on_link(Link link, Bytes frame) {
  if (topology_->link_rules.empty() && delayed_frames_.empty()) return deliver_frame(link.second, frame);
  send_under_rules(link, frame);
}

inline void Forwarder::switch_frame(PortIndex ingress, Bytes frame) {
  if (frame.size() < packet::kEthernetHeaderSize || packet::is_multicast(packet::load_mac_address(&frame[6]))) {
    ++counters_[SegmentCounter::malformed_frames];
    return;
  }
  const std::uint64_t source_key = load_mac_key(&frame[6]);
  if (learned_source_ != std::pair{ingress, source_key}) learn_source(ingress, source_key);

  const auto entry = topology_->mac_table.find(load_mac_key(&frame[0]));
  if (entry == topology_->mac_table.end() || entry->second.expiry <= now_) return flood_frame(ingress, frame);
  if (entry->second.port != ingress) send_on_link({ingress, entry->second.port}, frame);
}

void Forwarder::advance_time(TimePoint now) {
  now_ = now;
  learned_source_.reset();
  refresh_topology();
  while (!delayed_frames_.empty() && get_deadline() <= now) {
    const auto node = delayed_frames_.extract(delayed_frames_.begin());
    delayed_frame_count_ -= node.mapped().links_and_sizes.size();
    for (Bytes bytes = node.mapped().bytes; const auto& [link, size] : node.mapped().links_and_sizes) {
      const Bytes frame = std::exchange(bytes, bytes.subspan(size)).first(size);
      // An announcement may have passed during the delay.
      if (topology_->ports[link.first].is_relay && switch_.get_config().fencing != Fencing::none &&
          switch_.get_guard().classify_frame(frame) != guard::Verdict::pass) {
        ++counters_[SegmentCounter::stale_epoch_frames];
      } else if (now - node.key() > kMaxTransitDelay) {
        ++counters_[SegmentCounter::expired_delayed_frames];
      } else {
        deliver_frame(link.second, frame);
      }
    }
  }
}

TimePoint Forwarder::get_deadline() const {
  return delayed_frames_.empty() ? TimePoint::max() : delayed_frames_.begin()->first;
}

bool Forwarder::drops_stale_frames() const {
  const Fencing fencing = switch_.get_config().fencing;
  return fencing == Fencing::guard || (fencing == Fencing::lease && lease_deadline_ <= now_);
}

bool Forwarder::forward_frame_of_known_epoch(PortIndex ingress, Bytes frame) {
  refresh_topology();
  guard::Verdict verdict =
      topology_->ports[ingress].is_relay ? switch_.get_guard().classify_frame(frame) : guard::Verdict::pass;
  if (verdict == guard::Verdict::stale && !drops_stale_frames()) verdict = guard::Verdict::pass;
  if (verdict == guard::Verdict::pass) switch_frame(ingress, frame);
  if (verdict == guard::Verdict::stale) ++counters_[SegmentCounter::stale_epoch_frames];
  return verdict == guard::Verdict::pass || verdict == guard::Verdict::stale;
}

void Forwarder::forward_frame(PortIndex ingress, Bytes frame) {
  if (forward_frame_of_known_epoch(ingress, frame)) return;
  if (switch_.get_guard().filter_frame(frame)) {
    forward_frame_of_known_epoch(ingress, frame);
  } else if (switch_.get_config().fencing == Fencing::none) {
    switch_frame(ingress, frame);
  } else {
    ++counters_[SegmentCounter::unannounced_epoch_frames];
  }
}

void Forwarder::learn_source(PortIndex ingress, std::uint64_t mac_key) {
  // Each refresh copies the topology, so an entry is refreshed only after 1/16 of the ageing time.
  const TimePoint minimum_expiry = now_ + switch_.get_config().mac_ageing_time * 15 / 16;
  const auto entry = topology_->mac_table.find(mac_key);
  if (entry == topology_->mac_table.end() || entry->second.port != ingress || entry->second.expiry < minimum_expiry) {
    switch_.learn_address(mac_key, ingress, now_);
    refresh_topology();
  }
  learned_source_ = {ingress, mac_key};
}

void Forwarder::flood_frame(PortIndex ingress, Bytes frame) {
  if (!switch_.get_config().floods_unknown_unicast && !packet::is_multicast(packet::load_mac_address(&frame[0]))) {
    ++counters_[SegmentCounter::unknown_unicast_frames];
    return;
  }
  for (PortIndex egress = 0; egress < topology_->ports.size(); ++egress) {
    if (egress != ingress) send_on_link({ingress, egress}, frame);
  }
}

inline bool Forwarder::is_matching_rule(const LinkRule& rule, Link link, Bytes frame) const {
  return is_matching_port(rule.source, topology_->ports[link.first]) &&
         is_matching_port(rule.destination, topology_->ports[link.second]) && (!rule.is_arp_only || is_arp(frame));
}

inline Forwarder::RuleOutcome Forwarder::draw_outcome(Link link, Bytes frame) {
  RuleOutcome outcome;
  for (const LinkRule& rule : topology_->link_rules) {
    if (!is_matching_rule(rule, link, frame)) continue;
    outcome.is_cut |= rule.impairment.loss >= 1;
    outcome.is_lost |= draw_event(rule.impairment.loss);
    if (draw_event(rule.impairment.duplicate)) ++outcome.copy_count;
    if (draw_event(rule.impairment.reorder)) outcome.reorder_delay += from_milliseconds(rule.reorder_delay_ms);
    outcome.delay += from_milliseconds(rule.impairment.delay_ms);
  }
  return outcome;
}

void Forwarder::send_under_rules(Link link, Bytes frame) {
  const RuleOutcome outcome = draw_outcome(link, frame);
  if (outcome.is_lost) {
    ++counters_[SegmentCounter::link_rule_frames];
    if (!outcome.is_cut) record_impairment(frame, ImpairmentEffect::dropped);
    return;
  }
  if (outcome.copy_count > 1) record_impairment(frame, ImpairmentEffect::duplicated);
  if (outcome.reorder_delay > Duration::zero()) record_impairment(frame, ImpairmentEffect::reordered);

  TimePoint due_time = now_ + outcome.delay;
  if (due_time > now_ || !delayed_frames_.empty()) {
    TimePoint& last_due_time = last_due_times_[link];
    due_time = last_due_time = std::max(last_due_time, due_time);
  }
  due_time += outcome.reorder_delay;
  for (int copy_index = 0; copy_index < outcome.copy_count; ++copy_index) {
    if (due_time <= now_) {
      deliver_frame(link.second, frame);
    } else if (delayed_frame_count_ < kMaxDelayedFrameCount) {
      ++delayed_frame_count_;
      DelayedFrames& frames = delayed_frames_[due_time];
      frames.links_and_sizes.emplace_back(link, frame.size());
      frames.bytes.insert(frames.bytes.end(), frame.begin(), frame.end());
    } else {
      ++counters_[SegmentCounter::delay_overflow_frames];
    }
  }
}

void Forwarder::record_overtaken_frame(const std::vector<LinkRule>& rules, PortIndex ingress, PortIndex egress,
                                       Bytes frame) {
  const auto is_matching = [&](const LinkRule& rule) { return is_matching_rule(rule, {ingress, egress}, frame); };
  if (std::ranges::none_of(rules, is_matching)) record_impairment(frame, ImpairmentEffect::overtaken);
}

void Forwarder::record_impairment(Bytes frame, ImpairmentEffect effect) {
  if (record_writer_) record_impaired_frame(*record_writer_, frame, effect, get_lab_time());
}

bool Forwarder::draw_event(double probability) {
  return probability > 0 && (probability >= 1 || std::bernoulli_distribution(probability)(random_generator_));
}

}  // namespace pomona::lab
