#include "agent/rtpengine_playback.hpp"

#include <fcntl.h>

#include <boost/endian/conversion.hpp>
#include <sndfile.hh>

#include "agent/rtpengine_commands.hpp"
#include "engine/file_names.hpp"
#include "engine/tone.hpp"
#include "port/descriptor.hpp"

namespace pomona::agent {
namespace {

// A smaller offset is the time that a new call took to set up, and the prompt plays from its start.
constexpr Duration kMinResumeOffset = 50ms;
constexpr std::int64_t kEndlessRepeatCount = 1'000'000'000;

// Where the audio lies in a file whose frames all have the same size.
struct FileLayout {
  std::int64_t header_size = 0;
  std::int64_t frame_size = 0;
  std::int64_t frame_count = 0;
  std::int64_t sample_rate = 0;

  Duration get_duration() const { return Duration(1s) * frame_count / sample_rate; }
};

Result<FileLayout> read_layout(const std::filesystem::path& path) {
  const port::Descriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) return make_error("cannot open {:?}: {}", path.string(), std::strerror(errno));
  SndfileHandle file(descriptor.get(), false);
  if (file.error() != 0) return make_error("cannot read {:?}: {}", path.string(), file.strError());

  constexpr std::array kContainers = {SF_FORMAT_WAV, SF_FORMAT_WAVEX};
  constexpr std::array kEncodings = {SF_FORMAT_PCM_U8, SF_FORMAT_PCM_16, SF_FORMAT_PCM_24, SF_FORMAT_PCM_32,
                                     SF_FORMAT_FLOAT,  SF_FORMAT_ULAW,   SF_FORMAT_ALAW};
  if (std::ranges::count(kContainers, file.format() & SF_FORMAT_TYPEMASK) == 0 ||
      std::ranges::count(kEncodings, file.format() & SF_FORMAT_SUBMASK) == 0 || file.frames() < 2) {
    return make_error("{:?} is not a WAV file with PCM or G.711 audio", path.string());
  }
  const auto find_frame = [&](sf_count_t frame_index) {
    file.seek(frame_index, SEEK_SET);
    return lseek(descriptor.get(), 0, SEEK_CUR);
  };
  const std::int64_t header_size = find_frame(0);
  return FileLayout{header_size, find_frame(1) - header_size, file.frames(), file.samplerate()};
}

// rtpengine before 11.2 has no start-pos, but it opens `file` with FFmpeg, whose concat and subfile protocols can join
// the file's header to the rest of its audio without a copy.
std::string format_remainder_url(const std::filesystem::path& path, const FileLayout& layout, Duration offset) {
  const std::int64_t first_frame = offset * layout.sample_rate / 1s;
  return fmt::format("concat:subfile,,start,0,end,{1},,:{0}|subfile,,start,{2},end,{3},,:{0}", path.string(),
                     layout.header_size, layout.header_size + first_frame * layout.frame_size,
                     layout.header_size + layout.frame_count * layout.frame_size);
}

std::string encode_little_endian(auto... values) {
  std::string bytes;
  const auto append_value = [&](auto value) {
    boost::endian::native_to_little_inplace(value);
    bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
  };
  (append_value(values), ...);
  return bytes;
}

std::string encode_chunk(const std::string& id, const std::string& body) {
  return id + encode_little_endian(static_cast<std::uint32_t>(body.size())) + body;
}

// Returns the built-in tone as a WAV file.
std::string encode_tone() {
  constexpr std::uint16_t kPcmFormat = 1;
  constexpr std::uint16_t kChannelCount = 1;
  constexpr std::uint32_t kSampleRate = 8000;
  constexpr std::uint16_t kFrameSize = 2;
  constexpr std::uint16_t kBitsPerSample = 16;
  const std::string format = encode_little_endian(kPcmFormat, kChannelCount, kSampleRate, kSampleRate * kFrameSize,
                                                  kFrameSize, kBitsPerSample);
  std::string data;
  for (const std::int16_t sample : engine::generate_tone(kSampleRate)) data += encode_little_endian(sample);
  return encode_chunk("RIFF", "WAVE" + encode_chunk("fmt ", format) + encode_chunk("data", data));
}

}  // namespace

Result<Playback> plan_playback(const CallRequest& request, const std::filesystem::path& prompt_directory,
                               Duration offset) {
  boost::json::object command = make_command("play media", request);
  if (request.service.prompt().empty()) {
    command["blob"] = encode_tone();
    command["repeat-times"] = kEndlessRepeatCount;
    return Playback{command};
  }
  const Result<std::filesystem::path> path = engine::find_prompt_file(prompt_directory, request.service.prompt());
  const Result<FileLayout> layout = path.and_then(read_layout);
  if (!layout) return tl::make_unexpected(layout.error());
  if (path->string().find('|') != std::string::npos) return make_error("{:?} contains '|'", path->string());

  const Duration duration = layout->get_duration();
  const bool is_looping = request.service.loop();
  const Duration file_offset = is_looping ? offset % duration : offset;
  if (file_offset < kMinResumeOffset) {
    command["file"] = absolute(*path).string();
    command["repeat-times"] = is_looping ? kEndlessRepeatCount : 1;
    return Playback{command};
  }
  if (file_offset >= duration) return Playback{};
  command["file"] = format_remainder_url(absolute(*path), *layout, file_offset);
  return Playback{command, is_looping ? std::optional(offset - file_offset + duration) : std::nullopt};
}

}  // namespace pomona::agent
