#pragma once

#include "records/sbc_quality.hpp"

namespace pomona::records {

struct Counters {
  std::uint64_t written_record_count = 0;
  std::uint64_t dropped_record_count = 0;
  // Of the calls that ended while this relay was the active.
  std::map<Ipv4Address, SbcTotals> sbcs;
};

}  // namespace pomona::records
