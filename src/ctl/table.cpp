#include "ctl/table.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

namespace pomona::ctl {

std::string format_cell(const boost::json::value& value) {
  if (value.is_null() || value == "" || value == boost::json::array()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_double()) return fmt::format("{:.2f}", value.get_double());
  if (value.is_string()) {
    const std::string_view text = value.get_string();
    return std::ranges::all_of(text, absl::ascii_isprint) ? std::string(text) : fmt::format("{:?}", text);
  }
  if (!value.is_array()) return boost::json::serialize(value);
  Row elements;
  std::ranges::transform(value.get_array(), std::back_inserter(elements), format_cell);
  return fmt::to_string(fmt::join(elements, ", "));
}

std::string format_table(const std::vector<Row>& rows) {
  constexpr std::size_t kColumnGap = 2;
  std::vector<std::size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < widths.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index)
      text += fmt::format("{:{}}", row[index], widths[index] + kColumnGap);
    text += row.back() + '\n';
  }
  return text;
}

}  // namespace pomona::ctl
