#include "ng/bencode.hpp"

#include <boost/json/serialize.hpp>

#include "common/text.hpp"

namespace pomona::ng {
namespace {

namespace json = boost::json;

// Each read function returns false or nothing at the first error, and leaves the rest of the input unread.
class Decoder {
 public:
  explicit Decoder(std::string_view text) : input_(text) {}

  std::string_view get_unread_input() const { return input_; }

  bool read_value(json::value& value, std::size_t depth) {
    if (consume_prefix('i')) {
      const auto number = read_number<std::int64_t>('e');
      value = number.value_or(0);
      return number.has_value();
    }
    if (depth < kMaxNestingDepth && consume_prefix('l')) return read_list(value.emplace_array(), depth + 1);
    if (depth < kMaxNestingDepth && consume_prefix('d')) return read_dictionary(value.emplace_object(), depth + 1);
    const auto text = read_string();
    if (text) value = *text;
    return text.has_value();
  }

 private:
  bool consume_prefix(char prefix) {
    if (!input_.starts_with(prefix)) return false;
    input_.remove_prefix(1);
    return true;
  }

  template <typename Integer>
  std::optional<Integer> read_number(char terminator) {
    const std::size_t length = input_.find(terminator);
    if (length == std::string_view::npos) return std::nullopt;
    const auto number = parse_integer<Integer>(input_.substr(0, length));
    if (number) input_.remove_prefix(length + 1);
    return number;
  }

  std::optional<std::string_view> read_string() {
    const auto length = read_number<std::size_t>(':');
    if (!length || *length > input_.size()) return std::nullopt;
    const std::string_view text = input_.substr(0, *length);
    input_.remove_prefix(*length);
    return text;
  }

  bool read_list(json::array& list, std::size_t depth) {
    while (!consume_prefix('e')) {
      if (!read_value(list.emplace_back(nullptr), depth)) return false;
    }
    return true;
  }

  bool read_dictionary(json::object& dictionary, std::size_t depth) {
    while (!consume_prefix('e')) {
      const auto key = read_string();
      if (!key || !read_value(dictionary[*key], depth)) return false;
    }
    return true;
  }

  std::string_view input_;
};

void encode_string(std::string_view text, std::string& output) {
  output.append(fmt::format_int(text.size()).c_str()).append(1, ':').append(text);
}

void encode_integer(const fmt::format_int& digits, std::string& output) {
  output.append(1, 'i').append(digits.data(), digits.size()).append(1, 'e');
}

}  // namespace

Result<json::value> decode_bencode(std::string_view text, const json::storage_ptr& storage) {
  Decoder decoder(text);
  json::value value(storage);
  if (decoder.read_value(value, 0) && trim_whitespace(decoder.get_unread_input()).empty()) return value;
  const std::string_view rest = decoder.get_unread_input();
  return make_error("invalid bencode, or more than {} levels, at offset {}: {:?}", kMaxNestingDepth,
                    text.size() - rest.size(), rest.substr(0, 20));
}

void encode_bencode(const json::value& value, std::string& output) {
  switch (value.kind()) {
    case json::kind::string:
      return encode_string(value.get_string(), output);
    case json::kind::int64:
      return encode_integer(fmt::format_int(value.get_int64()), output);
    case json::kind::uint64:
      return encode_integer(fmt::format_int(value.get_uint64()), output);
    case json::kind::bool_:
      return encode_integer(fmt::format_int(value.get_bool() ? 1 : 0), output);
    case json::kind::null:
    case json::kind::double_:
      return encode_string(json::serialize(value), output);
    case json::kind::array:
      output += 'l';
      for (const json::value& element : value.get_array()) encode_bencode(element, output);
      break;
    case json::kind::object:
      output += 'd';
      for (const auto& member : value.get_object()) {
        encode_string(member.key(), output);
        encode_bencode(member.value(), output);
      }
      break;
  }
  output += 'e';
}

}  // namespace pomona::ng
