#include "config/reader.hpp"

#include <gmock/gmock.h>

#include "common/address.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Sample {
  int count = 0;
  double scale = 0;
  Duration timeout{};
  bool is_enabled = false;
  int mode = 0;
  std::vector<std::uint16_t> ports;
  std::vector<Ipv4Prefix> prefixes;
  std::vector<std::pair<double, double>> windows;
  std::vector<std::string> peer_names;

  bool operator==(const Sample&) const = default;
};

Result<Sample> read_sample(std::string_view text) {
  return read_text(text, "sample.toml", [](const Table& root) {
    Sample sample{.count = root.get_integer<int>("count", 3, {1, 1000}),
                  .scale = root.get_float("scale", 0.5, {0, 10}),
                  .timeout = root.get_table("timers").get_duration("timeout_ms", 1s, {1ms, 10s}),
                  .is_enabled = root.get_boolean("enabled", false),
                  .mode = root.get_choice<int>("mode", 1, {{"fifo", 1}, {"lifo", 2}}),
                  .ports = root.get_integers<std::uint16_t>("ports"),
                  .prefixes = root.get_parsed_list("prefixes", parse_ipv4_prefix),
                  .windows = root.get_float_pairs("windows", {0, 100})};
    for (const Table& peer : root.get_tables("peers")) sample.peer_names.push_back(peer.get_string("name", kRequired));
    return sample;
  });
}

TEST(ConfigReader, EmptyFileYieldsDefaults) {
  EXPECT_EQ(read_sample("").value(), (Sample{.count = 3, .scale = 0.5, .timeout = 1s, .mode = 1}));
}

TEST(ConfigReader, ReadsEveryType) {
  const Sample expected{1000, 2, 2500us, true, 2, {80}, {*parse_ipv4_prefix("10.0.0.0/8")}, {{1, 2.5}}, {"a", "b"}};
  EXPECT_EQ(read_sample("count = 1e3\nscale = 2\nenabled = true\nmode = 'lifo'\nports = 80\nprefixes = ['10.0.0.0/8']\n"
                        "windows = [[1, 2.5]]\ntimers.timeout_ms = 2.5\n[[peers]]\nname = 'a'\n[[peers]]\nname = 'b'")
                .value(),
            expected);
}

TEST(ConfigReader, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_THAT(read_sample("\xEF\xBB\xBF# comment\r\nports = [\r\n1,\r\n2,]\r\n").value().ports, ElementsAre(1, 2));
}

TEST(ConfigReader, ErrorsNameFileLineKeyAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\ncount = 0", "2: count: expected an integer from 1 to 1000, got 0"},
      {"count = 1.5", "1: count: expected an integer from 1 to 1000, got 1.5"},
      {"count = inf", "1: count: expected an integer from 1 to 1000, got inf"},
      {"count = true", "1: count: expected an integer from 1 to 1000, got true"},
      {"count = '4'", "1: count: expected an integer from 1 to 1000, got \"4\""},
      {"scale = nan", "1: scale: expected a number from 0 to 10, got nan"},
      {"enabled = 1", "1: enabled: expected true or false, got 1"},
      {"mode = 'LIFO'", "1: mode: expected one of fifo, lifo, got \"LIFO\""},
      {"ports = [1, 65536]", "1: ports: expected an integer from 0 to 65535, got 65536"},
      {"windows = [1, 2]", "1: windows: expected pairs such as [[1, 2]], got an entry of length 1"},
      {"[timers]\ntimeout_ms = 0", "2: timers.timeout_ms: expected a number from 1 to 10000, got 0"},
      {"[timers]\n\ntimeout = 5", "3: timers.timeout: unknown key"},
      {"timers = 5", "1: timers: expected a table, got 5"},
      {"[peers]\nname = 'a'", "1: peers: expected tables headed [[peers]], got a table"},
      {"[extra]\nkey = 1", "1: extra: unknown key"},
      {R"("a\nb" = 1)", R"(1: "a\nb": unknown key)"},
  };
  for (const auto& [text, expected] : cases) {
    const Result<Sample> result = read_sample(text);
    ASSERT_FALSE(result) << text;
    EXPECT_EQ(result.error(), "sample.toml:" + expected);
  }
}

TEST(ConfigReader, ReportsEveryMistakeInLineOrder) {
  EXPECT_EQ(read_sample("scale = 11\ncount = 0\n[[peers]]\nnmae = 'a'").error(),
            "sample.toml:1: scale: expected a number from 0 to 10, got 11\n"
            "sample.toml:2: count: expected an integer from 1 to 1000, got 0\n"
            "sample.toml:3: peers[0].name: missing; expected a string\n"
            "sample.toml:4: peers[0].nmae: unknown key");
}

TEST(ConfigReader, RefusesBadSyntaxAndDeepNesting) {
  EXPECT_THAT(read_sample("count = 1\ncount = 2").error(), HasSubstr("sample.toml:2: "));
  EXPECT_THAT(read_sample("ports = " + std::string(100'000, '[')).error(), HasSubstr("nested"));
  std::string dotted_key;
  for (int index = 0; index < 500'000; ++index) dotted_key += "a.";
  EXPECT_THAT(read_sample(dotted_key + "a = 1").error(), HasSubstr("dots on one line"));
}

TEST(ConfigReader, ReadsSecretRelativeToFile) {
  const test::TemporaryDirectory directory;
  const auto path = directory.write_file("sample.toml", "secret_file = 'secret'");
  EXPECT_THAT(read_file(path, read_cluster_secret).error(), HasSubstr("No such file"));
  directory.write_file("secret", "short\n");
  EXPECT_THAT(read_file(path, read_cluster_secret).error(), HasSubstr("at least 16 characters, got 5"));
  directory.write_file("secret", "\xEF\xBB\xBFsixteen-or-more-characters\r\n");
  EXPECT_THAT(read_file(path, read_cluster_secret)->get_values(), testing::ElementsAre("sixteen-or-more-characters"));
}

TEST(ConfigReader, RefusesDirectoryAndOversizedFile) {
  const test::TemporaryDirectory directory;
  EXPECT_THAT(load_file(directory.get_path()).error(), HasSubstr("Is a directory"));
  EXPECT_THAT(load_file(directory.write_file("large", std::string(kMaxFileSize + 1, '#'))).error(),
              HasSubstr("larger"));
}

}  // namespace
}  // namespace pomona::config
