#include "failover/view.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace pomona::failover {
namespace {

// A released format: this text must stay readable.
constexpr const char* kVersion1Text =
    R"({"version":1,"epoch":3,"sequence":9,"cause":"switchover","active":{"relay":1,"incarnation":"00000000000000ab"},)"
    R"("standbys":[{"relay":0,"incarnation":"ffffffffffffffff"}]})";

TEST(View, DecodesFormatVersion1) {
  const View view{
      Epoch{3}, 9, EpochCause::switchover, {RelayId{1}, Incarnation{0xab}}, {{RelayId{0}, Incarnation{~0ULL}}}};
  EXPECT_EQ(decode_version_1_view(kVersion1Text), view);
}

TEST(View, DecodesEveryCauseOfFormatVersion1) {
  using enum EpochCause;
  for (const auto& [name, expected] :
       std::initializer_list<std::pair<const char*, EpochCause>>{{"bootstrap", bootstrap},
                                                                 {"table_lost", recovery},
                                                                 {"operator_recovery", operator_recovery},
                                                                 {"active_silent", active_silent},
                                                                 {"active_without_lease", active_without_lease},
                                                                 {"active_unhealthy", active_unhealthy},
                                                                 {"epoch_repair", recovery}}) {
    EXPECT_EQ(decode_version_1_view(absl::StrReplaceAll(kVersion1Text, {{"switchover", name}}))->cause, expected);
  }
}

TEST(View, DecodesTheLargestViewOfFormatVersion1) {
  View expected{Epoch{UINT32_MAX}, 1ULL << 53, EpochCause::active_without_lease, {RelayId{255}, Incarnation{~0ULL}}};
  for (std::uint8_t id = 251; id < 255; ++id) expected.standbys.push_back({RelayId{id}, Incarnation{id}});
  EXPECT_EQ(decode_version_1_view(
                R"({"version":1,"epoch":4294967295,"sequence":9007199254740992,"cause":"active_without_lease",)"
                R"("active":{"relay":255,"incarnation":"ffffffffffffffff"},"standbys":[)"
                R"({"relay":251,"incarnation":"00000000000000fb"},{"relay":252,"incarnation":"00000000000000fc"},)"
                R"({"relay":253,"incarnation":"00000000000000fd"},{"relay":254,"incarnation":"00000000000000fe"}],)"
                R"("origin":"77d0b6a2e41c09f3"})"),
            expected);
}

TEST(View, AcceptsAdditionsOfALaterRelease) {
  const auto view =
      decode_version_1_view(absl::StrReplaceAll(kVersion1Text, {{R"("switchover")", "\"new\",\n \"added\": [1]"}}));
  ASSERT_TRUE(view);
  EXPECT_EQ(view->cause, EpochCause::unknown);
}

TEST(View, ErrorNamesTheFieldAndValue) {
  for (const auto& [original, replacement, expected] : std::initializer_list<std::array<std::string, 3>>{
           {R"("version":1)", R"("version":2)", "version is 2"},
           {R"("epoch":3)", R"("epoch":4294967296)", "epoch is 4294967296"},
           {R"("sequence":9,)", "", "sequence is null"},
           {"00ab", "00xy", R"(active: incarnation is "00000000000000xy")"},
           {R"("relay":0)", R"("relay":-1)", "standbys: relay is -1"},
           {R"("relay":0)", R"("relay":1)", "relay 1 is in the view twice"},
           {"]}", "", "not JSON"},
           {"switchover", std::string(1000, 'x'), "the limit is 768"},
       }) {
    const auto view = decode_version_1_view(absl::StrReplaceAll(kVersion1Text, {{original, replacement}}));
    ASSERT_FALSE(view) << expected;
    EXPECT_THAT(view.error(), testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace pomona::failover
