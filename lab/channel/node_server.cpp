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
      lab_clock_offset = Duration{decode_json<std::int64_t>(argument)};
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

void serve_node(Node& node, Endpoint endpoint, const std::string& secret) {
  CommandServer server(endpoint, secret);
  while (true) server.serve_request(1h, std::bind_front(execute_command, std::ref(node)));
}

}  // namespace pomona::lab
