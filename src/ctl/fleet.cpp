#include "ctl/fleet.hpp"

#include <future>

#include "ctl/views.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

// Runs `query` for each of `sources` at once. `key` is the member that names one.
std::vector<Answer> query_sources(const json::array& sources, std::string_view key,
                                  const std::function<json::value(const json::value&)>& query) {
  std::vector<std::future<json::value>> futures;
  futures.reserve(sources.size());
  for (const json::value& source : sources) futures.push_back(std::async(std::launch::async, query, std::cref(source)));
  std::vector<Answer> answers(sources.size());
  for (std::size_t index = 0; index < sources.size(); ++index) {
    answers[index].source = sources[index].at(key);
    try {
      *answers[index].result = futures[index].get();
    } catch (const std::runtime_error& error) {
      answers[index].result = make_error("{}", error.what());
    }
  }
  return answers;
}

}  // namespace

std::vector<Answer> query_other_relays(const ApiClient& client, const json::value& status, const Query& query) {
  json::array relays;
  std::ranges::copy_if(get_optional_array(status, "relays"), std::back_inserter(relays),
                       [&](const json::value& relay) { return relay.at("name") != status.at("name"); });
  return query_sources(relays, "name", [&](const json::value& relay) {
    return query(client.select_peer(json::array(1, relay.at("api_url"))));
  });
}

std::vector<Answer> query_groups(ApiClient client, const Query& query) {
  const json::value own_group = client.send_request("GET", "/v1/status").at("group");
  return query_sources(
      client.send_request("GET", "/v1/groups").at("groups").as_array(), "group", [&](const json::value& group) {
        return query(group.at("group") == own_group ? client : client.select_peer(group.at("api_urls").as_array()));
      });
}

}  // namespace pomona::ctl
