// The lower bound of setup latency on this machine: one byte takes a setup's path, through threads that do no work.
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>
#include <vector>

#include "common/result.hpp"
#include "common/time.hpp"

namespace pomona {
namespace {

constexpr int kRequestCount = 4000;
constexpr double kRequestsPerS = 2000;

// A thread that answers each request once all its `servers` have.
class Stage {
 public:
  explicit Stage(std::vector<const Stage*> servers = {}) {
    check_invariant(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets_.data()) == 0, "socketpair succeeds");
    thread_ = std::thread([this, servers = std::move(servers)] {
      while (read_byte(sockets_[1])) {
        call_servers(servers);
        write_byte(sockets_[1]);
      }
    });
  }

  ~Stage() {
    close(sockets_[0]);
    thread_.join();
    close(sockets_[1]);
  }

  static void call_servers(const std::vector<const Stage*>& servers) {
    for (const Stage* server : servers) write_byte(server->sockets_[0]);
    for (const Stage* server : servers) check_invariant(read_byte(server->sockets_[0]), "a server answers");
  }

 private:
  static void write_byte(int socket) { check_invariant(write(socket, "", 1) == 1, "write succeeds"); }

  static bool read_byte(int socket) {
    char byte = 0;
    return read(socket, &byte, 1) == 1;
  }

  std::array<int, 2> sockets_{};
  std::thread thread_;
};

// Sends one request at a time, after a random delay, so nothing queues. Latency counts from the scheduled time.
void measure_latency(std::string_view name, const Stage& first_stage) {
  std::mt19937 generator(1);
  std::exponential_distribution<> draw_delay_s(kRequestsPerS);
  std::vector<Duration> latencies(kRequestCount);
  for (Duration& latency : latencies) {
    const TimePoint scheduled_time = Clock::now() + from_seconds(draw_delay_s(generator));
    std::this_thread::sleep_until(scheduled_time);
    Stage::call_servers({&first_stage});
    latency = Clock::now() - scheduled_time;
  }
  std::ranges::sort(latencies);
  fmt::print("{}: p50 {} us, p99 {} us\n", name, latencies[kRequestCount / 2] / 1us,
             latencies[kRequestCount * 99 / 100] / 1us);
}

}  // namespace
}  // namespace pomona

int main() {
  const pomona::Stage first_standby;
  const pomona::Stage second_standby;
  const pomona::Stage control({&first_standby, &second_standby});
  const pomona::Stage api({&control});
  pomona::measure_latency("API thread, control thread, two standbys", api);
  pomona::measure_latency("control thread, two standbys", control);
}
