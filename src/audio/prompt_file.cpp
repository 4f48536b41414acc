#include "audio/prompt_file.hpp"

#include <mpg123.h>
#include <samplerate.h>

#include <algorithm>
#include <fstream>
#include <sndfile.hh>

#include "audio/wav_header.hpp"

namespace pomona::audio {
namespace {

// Takes 64 MiB of memory.
constexpr std::chrono::minutes kMaxDuration = 70min;
constexpr std::size_t kBlockSampleCount = count_samples(250ms);
constexpr std::int64_t kReadFrameCount = 1024;

// Presents a file to libsndfile, with the sizes of a stale WAV header corrected to the file's size.
class CorrectedFile {
 public:
  explicit CorrectedFile(std::ifstream stream) : stream_(std::move(stream)), size_(seek_to(0, SEEK_END)) {
    constexpr std::int64_t kRiffSizeOffset = 4;
    if (const auto offset = find_stale_data_size(stream_, size_)) stale_size_offsets_ = {kRiffSizeOffset, *offset};
  }

  // libsndfile estimates the length of MPEG audio without a Xing header from the file's size, and reads no further.
  // After this call, it reports that length as unknown.
  void hide_end() { is_end_hidden_ = true; }

  // The result must not outlive this object, nor be read after the next call.
  SndfileHandle open_audio() {
    seek_to(0, SEEK_SET);
    static constexpr auto kGetFile = [](void* file) { return static_cast<CorrectedFile*>(file); };
    SF_VIRTUAL_IO functions{
        .get_filelen = [](void* file) { return kGetFile(file)->size_; },
        .seek = [](sf_count_t offset, int origin, void* file) { return kGetFile(file)->seek_to(offset, origin); },
        .read = [](void* output, sf_count_t size,
                   void* file) { return kGetFile(file)->read_bytes(static_cast<char*>(output), size); },
        .tell = [](void* file) { return kGetFile(file)->seek_to(0, SEEK_CUR); }};
    return {functions, this};
  }

 private:
  sf_count_t seek_to(sf_count_t offset, int origin) {
    stream_.clear();
    if (origin == SEEK_END && is_end_hidden_) return -1;
    if (origin == SEEK_SET) return stream_.seekg(offset).tellg();
    return stream_.seekg(offset, origin == SEEK_CUR ? std::ios::cur : std::ios::end).tellg();
  }

  sf_count_t read_bytes(char* output, sf_count_t max_size) {
    const sf_count_t position = seek_to(0, SEEK_CUR);
    const sf_count_t size = stream_.read(output, max_size).gcount();
    for (const std::int64_t offset : stale_size_offsets_) {
      const std::int64_t value = std::min<std::int64_t>(size_ - offset - 4, UINT32_MAX);
      for (std::int64_t index = std::max(offset, position); index < std::min(offset + 4, position + size); ++index) {
        output[index - position] = static_cast<char>(value >> 8 * (index - offset));
      }
    }
    return size;
  }

  std::ifstream stream_;
  bool is_end_hidden_ = false;
  sf_count_t size_;
  std::vector<std::int64_t> stale_size_offsets_;
};

// A symbolic link to a file is an entry of its directory. One to a directory outside would expose all files below that.
bool is_inside_directory(const std::filesystem::path& name, const std::filesystem::path& directory) {
  if (name.is_absolute() || name.native().find('\0') != std::string::npos || std::ranges::count(name, "..") != 0)
    return false;
  std::error_code error;
  const std::string prefix = weakly_canonical(directory, error) / "";
  return (weakly_canonical((directory / name).parent_path(), error) / "").native().starts_with(prefix);
}

// Reads only the headers of the MPEG frames, which is many times faster than decoding them. Returns 0 on an error.
sf_count_t count_mpeg_samples(const std::filesystem::path& path) {
  const CodecState<mpg123_handle, mpg123_delete> handle(mpg123_new(nullptr, nullptr));
  mpg123_param(handle.get(), MPG123_ADD_FLAGS, MPG123_QUIET, 0);
  const bool is_scanned =
      mpg123_open(handle.get(), path.c_str()) == MPG123_OK && mpg123_scan(handle.get()) == MPG123_OK;
  return is_scanned ? mpg123_length(handle.get()) : 0;
}

}  // namespace

class PromptFile::Decoder {
 public:
  explicit Decoder(std::ifstream stream) : file_(std::move(stream)) {
    if (!is_mpeg()) return;
    file_.hide_end();
    audio_ = file_.open_audio();
  }

  // Call it before decode_samples. `path` is that of the constructor's stream.
  Result<std::size_t> count_output_samples(const std::filesystem::path& path) {
    if (audio_.error() != 0) return make_error("{}", audio_.strError());
    if (src_is_valid_ratio(get_ratio()) == 0) return make_error("{} Hz cannot be resampled", audio_.samplerate());
    // An encoder that writes to a pipe cannot put the length into the header.
    sf_count_t frame_count = audio_.frames();
    if (frame_count == SF_COUNT_MAX) frame_count = is_mpeg() ? count_mpeg_samples(path) : count_readable_frames();
    const double count = static_cast<double>(frame_count) * kSampleRate / audio_.samplerate();
    if (count < 1) return make_error("the file contains no audio");
    if (count > count_samples(kMaxDuration)) {
      return make_error("the file is longer than {} minutes", kMaxDuration.count());
    }
    return static_cast<std::size_t>(count);
  }

  // What cannot be read is silence.
  void decode_samples(std::span<std::int16_t> output) {
    std::vector<float> block(output.size());
    if (audio_.samplerate() == kSampleRate) {
      std::ranges::copy(read_mono(std::ssize(block)), block.begin());
    } else {
      src_callback_read(resampler_.get(), get_ratio(), std::ssize(block), block.data());
    }
    src_float_to_short_array(block.data(), output.data(), static_cast<int>(output.size()));
  }

 private:
  double get_ratio() const { return double{kSampleRate} / audio_.samplerate(); }

  bool is_mpeg() const {
    const int encoding = audio_.format() & SF_FORMAT_SUBMASK;
    return encoding >= SF_FORMAT_MPEG_LAYER_I && encoding <= SF_FORMAT_MPEG_LAYER_III;
  }

  // Stops just beyond kMaxDuration, and then opens the file again.
  sf_count_t count_readable_frames() {
    std::vector<short> buffer(kReadFrameCount * audio_.channels());
    sf_count_t frame_count = 0;
    for (sf_count_t count = 1; count > 0 && frame_count <= kMaxDuration / 1s * audio_.samplerate();
         frame_count += count)
      count = audio_.readf(buffer.data(), kReadFrameCount);
    audio_ = file_.open_audio();
    return frame_count;
  }

  std::span<float> read_mono(std::int64_t frame_count) {
    const std::size_t channel_count = audio_.channels();
    std::vector<float> interleaved(frame_count * channel_count);
    mono_.assign(audio_.readf(interleaved.data(), frame_count), 0);
    for (std::size_t index = 0; index < mono_.size() * channel_count; ++index) {
      mono_[index / channel_count] += interleaved[index] / channel_count;
    }
    return mono_;
  }

  static long supply_resampler(void* decoder, float** output) {
    const std::span<float> samples = static_cast<Decoder*>(decoder)->read_mono(kReadFrameCount);
    *output = samples.data();
    return std::ssize(samples);
  }

  CorrectedFile file_;
  SndfileHandle audio_ = file_.open_audio();
  std::vector<float> mono_;
  std::unique_ptr<SRC_STATE, decltype(&src_delete)> resampler_{
      src_callback_new(supply_resampler, SRC_SINC_FASTEST, 1, nullptr, this), src_delete};
};

Result<std::shared_ptr<PromptFile>> PromptFile::open_file(const std::filesystem::path& directory,
                                                          const std::string& name) {
  if (directory.empty()) return make_error("no prompt directory is configured");
  if (!is_inside_directory(name, directory)) return make_error("the path is not inside {}", directory.string());
  if (std::error_code error; !is_regular_file(directory / name, error)) {
    return make_error("there is no such file in {}", directory.string());
  }
  std::ifstream stream(directory / name, std::ios::binary);
  if (!stream) return make_error("{}", std::generic_category().message(errno));
  auto decoder = std::make_unique<Decoder>(std::move(stream));
  return decoder->count_output_samples(directory / name).map([&](std::size_t sample_count) {
    auto file = std::make_shared<PromptFile>(std::move(decoder), sample_count);
    file->decode_block();
    return file;
  });
}

PromptFile::PromptFile(std::unique_ptr<Decoder> decoder, std::size_t sample_count)
    : decoder_(std::move(decoder)), samples_(sample_count) {}

PromptFile::~PromptFile() = default;

bool PromptFile::decode_block() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !decoder_) return false;
  append_block();
  return decoder_ != nullptr;
}

void PromptFile::decode_all_blocks(const std::stop_token& stop_token) {
  const std::scoped_lock lock(mutex_);
  while (decoder_ && !stop_token.stop_requested()) append_block();
}

void PromptFile::append_block() {
  const std::size_t count = std::min(kBlockSampleCount, samples_.size() - decoded_count_);
  decoder_->decode_samples(std::span(samples_).subspan(decoded_count_, count));
  decoded_count_ += count;
  if (decoded_count_ == samples_.size()) decoder_.reset();
}

}  // namespace pomona::audio
