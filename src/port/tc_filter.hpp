#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace pomona::port {

// Names a BPF filter on the clsact qdisc of an interface. A filter stays when its process ends.
struct TcFilter {
  enum class Direction : std::uint8_t { ingress, egress };

  int interface_index = 0;
  Direction direction = Direction::ingress;
  std::uint32_t handle = 0;

  // Returns nothing unless the filter is installed.
  std::optional<std::uint32_t> find_program_id() const;
  // These throw a std::system_error that reads "cannot OPERATION: ...". The first replaces any program without a gap.
  void install_program(int program_descriptor, std::string_view operation) const;
  void remove_program(std::string_view operation) const;
};

}  // namespace pomona::port
