#include "service/session_log.hpp"

#include "common/random.hpp"
#include "engine/file_names.hpp"

namespace pomona::service {

SessionLog::SessionLog(recording::FileWriter& writer)
    : writer_(writer),
      file_(writer.create_file(fmt::format("{:016x}{}", generate_random_integer(), kExtension),
                               to_bytes("# time_us event index cost call\n"), Clock::now())) {}

void SessionLog::record_start(engine::SessionIndex index, const proto::Call& call) {
  append_line(fmt::format("start {} {} {}", index, call.cost(), engine::encode_call_id(call.id())));
}

void SessionLog::record_stop(engine::SessionIndex index) { append_line(fmt::format("stop {}", index)); }

void SessionLog::append_line(std::string_view text) {
  const std::string line = fmt::format("{} {}\n", std::chrono::system_clock::now().time_since_epoch() / 1us, text);
  writer_.append_bytes(*file_, line.size(), [&](std::uint8_t* output) { std::ranges::copy(line, output); });
}

}  // namespace pomona::service
