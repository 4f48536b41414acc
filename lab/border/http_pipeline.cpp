#include "lab/border/http_pipeline.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "net/asio_address.hpp"

namespace pomona::lab {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

class HttpPipeline::Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(HttpPipeline& owner) : owner_(&owner), socket_(owner.loop_.get_context()) {}

  void start_connecting() {
    socket_.async_connect(net::to_asio_endpoint<asio::ip::tcp>(owner_->server_),
                          [self = shared_from_this()](error_code error) {
                            if (!self->check_result(error)) return;
                            self->socket_.set_option(asio::ip::tcp::no_delay(true));
                            self->read_responses();
                            self->write_requests();
                          });
  }

  void send_request(std::string_view request) {
    queued_bytes_.append(request);
    if (std::exchange(is_writing_, true)) return;
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->write_requests(); });
  }

  void close_socket() {
    owner_ = nullptr;
    socket_.close();
  }

 private:
  static constexpr std::size_t kReadSize = 65536;

  // Returns whether the connection is still in use.
  bool check_result(error_code error) {
    if (HttpPipeline* owner = owner_; owner != nullptr && error) {
      owner->close_connection();
      owner->handle_error_();
    }
    return owner_ != nullptr;
  }

  void write_requests() {
    is_writing_ = !queued_bytes_.empty();
    if (!is_writing_) return;
    written_bytes_.swap(queued_bytes_);
    queued_bytes_.clear();
    asio::async_write(socket_, asio::buffer(written_bytes_),
                      [self = shared_from_this()](error_code error, std::size_t) {
                        if (self->check_result(error)) self->write_requests();
                      });
  }

  void read_responses() {
    socket_.async_read_some(input_.prepare(kReadSize), [self = shared_from_this()](error_code error, std::size_t size) {
      self->input_.commit(size);
      while (error != http::error::need_more && self->check_result(error)) error = self->parse_response();
      if (self->owner_ != nullptr) self->read_responses();
    });
  }

  error_code parse_response() {
    if (input_.size() == 0) return http::error::need_more;
    if (!parser_) parser_.emplace().eager(true);
    error_code error;
    input_.consume(parser_->put(input_.data(), error));
    if (!error && parser_->is_done()) {
      const auto& response = parser_->get();
      owner_->handle_response_({response.result_int(), response[http::field::location], response.body()});
      parser_.reset();
    }
    return error;
  }

  HttpPipeline* owner_;
  asio::ip::tcp::socket socket_;
  boost::beast::flat_buffer input_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::string queued_bytes_;
  std::string written_bytes_;
  // Also true while connecting.
  bool is_writing_ = true;
};

HttpPipeline::HttpPipeline(net::EventLoop& loop, Endpoint server,
                           std::function<void(const PipelinedResponse&)> handle_response,
                           std::function<void()> handle_error)
    : loop_(loop),
      server_(server),
      handle_response_(std::move(handle_response)),
      handle_error_(std::move(handle_error)) {}

void HttpPipeline::send_request(std::string_view request) {
  if (!connection_) {
    connection_ = std::make_shared<Connection>(*this);
    connection_->start_connecting();
  }
  connection_->send_request(request);
}

void HttpPipeline::close_connection() {
  if (connection_) std::exchange(connection_, nullptr)->close_socket();
}

}  // namespace pomona::lab
