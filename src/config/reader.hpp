// A strict TOML reader. Every error has the form "FILE:LINE: KEY: problem", and a key that nothing reads is an error.
//
// Getters do not throw. After a mistake they record it and return a value that is valid for the getter, so that one
// pass reports every mistake in the file.
#pragma once

#include <concepts>
#include <filesystem>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/cluster_secret.hpp"
#include "common/result.hpp"
#include "common/time.hpp"

namespace pomona::config {

// Larger files are refused.
inline constexpr std::size_t kMaxFileSize = 4 << 20;

// Pass as `default_value` to make a key mandatory.
inline constexpr std::nullopt_t kRequired = std::nullopt;

// Inclusive limits.
template <typename Value>
struct Range {
  Value minimum = std::numeric_limits<Value>::lowest();
  Value maximum = std::numeric_limits<Value>::max();
};

// `Parser` is callable as Result<Value>(std::string_view), such as parse_endpoint.
template <typename Parser>
using ParsedValue = typename std::invoke_result_t<Parser, std::string_view>::value_type;

// A view of one table, valid during the call to read_text or read_file.
class Table {
 public:
  struct Document;
  Table(Document& document, const void* table, std::string path);

  bool contains(std::string_view key) const;
  bool is_array(std::string_view key) const;
  // Returns the value of `key` as normalized TOML, or an empty string if absent. This does not count as reading it.
  std::string format_value(std::string_view key) const;

  // Accepts any value of `key`, and returns whether it is present.
  bool ignore_key(std::string_view key) const;

  // An absent table reads as an empty one.
  Table get_table(std::string_view key) const;
  // Returns the entries of [[key]].
  std::vector<Table> get_tables(std::string_view key) const;

  bool get_boolean(std::string_view key, std::optional<bool> default_value) const;
  std::string get_string(std::string_view key, std::optional<std::string_view> default_value) const;
  // Accepts integers. Refuses nan.
  double get_float(std::string_view key, std::optional<double> default_value, Range<double> range = {}) const;
  // Reads an array such as [[1, 2.5], [4, 5]]. Returns an empty vector if absent.
  std::vector<std::pair<double, double>> get_float_pairs(std::string_view key, Range<double> range = {}) const;
  // Reads a number in the unit that `key` ends with: _us, _ms or _s.
  Duration get_duration(std::string_view key, std::optional<Duration> default_value, Range<Duration> range) const;
  // A relative path is resolved against the directory of the file being read. Returns an empty path if absent.
  std::filesystem::path get_path(std::string_view key) const;
  // Returns the content of the file that get_path(key) names, without a byte order mark or surrounding white space.
  std::string get_file_content(std::string_view key, std::optional<std::string_view> default_value) const;

  template <std::integral Value>
  Value get_integer(std::string_view key, std::optional<std::type_identity_t<Value>> default_value,
                    Range<Value> range = {}) const {
    if (default_value && !contains(key)) return *default_value;
    return static_cast<Value>(read_integer(key, widen_range(range)));
  }

  // Accepts an array or one integer. Returns an empty vector if absent.
  template <std::integral Value>
  std::vector<Value> get_integers(std::string_view key, Range<Value> range = {}) const {
    const std::vector<std::int64_t> values = read_integers(key, widen_range(range));
    return {values.begin(), values.end()};
  }

  // Reads a string and converts it with `parser`.
  template <typename Parser, typename Value = ParsedValue<Parser>>
  Value get_parsed(std::string_view key, std::optional<std::type_identity_t<Value>> default_value,
                   Parser parser) const {
    Value value = default_value.value_or(Value{});
    if (default_value && !contains(key)) return value;
    visit_string(key, [&](std::string_view text) { return parser(text).map([&](Value item) { value = item; }); });
    return value;
  }

  // Accepts an array or one string. Returns an empty vector if absent.
  template <typename Parser, typename Value = ParsedValue<Parser>>
  std::vector<Value> get_parsed_list(std::string_view key, Parser parser) const {
    std::vector<Value> values;
    visit_strings(key, [&](std::string_view text) {
      return parser(text).map([&](Value item) { values.push_back(std::move(item)); });
    });
    return values;
  }

  // Reads a string that must be one of the names in `choices`.
  template <typename Value>
  Value get_choice(std::string_view key, std::optional<std::type_identity_t<Value>> default_value,
                   const std::vector<std::pair<std::string_view, Value>>& choices) const {
    return get_parsed(key, default_value, [&](std::string_view text) -> Result<Value> {
      std::vector<std::string_view> names;
      for (const auto& [name, value] : choices) {
        if (name == text) return value;
        names.push_back(name);
      }
      return make_error("expected one of {}, got {:?}", fmt::join(names, ", "), text);
    });
  }

  // Records a mistake that no single getter can see, at the line of `key` (or of this table if `key` is absent).
  // Only the first mistake of each key is reported.
  void report_error(std::string_view key, std::string_view message) const;

 private:
  using StringVisitor = std::function<Result<>(std::string_view)>;

  template <typename Value>
  static Range<std::int64_t> widen_range(Range<Value> range) {
    constexpr auto kLimit = std::numeric_limits<std::int64_t>::max();
    return {static_cast<std::int64_t>(range.minimum),
            std::cmp_less(+range.maximum, kLimit) ? static_cast<std::int64_t>(range.maximum) : kLimit};
  }

  std::int64_t read_integer(std::string_view key, Range<std::int64_t> range) const;
  std::vector<std::int64_t> read_integers(std::string_view key, Range<std::int64_t> range) const;
  void visit_string(std::string_view key, const StringVisitor& visitor) const;
  void visit_strings(std::string_view key, const StringVisitor& visitor) const;

  Document* document_;
  // A toml::table, or nullptr if absent. The type is erased so that users of this header do not compile toml++.
  const void* table_;
  std::string path_;
};

// Parses `text` and calls `visitor` with its root table. The error lists every mistake, one per line.
Result<> visit_text(std::string_view text, const std::filesystem::path& source_path,
                    const std::function<void(const Table&)>& visitor);

// Returns the bytes of a file of at most kMaxFileSize bytes.
Result<std::string> load_file(const std::filesystem::path& path);

// The same without a byte order mark and surrounding whitespace, for a file that holds one value.
Result<std::string> load_trimmed_file(const std::filesystem::path& path);

// Returns `reader(root_table)`, unless the text has a mistake.
template <typename Reader, typename Value = std::invoke_result_t<Reader, const Table&>>
Result<Value> read_text(std::string_view text, const std::filesystem::path& source_path, Reader reader) {
  std::optional<Value> value;
  return visit_text(text, source_path, [&](const Table& root) { value = reader(root); }).map([&] {
    return std::move(*value);
  });
}

template <typename Reader>
auto read_file(const std::filesystem::path& path, Reader reader) {
  return load_file(path).and_then([&](const std::string& text) { return read_text(text, path, reader); });
}

// Reads the cluster secret from the files that `secret_file` and the optional `accepted_secret_file` name. Each must
// have at least 16 characters.
ClusterSecret read_cluster_secret(const Table& table);

}  // namespace pomona::config
