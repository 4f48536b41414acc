#include "native/config.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.hpp"

namespace pomona::test {
namespace {

using testing::HasSubstr;

Result<native::Config> read_example(std::string_view keys = "") {
  const TemporaryDirectory directory;
  directory.write_file("cluster.secret", "a secret for the engine tests");
  const std::string example = get_value_or_throw(config::load_file("packaging/examples/engine.toml"));
  return config::read_file(directory.write_file("engine.toml", fmt::format("{}\n{}", keys, example)),
                           native::read_config);
}

TEST(EngineConfig, ExampleNeedsNoCapacityAndRegistersItsCodecs) {
  const native::Config config = get_value_or_throw(read_example("threads = 1"));
  EXPECT_EQ(config.engine.capacity, 1200U);
  EXPECT_THAT(config.engine.capabilities->codecs(),
              testing::IsSupersetOf({"PCMU", "PCMA", "G722", "opus", "AMR", "AMR-WB"}));
  EXPECT_EQ(config.recorder.runtime_directory, "/run/pomona-engine");
}

TEST(EngineConfig, ReportsEveryMistake) {
  EXPECT_THAT(read_example("threads = 65\nrecording_buffer_mib = 0\ncodecs = 1").error(),
              testing::AllOf(HasSubstr("threads"), HasSubstr("recording_buffer_mib"), HasSubstr("codecs")));
}

}  // namespace
}  // namespace pomona::test
