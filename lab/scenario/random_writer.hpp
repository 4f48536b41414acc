#pragma once

#include <fmt/ranges.h>

#include <cmath>
#include <random>

namespace pomona::lab {

// Draws random values and writes them as TOML. Keep draws in separate statements, because the order in which
// arguments are evaluated depends on the compiler.
class RandomWriter {
 public:
  explicit RandomWriter(std::uint64_t seed) : generator_(seed) {}

  double draw_uniform(double minimum, double maximum) {
    return minimum + (maximum - minimum) * std::generate_canonical<double, 53>(generator_);
  }
  double draw_log_uniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, draw_uniform(0, 1));
  }
  double draw_optional(double maximum) { return draw_item({true, false}) ? draw_uniform(0, maximum) : 0; }
  std::uint32_t draw_index(std::size_t count) { return generator_() % count; }

  template <typename Item>
  Item draw_item(std::initializer_list<Item> items) {
    return items.begin()[draw_index(items.size())];
  }

  template <typename Value>
  void add_key(std::string_view key, const Value& value) {
    if constexpr (std::is_floating_point_v<Value>) {
      text_ += fmt::format("{} = {:.4f}\n", key, value);
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      text_ += fmt::format("{} = \"{}\"\n", key, value);
    } else {
      text_ += fmt::format("{} = {}\n", key, value);
    }
  }

  void add_text(std::string_view text) { text_ += text; }
  const std::string& get_text() const { return text_; }

 private:
  std::mt19937_64 generator_;
  std::string text_;
};

}  // namespace pomona::lab
