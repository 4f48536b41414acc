// The links between hosts, their faults, and reliable connections over them.
#pragma once

#include <array>
#include <memory>
#include <set>
#include <string>
#include <tuple>

#include "tests/simulation/scheduler.hpp"

namespace pomona::simulation {

// Each host has one interface on each.
enum class Plane : std::uint8_t { control, media };

struct Impairment {
  double loss = 0;
  double duplication = 0;
  // The share of packets that is delayed by two ptimes.
  double reordering = 0;
  Duration delay{};
};

class Network {
 public:
  static constexpr HostIndex kAnyHost = SIZE_MAX;
  // Source and destination.
  using Cut = std::tuple<Plane, HostIndex, HostIndex>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool is_reachable(Plane plane, HostIndex source, HostIndex destination) const;
  bool is_connected(HostIndex first, HostIndex second) const {
    return is_reachable(Plane::control, first, second) && is_reachable(Plane::control, second, first);
  }
  Impairment get_impairment(HostIndex source, HostIndex destination) const;
  // Runs `deliver` for each copy of a packet that arrives. Packets keep their order unless an impairment reorders.
  void send_packet(Plane plane, HostIndex source, HostIndex destination, Task deliver);

  std::multiset<Cut> cuts;
  std::map<HostIndex, Impairment> impairments;

 private:
  Scheduler& scheduler_;
};

// An ordered stream of messages in each direction, like TCP: a cut or loss delays messages, and a reset loses the rest.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum Side : std::uint8_t { client, server };

  struct End {
    Thread* thread = nullptr;
    std::function<void(const std::string&)> handle_message;
    Task handle_close = [] {};
  };

  Connection(Network& network, End client_end, End server_end)
      : network_(network), ends_{std::move(client_end), std::move(server_end)} {}

  void send_message(Side sender, std::string message);
  void reset_connection();
  // Resets the connection once its ends have been unable to hear each other for 1 s. Returns whether it is still open.
  bool check_keepalive(Duration elapsed);

 private:
  void schedule_delivery(Side sender, Duration delay);

  Network& network_;
  std::array<End, 2> ends_;
  // By sender: each message with the time at which it was sent.
  std::array<std::deque<std::pair<TimePoint, std::string>>, 2> queues_;
  bool is_open_ = true;
  Duration silence_{};
};

}  // namespace pomona::simulation
