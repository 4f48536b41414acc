#include "lab/orchestrator/engine_files.hpp"

#include <fstream>
#include <map>

#include "common/text.hpp"
#include "lab/traffic/payload_tag.hpp"
#include "packet/rtcp.hpp"
#include "packet/udp.hpp"
#include "recording/pcap_format.hpp"
#include "recording/recorder.hpp"
#include "service/session_log.hpp"

namespace pomona::lab {
namespace {

// Returns the number in "load-NUMBER", which may be followed by other text.
std::optional<std::uint32_t> parse_call_number(std::string_view text) {
  if (take_field(text, '-') != "load") return std::nullopt;
  return parse_integer<std::uint32_t>(text.substr(0, text.find_first_not_of("0123456789")));
}

void read_session_log(const std::filesystem::path& path, const EnginePlan& engine, RunLog& log) {
  const TimePoint unix_epoch = Clock::now() - std::chrono::system_clock::now().time_since_epoch();
  std::map<std::uint32_t, std::size_t> positions;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::string_view text = line;
    const TimePoint time = unix_epoch + parse_integer<std::int64_t>(take_word(text)).value_or(0) * 1us;
    const std::string_view event = take_word(text);
    const std::uint32_t index = parse_integer<std::uint32_t>(take_word(text)).value_or(0);
    const std::uint32_t cost = parse_integer<std::uint32_t>(take_word(text)).value_or(0);
    if (const auto call_number = parse_call_number(take_word(text))) {
      positions[index] = log.sessions.size();
      log.sessions.push_back({&engine, *call_number, cost, time});
    } else if (event == "stop" && positions.contains(index)) {
      log.sessions[positions.extract(index).mapped()].end_time = time;
    }
  }
}

RecordingFile read_recording(const std::filesystem::path& path, std::uint32_t call_number, TimePoint now) {
  std::string content(file_size(path), '\0');
  std::ifstream(path, std::ios::binary).read(content.data(), std::ssize(content));
  RecordingFile file{call_number};
  file.is_whole = recording::visit_packets(to_bytes(content), [&](Bytes bytes) {
    const auto ipv4 = packet::parse_ipv4(bytes);
    if (!ipv4) return;
    const auto udp = packet::parse_udp(*ipv4);
    if (!udp || udp->destination.port == recording::kSapPort || packet::is_rtcp(udp->payload)) return;
    if (const auto rtp = packet::parse_rtp(udp->payload); rtp && has_payload_tag(udp->payload, *rtp)) {
      const PayloadTag tag = read_packet_tag(udp->payload, *rtp, now);
      file.packets.emplace_back(to_underlying(tag.stream), tag.packet_index);
    }
  });
  return file;
}

}  // namespace

void read_engine_files(const ClusterPlan& plan, RunLog& log) {
  for (const EnginePlan& engine : plan.engines) {
    const std::filesystem::path directory = plan.get_recording_directory() / engine.name;
    for (const auto& ring : recording::open_old_rings(plan.get_runtime_directory(engine)))
      finish_ring(*ring, directory);
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      if (path.extension() == service::SessionLog::kExtension) {
        read_session_log(path, engine, log);
      } else if (const auto call_number = parse_call_number(path.filename().native())) {
        log.recordings.push_back(read_recording(path, *call_number, log.end_time));
      }
    }
  }
}

}  // namespace pomona::lab
