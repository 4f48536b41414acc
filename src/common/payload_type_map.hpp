// Renumbers the payload types of one direction of a direct call, as a small value.
#pragma once

#include <array>
#include <cstdint>

namespace pomona {

class PayloadTypeMap {
 public:
  // Returns false, with nothing changed, if 8 types are renumbered already.
  bool add_payload_type(std::uint8_t input, std::uint8_t output) {
    if (input == output) return true;
    for (Entry& entry : entries_) {
      if (entry.is_used()) continue;
      entry = {input, output};
      return true;
    }
    return false;
  }

  // A type that was not added keeps its number.
  std::uint8_t map_payload_type(std::uint8_t input) const {
    for (const Entry entry : entries_) {
      if (entry.input == input && entry.is_used()) return entry.output;
    }
    return input;
  }

  bool is_empty() const { return !entries_[0].is_used(); }

 private:
  struct Entry {
    std::uint8_t input;
    std::uint8_t output;

    bool is_used() const { return input != output; }
  };

  std::array<Entry, 8> entries_{};
};

}  // namespace pomona
