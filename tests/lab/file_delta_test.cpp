#include "lab/channel/file_delta.hpp"

#include <gtest/gtest.h>

namespace pomona::lab {
namespace {

TEST(FileDelta, CopiesALargeFileInPartsAndThenOnlyItsChanges) {
  std::string content(2'500'001, 'a');
  std::string sender_copy;
  std::string receiver_copy;
  for (const bool is_final : {false, false, true}) {
    const std::string delta = make_file_delta(content, sender_copy);
    apply_file_delta(delta, receiver_copy);
    EXPECT_EQ(is_final_delta(delta), is_final);
    EXPECT_EQ(receiver_copy == content, is_final);
  }
  content[1'000'000] = 'b';
  content += "c";
  const std::string delta = make_file_delta(content, sender_copy);
  apply_file_delta(delta, receiver_copy);
  EXPECT_LT(delta.size(), 1000U);
  EXPECT_TRUE(receiver_copy == content);
}

}  // namespace
}  // namespace pomona::lab
