#include "ng/message.hpp"

#include <boost/json/serialize.hpp>

#include "api/json_text.hpp"
#include "ng/bencode.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxCookieLength = 256;
constexpr std::size_t kTypicalMessageSize = 1000;

}  // namespace

std::optional<Message> split_message(std::string_view datagram) {
  const std::size_t cookie_length = datagram.find(' ');
  if (cookie_length == 0 || cookie_length > kMaxCookieLength) return std::nullopt;
  return Message{datagram.substr(0, cookie_length), datagram.substr(cookie_length + 1)};
}

Result<json::object> decode_body(const Message& message, const json::storage_ptr& storage) {
  Result<json::value> value = message.get_encoding() == Encoding::json
                                  ? api::parse_json(message.body, storage, kMaxNestingDepth)
                                  : decode_bencode(message.body, storage);
  if (!value) return tl::make_unexpected(value.error());
  if (!value->is_object()) return make_error("{:?} is not a dictionary", message.body.substr(0, 20));
  return std::move(value->get_object());
}

std::string encode_message(std::string_view cookie, const json::value& body, Encoding encoding) {
  std::string datagram;
  datagram.reserve(kTypicalMessageSize);
  datagram.append(cookie).append(1, ' ');
  if (encoding == Encoding::json) {
    datagram += json::serialize(body);
  } else {
    encode_bencode(body, datagram);
  }
  return datagram;
}

}  // namespace pomona::ng
