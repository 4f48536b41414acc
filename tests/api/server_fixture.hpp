#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <thread>

#include "api/server.hpp"
#include "tests/api/pipelining_client.hpp"
#include "tests/api/server_config.hpp"
#include "tests/api/table_backend.hpp"
#include "tests/support/loopback.hpp"

namespace pomona::test {

class ServerFixture : public testing::Test {
 protected:
  HttpResponse send_request(std::string_view operation, std::string_view body = "",
                            std::string_view header_lines = kAuthorization) {
    PipeliningClient client(server->get_port());
    client.write_text(format_request(operation, body, header_lines));
    return client.read_response();
  }

  boost::json::value fetch_json(std::string_view operation, std::string_view body = "") {
    return boost::json::parse(send_request(operation, body).body());
  }

  static bool wait_until(const std::function<bool()>& condition) {
    net::EventLoop loop;
    return run_until(loop, condition);
  }

  TableBackend backend;
  api::ServerConfig config = make_server_config();
  std::optional<api::Server> server{std::in_place, config, backend};
};

}  // namespace pomona::test
