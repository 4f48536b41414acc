#include "placement/codec_requirements.hpp"

#include <gtest/gtest.h>

#include "placement/capacity_plan.hpp"
#include "tests/placement/engine_pool.hpp"

namespace pomona::placement {
namespace {

proto::Call make_call(proto::Service::Type type, std::initializer_list<const char*> codec_names) {
  proto::Call call;
  call.mutable_service()->set_type(type);
  for (const char* name : codec_names) call.add_legs()->mutable_codec()->set_name(name);
  return call;
}

void set_codecs(rules::Engine& engine, std::initializer_list<const char*> names) {
  engine.record.mutable_capabilities()->mutable_codecs()->Assign(names.begin(), names.end());
}

TEST(CodecRequirements, OnlyTranscodingAndPromptsNeedACodec) {
  rules::Engine engine;
  EXPECT_TRUE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_BRIDGE, {"PCMU", "G729"})));
  set_codecs(engine, {"PCMU", "opus"});
  EXPECT_FALSE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_BRIDGE, {"PCMU", "G729"})));
  EXPECT_FALSE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_PROMPT, {"G729"})));
  EXPECT_TRUE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_BRIDGE, {"pcmu", "OPUS"})));
  EXPECT_TRUE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_BRIDGE, {"G729", "G729"})));
  EXPECT_TRUE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_BRIDGE, {"G729"})));
  EXPECT_TRUE(has_required_codecs(engine.record, make_call(proto::Service::TYPE_ECHO, {"G729"})));
}

TEST(CodecRequirements, RepinUsesTheEnginesWithTheCodecWhileTheyHaveRoom) {
  std::vector<rules::Engine> engines = create_engines({1000, 10, 1000});
  for (rules::Engine& engine : engines) set_codecs(engine, {"PCMU"});
  set_codecs(engines[1], {"PCMU", "G729"});
  const rules::Rule rule{.cost = 1,
                         .call = rules::SerializedCall(make_call(proto::Service::TYPE_BRIDGE, {"PCMU", "G729"}))};
  CapacityPlan plan(engines);
  const std::vector<Move> moves = plan_moves(std::vector(11, &rule), plan);
  for (std::size_t index = 0; index < moves.size(); ++index)
    EXPECT_EQ(moves[index].engine.value() == EngineIndex{1}, index < 10) << index;
}

}  // namespace
}  // namespace pomona::placement
