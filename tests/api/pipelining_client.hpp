#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "common/result.hpp"

namespace pomona::test {

using HttpResponse = boost::beast::http::response<boost::beast::http::string_body>;

inline constexpr std::string_view kAuthorization = "Authorization: Bearer full-token\r\n";

// `operation` is "METHOD TARGET".
inline std::string format_request(std::string_view operation, std::string_view body = "",
                                  std::string_view header_lines = kAuthorization) {
  return fmt::format("{} HTTP/1.1\r\nHost: relay\r\n{}Content-Length: {}\r\n\r\n{}", operation, header_lines,
                     body.size(), body);
}

// A blocking loopback connection that writes arbitrary bytes and reads HTTP responses.
class PipeliningClient {
 public:
  explicit PipeliningClient(std::uint16_t port) {
    socket_.connect({boost::asio::ip::address_v4::loopback(), port});
    socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  }

  // Returns false if the server has closed the connection.
  bool write_text(std::string_view text) {
    boost::system::error_code error;
    boost::asio::write(socket_, boost::asio::buffer(text), error);
    return !error;
  }

  void end_output() { socket_.shutdown(boost::asio::socket_base::shutdown_send); }

  HttpResponse read_response() {
    HttpResponse response;
    boost::beast::http::read(socket_, buffer_, response);
    return response;
  }

  // Reads until `terminator` has arrived or, without one, until the server closes the connection.
  std::string read_text(std::string_view terminator = "") {
    std::string text;
    std::array<char, 65536> block;
    for (boost::system::error_code error; !error && (terminator.empty() || !text.ends_with(terminator));) {
      text.append(block.data(), socket_.read_some(boost::asio::buffer(block), error));
    }
    return text;
  }

 private:
  boost::asio::io_context context_;
  boost::asio::ip::tcp::socket socket_{context_};
  boost::beast::flat_buffer buffer_;
};

}  // namespace pomona::test
