// The framing of an ng datagram: a cookie, a space, and a dictionary in bencode or JSON.
#pragma once

#include <boost/json/value.hpp>
#include <optional>

#include "common/result.hpp"

namespace pomona::ng {

enum class Encoding : std::uint8_t { bencode, json };

// Refers to the datagram.
struct Message {
  std::string_view cookie;
  std::string_view body;

  Encoding get_encoding() const { return body.starts_with('{') ? Encoding::json : Encoding::bencode; }
};

// Returns nothing if `datagram` has no cookie of 1 to 256 bytes.
std::optional<Message> split_message(std::string_view datagram);

Result<boost::json::object> decode_body(const Message& message, const boost::json::storage_ptr& storage = {});

std::string encode_message(std::string_view cookie, const boost::json::value& body, Encoding encoding);

}  // namespace pomona::ng
