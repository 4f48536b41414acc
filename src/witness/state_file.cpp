#include "witness/state_file.hpp"

#include <fcntl.h>
#include <sys/file.h>

namespace pomona::witness {
namespace {

// The content of the file. It is one page, so the death of the process cannot interrupt a write.
struct Page {
  std::uint64_t tag = 0;
  std::uint64_t size = 0;
  std::array<char, 4080> state{};
};

}  // namespace

std::filesystem::path read_runtime_directory(const config::Table& root) {
  if (!root.contains("runtime_directory")) {
    const char* directory = std::getenv("RUNTIME_DIRECTORY");
    return directory != nullptr ? directory : "";
  }
  std::filesystem::path directory = root.get_path("runtime_directory");
  if (std::error_code error; !std::filesystem::is_directory(directory, error)) {
    root.report_error("runtime_directory", fmt::format("{:?} is not a directory", directory.string()));
  }
  return directory;
}

StateFile::StateFile(const std::filesystem::path& directory, GroupId group, failover::VoterId voter) {
  if (directory.empty()) return;
  const std::string path = directory / fmt::format("group-{}-{}.vote", to_underlying(group), format_voter_name(voter));
  descriptor_.emplace(port::check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path));
  port::check_system_call(flock(descriptor_->get(), LOCK_EX | LOCK_NB), "lock " + path + " against other processes");
  hash_.emplace(get_value_or_throw(config::load_trimmed_file("/proc/sys/kernel/random/boot_id")), "voter state");
}

std::string StateFile::load_state() const {
  Page page;
  if (!descriptor_ || pread(descriptor_->get(), &page, sizeof(page), 0) != sizeof(page)) return {};
  std::string state(page.state.data(), std::min(page.size, page.state.size()));
  return hash_->compute_tag(to_bytes(state)) == page.tag ? state : std::string();
}

void StateFile::store_state(const std::string& state) {
  if (!descriptor_) return;
  Page page{hash_->compute_tag(to_bytes(state)), state.size()};
  check_invariant(state.copy(page.state.data(), page.state.size()) == state.size(), "a voter's state fits in a page");
  port::check_system_call(pwrite(descriptor_->get(), &page, sizeof(page), 0) == sizeof(page) ? 0 : -1,
                          "write the voter's state to runtime_directory");
}

}  // namespace pomona::witness
