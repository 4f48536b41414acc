#include "audio/prompt_library.hpp"

#include <samplerate.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <numbers>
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

Samples generate_tone() {
  constexpr double kFrequency = 440;
  constexpr double kAmplitude = 8000;
  Samples samples(kSampleRate);
  for (int index = 0; index < kSampleRate; ++index) {
    samples[index] = kAmplitude * std::sin(2 * std::numbers::pi * kFrequency * index / kSampleRate);
  }
  return samples;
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

PromptLibrary::PromptLibrary(std::filesystem::path directory, DiskThread& disk_thread)
    : directory_(std::move(directory)), disk_thread_(disk_thread) {
  tone_->samples = generate_tone();
  tone_->is_loaded = true;
}

std::shared_ptr<const Prompt> PromptLibrary::get_prompt(const std::string& name) {
  if (name.empty()) return tone_;
  if (std::shared_ptr<Prompt> prompt = prompts_[name].lock()) return prompt;
  std::erase_if(prompts_, [](const auto& entry) { return entry.second.expired(); });

  auto prompt = std::make_shared<Prompt>();
  const auto finish_loading = [prompt, name](Result<Samples> samples) {
    if (!samples) {
      spdlog::error("event=prompt_failed prompt={:?} reason={:?}", name, samples.error());
      prompt->error = fmt::format("service.prompt: cannot load {:?}: {}", name, samples.error());
    }
    prompt->samples = std::move(samples).value_or(Samples{});
    prompt->is_loaded = true;
  };
  if (disk_thread_.post_task([=, directory = directory_] { finish_loading(load_prompt(directory, name)); })) {
    prompts_[name] = prompt;
  } else {
    finish_loading(make_error("the disk queue is full"));
  }
  return prompt;
}

}  // namespace pomona::audio
