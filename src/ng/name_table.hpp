#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>
#include <utility>

namespace pomona::ng {

template <typename Value>
using NameTable = std::initializer_list<std::pair<std::string_view, Value>>;

template <typename Value>
std::optional<Value> find_value(const NameTable<Value>& table, std::string_view name) {
  for (const auto& [entry_name, value] : table) {
    if (entry_name == name) return value;
  }
  return std::nullopt;
}

}  // namespace pomona::ng
