#include "guard/epoch_store.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

namespace pomona::guard {
namespace {

constexpr int kFormatVersion = 1;
constexpr Duration kPollInterval = 50ms;

EpochTable read_epochs(const config::Table& root) {
  root.get_integer<int>("version", config::kRequired, {kFormatVersion, kFormatVersion});
  EpochTable epochs;
  for (const config::Table& group : root.get_tables("groups")) {
    const GroupId id{group.get_integer<std::uint16_t>("id", config::kRequired)};
    epochs[id] = Epoch{group.get_integer<std::uint32_t>("epoch", config::kRequired)};
  }
  return epochs;
}

}  // namespace

EpochTable load_epochs(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  const auto epochs = config::read_file(path, read_epochs);
  if (!epochs) spdlog::warn("event=guard_state_ignored error={:?}", epochs.error());
  return epochs.value_or(EpochTable{});
}

void save_epochs(const std::filesystem::path& path, const EpochTable& epochs) {
  std::string text = fmt::format("version = {}\n", kFormatVersion);
  for (const auto& [id, epoch] : epochs) {
    text += fmt::format("\n[[groups]]\nid = {}\nepoch = {}\n", to_underlying(id), to_underlying(epoch));
  }
  const std::string operation = "write the guard's state file " + path.string();
  const auto check_result = [&](int result) { return port::check_system_call(result, operation); };
  const std::string temporary_path = path.string() + ".new";
  const std::string directory_path = std::filesystem::absolute(path).parent_path();

  std::filesystem::create_directories(directory_path);
  const port::Descriptor file(
      check_result(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0644)));
  for (std::string_view remaining = text; !remaining.empty();) {
    remaining.remove_prefix(check_result(write(file.get(), remaining.data(), remaining.size())));
  }
  check_result(fsync(file.get()));
  check_result(rename(temporary_path.c_str(), path.c_str()));
  const port::Descriptor directory(check_result(open(directory_path.c_str(), O_DIRECTORY | O_CLOEXEC)));
  check_result(fsync(directory.get()));
}

EpochWriter::EpochWriter(std::filesystem::path path, std::function<EpochTable()> get_epochs)
    : path_(std::move(path)), get_epochs_(std::move(get_epochs)), saved_epochs_(get_epochs_()) {
  try {
    save_epochs(path_, saved_epochs_);
  } catch (const std::system_error& error) {
    // Filters without a current file are better than none. Any other error is probably one of the configuration.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
    record_failure(error);
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (waiter_.wait_unless_stopped(kPollInterval, stop)) save_if_changed();
    save_if_changed();
  });
}

void EpochWriter::save_if_changed() {
  try {
    const EpochTable epochs = get_epochs_();
    if (epochs == saved_epochs_ && !has_failed_) return;
    save_epochs(path_, epochs);
    for (const auto& [id, epoch] : epochs) {
      if (saved_epochs_[id] == epoch) continue;
      spdlog::info("event=guard_epoch_saved group={} epoch={}", to_underlying(id), to_underlying(epoch));
    }
    saved_epochs_ = epochs;
    has_failed_ = false;
  } catch (const std::system_error& error) {
    record_failure(error);
  }
}

void EpochWriter::record_failure(const std::system_error& error) {
  if (!std::exchange(has_failed_, true))
    spdlog::error("event=guard_state_not_saved error={:?}", std::string_view(error.what()));
}

}  // namespace pomona::guard
