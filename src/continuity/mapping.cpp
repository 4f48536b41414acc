#include "continuity/mapping.hpp"

#include <bit>
#include <boost/integer.hpp>
#include <boost/mp11/tuple.hpp>

#include "packet/byte_order.hpp"

namespace pomona::continuity {
namespace {

// The encoding is the version byte, the fields of tie_fields() in big-endian order, and then those of the digit.
constexpr std::uint8_t kVersion = 1;

// These limits keep the products in Checkpoint within 64 bits.
constexpr StreamTime kMaxTime = std::chrono::years{100};
constexpr std::uint32_t kMaxRate = 1'000'000;

auto tie_fields(Mapping& mapping) {
  auto& [anchor, band, initial_sequence, checkpoint, digit] = mapping;
  return std::tie(anchor.pin_token, anchor.time, anchor.source_ssrc, anchor.previous_ssrc, anchor.first_sequence,
                  anchor.timestamp_offset, anchor.sequence_offset, checkpoint.time, checkpoint.sequence,
                  checkpoint.timestamp, checkpoint.packets_per_kilosecond, checkpoint.clock_rate, initial_sequence,
                  band);
}

auto tie_fields(DigitAnchor& digit) {
  return std::tie(digit.source_ssrc, digit.input_timestamp, digit.output_timestamp);
}

template <typename Field>
using Word = typename boost::uint_t<8 * sizeof(Field)>::exact;

template <typename Record>
void append_record(Record record, EncodedMapping& encoded) {
  boost::mp11::tuple_for_each(tie_fields(record), [&]<typename Field>(Field& field) {
    const std::size_t offset = encoded.size();
    encoded.resize(offset + sizeof(Field));
    packet::store_big_endian(&encoded[offset], std::bit_cast<Word<Field>>(field));
  });
}

// Advances `offset` by the record's size, even past the end of `encoded`.
template <typename Record>
Record read_record(const EncodedMapping& encoded, std::size_t& offset) {
  Record record;
  boost::mp11::tuple_for_each(tie_fields(record), [&]<typename Field>(Field& field) {
    if (offset + sizeof(Field) <= encoded.size()) {
      field = std::bit_cast<Field>(packet::load_big_endian<Word<Field>>(&encoded[offset]));
    }
    offset += sizeof(Field);
  });
  return record;
}

bool is_in_range(const Mapping& mapping) {
  const Checkpoint& checkpoint = mapping.checkpoint;
  const auto [earliest, latest] = std::minmax(checkpoint.time, mapping.anchor.time);
  return earliest > -kMaxTime && latest < kMaxTime && checkpoint.clock_rate != 0 && checkpoint.clock_rate <= kMaxRate &&
         checkpoint.packets_per_kilosecond <= kMaxRate && mapping.band <= Band::provisional;
}

}  // namespace

EncodedMapping encode_mapping(const Mapping& mapping) {
  EncodedMapping encoded{kVersion};
  append_record(mapping, encoded);
  if (mapping.digit) append_record(*mapping.digit, encoded);
  return encoded;
}

std::optional<Mapping> decode_mapping(const EncodedMapping& encoded) {
  if (encoded.empty() || encoded[0] != kVersion) return std::nullopt;
  std::size_t offset = 1;
  auto mapping = read_record<Mapping>(encoded, offset);
  if (offset < encoded.size()) mapping.digit = read_record<DigitAnchor>(encoded, offset);
  if (offset != encoded.size() || !is_in_range(mapping)) return std::nullopt;
  return mapping;
}

}  // namespace pomona::continuity
