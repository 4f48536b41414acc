#include "recording/wav_export.hpp"

#include <fmt/chrono.h>

#include <deque>
#include <fstream>
#include <set>
#include <sndfile.hh>

#include "recording/channel_decoder.hpp"

namespace pomona::recording {
namespace {

namespace fs = std::filesystem;

// Two wideband channels then stay below the format's 4 GiB.
constexpr std::chrono::hours kMaxDuration{18};

using Parts = std::vector<std::pair<fs::path, PartSummary>>;

Result<std::string> read_file(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error) return make_error("{}", error.message());
  std::string content(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(content.data(), std::ssize(content)))
    return make_error("it cannot be read");
  return content;
}

// Returns an empty string if the part at `path` has no such file, which is in "tmp" until its recording ends.
std::string read_rtpengine_metadata(const fs::path& path) {
  const std::string name = "rtpengine-meta-" + path.stem().string();
  const fs::path directory = path.parent_path();
  for (const fs::path& candidate : {directory / "../tmp" / (name + ".tmp"), directory / "../metadata" / (name + ".txt"),
                                    directory / (name + ".txt")}) {
    if (Result<std::string> content = read_file(candidate)) return std::move(*content);
  }
  return "";
}

// Returns the wideband rate if every codec has it. Adds to `problems` the codecs that have no decoder.
int select_sample_rate(const LegPackets& packets, const codec::CodecTable& codecs, std::set<std::string>& problems) {
  std::set<const proto::Codec*> used_codecs;
  for (const auto& leg : packets) {
    for (const AudioPacket& packet : leg) used_codecs.insert(packet.codec.get());
  }
  int sample_rate = audio::kWidebandSampleRate;
  for (const proto::Codec* codec : used_codecs) {
    if (const codec::CodecResult decoder = create_decoder(codecs, *codec, audio::kSampleRate)) {
      sample_rate = std::min(sample_rate, find_codec_type(codecs, *codec)->max_sample_rate);
    } else {
      problems.insert(fmt::format("codec {:?} at {} Hz: {}", codec->name(), codec->clock_rate(), decoder.error()));
    }
  }
  return sample_rate;
}

// Adds to `problems` each unfinished part, except the newest one of a call that goes on.
void check_part_ends(const Parts& parts, std::optional<std::int64_t> end_time_ms, std::set<std::string>& problems) {
  // A stalled engine reports its part late, so the list need not be in the order of time.
  std::set<std::chrono::microseconds> start_times;
  for (const auto& [path, summary] : parts) {
    if (summary.first_time) start_times.insert(*summary.first_time);
  }
  if (end_time_ms) start_times.insert(*end_time_ms * 1000us);
  for (const auto& [path, summary] : parts) {
    if (!summary.is_unfinished) continue;
    const auto next_time = summary.first_time ? start_times.upper_bound(*summary.first_time) : start_times.end();
    const bool is_newest = summary.first_time ? next_time == start_times.end() : path == parts.back().first;
    if (is_newest && !end_time_ms) continue;
    const std::string extent = !summary.first_time ? "any of it"
                               : next_time != start_times.end() && *next_time > summary.last_time
                                   ? fmt::format("up to {} ms at its end", (*next_time - summary.last_time) / 1ms)
                                   : "its end";
    problems.insert(fmt::format("part {:?}: its engine has not written {}", path.string(), extent));
  }
}

// Leaves only the packets with audio. Adds to `problems` the payload types whose codec is unknown.
void resolve_codecs(const Parts& parts, LegPackets& packets, std::set<std::string>& problems) {
  for (std::size_t leg_index = 0; leg_index < packets.size(); ++leg_index) {
    std::vector<Formats> declarations;
    for (const auto& [path, summary] : parts) declarations.push_back(summary.formats[leg_index]);
    for (const auto& [payload_type, count] : select_audio_packets(packets[leg_index], declarations)) {
      problems.insert(fmt::format("{} packets of leg {} have payload type {}, whose codec no SDP identifies", count,
                                  leg_index, payload_type));
    }
  }
}

// A mistyped name must not destroy a recording.
void check_output_path(const fs::path& path) {
  if (!fs::exists(path) || (fs::is_regular_file(path) && fs::is_empty(path))) return;
  if (!fs::is_regular_file(path) || (SndfileHandle(path.c_str()).format() & SF_FORMAT_TYPEMASK) != SF_FORMAT_WAV) {
    throw std::runtime_error(fmt::format("{:?} exists, and is not a WAV file", path.string()));
  }
}

void write_channels(std::vector<ChannelDecoder>& channels, SndfileHandle& file) {
  audio::Samples block(file.samplerate());
  audio::Samples frames(block.size() * channels.size());
  for (std::size_t frame_count = block.size(); frame_count == block.size();) {
    frame_count = 0;
    for (std::size_t channel = 0; channel < channels.size(); ++channel) {
      frame_count = std::max(frame_count, channels[channel].read_samples(block));
      for (std::size_t index = 0; index < block.size(); ++index)
        frames[index * channels.size() + channel] = block[index];
    }
    if (std::cmp_not_equal(file.writef(frames.data(), static_cast<sf_count_t>(frame_count)), frame_count)) {
      throw std::runtime_error(file.strError());
    }
  }
}

}  // namespace

std::vector<std::string> export_wav(const ExportRequest& request, const codec::CodecTable& codecs) {
  check_output_path(request.output_path);
  std::deque<std::string> contents;
  LegPackets packets;
  std::set<std::string> problems;
  Parts parts;
  for (const fs::path& path : request.part_paths) {
    // It is read first, because it states that the part is whole.
    const std::string metadata = read_rtpengine_metadata(path);
    const Result<PartSummary> result = read_file(path).and_then([&](std::string content) {
      return read_part(to_bytes(contents.emplace_back(std::move(content))), metadata, packets);
    });
    if (!result) problems.insert(fmt::format("part {:?}: {}", path.string(), result.error()));
    parts.emplace_back(path, result.value_or(PartSummary{}));
  }
  check_part_ends(parts, request.end_time_ms, problems);
  for (auto& leg : std::span(packets).subspan(request.channel_count)) leg.clear();
  resolve_codecs(parts, packets, problems);
  const int sample_rate = select_sample_rate(packets, codecs, problems);
  if (!problems.empty() && !request.allows_missing_audio) {
    throw std::runtime_error(fmt::format("audio would be missing; pass --allow-missing to export the rest:\n  {}",
                                         fmt::join(problems, "\n  ")));
  }
  auto start_time = std::chrono::microseconds::max();
  auto end_time = std::chrono::microseconds::min();
  for (const auto& leg : packets) {
    for (const AudioPacket& packet : leg) {
      start_time = std::min(start_time, packet.arrival_time);
      end_time = std::max(end_time, packet.arrival_time);
    }
  }
  if (start_time > end_time) throw std::runtime_error("the recording has no audio");
  if (end_time - start_time > kMaxDuration) {
    throw std::runtime_error(fmt::format("the recording spans {} s, and the limit is {} hours",
                                         (end_time - start_time) / 1s, kMaxDuration.count()));
  }

  std::vector<ChannelDecoder> channels;
  channels.reserve(request.channel_count);
  for (const auto& leg : std::span(packets).first(request.channel_count))
    channels.emplace_back(leg, codecs, sample_rate, start_time);
  std::int64_t first_sample_index = INT64_MAX;
  for (const ChannelDecoder& channel : channels)
    first_sample_index = std::min(first_sample_index, channel.find_first_sample_index().value_or(INT64_MAX));
  for (ChannelDecoder& channel : channels) channel.set_sample_index(first_sample_index);
  start_time += first_sample_index * 1'000'000us / sample_rate;
  const fs::path partial_path = fmt::format("{}.partial", request.output_path.string());
  try {
    SndfileHandle file(partial_path.c_str(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16,
                       static_cast<int>(channels.size()), sample_rate);
    if (file.error() != 0) throw std::runtime_error(file.strError());
    file.setString(SF_STR_TITLE, request.title.c_str());
    file.setString(SF_STR_COMMENT, request.comment.c_str());
    file.setString(SF_STR_DATE, fmt::format("{:%FT%T}Z", fmt::gmtime(std::time_t{start_time / 1s})).c_str());
    write_channels(channels, file);
    file = {};
    fs::rename(partial_path, request.output_path);
  } catch (const std::runtime_error& error) {
    std::error_code ignored;
    fs::remove(partial_path, ignored);
    throw std::runtime_error(fmt::format("cannot write {:?}: {}", request.output_path.string(), error.what()));
  }
  return {problems.begin(), problems.end()};
}

}  // namespace pomona::recording
