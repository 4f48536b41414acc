#include <boost/json/parse.hpp>

#include "api/request_reader.hpp"
#include "api/router.hpp"
#include "tests/api/server_config.hpp"
#include "tests/api/table_backend.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pomona;
  static const api::ServerConfig config = test::make_server_config();
  static test::TableBackend backend;
  static api::FrontEndLoop loop;
  static const api::FailoverHistory failovers;
  static const api::Router router({config, backend, loop, failovers});
  backend.advance_time(1s);

  api::RequestReader reader;
  reader.commit_input(boost::asio::buffer_copy(reader.prepare_input(), boost::asio::buffer(data, size)));
  for (; !reader.parse_input() && reader.get_request() != nullptr; reader.start_request()) {
    int response_count = 0;
    router.route_request(*reader.get_request(), [&](const api::HttpResponse& response) {
      ++response_count;
      check_invariant(response.content_type != "application/json" || response.body.empty() ||
                          boost::json::parse(response.body).is_object(),
                      "the response is valid JSON");
    });
    loop.get_context().restart();
    loop.get_context().run();
    check_invariant(response_count == 1, "each request gets one response");
  }
  return 0;
}
