#include "rules/batch_decoder.hpp"

#include <gtest/gtest.h>

#include "rules/rule_table.hpp"

namespace pomona::rules {
namespace {

constexpr std::uint32_t kCallCount = 4000;

std::string make_id(std::uint32_t slot) { return std::string(400, 'x') + std::to_string(slot); }

// Returns a batch that creates the calls of `first_slot` and of the next slot.
std::string encode_setups(std::uint32_t first_slot) {
  proto::CommandBatch batch;
  for (const std::uint32_t slot : {first_slot, first_slot + 1}) {
    proto::Call call;
    call.set_id(make_id(slot));
    call.add_legs()->mutable_codec()->set_clock_rate(8000);
    call.mutable_legs(0)->set_ptime_ms(20);
    proto::PutRule& command = *batch.add_commands()->mutable_put_rule();
    command.set_call(call.SerializeAsString());
    command.add_legs()->set_slot(slot);
    batch.add_commands()->set_add_tombstone(slot + 1);
  }
  return batch.SerializeAsString();
}

TEST(BatchDecoder, AppliesExactlyThePayloadsThatItIsGivenWhateverItExpects) {
  std::vector<std::string> payloads;
  for (std::uint32_t slot = 0; slot < kCallCount; slot += 2) payloads.push_back(encode_setups(slot));
  RuleTable table({kCallCount});
  TableObserver observer;
  BatchDecoder decoder;
  // The last 100 are unexpected, and every seventh is omitted, as after a truncation.
  decoder.expect_payloads({payloads.begin(), payloads.end() - 100});
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    if (index % 7 != 0) {
      ASSERT_TRUE(decoder.apply_payload(std::string(payloads[index]), table, observer));
    }
  }
  for (std::uint32_t slot = 0; slot < kCallCount; ++slot) {
    const Rule* rule = table.find_rule(LegSlot{slot});
    ASSERT_EQ(rule != nullptr ? std::string(rule->get_id()) : "", slot / 2 % 7 != 0 ? make_id(slot) : "");
  }
  EXPECT_FALSE(decoder.apply_payload("\xff", table, observer));
}

}  // namespace
}  // namespace pomona::rules
