#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace pomona::ctl {

using Row = std::vector<std::string>;

// Returns `value` as one line for a terminal: control characters are escaped, and an empty value is "-".
std::string format_cell(const boost::json::value& value);

// Aligns the columns of `rows`, which all have the same size.
std::string format_table(const std::vector<Row>& rows);

}  // namespace pomona::ctl
