#include "replication/journal_format.hpp"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "common/keyed_hash.hpp"

namespace pomona::replication {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;
using boost::endian::little_uint8_t;

// Each structure starts with the checksum of its other bytes, and of the payload that follows it.
using Checksum = little_uint64_t;

struct Preamble {
  Checksum checksum = 0;
  little_uint64_t file_size = 0;
};
static_assert(sizeof(Preamble) == kJournalPreambleSize);

struct RecordHeader {
  Checksum checksum = 0;
  little_uint32_t payload_size = 0;
  little_uint8_t type = 0;
  little_uint32_t epoch = 0;
  little_uint64_t incarnation = 0;
  little_uint64_t index = 0;
  little_uint64_t commit_index = 0;
};
static_assert(sizeof(RecordHeader) == kJournalRecordHeaderSize);

std::uint64_t compute_checksum(std::string_view block) {
  static const KeyedHash hash("journal", "record");
  return hash.compute_tag(to_bytes(block.substr(sizeof(Checksum))));
}

template <typename Header>
void append_block(const Header& header, std::string_view payload, std::string& output) {
  const std::size_t offset = output.size();
  output.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(payload);
  const Checksum checksum = compute_checksum(std::string_view(output).substr(offset));
  std::memcpy(&output[offset], checksum.data(), sizeof(checksum));
}

template <typename Header>
std::optional<Header> read_header(std::string_view bytes) {
  Header header;
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof(header)) != sizeof(header)) return std::nullopt;
  return header;
}

}  // namespace

std::string encode_journal_preamble(std::uint64_t file_size) {
  std::string bytes;
  append_block(Preamble{.file_size = file_size}, {}, bytes);
  return bytes;
}

Result<std::uint64_t> decode_journal_preamble(std::string_view file) {
  const std::optional<Preamble> preamble = read_header<Preamble>(file);
  if (!preamble || preamble->checksum != compute_checksum(file.substr(0, sizeof(Preamble)))) {
    return make_error("the preamble is damaged");
  }
  return preamble->file_size.value();
}

void append_journal_record(const JournalRecord& record, std::string& output) {
  append_block(RecordHeader{.payload_size = static_cast<std::uint32_t>(record.payload.size()),
                            .type = to_underlying(record.type),
                            .epoch = to_underlying(record.id.term.epoch),
                            .incarnation = to_underlying(record.id.term.incarnation),
                            .index = record.id.index,
                            .commit_index = record.commit_index},
               record.payload, output);
}

std::string_view split_journal_records(std::string_view& bytes, std::size_t min_size) {
  std::size_t size = 0;
  while (size < std::min(min_size, bytes.size())) {
    size += sizeof(RecordHeader) + read_header<RecordHeader>(bytes.substr(size)).value_or(RecordHeader{}).payload_size;
  }
  const std::string_view records = bytes.substr(0, size);
  bytes.remove_prefix(records.size());
  return records;
}

Result<JournalRecord> extract_journal_record(std::string_view& bytes) {
  const std::optional<RecordHeader> header = read_header<RecordHeader>(bytes);
  if (!header || header->payload_size > bytes.size() - sizeof(RecordHeader)) {
    return make_error("the file ends {} bytes after the start of a record", bytes.size());
  }
  const std::string_view block = bytes.substr(0, sizeof(RecordHeader) + header->payload_size);
  if (header->checksum != compute_checksum(block)) return make_error("a record has a wrong checksum");
  bytes.remove_prefix(block.size());
  return JournalRecord{static_cast<JournalRecord::Type>(header->type.value()),
                       {{Epoch{header->epoch.value()}, Incarnation{header->incarnation.value()}}, header->index},
                       header->commit_index,
                       block.substr(sizeof(RecordHeader))};
}

}  // namespace pomona::replication
