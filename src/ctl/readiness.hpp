#pragma once

#include <boost/json/value.hpp>

#include "common/result.hpp"

namespace pomona::ctl {

struct ReadinessOptions {
  std::size_t min_standby_count = 1;
  std::size_t min_engine_count = 1;
  std::size_t min_feature_level = 0;
  std::size_t min_voter_count = 0;
  std::size_t max_voter_count = SIZE_MAX;
};

// Returns an error that names what the group lacks, according to its active's `status`.
Result<> check_readiness(const ReadinessOptions& options, const boost::json::value& status);

}  // namespace pomona::ctl
