// What the media path needs to know about the payload types of one direction of a leg, as a small value.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace pomona {

struct PayloadClass {
  std::uint32_t clock_rate = 0;
  // RFC 4733.
  bool is_event = false;

  bool operator==(const PayloadClass&) const = default;
};

class PayloadTypeTable {
 public:
  // Every payload type that is not added is audio at `default_clock_rate`.
  explicit PayloadTypeTable(std::uint32_t default_clock_rate) : default_clock_rate_(default_clock_rate) {}
  PayloadTypeTable() = default;

  // Has no effect once 12 types differ from the default. Other clock rates than the default are rounded to 1 kHz; the
  // error of at most 0.3% for the usual ones is handled like a drifting clock.
  void add_payload_type(std::uint8_t payload_type, PayloadClass payload_class) {
    auto* const entry = std::ranges::find(entries_, 0, &Entry::clock_rate_khz);
    if (entry == entries_.end() || payload_class == PayloadClass{default_clock_rate_}) return;
    entry->payload_type = payload_type;
    entry->is_event = payload_class.is_event;
    entry->clock_rate_khz = std::clamp((payload_class.clock_rate + 500) / 1000, 1U, 255U);
  }

  PayloadClass get_class(std::uint8_t payload_type) const {
    for (const Entry entry : entries_) {
      if (entry.clock_rate_khz == 0) break;
      if (entry.payload_type == payload_type) return {entry.clock_rate_khz * 1000U, entry.is_event};
    }
    return {default_clock_rate_};
  }

  std::uint32_t get_default_clock_rate() const { return default_clock_rate_; }

 private:
  struct Entry {
    std::uint8_t payload_type : 7;
    bool is_event : 1;
    // 0 in an unused entry.
    std::uint8_t clock_rate_khz;
  };

  std::uint32_t default_clock_rate_ = 8000;
  std::array<Entry, 12> entries_{};
};

}  // namespace pomona
