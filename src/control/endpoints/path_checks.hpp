#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/effects.hpp"

namespace pomona::control {

// The CheckPaths commands that the data plane has yet to answer.
class PathChecks {
 public:
  explicit PathChecks(Effects& effects) : effects_(effects) {}

  // Adds `address` to the next command, and returns that command's number.
  std::uint64_t add_address(Ipv4Address address) {
    const auto [entry, is_new] = open_checks_.try_emplace(address, Range{command_.number, command_.number});
    if (std::exchange(entry->second.last, command_.number) != command_.number || is_new) {
      command_.addresses.push_back(address);
    }
    return command_.number;
  }

  void send_command() {
    if (!command_.addresses.empty()) effects_.send_to_dataplane(std::exchange(command_, {command_.number + 1}));
  }

  void handle_report(const dataplane::PathChecked& report) {
    Range& numbers = open_checks_.at(report.address);
    numbers.first = report.number + 1;
    if (numbers.first > numbers.last) open_checks_.erase(report.address);
  }

  bool is_open(Ipv4Address address, std::uint64_t number) const {
    const auto entry = open_checks_.find(address);
    return entry != open_checks_.end() && entry->second.first <= number;
  }

 private:
  struct Range {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  Effects& effects_;
  dataplane::CheckPaths command_{.number = 1};
  absl::flat_hash_map<Ipv4Address, Range> open_checks_;
};

}  // namespace pomona::control
