#include "audio/prompt_cache.hpp"

#include <sys/stat.h>

#include <algorithm>

namespace pomona::audio {
namespace {

// Gives `./a.wav` and `a.wav` one entry. A name with `..` stays as it is, so that opening it fails.
std::string normalize_name(const std::filesystem::path& name) {
  return std::ranges::count(name, "..") == 0 ? name.lexically_normal() : name;
}

}  // namespace

Result<SharedFile> PromptCache::open_file(const std::string& name) {
  // The version is read first, so a change during the load makes the entry outdated.
  struct stat status {};
  stat((directory_ / name).c_str(), &status);
  const FileVersion version{status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (SharedFile file = find_file(name, version)) return file;
  Result<SharedFile> file = PromptFile::open_file(directory_, name);
  const std::scoped_lock lock(mutex_);
  if (file) {
    entries_[normalize_name(name)] = {version, *file};
  } else {
    entries_.erase(normalize_name(name));
  }
  return file;
}

SharedFile PromptCache::get_open_file(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(normalize_name(name));
  return entry != entries_.end() ? entry->second.file.lock() : nullptr;
}

SharedFile PromptCache::find_file(const std::string& name, const FileVersion& version) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(normalize_name(name));
  return entry != entries_.end() && entry->second.version == version ? entry->second.file.lock() : nullptr;
}

std::vector<SharedFile> PromptCache::load_largest_files(std::size_t max_size, const std::stop_token& stop_token) {
  std::multimap<std::uintmax_t, std::string, std::greater<>> names_by_size;
  std::error_code error;
  constexpr auto kOptions = std::filesystem::directory_options::skip_permission_denied;
  for (std::filesystem::recursive_directory_iterator file(directory_, kOptions, error); file != end(file);
       file.increment(error)) {
    if (const std::uintmax_t size = file->file_size(error); !error)
      names_by_size.emplace(size, file->path().lexically_relative(directory_));
  }
  std::vector<SharedFile> files;
  std::size_t total_size = 0;
  for (const auto& [size, name] : names_by_size) {
    if (total_size >= max_size || stop_token.stop_requested()) break;
    const SharedFile file = open_file(name).value_or(nullptr);
    if (!file) continue;
    file->decode_all_blocks(stop_token);
    total_size += files.emplace_back(file)->get_decoded_samples().size_bytes();
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [](const auto& entry) { return entry.second.file.expired(); });
  return files;
}

}  // namespace pomona::audio
