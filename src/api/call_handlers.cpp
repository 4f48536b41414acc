// The operations under /v1/calls.
#include <absl/strings/numbers.h>

#include <boost/json/serialize.hpp>

#include "api/call_json.hpp"
#include "api/call_record.hpp"
#include "api/pending_response.hpp"
#include "api/status_json.hpp"
#include "control/requests.hpp"
#include "rules/rule_table.hpp"

namespace pomona::api {
namespace {

template <boost::json::object (*format_record)(const control::CallRecord&)>
HttpResponse format_call_response(const control::Response& result) {
  const control::CallRecord& record = result.calls.at(0);
  HttpResponse response = make_json_response(format_record(record));
  response.add_header("ETag", fmt::format("\"{}\"", control::get_client_version(record.version)));
  return response;
}

// A task that formats a page in slices, so that setups on the same thread do not wait for all of it.
struct PageFormatter {
  static constexpr std::size_t kSliceSize = 16;

  PendingResponse pending;
  control::Response page;
  std::size_t index = 0;
  std::string body = R"({"calls":[)";

  void operator()() {
    for (const std::size_t end = std::min(index + kSliceSize, page.calls.size()); index < end; ++index) {
      body.append(index > 0 ? "," : "").append(boost::json::serialize(format_call(page.calls[index])));
    }
    boost::asio::io_context& context = pending.get_context().loop.get_context();
    if (index < page.calls.size()) return boost::asio::post(context, std::move(*this));
    body += fmt::format("],\"next_cursor\":{}}}\n", page.next_cursor ? std::to_string(*page.next_cursor) : "null");
    pending.send_response({.status = http::status::ok, .body = std::move(body)});
  }
};

struct Patch {
  std::string body;
  // Absent for "If-Match: *".
  std::optional<std::uint32_t> expected_version;
  // A write fails if another one came after its read. That may be a copy of this request, so it reads again.
  int remaining_attempt_count = 8;

  std::optional<std::uint64_t> compute_request_id() const {
    if (!expected_version) return std::nullopt;
    return rules::compute_tombstone_key(fmt::format("{} {}", *expected_version, body));
  }
};

Result<std::optional<std::uint32_t>> parse_if_match(std::string_view text) {
  if (text == "*") return std::nullopt;
  const bool is_quoted = text.size() > 2 && text.starts_with('"') && text.ends_with('"');
  std::uint32_t version = 0;
  if (absl::SimpleAtoi(std::string(is_quoted ? text.substr(1, text.size() - 2) : text), &version)) return version;
  return make_error("If-Match: {:?} is not * or the ETag of a call", text);
}

void start_patch(const std::string& id, Patch patch, PendingResponse pending);

void confirm_patch(const std::string& id, PendingResponse pending) {
  const HandlerContext& context = pending.get_context();
  auto handler = [pending = std::move(pending)](const control::Response& result) {
    if (result.outcome != control::Outcome::ok) return pending.send_failure(result);
    pending.send_response(format_call_response<format_call>(result));
  };
  context.backend.submit_request(control::GetCall{.id = id, .includes_statistics = true},
                                 context.loop.bind_handler(std::move(handler)));
}

void apply_patch(Patch patch, const control::Response& current, PendingResponse pending) {
  if (current.outcome != control::Outcome::ok) return pending.send_failure(current);
  const control::CallRecord& record = current.calls.at(0);
  proto::Call previous_call = parse_description(record);
  const bool had_controls = previous_call.has_controls();
  Result<proto::Call> call = patch_call(std::move(previous_call), patch.body, patch.compute_request_id());
  if (!call) return pending.send_response(make_invalid_response(call.error()));
  // A read of the statistics shows that the workers have a new block, and has what the engine has reported meanwhile.
  const bool needs_confirmation = had_controls || call->has_controls();

  const std::uint32_t version = control::get_client_version(record.version);
  // A retry whose first attempt took effect succeeds (RFC 9110, section 13.1.1).
  const bool may_be_retry = version > 1 && patch.expected_version == version - 1;
  const bool has_current_version = patch.expected_version.value_or(version) == version;
  const HandlerContext& context = pending.get_context();
  if ((has_current_version || may_be_retry) && call->SerializeAsString() == record.description) {
    auto handler = [pending = std::move(pending), current](const control::Response& result) {
      if (result.outcome != control::Outcome::ok) return pending.send_failure(result);
      pending.send_response(format_call_response<format_call>(current));
    };
    return context.backend.submit_request(
        control::GetCall{.id = record.id, .includes_statistics = needs_confirmation, .waits_for_drain = true},
        context.loop.bind_handler(std::move(handler)));
  }
  if (!has_current_version) {
    return pending.send_failure(
        {control::Outcome::version_mismatch,
         fmt::format("If-Match: {} is not the call's version, which is {}", *patch.expected_version, version)});
  }
  auto handler = [id = record.id, patch = std::move(patch), needs_confirmation,
                  pending = std::move(pending)](const control::Response& result) mutable {
    if (result.outcome == control::Outcome::version_mismatch && --patch.remaining_attempt_count > 0) {
      return start_patch(id, std::move(patch), std::move(pending));
    }
    if (result.outcome != control::Outcome::ok) return pending.send_failure(result);
    if (needs_confirmation) return confirm_patch(id, std::move(pending));
    pending.send_response(format_call_response<format_call>(result));
  };
  context.backend.submit_request(control::UpdateCall{*call, record.version},
                                 context.loop.bind_handler(std::move(handler)));
}

void start_patch(const std::string& id, Patch patch, PendingResponse pending) {
  const HandlerContext& context = pending.get_context();
  auto handler = [patch = std::move(patch), pending = std::move(pending)](const control::Response& current) mutable {
    apply_patch(std::move(patch), current, std::move(pending));
  };
  context.backend.submit_request(control::GetCall{id}, context.loop.bind_handler(std::move(handler)));
}

Result<control::ListCalls> parse_page_parameters(const boost::urls::url_view& url) {
  control::ListCalls request;
  for (const auto& parameter : url.params()) {
    if (parameter.key == "cursor" && !absl::SimpleAtoi(parameter.value, &request.cursor)) {
      return make_error("cursor: {:?} is not the next_cursor of a page", parameter.value);
    }
    if (parameter.key == "limit" && (!absl::SimpleAtoi(parameter.value, &request.limit) || request.limit == 0 ||
                                     request.limit > control::kMaxPageSize)) {
      return make_error("limit: {:?} is not an integer from 1 to {}", parameter.value, control::kMaxPageSize);
    }
  }
  return request;
}

}  // namespace

void put_call(Exchange& exchange) {
  Result<proto::Call> call = parse_call(exchange.path_parameter, exchange.request.body());
  if (!call) return exchange.send_response(make_invalid_response(call.error()));
  forward_request(exchange, control::CreateCall{*call}, format_call_response<format_call_summary>);
}

void update_call(Exchange& exchange) {
  const std::string_view if_match = exchange.request[http::field::if_match];
  if (if_match.empty()) {
    return exchange.send_response(make_error_response(http::status::precondition_required, "invalid",
                                                      "If-Match: required header is missing; send the call's ETag"));
  }
  const auto expected_version = parse_if_match(if_match);
  if (!expected_version) return exchange.send_response(make_invalid_response(expected_version.error()));
  start_patch(exchange.path_parameter, {exchange.request.body(), *expected_version}, PendingResponse(exchange));
}

void get_call(Exchange& exchange) {
  forward_request(exchange, control::GetCall{.id = exchange.path_parameter, .includes_statistics = true},
                  format_call_response<format_call>);
}

void get_records(Exchange& exchange) {
  const auto format_records = [](const control::Response& result) { return HttpResponse{.body = result.message}; };
  exchange.context.backend.find_records(exchange.path_parameter,
                                        PendingResponse(exchange).make_handler(format_records));
}

void delete_call(Exchange& exchange) {
  forward_request(exchange, control::DeleteCall{exchange.path_parameter},
                  [](const control::Response&) { return HttpResponse{http::status::no_content}; });
}

void list_calls(Exchange& exchange) {
  const Result<control::ListCalls> request = parse_page_parameters(exchange.url);
  if (!request) return exchange.send_response(make_invalid_response(request.error()));
  auto handler = [pending = PendingResponse(exchange)](control::Response page) mutable {
    if (page.outcome != control::Outcome::ok) return pending.send_failure(page);
    PageFormatter{std::move(pending), std::move(page)}();
  };
  exchange.context.backend.submit_request(*request, exchange.context.loop.bind_handler(std::move(handler)));
}

}  // namespace pomona::api
