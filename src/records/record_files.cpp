#include "records/record_files.hpp"

#include <fcntl.h>

#include <boost/json/parse.hpp>
#include <chrono>
#include <fstream>
#include <map>
#include <set>

#include "common/disk_reserve.hpp"
#include "common/keyed_hash.hpp"
#include "common/result.hpp"
#include "common/text.hpp"
#include "port/descriptor.hpp"

namespace pomona::records {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFilePrefix = "calls-";
constexpr std::string_view kLinesExtension = ".jsonl";
constexpr std::string_view kIndexExtension = ".index";
// Has the revision of the last appended record. It is hidden, so it stays when the segments are archived.
constexpr std::string_view kRevisionFileName = ".revision";
constexpr std::uint64_t kSegmentCount = 32;
// An offset fits in an IndexEntry.
constexpr std::uint64_t kMaxSegmentSize = 1 << 30;

// It is written before its line, so every line has one. It may name a line that was never written, or another one.
struct IndexEntry {
  std::uint32_t id_hash = 0;
  std::uint32_t offset = 0;
};

// The size of each segment's two files, by its number.
using Segments = std::map<std::uint64_t, std::uint64_t>;

std::uint32_t hash_call_id(std::string_view call_id) {
  static const KeyedHash kHash("", "call record index");
  return static_cast<std::uint32_t>(kHash.compute_tag(to_bytes(call_id)));
}

fs::path get_path(const fs::path& directory, std::uint64_t number, std::string_view extension) {
  return directory / fmt::format("{}{:010}{}", kFilePrefix, number, extension);
}

Segments list_segments(const fs::path& directory) {
  Segments segments;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string stem = entry.path().stem();
    const auto number = parse_integer<std::uint64_t>(stem.substr(std::min(stem.size(), kFilePrefix.size())));
    if (!number || (entry.path() != get_path(directory, *number, kLinesExtension) &&
                    entry.path() != get_path(directory, *number, kIndexExtension))) {
      continue;
    }
    std::error_code error;
    const std::uint64_t size = entry.file_size(error);
    segments[*number] += error ? 0 : size;
  }
  return segments;
}

// Removes the oldest segments, but not `current_number`, until `added_size` bytes fit.
void remove_old_segments(const FileConfig& config, const Segments& segments, std::uint64_t current_number,
                         std::uint64_t added_size) {
  std::uint64_t total_size = added_size;
  std::uint64_t removable_size = 0;
  for (const auto& [number, size] : segments) {
    total_size += size;
    if (number != current_number) removable_size += size;
  }
  const fs::space_info space = fs::space(config.directory);
  const std::uint64_t required_size = compute_disk_reserve(space) + added_size;
  if (space.available + removable_size < required_size) {
    throw std::runtime_error(
        fmt::format("the file system has {} bytes free, and records need {}", space.available, required_size));
  }
  std::uint64_t removed_size = 0;
  for (const auto& [number, size] : segments) {
    const bool has_space =
        total_size - removed_size <= config.max_size && space.available + removed_size >= required_size;
    if (has_space || number == current_number) return;
    for (const std::string_view extension : {kLinesExtension, kIndexExtension}) {
      fs::remove(get_path(config.directory, number, extension));
    }
    removed_size += size;
  }
}

port::Descriptor open_file(const fs::path& path) {
  return port::Descriptor(
      port::check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640), "open " + path.string()));
}

// Returns no descriptor if the lines of the segment `number` have been removed, and then removes its index too.
port::Descriptor reopen_lines(const fs::path& directory, std::uint64_t number) {
  const fs::path path = get_path(directory, number, kLinesExtension);
  port::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() >= 0) return file;
  if (errno != ENOENT) port::check_system_call(-1, "open " + path.string());
  fs::remove(get_path(directory, number, kIndexExtension));
  return file;
}

// Returns the size of the whole lines of `file`.
off_t find_end_of_lines(const port::Descriptor& file) {
  std::array<char, 4096> buffer;
  off_t end = lseek(file.get(), 0, SEEK_END);
  while (end > 0) {
    const off_t start = std::max<off_t>(end - std::ssize(buffer), 0);
    const int size = port::check_system_call(pread(file.get(), buffer.data(), end - start, start), "read records");
    const std::size_t position = std::string_view(buffer.data(), size).rfind('\n');
    if (position != std::string_view::npos) return start + static_cast<off_t>(position) + 1;
    end = start;
  }
  return 0;
}

// Makes `file` end with `bytes` at `offset`. After a failure it ends at `offset`.
void write_tail(const port::Descriptor& file, off_t offset, std::span<const std::byte> bytes) {
  if (lseek(file.get(), 0, SEEK_END) != offset)
    port::check_system_call(ftruncate(file.get(), offset), "truncate records");
  for (off_t end = offset; !bytes.empty();) {
    const ssize_t size = pwrite(file.get(), bytes.data(), bytes.size(), end);
    if (size < 0) {
      const int error = errno;
      std::ignore = ftruncate(file.get(), offset);
      throw std::system_error(error, std::generic_category(), "cannot write records");
    }
    bytes = bytes.subspan(size);
    end += size;
  }
}

// Returns the offsets in the index at `path` that may be those of `call_id`.
std::set<std::uint32_t> find_offsets(const fs::path& path, std::string_view call_id) {
  const std::uint32_t id_hash = hash_call_id(call_id);
  std::set<std::uint32_t> offsets;
  std::vector<IndexEntry> entries(8192);
  for (std::ifstream index(path, std::ios::binary); index;) {
    index.read(reinterpret_cast<char*>(entries.data()), std::ssize(entries) * sizeof(IndexEntry));
    for (const IndexEntry& entry : std::span(entries).first(index.gcount() / sizeof(IndexEntry))) {
      if (entry.id_hash == id_hash) offsets.insert(entry.offset);
    }
  }
  return offsets;
}

bool has_member(std::string_view line, std::string_view name, std::string_view value) {
  boost::json::error_code error;
  const boost::json::value record = boost::json::parse(line, error);
  const boost::json::value* member = record.is_object() ? record.get_object().if_contains(name) : nullptr;
  return member != nullptr && member->is_string() && member->get_string() == value;
}

}  // namespace

std::size_t append_records(const FileConfig& config, std::span<const Record> records) {
  const std::uint64_t segment_size = std::min(config.max_size / kSegmentCount, kMaxSegmentSize);
  fs::create_directories(config.directory);
  const Segments segments = list_segments(config.directory);
  std::uint64_t number = segments.empty() ? 0 : segments.rbegin()->first;
  std::uint64_t size = segments.empty() ? 0 : segments.rbegin()->second;
  port::Descriptor last_file = reopen_lines(config.directory, number);
  const bool is_new = last_file.get() < 0 || size >= segment_size;
  if (is_new) {
    // An archive may have any name that is no longer listed.
    const auto time = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
    number = std::max<std::uint64_t>(number + 1, time.time_since_epoch().count());
    size = 0;
  }
  std::string lines;
  std::vector<IndexEntry> entries;
  const auto get_added_size = [&] { return lines.size() + entries.size() * sizeof(IndexEntry); };
  for (const Record& record : records) {
    entries.push_back({hash_call_id(record.call_id), static_cast<std::uint32_t>(lines.size())});
    lines.append(record.json).push_back('\n');
    if (size + get_added_size() >= segment_size) break;
  }
  remove_old_segments(config, segments, number, get_added_size());

  const port::Descriptor index = open_file(get_path(config.directory, number, kIndexExtension));
  const port::Descriptor file =
      is_new ? open_file(get_path(config.directory, number, kLinesExtension)) : std::move(last_file);
  const off_t offset = find_end_of_lines(file);
  for (IndexEntry& entry : entries) entry.offset += offset;
  const off_t index_size = lseek(index.get(), 0, SEEK_END);
  write_tail(index, index_size - index_size % static_cast<off_t>(sizeof(IndexEntry)),
             std::as_bytes(std::span(entries)));
  write_tail(file, offset, std::as_bytes(std::span(lines)));
  // Starts the writeback. Otherwise 30 s of records would reach the disk at once, and delay the journal's syncs.
  sync_file_range(file.get(), offset, 0, SYNC_FILE_RANGE_WRITE);
  // The lines are written, and is_repeated finds them while they remain, so a failure here drops no record.
  const port::Descriptor revision_file(
      open((config.directory / kRevisionFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640));
  const std::string revision = fmt::format("{:20}\n", records[entries.size() - 1].revision);
  std::ignore = write(revision_file.get(), revision.data(), revision.size());
  return entries.size();
}

bool is_repeated(const fs::path& directory, const Record& record) {
  if (record.repeated_key.empty()) return false;
  std::uint64_t last_revision = 0;
  std::ifstream(directory / kRevisionFileName) >> last_revision;
  if (record.revision <= last_revision) return true;
  // The revision lags after a crash or a power loss, and release 0.3.0 has stored none.
  return std::ranges::any_of(find_records(directory, record.call_id, /*max_segment_count=*/2),
                             [&](const std::string& line) { return has_member(line, "key", record.repeated_key); });
}

std::vector<std::string> find_records(const fs::path& directory, std::string_view call_id,
                                      std::size_t max_segment_count) {
  std::vector<std::string> records;
  if (!fs::exists(directory)) return records;
  const Segments segments = list_segments(directory);
  for (auto segment = segments.rbegin(); segment != segments.rend() && max_segment_count-- > 0; ++segment) {
    const std::set<std::uint32_t> offsets = find_offsets(get_path(directory, segment->first, kIndexExtension), call_id);
    for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
      std::ifstream file(get_path(directory, segment->first, kLinesExtension), std::ios::binary);
      std::string line;
      if (!std::getline(file.seekg(*offset), line) || !has_member(line, "id", call_id)) continue;
      records.push_back(std::move(line));
      if (records.size() == kMaxFoundRecordCount) return records;
    }
  }
  return records;
}

}  // namespace pomona::records
