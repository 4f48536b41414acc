#include "audio/prompt_cache.hpp"

#include <samplerate.h>
#include <sys/stat.h>

#include <sndfile.hh>

namespace pomona::audio {
namespace {

// Over all channels, before and after resampling: 69 minutes at 8 kHz, or 5 minutes of stereo at 48 kHz.
constexpr std::int64_t kMaxSampleCount = 1 << 25;

Result<std::vector<float>> resample_audio(const std::vector<float>& input, double ratio) {
  if (ratio == 1) return input;
  std::vector<float> output(static_cast<std::size_t>(input.size() * ratio) + 1);
  SRC_DATA data{.data_in = input.data(),
                .data_out = output.data(),
                .input_frames = std::ssize(input),
                .output_frames = std::ssize(output),
                .src_ratio = ratio};
  if (const int error = src_simple(&data, SRC_SINC_FASTEST, 1)) return make_error("{}", src_strerror(error));
  output.resize(data.output_frames_gen);
  return output;
}

}  // namespace

Result<Samples> load_prompt(const std::filesystem::path& directory, const std::string& name) {
  if (directory.empty()) return make_error("no prompt directory is configured");
  if (name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error("the name contains '/' or a null character");
  }
  if (std::error_code error; !is_regular_file(directory / name, error)) {
    return make_error("there is no such file in {}", directory.string());
  }
  SndfileHandle file((directory / name).c_str());
  if (file.error() != 0) return make_error("{}", file.strError());
  const double ratio = double{kSampleRate} / file.samplerate();
  if (file.frames() * std::max<double>(file.channels(), ratio) > kMaxSampleCount) {
    return make_error("the file has more than {} samples", kMaxSampleCount);
  }

  std::vector<float> interleaved(file.frames() * file.channels());
  std::vector<float> mono(file.readf(interleaved.data(), file.frames()));
  for (std::size_t index = 0; index < mono.size() * file.channels(); ++index) {
    mono[index / file.channels()] += interleaved[index] / file.channels();
  }
  return resample_audio(mono, ratio).map([](const std::vector<float>& resampled) {
    Samples samples(resampled.size());
    src_float_to_short_array(resampled.data(), samples.data(), static_cast<int>(samples.size()));
    return samples;
  });
}

Result<SharedSamples> PromptCache::get_samples(const std::string& name) {
  // The version is read first, so a change during the load makes the entry outdated.
  struct stat status {};
  stat((directory_ / name).c_str(), &status);
  const FileVersion version{status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (SharedSamples samples = find_samples(name, version)) return samples;
  Result<SharedSamples> samples = load_prompt(directory_, name).map([](Samples loaded) {
    return std::make_shared<const Samples>(std::move(loaded));
  });
  const std::scoped_lock lock(mutex_);
  if (samples) {
    entries_[name] = {version, *samples};
  } else {
    entries_.erase(name);
  }
  return samples;
}

SharedSamples PromptCache::get_loaded_samples(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(name);
  return entry != entries_.end() ? entry->second.samples.lock() : nullptr;
}

SharedSamples PromptCache::find_samples(const std::string& name, const FileVersion& version) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(name);
  return entry != entries_.end() && entry->second.version == version ? entry->second.samples.lock() : nullptr;
}

std::vector<SharedSamples> PromptCache::get_largest_files(std::size_t max_size, const std::stop_token& stop_token) {
  std::multimap<std::uintmax_t, std::string, std::greater<>> names_by_size;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error); file != end(file); file.increment(error)) {
    if (const std::uintmax_t size = file->file_size(error); !error)
      names_by_size.emplace(size, file->path().filename());
  }
  std::vector<SharedSamples> files;
  std::size_t total_size = 0;
  for (const auto& [size, name] : names_by_size) {
    if (total_size >= max_size || stop_token.stop_requested()) break;
    if (const auto samples = get_samples(name)) total_size += std::span(*files.emplace_back(*samples)).size_bytes();
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [](const auto& entry) { return entry.second.samples.expired(); });
  return files;
}

}  // namespace pomona::audio
