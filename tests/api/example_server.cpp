// Serves the API with example data until standard input closes. Prints its URL and operations as one line of JSON.
#include <boost/json.hpp>
#include <iostream>

#include "api/router.hpp"
#include "api/server.hpp"
#include "tests/api/server_config.hpp"
#include "tests/api/table_backend.hpp"

int main() {
  using namespace pomona;
  test::TableBackend backend;
  api::RelayStatus status = backend.get_status();
  status.standbys = {"relay-2"};
  status.joining = {"relay-1"};
  status.control = {.is_serving = true,
                    .call_count = 120412,
                    .free_slot_count = 268804,
                    .admissible_cost = 5588,
                    .counters = {1843211, 1722790, 0, 9, 31, 6021, 1, 2204190, 1}};
  for (std::uint32_t index = 0; index < 20; ++index) {
    const bool is_up = index != 3;
    const std::uint32_t load = is_up ? 5900 + index * 331 % 900 : 0;
    status.control.engines.push_back({fmt::format("engine-{}", index), "rack-1",
                                      *parse_ipv4_address("198.18.2.1") + index, is_up, is_up, index == 7, 7000, 7000,
                                      load, load});
  }
  backend.set_status(status);
  backend.add_record(test::make_ended_call(test::make_example_call("<i>ended")));

  api::Server server(test::make_server_config(), backend);
  server.publish_event({control::Event::Type::takeover, Epoch{3}, "", "active_silent", 120398, 38ms});
  server.publish_event({control::Event::Type::repin, Epoch{3}, "<b>engine-3</b>", "<img src=x>", 6021, 52ms});
  std::cout << boost::json::value{{"url", fmt::format("http://127.0.0.1:{}", server.get_port())},
                                  {"operations", boost::json::value_from(api::Router::list_operations())}}
            << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}
