#pragma once

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <optional>
#include <span>

#include "common/result.hpp"

namespace pomona::api {

// A JSON value and its path. A read of an invalid value records the first error and returns a valid default, so that
// the caller checks once, at the end.
class Field {
 public:
  Field(const boost::json::value& value, std::string& error) : value_(value), error_(error) {}

  bool is_null() const { return value_.is_null(); }

  void reject_value(std::string_view expectation) const {
    // Boost.JSON would write 20.5 as 2.05E1.
    const std::string text =
        value_.is_double() ? fmt::format("{:#}", value_.get_double()) : boost::json::serialize(value_);
    report_error(fmt::format("{:.{}} is not {}", text, kMaxQuotedLength, expectation));
  }

  void report_error(std::string_view message) const {
    if (error_.empty()) error_ = fmt::format("{}: {}", format_path(), message);
  }

  // Checks that the value is an object that has no keys other than `known_keys`.
  void check_keys(std::initializer_list<std::string_view> known_keys) const {
    if (!value_.is_object()) return reject_value("an object");
    for (const auto& [key, value] : value_.get_object()) {
      if (std::ranges::find(known_keys, std::string_view(key)) != known_keys.end()) continue;
      Field(*this, value, key).report_error(fmt::format("unknown field; expected {}", fmt::join(known_keys, ", ")));
      return;
    }
  }

  std::optional<Field> find_member(std::string_view key, bool is_required = false) const {
    const boost::json::value* member = value_.is_object() ? value_.get_object().if_contains(key) : nullptr;
    if (member != nullptr) return Field(*this, *member, key);
    if (is_required) Field(*this, value_, key).report_error("required field is missing");
    return std::nullopt;
  }

  int read_array_size(std::size_t max_size, std::size_t min_size = 1) const {
    const boost::json::array* array = value_.if_array();
    if (array != nullptr && array->size() >= min_size && array->size() <= max_size) {
      return static_cast<int>(array->size());
    }
    reject_value(fmt::format("an array of {} to {} elements", min_size, max_size));
    return 0;
  }

  Field get_element(int index) const { return {*this, value_.get_array()[index], {}, index}; }

  bool read_boolean() const {
    if (!value_.is_bool()) reject_value("true or false");
    return value_.is_bool() && value_.get_bool();
  }

  std::uint64_t read_integer(std::uint64_t minimum, std::uint64_t maximum) const {
    // From 2^53 on, a double may differ from the integer that was written.
    if (!value_.is_double() || (value_.get_double() >= 0 && value_.get_double() < 0x1p53)) {
      boost::json::error_code error;
      const auto number = value_.to_number<std::uint64_t>(error);
      if (!error && number >= minimum && number <= maximum) return number;
    }
    reject_value(fmt::format("an integer from {} to {}", minimum, maximum));
    return minimum;
  }

  std::string read_string(std::size_t max_length) const {
    if (value_.is_string() && get_text().size() <= max_length) return std::string(get_text());
    reject_value(fmt::format("a string of at most {} bytes", max_length));
    return {};
  }

  // Returns the index of the value in `names`.
  int read_choice(std::span<const std::string_view> names) const {
    const auto match = std::ranges::find(names, get_text());
    if (match != names.end()) return static_cast<int>(match - names.begin());
    reject_value(fmt::format("one of {}", fmt::join(names, ", ")));
    return 0;
  }

  // Returns an empty string if the value has another type.
  std::string_view get_text() const { return value_.is_string() ? std::string_view(value_.get_string()) : ""; }

 private:
  static constexpr std::size_t kMaxQuotedLength = 100;

  Field(const Field& parent, const boost::json::value& value, std::string_view key, std::optional<int> index = {})
      : value_(value), error_(parent.error_), parent_(&parent), key_(key), index_(index) {}

  std::string format_path() const {
    if (parent_ == nullptr) return "body";
    if (index_) return fmt::format("{}[{}]", parent_->format_path(), *index_);
    return parent_->parent_ == nullptr ? std::string(key_) : fmt::format("{}.{}", parent_->format_path(), key_);
  }

  const boost::json::value& value_;
  std::string& error_;
  const Field* parent_ = nullptr;
  std::string_view key_;
  std::optional<int> index_;
};

}  // namespace pomona::api
