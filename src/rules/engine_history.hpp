// The engines that a call has left, for its record.
#pragma once

#include <forward_list>
#include <string>

#include "common/time.hpp"
#include "proto/rules.pb.h"

namespace pomona::rules {

struct EngineChange {
  GroupTime time{};
  std::string engine_name;
  // The engine was down. Otherwise it was draining or refused the call, or the call no longer needed it.
  bool is_failure = false;
  // Of the call, up to and including this change.
  std::uint32_t change_count = 0;
  std::uint32_t failure_count = 0;
};

// Newest first. Beyond kMaxEngineChangeCount, each change replaces the previous one.
using EngineHistory = std::forward_list<EngineChange>;
inline constexpr std::uint32_t kMaxEngineChangeCount = 16;

void add_engine_change(EngineHistory& history, const proto::EngineRecord& previous_engine, GroupTime now);

EngineHistory decode_engine_history(const proto::PutRule& command);
void encode_engine_history(const EngineHistory& history, proto::PutRule& command);

}  // namespace pomona::rules
