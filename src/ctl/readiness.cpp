#include "ctl/readiness.hpp"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "ctl/views.hpp"

namespace pomona::ctl {

namespace json = boost::json;

namespace {

// An earlier release may lack `key`.
bool has_flag(const json::value& voter, std::string_view key) {
  const json::value* flag = voter.as_object().if_contains(key);
  return flag != nullptr && flag->as_bool();
}

}  // namespace

Result<> check_readiness(const ReadinessOptions& options, const json::value& status) {
  const std::size_t standby_count = status.at("standbys").as_array().size();
  const std::size_t engine_count = std::ranges::count(status.at("engines").as_array(), "up", get_engine_state);
  if (standby_count < options.min_standby_count) {
    return make_error("{} standbys are confirmed, expected {}", standby_count, options.min_standby_count);
  }
  const json::array unhealthy_standbys = get_optional_array(status, "unhealthy_standbys");
  if (standby_count < options.min_standby_count + unhealthy_standbys.size()) {
    return make_error("the standbys {} could not forward media, or lack the voters for a takeover",
                      json::serialize(unhealthy_standbys));
  }
  if (engine_count < options.min_engine_count) {
    return make_error("{} engines are up, expected {}", engine_count, options.min_engine_count);
  }
  const auto count_voters = [&](std::string_view state) -> std::size_t {
    return std::ranges::count_if(get_optional_array(status, "voters"),
                                 [&](const json::value& voter) { return voter.at("state").as_string() == state; });
  };
  const auto has_caught_up = [](const json::value& voter) {
    return voter.at("state").as_string() == "joining" && has_flag(voter, "listed");
  };
  // A group does not grow from one voter to two, so the second gets its vote only together with the third.
  const bool awaits_third_voter = count_voters("voting") == 1 && count_voters("joining") == 1 &&
                                  count_voters("unreachable") > 0 &&
                                  std::ranges::any_of(get_optional_array(status, "voters"), has_caught_up);
  if (count_voters("joining") > 0 && !awaits_third_voter) {
    return make_error("{} voters have yet to get a vote", count_voters("joining"));
  }
  if (count_voters("disk_failed") > 0) {
    return make_error("{} voters cannot store their votes or journals", count_voters("disk_failed"));
  }
  if (count_voters("voting") < options.min_voter_count) {
    return make_error("{} voters are voting, expected {}", count_voters("voting"), options.min_voter_count);
  }
  if (count_voters("voting") > options.max_voter_count) {
    return make_error("{} voters are voting, expected at most {}", count_voters("voting"), options.max_voter_count);
  }
  // A replacement leaves the number of voters as it is.
  for (const json::value& voter : get_optional_array(status, "voters")) {
    if (options.max_voter_count != SIZE_MAX && has_flag(voter, "omitted")) {
      return make_error("{} is still a voter, but a relay's file omits it; apply the same file on every host",
                        json::serialize(voter.at("name")));
    }
  }
  // Release 0.2.0 reports no level.
  const json::value* level = status.as_object().if_contains("feature_level");
  const std::size_t feature_level = level != nullptr ? level->to_number<std::size_t>() : 0;
  if (feature_level < options.min_feature_level) {
    return make_error("the feature level is {}, expected {}", feature_level, options.min_feature_level);
  }
  // Votes travel over UDP, so a voter can vote without counting toward the majority that a commit needs.
  const auto is_unlisted = [&](const json::value& voter) {
    return feature_level > 0 && voter.at("state").as_string() == "voting" && !voter.at("listed").as_bool();
  };
  if (const std::size_t unlisted_count = std::ranges::count_if(get_optional_array(status, "voters"), is_unlisted);
      count_voters("voting") - unlisted_count < options.min_voter_count) {
    return make_error("{} voters do not have the log; the relays must reach each voter over TCP too", unlisted_count);
  }
  if (options.min_standby_count > 0 && status.as_object().contains("quorum") &&
      !status.at_pointer("/quorum/survives/active").as_bool()) {
    return make_error("too few voters would remain to replace the active");
  }
  return {};
}

}  // namespace pomona::ctl
