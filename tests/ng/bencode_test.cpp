#include "ng/bencode.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>

namespace pomona::ng {
namespace {

using namespace std::string_literals;

TEST(Bencode, DecodesAndEncodesUnsortedDictionary) {
  const std::string text = "d1:zli-9223372036854775808e0:dee1:a3:x\0ye"s;
  const boost::json::value value = decode_bencode(text + "\r\n").value();
  EXPECT_EQ(value, boost::json::parse(R"({"z": [-9223372036854775808, "", {}], "a": "x\u0000y"})"));
  std::string encoded;
  encode_bencode(value, encoded);
  EXPECT_EQ(encoded, text);
}

TEST(Bencode, RejectsMalformedInput) {
  for (const char* text : {"", "d", "l", "i", "ie", "i1", "i1.5e", "i9223372036854775808e", "5:abc", "-1:a",
                           "18446744073709551616:a", "di1ei2ee", "d1:ae", "dede"}) {
    EXPECT_FALSE(decode_bencode(text)) << text;
  }
  EXPECT_THAT(decode_bencode("d1:axe").error(), testing::HasSubstr(R"(offset 4: "xe")"));
}

TEST(Bencode, LimitsNesting) {
  const auto make_lists = [](std::size_t depth) { return std::string(depth, 'l') + std::string(depth, 'e'); };
  EXPECT_TRUE(decode_bencode(make_lists(kMaxNestingDepth)));
  EXPECT_FALSE(decode_bencode(make_lists(kMaxNestingDepth + 1)));
  EXPECT_FALSE(decode_bencode(make_lists(1'000'000)));
}

}  // namespace
}  // namespace pomona::ng
