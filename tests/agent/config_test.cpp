#include "agent/config.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

Result<agent::Config> read_text(std::string_view text) {
  const TemporaryDirectory directory;
  directory.write_file("cluster.secret", "0123456789abcdef\n");
  return config::read_file(directory.write_file("agent.toml", text), agent::read_config);
}

TEST(AgentConfig, ReadsTheExample) {
  const Result<agent::Config> config = config::load_file("packaging/examples/agent.toml").and_then(read_text);
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->engine.capacity, 300U);
  EXPECT_THAT(config->engine.groups.at(GroupId{0}).relays, testing::SizeIs(3));
  EXPECT_EQ(to_string(config->rtpengine.ng_endpoint), "127.0.0.1:2223");
}

TEST(AgentConfig, ReadsWeightsAndIgnoresTheLimitOfGroups) {
  const Result<agent::Config> config = read_text(R"(name = "a"
media_address = "192.0.2.1"
capacity = 100
secret_file = "cluster.secret"
max_served_groups = 3
groups = [{id = 0, relays = ["192.0.2.2:1"]}, {id = 1, relays = ["192.0.2.3:1"], weight = 3}])");
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->engine.groups.at(GroupId{0}).weight, 1U);
  EXPECT_EQ(config->engine.groups.at(GroupId{1}).weight, 3U);
}

TEST(AgentConfig, NamesEveryMistake) {
  const Result<agent::Config> config = read_text(R"(media_address = "0.0.0.0"
capacity = 0
prompt_directory = "absent"
secret_file = "cluster.secret"
groups = [{id = 1, relays = "127.0.0.1:1"}, {id = 1, weight = 0}]
rtpengine.port = 2223)");
  ASSERT_FALSE(config);
  for (const char* text : {"name:", "media_address:", "capacity:", "prompt_directory:", "group 1 is listed twice",
                           "relays:", "weight:", "rtpengine.port:"}) {
    EXPECT_THAT(config.error(), testing::HasSubstr(text));
  }
}

}  // namespace
}  // namespace pomona::test
