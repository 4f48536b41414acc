#pragma once

#include <random>

#include "lab/channel/messages.hpp"

namespace pomona::lab {

struct PacketOutcome {
  // A rule drops every packet.
  bool is_cut = false;
  // 0 for a lost packet.
  std::uint32_t copy_count = 1;
  Duration delay{};
  // In addition to `delay`.
  Duration reorder_delay{};
};

// Draws the effect of the current rules on one packet.
class LinkModel {
 public:
  void set_rules(std::vector<ProxyRule> rules) { rules_ = std::move(rules); }

  PacketOutcome draw_outcome(std::string_view source, std::string_view destination) {
    PacketOutcome outcome;
    for (const ProxyRule& rule : rules_) {
      if (!rule.source.empty() && rule.source != source) continue;
      if (!rule.destination.empty() && rule.destination != destination) continue;
      outcome.is_cut |= rule.impairment.loss >= 1;
      if (draw_event(rule.impairment.loss)) outcome.copy_count = 0;
      if (draw_event(rule.impairment.duplicate) && outcome.copy_count > 0) ++outcome.copy_count;
      if (draw_event(rule.impairment.reorder)) outcome.reorder_delay += from_milliseconds(rule.reorder_delay_ms);
      outcome.delay += from_milliseconds(rule.impairment.delay_ms);
    }
    return outcome;
  }

 private:
  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(generator_); }

  std::vector<ProxyRule> rules_;
  std::mt19937_64 generator_{std::random_device()()};
};

}  // namespace pomona::lab
