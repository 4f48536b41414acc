#include "agent/recording_spool.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "audio/recording_space.hpp"
#include "packet/pcap.hpp"
#include "port/descriptor.hpp"

namespace pomona::agent {
namespace {

using packet::PcapFileHeader;
using packet::PcapRecordHeader;
using port::check_system_call;
using std::filesystem::path;

constexpr Duration kScanInterval = 250ms;
// rtpengine keeps tmp/PREFIX + NAME.tmp open while it writes pcaps/NAME.pcap, and then renames it to
// metadata/PREFIX + NAME.txt.
constexpr std::string_view kMetadataPrefix = "rtpengine-meta-";

bool read_object(std::istream& file, auto& object) {
  return !file.read(reinterpret_cast<char*>(&object), sizeof(object)).fail();
}

// The kernel grants a read lease only on a file that no process has open for writing.
bool has_writer(const path& file_path) {
  const port::Descriptor file(open(file_path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  check_system_call(file.get(), "open the metadata file");
  // A writer that opened it during the lease would otherwise end this process with SIGIO.
  fcntl(file.get(), F_SETSIG, SIGURG);
  const int result = fcntl(file.get(), F_SETLEASE, F_RDLCK);
  if (result != 0 && errno == EAGAIN) return true;
  check_system_call(result, "take a lease on the metadata file (needs CAP_LEASE)");
  return false;
}

void repair_pcap(const path& pcap_path) {
  // Another user can write the directory, and could have replaced the file with a symbolic link or a FIFO.
  const port::Descriptor file(
      check_system_call(open(pcap_path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC), "open the recording"));
  if (is_empty(pcap_path)) {
    const PcapFileHeader header;
    check_system_call(static_cast<int>(write(file.get(), &header, sizeof(header))), "write the pcap header");
  } else if (std::ifstream input(pcap_path, std::ios::binary); const auto size = measure_complete_records(input)) {
    check_system_call(ftruncate(file.get(), static_cast<off_t>(*size)), "truncate the recording");
  }
}

// Returns false if the recording is in progress. Throws std::system_error.
bool finish_recording(const path& directory, const path& metadata_path) {
  const std::string name = metadata_path.stem().string().substr(kMetadataPrefix.size());
  const path pcap_path = directory / "pcaps" / (name + ".pcap");
  if (!is_regular_file(symlink_status(pcap_path))) return true;
  if (has_writer(metadata_path)) return false;
  // Without this check, a file that cannot be changed would be read again in every scan.
  for (const path& changed_path : {pcap_path, metadata_path.parent_path(), directory / "metadata"}) {
    check_system_call(access(changed_path.c_str(), R_OK | W_OK), "write to rtpengine's recording-dir");
  }
  repair_pcap(pcap_path);
  rename(metadata_path, directory / "metadata" / metadata_path.filename().replace_extension(".txt"));
  spdlog::info("event=recording_finished path={:?}", pcap_path.string());
  return true;
}

}  // namespace

std::optional<std::int64_t> measure_complete_records(std::istream& file) {
  PcapFileHeader header;
  if (!read_object(file, header) || header.magic != PcapFileHeader().magic) return std::nullopt;
  std::int64_t size = sizeof(header);
  for (PcapRecordHeader record{};
       read_object(file, record) && file.ignore(record.captured_size).gcount() == record.captured_size;) {
    size += std::int64_t{sizeof(record)} + record.captured_size;
  }
  // A longer remainder is damage in the middle of the file, and what follows it must not be deleted.
  if (file.bad() || file.gcount() > PcapFileHeader().max_packet_size) return std::nullopt;
  return size;
}

RecordingSpool::RecordingSpool(path directory)
    : directory_(std::move(directory)), timer_(loop_, [this] { scan_directory(); }) {
  timer_.schedule_every(kScanInterval);
  thread_ = loop_.start_thread("recordings");
}

void RecordingSpool::check_recording(CallBinding binding, std::function<void(const CallBinding&)> handle_result) {
  loop_.post_task([this, binding = std::move(binding), handle_result = std::move(handle_result)]() mutable {
    const path file_path = binding.recording_path;
    directory_ = file_path.parent_path().parent_path();
    binding.recording_status = check_space();
    // An agent that cannot see the directory, as in a container, cannot tell.
    if (std::error_code error; exists(directory_, error) && !exists(file_path, error) && !error) {
      binding.recording_path.clear();
      if (binding.recording_status) {
        binding.recording_status =
            make_error("service.record: rtpengine cannot create a file in {}", file_path.parent_path().string());
      }
    }
    handle_result(binding);
  });
}

DiskStatus RecordingSpool::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void RecordingSpool::scan_directory() {
  open_recording_count_ = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_ / "tmp", error); file != end(file); file.increment(error)) {
    if (!file->path().stem().string().starts_with(kMetadataPrefix)) continue;
    try {
      if (finish_recording(directory_, file->path())) continue;
    } catch (const std::system_error& failure) {
      if (failure.code() != std::errc::no_such_file_or_directory && !std::exchange(has_logged_error_, true)) {
        spdlog::error("event=recording_unfinished path={:?} reason={:?}", file->path().string(), failure.what());
      }
      continue;
    }
    ++open_recording_count_;
  }
  check_space();
}

Result<> RecordingSpool::check_space() {
  DiskStatus status;
  if (std::error_code error; exists(directory_, error)) {
    status.result = audio::check_recording_space(directory_, open_recording_count_ + 1);
    status.is_exhausted = !status.result && !audio::check_recording_space(directory_, 0);
  }
  const std::scoped_lock lock(mutex_);
  status_ = status;
  return status.result;
}

}  // namespace pomona::agent
