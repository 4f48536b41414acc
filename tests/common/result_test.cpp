#include "common/result.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace pomona {
namespace {

// Calling spdlog makes this program load it, as pomona does; see the link options in CMakeLists.txt.
TEST(Result, InvalidUtf8InAMessageIsEscaped) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(make_error("{:?}", std::string("\xc8")).value(), R"("\xc8")");
}

}  // namespace
}  // namespace pomona
