// Measures the HTTP and ng front ends against the production rule table on its own thread, without replication.
#include <benchmark/benchmark.h>

#include <boost/asio/executor_work_guard.hpp>
#include <filesystem>
#include <fstream>

#include "api/front_end_loop.hpp"
#include "api/server.hpp"
#include "tests/api/pipelining_client.hpp"
#include "tests/api/server_config.hpp"
#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

class ThreadedBackend final : public TableBackend {
 public:
  ThreadedBackend() : TableBackend(VirtualEndpointSpace{}.address_count, VirtualEndpointSpace{}.port_count) {
    loop_.start_thread("table");
  }
  ~ThreadedBackend() override { loop_.stop_thread(); }

  void submit_request(control::Request request, api::ResponseHandler handler) override {
    submissions_.push_item({std::move(request), std::move(handler)});
  }

 private:
  using Submission = std::pair<control::Request, api::ResponseHandler>;

  void execute_submissions(std::vector<Submission>& submissions) {
    // Virtual time runs fast enough for ports to leave quarantine at any request rate.
    advance_time(submissions.size() * 100us);
    for (auto& [request, handler] : submissions) TableBackend::submit_request(std::move(request), std::move(handler));
  }

  api::FrontEndLoop loop_;
  api::ContextQueue<Submission> submissions_{loop_.get_context(), SIZE_MAX,
                                             std::bind_front(&ThreadedBackend::execute_submissions, this)};
};

// Reports the rate of calls, and the CPU time per call of the threads named `thread_name`.
void report_calls(benchmark::State& state, std::int64_t call_count, std::string_view thread_name) {
  double total_ns = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    double run_time_ns = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> run_time_ns;
    if (name == thread_name) total_ns += run_time_ns;
  }
  state.SetItemsProcessed(call_count);
  state.counters["front_end_us_per_call"] = total_ns / 1000 / static_cast<double>(call_count);
}

// Creates and deletes calls on one connection, state.range(0) requests at a time.
void run_http_calls(benchmark::State& state) {
  ThreadedBackend backend;
  const api::Server server(make_server_config(), backend);
  PipeliningClient client(server.get_port());
  std::int64_t call_count = 0;
  const auto exchange_batch = [&](const std::string& requests, unsigned expected_status) {
    client.write_text(requests);
    for (int index = 0; index < state.range(0); ++index) {
      check_invariant(client.read_response().result_int() == expected_status, "the request succeeds");
    }
  };
  while (state.KeepRunning()) {
    std::string setups;
    std::string teardowns;
    for (int index = 0; index < state.range(0); ++index, ++call_count) {
      const std::string remote = fmt::format("198.18.0.10:{}", 2000 + call_count % 30000 * 2);
      setups += format_request(fmt::format("PUT /v1/calls/call-{}", call_count), make_echo_call_body(remote));
      teardowns += format_request(fmt::format("DELETE /v1/calls/call-{}", call_count));
    }
    exchange_batch(setups, 200);
    exchange_batch(teardowns, 204);
  }
  report_calls(state, call_count, "api");
}
BENCHMARK(run_http_calls)->Arg(1)->Arg(8)->Arg(256)->UseRealTime()->MinTime(1.5);

// Sends 2,000 setups per second, so that every thread sleeps between requests.
void measure_http_latency(benchmark::State& state) {
  ThreadedBackend backend;
  const api::Server server(make_server_config(), backend);
  PipeliningClient client(server.get_port());
  std::vector<double> latencies_us;
  for (TimePoint send_time = Clock::now(); state.KeepRunning(); std::this_thread::sleep_until(send_time += 500us)) {
    const std::string request =
        format_request(fmt::format("PUT /v1/calls/{}", latencies_us.size()), make_echo_call_body());
    const TimePoint start_time = Clock::now();
    client.write_text(request);
    check_invariant(client.read_response().result_int() == 200, "the request succeeds");
    latencies_us.push_back(1000 * to_milliseconds(Clock::now() - start_time));
  }
  std::ranges::sort(latencies_us);
  state.counters["p50_us"] = latencies_us[latencies_us.size() / 2];
  state.counters["p99_us"] = latencies_us[latencies_us.size() * 99 / 100];
}
BENCHMARK(measure_http_latency)->Iterations(6000);

// Returns an offer, an answer and a delete like Kamailio's, in which `placeholder` stands for the call's number.
std::array<std::string, 3> make_ng_templates(const std::string& placeholder) {
  const std::string attributes =
      "\r\na=rtpmap:0 PCMU/8000\r\na=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-16\r\na=ptime:20\r\na=sendrecv";
  const auto options = boost::json::parse(R"({"supports": ["load limit"], "received-from": ["IP4", "198.18.0.10"],
                                              "replace": ["origin", "session-connection"]})")
                           .as_object();
  Proxy proxy;
  proxy.call_id = placeholder + "-3c26700f-6f3e@198.18.0.10";
  const DialogKeys keys{"as7d9f1c2b", "gK0d45e2f1"};
  return {proxy.encode_command("offer", {keys.from_tag}, make_sdp(11111, "0 8 18 101" + attributes), options),
          proxy.encode_command("answer", keys, make_sdp(11111, "0 101" + attributes, "198.18.0.11"), options),
          proxy.encode_command("delete", {keys.from_tag}, "", options)};
}

// Runs offer, answer and delete for state.range(0) calls at a time. Each command follows the previous one's reply.
void run_ng_calls(benchmark::State& state) {
  const std::string placeholder(10, '#');
  const auto templates = make_ng_templates(placeholder);
  const Endpoint source = *parse_endpoint("198.18.0.5:5000");
  ThreadedBackend backend;
  boost::asio::io_context context;
  std::function<void(std::vector<dataplane::ControlDatagram>&)> handle_replies;
  api::ContextQueue<dataplane::ControlDatagram> replies(context, SIZE_MAX, std::ref(handle_replies));
  ng::Service service(backend, [&](dataplane::ControlDatagram reply) { replies.push_item(std::move(reply)); });

  // The local endpoint, which the reply repeats, carries the call's number and step.
  const auto send_command = [&](std::uint32_t call_number, std::uint16_t step) {
    std::string payload = templates[step];
    fmt::format_to(&payload[payload.find(placeholder)], "{:010}", call_number);
    if (step < 2) fmt::format_to(&payload[payload.find(" 11111 ")], " {}", 10000 + call_number % 25000 * 2);
    service.receive_datagram({{Ipv4Address{call_number}, step}, source, std::move(payload)});
  };
  std::uint32_t started_count = 0;
  std::int64_t finished_count = 0;
  handle_replies = [&](const auto& datagrams) {
    for (const auto& datagram : datagrams) {
      const Endpoint local = datagram.local;
      check_invariant(datagram.payload.find(local.port < 2 ? "c=IN IP4 198.18.1." : "totals") != std::string::npos,
                      "the command succeeds");
      if (local.port == 2) ++finished_count;
      local.port < 2 ? send_command(to_underlying(local.address), local.port + 1) : send_command(started_count++, 0);
    }
  };
  const auto work_guard = boost::asio::make_work_guard(context);
  while (started_count < state.range(0)) send_command(started_count++, 0);
  for (std::int64_t iteration = 1; state.KeepRunning(); ++iteration) {
    while (finished_count < iteration) context.run_one();
  }
  report_calls(state, finished_count, "ng");
}
BENCHMARK(run_ng_calls)->Arg(1)->Arg(32)->Arg(256)->UseRealTime()->MinTime(1.5);

}  // namespace
}  // namespace pomona::test
