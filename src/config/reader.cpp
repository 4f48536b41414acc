#include "config/reader.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ostream.h>
#include <toml++/toml.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <map>

#include "common/text.hpp"

namespace pomona::config {

struct Table::Document {
  std::filesystem::path source_path;
  absl::flat_hash_set<const toml::node*> read_nodes;
  absl::flat_hash_set<const toml::node*> ignored_nodes;
  absl::flat_hash_set<std::string> reported_paths;
  std::multimap<std::uint32_t, std::string> errors_by_line;

  void add_error(std::uint32_t line, const std::string& path, std::string_view message) {
    if (!reported_paths.insert(path).second) return;
    errors_by_line.emplace(line, fmt::format("{}:{}: {}: {}", source_path.string(), std::max(line, 1U), path, message));
  }

  // Returns the value of `key` in `table`, or nullptr, and marks it as a known key.
  const toml::node* read_node(const void* table, std::string_view key);
};

namespace {

constexpr std::size_t kMinSecretSize = 16;
// toml++ recurses once per component of a dotted key, without a limit of its own.
constexpr std::ptrdiff_t kMaxDotsPerLine = 2000;

const toml::node* find_node(const void* table, std::string_view key) {
  return table != nullptr ? static_cast<const toml::table*>(table)->get(key) : nullptr;
}

std::string join_path(const std::string& path, std::string_view key) {
  const bool is_printable = std::ranges::all_of(key, [](char character) { return absl::ascii_isgraph(character); });
  return fmt::format("{}{}{}", path, path.empty() ? "" : ".",
                     is_printable ? std::string(key) : fmt::format("{:?}", key));
}

std::string describe_mismatch(std::string_view expected, const toml::node* node) {
  if (node == nullptr) return fmt::format("missing; expected {}", expected);
  if (node->is_table()) return fmt::format("expected {}, got a table", expected);
  if (node->is_array()) return fmt::format("expected {}, got an array", expected);
  if (node->is_string()) return fmt::format("expected {}, got {:?}", expected, node->as_string()->get());
  return fmt::format("expected {}, got {}", expected, fmt::streamed(toml::node_view(node)));
}

// Returns the elements of an array, a scalar by itself, or nothing if `node` is nullptr.
std::vector<const toml::node*> list_elements(const toml::node* node) {
  if (node == nullptr) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> elements;
  for (const toml::node& element : *node->as_array()) elements.push_back(&element);
  return elements;
}

Result<std::int64_t> convert_integer(const toml::node* node, Range<std::int64_t> range) {
  // value() also accepts a float that is a whole number, such as 1e6, but casts it without a range check.
  const bool is_convertible =
      node != nullptr &&
      (node->is_floating_point() ? std::abs(node->as_floating_point()->get()) < 0x1p63 : node->is_integer());
  const auto value = is_convertible ? node->value<std::int64_t>() : std::nullopt;
  if (value && *value >= range.minimum && *value <= range.maximum) return *value;
  return make_error("{}",
                    describe_mismatch(fmt::format("an integer from {} to {}", range.minimum, range.maximum), node));
}

Result<double> convert_float(const toml::node* node, Range<double> range) {
  const auto value = node != nullptr ? node->value<double>() : std::nullopt;
  if (value && *value >= range.minimum && *value <= range.maximum) return *value;
  return make_error("{}",
                    describe_mismatch(fmt::format("a number from {:g} to {:g}", range.minimum, range.maximum), node));
}

Result<std::string_view> convert_string(const toml::node* node) {
  if (node != nullptr && node->is_string()) return node->as_string()->get();
  return make_error("{}", describe_mismatch("a string", node));
}

void report_unknown_keys(Table::Document& document, const toml::table& table, const std::string& path) {
  for (const auto& [key, node] : table) {
    if (document.ignored_nodes.contains(&node)) continue;
    const std::string key_path = join_path(path, key.str());
    if (!document.read_nodes.contains(&node)) document.add_error(key.source().begin.line, key_path, "unknown key");
    if (document.reported_paths.contains(key_path)) continue;
    if (node.is_table()) report_unknown_keys(document, *node.as_table(), key_path);
    if (!node.is_array_of_tables()) continue;
    for (std::size_t index = 0; const toml::node& element : *node.as_array()) {
      report_unknown_keys(document, *element.as_table(), fmt::format("{}[{}]", key_path, index++));
    }
  }
}

Result<toml::table> parse_text(std::string_view text, const std::string& source_name) {
  std::size_t line = 1;
  std::ptrdiff_t dot_count = 0;
  for (const char character : text) {
    line += character == '\n' ? 1 : 0;
    dot_count = character == '\n' ? 0 : dot_count + (character == '.' ? 1 : 0);
    if (dot_count > kMaxDotsPerLine) {
      return make_error("{}:{}: more than {} dots on one line; split it", source_name, line, kMaxDotsPerLine);
    }
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: {}", source_name, error.source().begin.line, error.description());
  }
}

}  // namespace

const toml::node* Table::Document::read_node(const void* table, std::string_view key) {
  const toml::node* node = find_node(table, key);
  read_nodes.insert(node);
  return node;
}

Table::Table(Document& document, const void* table, std::string path)
    : document_(&document), table_(table), path_(std::move(path)) {}

bool Table::contains(std::string_view key) const { return find_node(table_, key) != nullptr; }

bool Table::is_array(std::string_view key) const { return contains(key) && find_node(table_, key)->is_array(); }

std::string Table::format_value(std::string_view key) const {
  return fmt::to_string(fmt::streamed(toml::node_view(find_node(table_, key))));
}

bool Table::ignore_key(std::string_view key) const {
  document_->ignored_nodes.insert(find_node(table_, key));
  return contains(key);
}

Table Table::get_table(std::string_view key) const {
  const toml::node* node = document_->read_node(table_, key);
  if (node != nullptr && !node->is_table()) report_error(key, describe_mismatch("a table", node));
  return {*document_, node != nullptr ? node->as_table() : nullptr, join_path(path_, key)};
}

std::vector<Table> Table::get_tables(std::string_view key) const {
  const toml::node* node = document_->read_node(table_, key);
  const std::vector<const toml::node*> elements = list_elements(node);
  const std::string key_path = join_path(path_, key);
  if (!elements.empty() && !node->is_array_of_tables()) {
    report_error(key, describe_mismatch(fmt::format("tables headed [[{}]]", key_path), node));
    return {};
  }
  std::vector<Table> tables;
  tables.reserve(elements.size());
  for (const toml::node* element : elements) {
    tables.emplace_back(*document_, element->as_table(), fmt::format("{}[{}]", key_path, tables.size()));
  }
  return tables;
}

bool Table::get_boolean(std::string_view key, std::optional<bool> default_value) const {
  const toml::node* node = document_->read_node(table_, key);
  if (node != nullptr && node->is_boolean()) return node->as_boolean()->get();
  if (node != nullptr || !default_value) report_error(key, describe_mismatch("true or false", node));
  return default_value.value_or(false);
}

std::string Table::get_string(std::string_view key, std::optional<std::string_view> default_value) const {
  return get_parsed(key, std::optional<std::string>(default_value),
                    [](std::string_view text) { return Result<std::string>(text); });
}

double Table::get_float(std::string_view key, std::optional<double> default_value, Range<double> range) const {
  const toml::node* node = document_->read_node(table_, key);
  if (node == nullptr && default_value) return *default_value;
  const Result<double> value = convert_float(node, range);
  if (!value) report_error(key, value.error());
  return value.value_or(default_value.value_or(std::clamp(0.0, range.minimum, range.maximum)));
}

std::vector<std::pair<double, double>> Table::get_float_pairs(std::string_view key, Range<double> range) const {
  std::vector<std::pair<double, double>> pairs;
  for (const toml::node* element : list_elements(document_->read_node(table_, key))) {
    const std::vector<const toml::node*> numbers = list_elements(element);
    if (numbers.size() != 2) {
      report_error(key, fmt::format("expected pairs such as [[1, 2]], got an entry of length {}", numbers.size()));
      continue;
    }
    const Result<> result = convert_float(numbers[0], range).and_then([&](double first) {
      return convert_float(numbers[1], range).map([&](double second) { pairs.emplace_back(first, second); });
    });
    if (!result) report_error(key, result.error());
  }
  return pairs;
}

Duration Table::get_duration(std::string_view key, std::optional<Duration> default_value, Range<Duration> range) const {
  using Seconds = std::chrono::duration<double>;
  check_invariant(key.ends_with("_us") || key.ends_with("_ms") || key.ends_with("_s"), "key ends with a unit");
  if (default_value && !contains(key)) return *default_value;
  const Seconds unit = key.ends_with("_us") ? Seconds(1us) : (key.ends_with("_ms") ? Seconds(1ms) : Seconds(1s));
  return std::chrono::round<Duration>(unit * get_float(key, kRequired, {range.minimum / unit, range.maximum / unit}));
}

std::filesystem::path Table::get_path(std::string_view key) const {
  const std::string path = get_string(key, "");
  return path.empty() ? std::filesystem::path() : document_->source_path.parent_path() / path;
}

std::string Table::get_file_content(std::string_view key, std::optional<std::string_view> default_value) const {
  if (default_value && !contains(key)) return std::string(*default_value);
  const std::filesystem::path path = get_path(key);
  const Result<std::string> content = load_trimmed_file(path);
  if (!content) {
    report_error(key, path.empty() ? describe_mismatch("a file name", find_node(table_, key)) : content.error());
    return {};
  }
  return *content;
}

void Table::report_error(std::string_view key, std::string_view message) const {
  const toml::node* node = contains(key) ? find_node(table_, key) : static_cast<const toml::table*>(table_);
  document_->add_error(node != nullptr ? node->source().begin.line : 1, join_path(path_, key), message);
}

std::int64_t Table::read_integer(std::string_view key, Range<std::int64_t> range) const {
  const Result<std::int64_t> value = convert_integer(document_->read_node(table_, key), range);
  if (!value) report_error(key, value.error());
  return value.value_or(range.minimum);
}

std::vector<std::int64_t> Table::read_integers(std::string_view key, Range<std::int64_t> range) const {
  std::vector<std::int64_t> values;
  for (const toml::node* element : list_elements(document_->read_node(table_, key))) {
    const Result<std::int64_t> value = convert_integer(element, range);
    if (!value) report_error(key, value.error());
    values.push_back(value.value_or(range.minimum));
  }
  return values;
}

void Table::visit_string(std::string_view key, const StringVisitor& visitor) const {
  const Result<> result = convert_string(document_->read_node(table_, key)).and_then(visitor);
  if (!result) report_error(key, result.error());
}

void Table::visit_strings(std::string_view key, const StringVisitor& visitor) const {
  for (const toml::node* element : list_elements(document_->read_node(table_, key))) {
    const Result<> result = convert_string(element).and_then(visitor);
    if (!result) document_->add_error(element->source().begin.line, join_path(path_, key), result.error());
  }
}

Result<> visit_text(std::string_view text, const std::filesystem::path& source_path,
                    const std::function<void(const Table&)>& visitor) {
  return parse_text(text, source_path.string()).and_then([&](const toml::table& root) -> Result<> {
    Table::Document document{.source_path = source_path};
    visitor(Table(document, &root, ""));
    report_unknown_keys(document, root, "");
    if (document.errors_by_line.empty()) return {};
    std::vector<std::string_view> errors;
    for (const auto& [line, error] : document.errors_by_line) errors.push_back(error);
    return make_error("{}", fmt::join(errors, "\n"));
  });
}

Result<std::string> load_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string content;
  std::array<char, 4096> block{};
  while (stream.good() && content.size() <= kMaxFileSize) {
    content.append(block.data(), stream.read(block.data(), block.size()).gcount());
  }
  if (content.size() > kMaxFileSize) return make_error("{}: larger than {} bytes", path.string(), kMaxFileSize);
  if (!stream.eof()) return make_error("cannot read {}: {}", path.string(), std::strerror(errno));
  return content;
}

Result<std::string> load_trimmed_file(const std::filesystem::path& path) {
  return load_file(path).map(
      [](std::string_view content) { return std::string(trim_whitespace(skip_byte_order_mark(content))); });
}

ClusterSecret read_cluster_secret(const Table& table) {
  std::vector<std::string> values;
  for (const char* key : {"secret_file", "accepted_secret_file"}) {
    if (!values.empty() && !table.contains(key)) break;
    const std::size_t size = values.emplace_back(table.get_file_content(key, kRequired)).size();
    if (size < kMinSecretSize) {
      table.report_error(key, fmt::format("expected a secret of at least {} characters, got {}", kMinSecretSize, size));
    }
  }
  return ClusterSecret(std::move(values));
}

}  // namespace pomona::config
