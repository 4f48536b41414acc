#include "recording/file_writer.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "audio/recording_space.hpp"
#include "port/descriptor.hpp"
#include "recording/pcap_format.hpp"

namespace pomona::recording {
namespace {

// Consecutive writes to one file.
struct WriteRun {
  std::uint64_t offset = 0;
  std::vector<Bytes> pieces;
};

using WriteRuns = absl::flat_hash_map<std::string_view, WriteRun>;

WriteRuns collect_runs(const WriteRing& ring, std::uint64_t end) {
  WriteRuns runs;
  ring.visit_writes(end, [&](const FileWrite& write) {
    runs.try_emplace(write.name, WriteRun{write.offset}).first->second.pieces.push_back(write.bytes);
  });
  return runs;
}

// A file is open only meanwhile, so the number of recordings needs no descriptor limit. After a failure, the file ends
// with a whole piece.
Result<> write_run(const std::filesystem::path& path, const WriteRun& run, int flags) {
  const auto make_write_error = [&](std::string_view reason) {
    return make_error("service.record: cannot write in {}: {}", path.parent_path().string(), reason);
  };
  const port::Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | flags, 0666));
  if (file.get() < 0) return make_write_error(std::generic_category().message(errno));
  const auto offset = static_cast<off_t>(run.offset);
  if (lseek(file.get(), 0, SEEK_END) < offset) return make_write_error("the file lacks earlier data");
  // The kernel copies one buffer much faster than many short ones that are not in the cache.
  for (const Bytes piece : run.pieces) prefetch_bytes(piece.data(), piece.size());
  thread_local std::vector<std::uint8_t> buffer;
  buffer.clear();
  for (const Bytes piece : run.pieces) buffer.insert(buffer.end(), piece.begin(), piece.end());
  for (std::size_t written_size = 0; written_size < buffer.size();) {
    const ssize_t size = pwrite(file.get(), &buffer[written_size], buffer.size() - written_size, offset + written_size);
    if (size > 0) {
      written_size += size;
      continue;
    }
    const int error = size < 0 ? errno : ENOSPC;
    std::size_t whole_size = 0;
    for (auto piece = run.pieces.begin(); whole_size + piece->size() <= written_size; ++piece)
      whole_size += piece->size();
    std::ignore = ftruncate(file.get(), offset + whole_size);
    return make_write_error(std::generic_category().message(error));
  }
  return {};
}

}  // namespace

void finish_ring(WriteRing& ring, const std::filesystem::path& directory) {
  const std::uint64_t end = ring.get_end();
  const std::vector<std::uint8_t> end_record = make_end_record(std::chrono::system_clock::now());
  // A fuller ring may have overflowed.
  const bool has_all_packets = ring.get_size() <= ring.get_capacity() / 2;
  for (auto& [name, run] : collect_runs(ring, end)) {
    const std::filesystem::path path = directory / std::filesystem::path(name).filename();
    if (has_all_packets && path.extension() == ".pcap") run.pieces.emplace_back(end_record);
    if (const Result<> result = write_run(path, run, run.offset == 0 ? O_CREAT : 0)) {
      spdlog::debug("event=recording_finished path={:?}", path.string());
    } else {
      spdlog::error("event=recording_unfinished path={:?} reason={:?}", path.string(), result.error());
    }
  }
  ring.remove_writes(end);
}

FileWriter::FileWriter(SharedDisk& disk, const std::filesystem::path& ring_path, std::size_t ring_capacity,
                       std::vector<std::unique_ptr<WriteRing>> old_rings)
    : disk_(disk),
      ring_(ring_path, ring_capacity),
      thread_(std::bind_front(&FileWriter::run_thread, this), std::move(old_rings)) {}

std::shared_ptr<FileWriter::File> FileWriter::create_file(std::string name, Bytes header, TimePoint now) {
  auto file = std::make_shared<File>();
  file->name_ = std::move(name);
  file->header_.assign(header.begin(), header.end());
  file->request_time_ = now;
  {
    const std::scoped_lock lock(mutex_);
    // The ring bounds `requested_files_` too, because each file takes some of it.
    if (ring_.get_size() > ring_.get_capacity() * 3 / 4) {
      file->error_ = "service.record: the recording disk is too slow, and its buffer is full";
      return file;
    }
    requested_files_.push_back(file);
    oldest_request_time_ = std::min(oldest_request_time_, now);
  }
  condition_.notify_one();
  if (file->name_.empty()) return file;
  append_bytes(*file, header.size(), [&](std::uint8_t* output) { std::ranges::copy(header, output); });
  return file;
}

void FileWriter::append_bytes(File& file, std::size_t size, absl::FunctionRef<void(std::uint8_t*)> fill_bytes) {
  const std::scoped_lock lock(mutex_);
  if (file.error_) return;
  if (!ring_.append_write(file.name_, file.size_, size, fill_bytes))
    return set_error(file, "service.record: the recording disk is too slow, and its buffer has overflowed");
  file.size_ += size;
  if (has_backlog()) condition_.notify_one();
}

FileWriter::FileStatus FileWriter::get_status(const File& file, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  FileStatus status{file.is_created_, file.error_.has_value()};
  if (file.error_) {
    status.result = tl::make_unexpected(*file.error_);
  } else if (ring_.get_size() > ring_.get_capacity() / 2) {
    status.result = make_error("service.record: the recording disk is too slow, and its buffer is half full");
  } else if (file.is_created_) {
    status.result = space_status_;
  } else if (now - kCreationTimeout >= oldest_request_time_) {
    status.result = make_error("service.record: the recording disk has not answered for {} ms", kCreationTimeout / 1ms);
  }
  return status;
}

void FileWriter::set_error(File& file, std::string reason) {
  if (file.error_) return;
  // While a disk is full, each recording tries a new file every second.
  if (const TimePoint now = Clock::now(); file.is_created_ || now >= next_log_time_) {
    next_log_time_ = now + 1s;
    spdlog::error("event=recording_failed file={:?} reason={:?}", file.name_, reason);
  }
  file.error_ = std::move(reason);
}

void FileWriter::run_thread(const std::stop_token& stop_token, std::vector<std::unique_ptr<WriteRing>> old_rings) {
  pthread_setname_np(pthread_self(), "recorder");
  for (; !old_rings.empty(); old_rings.pop_back()) {
    finish_ring(*old_rings.back(), directory_);
    disk_.request_sync();
  }
  for (TimePoint write_time = Clock::now(); !stop_token.stop_requested();) {
    {
      std::unique_lock lock(mutex_);
      const bool is_idle = created_files_.empty() && ring_.get_size() == 0;
      condition_.wait_until(lock, stop_token, is_idle ? Clock::now() + 1h : write_time,
                            [this] { return !requested_files_.empty() || has_backlog(); });
    }
    create_requested_files();
    if (Clock::now() < write_time && !has_backlog()) continue;
    write_time = Clock::now() + kWriteInterval;
    write_files(/*is_last=*/false);
  }
  write_files(/*is_last=*/true);
}

void FileWriter::create_requested_files() {
  std::vector<std::shared_ptr<File>> files;
  {
    const std::scoped_lock lock(mutex_);
    files.swap(requested_files_);
  }
  if (files.empty()) return;
  const Result<> space_status = check_space(files.size());
  for (std::size_t next_index = 0; const std::shared_ptr<File>& file : files) {
    ++next_index;
    const Result<> result = space_status.and_then([&] {
      return file->name_.empty() ? Result<>()
                                 : write_run(directory_ / file->name_, {0, {file->header_}}, O_CREAT | O_EXCL);
    });
    if (result && !file->name_.empty()) created_files_.emplace(file->name_, file);
    const std::scoped_lock lock(mutex_);
    space_status_ = space_status;
    file->is_created_ = result.has_value();
    if (!result) set_error(*file, result.error());
    oldest_request_time_ = next_index < files.size()   ? files[next_index]->request_time_
                           : !requested_files_.empty() ? requested_files_.front()->request_time_
                                                       : TimePoint::max();
  }
}

void FileWriter::write_files(bool is_last) {
  // A file that has been released by now has no write after `end`.
  std::vector<std::string> released_names;
  for (const auto& [name, file] : created_files_) {
    if (file.expired()) released_names.push_back(name);
  }
  std::atomic_thread_fence(std::memory_order_acquire);
  // Each file of these writes was requested before, so it is created before them.
  const std::uint64_t end = ring_.get_end();
  const Result<> reserve_status = audio::check_recording_space(directory_, 0);
  for (const auto& [name, run] : collect_runs(ring_, end)) {
    create_requested_files();
    const auto entry = created_files_.find(name);
    if (entry == created_files_.end() || std::ranges::all_of(run.pieces, &Bytes::empty)) continue;
    const Result<> result = reserve_status ? write_run(directory_ / name, run, 0) : reserve_status;
    disk_.request_sync();
    if (result) continue;
    if (const std::shared_ptr<File> file = created_files_.extract(entry).mapped().lock()) {
      const std::scoped_lock lock(mutex_);
      set_error(*file, result.error());
    } else {
      spdlog::error("event=recording_unfinished file={:?} reason={:?}", name, result.error());
    }
  }
  if (!is_last) list_open_files_in_ring();
  ring_.remove_writes(end);
  for (const std::string& name : released_names) created_files_.erase(name);
  Result<> space_status = check_space(0);
  const std::scoped_lock lock(mutex_);
  space_status_ = std::move(space_status);
}

// By an empty write for each, so that finish_ring also ends the files that have no packet in the ring.
void FileWriter::list_open_files_in_ring() {
  for (const auto& [name, weak_file] : created_files_) {
    const std::shared_ptr<File> file = weak_file.lock();
    const std::scoped_lock lock(mutex_);
    if (file && !file->error_) ring_.append_write(name, file->size_, 0, [](std::uint8_t* /*output*/) {});
  }
}

Result<> FileWriter::check_space(std::size_t added_file_count) {
  return audio::check_recording_space(
      directory_, disk_.update_file_count(counted_file_count_, created_files_.size() + added_file_count));
}

}  // namespace pomona::recording
