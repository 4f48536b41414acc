#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <stop_token>

#include "audio/audio_codec.hpp"
#include "common/result.hpp"

namespace pomona::audio {

// An audio file of any sample rate and channel count, as mono at kSampleRate. It is decoded in blocks, so that a call
// can play its start while the rest is still being resampled. All functions may be called from several threads at once.
class PromptFile {
 public:
  class Decoder;

  // Opens the file `name` and decodes its first block. `name` is relative to `directory`, and may not leave it.
  static Result<std::shared_ptr<PromptFile>> open_file(const std::filesystem::path& directory, const std::string& name);

  PromptFile(std::unique_ptr<Decoder> decoder, std::size_t sample_count);
  ~PromptFile();

  // Takes about a millisecond, and waits for the disk. Returns false if no block remains, or if another thread is in
  // decode_all_blocks.
  bool decode_block();
  void decode_all_blocks(const std::stop_token& stop_token = {});

  // Returns the length of the whole file, which is at least 1.
  std::size_t get_sample_count() const { return samples_.size(); }
  std::span<const std::int16_t> get_decoded_samples() const { return std::span(samples_).first(decoded_count_); }

 private:
  // Requires `mutex_` and `decoder_`.
  void append_block();

  std::mutex mutex_;
  // Null once the file is complete.
  std::unique_ptr<Decoder> decoder_;
  Samples samples_;
  std::atomic<std::size_t> decoded_count_ = 0;
};

}  // namespace pomona::audio
