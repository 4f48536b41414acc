#include "port/port_config.hpp"

#include <absl/strings/str_split.h>

#include <charconv>

#include "port/segment_datagram.hpp"
#include "port/segment_port.hpp"
#include "port/steering.hpp"
#include "port/xdp_port.hpp"

namespace pomona::port {

Result<MacAddress> parse_mac_address(std::string_view text) {
  const std::vector<std::string> octets = absl::StrSplit(std::string(text), absl::ByAnyChar(":-"));
  MacAddress address{};
  bool is_valid = octets.size() == address.size();
  for (std::size_t index = 0; is_valid && index < address.size(); ++index) {
    const char* digits = octets[index].data();
    is_valid = octets[index].size() == 2 && std::from_chars(digits, digits + 2, address[index], 16).ptr == digits + 2;
  }
  if (!is_valid || packet::is_multicast(address) || address == MacAddress{}) {
    return make_error("expected a unicast MAC address such as 02:00:00:00:00:10, got {:?}", text);
  }
  return address;
}

PortConfig read_port_config(const config::Table& table) {
  PortConfig port;
  // Also the value after a mistake in `type`, so that the other keys are not reported as unknown or missing.
  if (table.contains("interface")) port.type = PortType::xdp;
  port.type = table.get_choice<PortType>("type", port.type, {{"segment", PortType::segment}, {"xdp", PortType::xdp}});
  port.receive_buffer_size =
      table.get_integer<std::size_t>("receive_buffer_mib", port.receive_buffer_size >> 20, {1, 512}) << 20;
  if (port.type == PortType::xdp) {
    port.interface_name = table.get_string("interface", config::kRequired);
    port.xdp_mode = table.get_choice<XdpMode>(
        "xdp_mode", port.xdp_mode,
        {{"auto", XdpMode::automatic}, {"native", XdpMode::native}, {"generic", XdpMode::generic}});
    return port;
  }
  port.segment = table.get_parsed("segment", config::kRequired, parse_endpoint);
  port.mac_address = table.get_parsed("mac_address", config::kRequired, parse_mac_address);
  port.max_datagram_size =
      table.get_integer<std::size_t>("max_datagram_size", port.max_datagram_size, {kMinDatagramSize, kMaxDatagramSize});
  port.transport = table.get_choice<SegmentTransport>(
      "transport", port.transport,
      {{"udp", SegmentTransport::udp}, {"shared_memory", SegmentTransport::shared_memory}});
  return port;
}

Result<std::unique_ptr<Port>> open_port(const PortConfig& config) {
  if (config.queue_count < 1 || config.queue_count > kMaxQueueCount) {
    return make_error("port: expected a queue_count of 1 to {}, got {}", kMaxQueueCount, config.queue_count);
  }
  try {
    return config.type == PortType::xdp ? open_xdp_port(config) : open_segment_port(config);
  } catch (const std::runtime_error& error) {
    return make_error("port: {}", error.what());
  }
}

}  // namespace pomona::port
