// Writes and reads fields of 1, 2, 4 or 8 bytes in big-endian order, without padding.
#pragma once

#include <bit>
#include <boost/container/container_fwd.hpp>
#include <boost/integer.hpp>
#include <boost/mp11/tuple.hpp>

#include "common/bytes.hpp"
#include "packet/byte_order.hpp"

namespace pomona::continuity {

template <typename Field>
using FieldWord = typename boost::uint_t<8 * sizeof(Field)>::exact;

// `output` is a static_vector of bytes.
template <typename... Fields>
void append_fields(const std::tuple<Fields&...>& fields, auto& output) {
  const std::size_t offset = output.size();
  output.resize(offset + (sizeof(Fields) + ...), boost::container::default_init);
  std::uint8_t* cursor = &output[offset];
  boost::mp11::tuple_for_each(fields, [&]<typename Field>(const Field& field) {
    packet::store_big_endian(cursor, std::bit_cast<FieldWord<Field>>(field));
    cursor += sizeof(Field);
  });
}

// Removes the fields from the front of `input`. Returns false if that is too short.
template <typename... Fields>
bool take_fields(const std::tuple<Fields&...>& fields, Bytes& input) {
  if (input.size() < (sizeof(Fields) + ...)) return false;
  boost::mp11::tuple_for_each(fields, [&]<typename Field>(Field& field) {
    field = std::bit_cast<Field>(packet::load_big_endian<FieldWord<Field>>(input.data()));
    input = input.subspan(sizeof(Field));
  });
  return true;
}

}  // namespace pomona::continuity
