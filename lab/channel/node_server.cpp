#include "lab/channel/node_server.hpp"

#include "lab/channel/channel.hpp"
#include "lab/channel/messages.hpp"

namespace pomona::lab {
namespace {

std::string execute_command(Node& node, Command command, std::string_view argument) {
  switch (command) {
    case Command::get_progress:
      return encode_json(node.get_progress());
    case Command::set_clock_offset:
      break;
    case Command::establish_calls:
      node.establish_calls();
      break;
    case Command::start_measurement:
      node.start_measurement(decode_time(argument));
      break;
    case Command::stop_measurement:
      node.stop_measurement(decode_time(argument));
      break;
    case Command::set_link_rules:
      node.set_link_rules(decode_json<std::vector<LinkRule>>(argument));
      break;
    case Command::set_media_stalled:
      node.set_media_stalled(decode_json<bool>(argument));
      break;
    default:
      throw std::invalid_argument(fmt::format("a node does not serve command {}", to_underlying(command)));
  }
  return {};
}

}  // namespace

void serve_node(const NodePlan& node_plan, const std::string& secret, const NodeFactory& make_node) {
  std::unique_ptr<Node> node = node_plan.host_index == 0 ? make_node() : nullptr;
  CommandServer server(node_plan.control_endpoint, secret);
  std::vector<std::pair<Command, std::string>> early_commands;
  for (bool has_clock_offset = node != nullptr; !has_clock_offset;) {
    server.serve_request(1h, [&](Command command, std::string_view argument) {
      if (command == Command::get_progress) return encode_json(Progress{});
      has_clock_offset = command == Command::set_clock_offset;
      if (has_clock_offset) lab_clock_offset = Duration{decode_json<std::int64_t>(argument)};
      early_commands.emplace_back(command, argument);
      return std::string();
    });
  }
  if (!node) node = make_node();
  for (const auto& [command, argument] : early_commands) execute_command(*node, command, argument);
  while (true) server.serve_request(1h, std::bind_front(execute_command, std::ref(*node)));
}

}  // namespace pomona::lab
