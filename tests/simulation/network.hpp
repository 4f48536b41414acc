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
  bool is_connected(Plane plane, HostIndex first, HostIndex second) const {
    return is_reachable(plane, first, second) && is_reachable(plane, second, first);
  }
  Impairment get_impairment(Plane plane, HostIndex source, HostIndex destination) const;
  // Runs `deliver` for each copy of a packet that arrives. Packets keep their order unless an impairment reorders.
  void send_packet(Plane plane, HostIndex source, HostIndex destination, Task deliver);
  // Returns for how long a stall has held the packet that is being delivered.
  Duration get_hold_duration() const { return hold_duration_; }

  std::multiset<Cut> cuts;
  // Of both interfaces of a host.
  std::map<HostIndex, Impairment> impairments;
  // By host: until when the media network holds the packets to it, in order.
  std::map<HostIndex, TimePoint> stall_end_times;
  // The share of packets that one interface loses in each direction, or with kAnyHost the whole plane.
  std::map<std::pair<Plane, HostIndex>, double> losses;

 private:
  Scheduler& scheduler_;
  Duration hold_duration_{};
};

// An ordered stream of messages in each direction, like TCP: a cut or loss delays messages, and a reset loses the rest.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum Side : std::uint8_t { client, server };

  struct End {
    Thread* thread = nullptr;
    std::function<void(const std::string&)> handle_message;
    std::function<void(std::string_view reason)> handle_close;
  };

  Connection(Network& network, Plane plane, End client_end, End server_end)
      : network_(network), plane_(plane), ends_{std::move(client_end), std::move(server_end)} {}

  void send_message(Side sender, std::string message);
  // `reason` is a constant.
  void reset_connection(std::string_view reason = "reset");
  // The other side learns of it only if it can be reached.
  void close_connection(Side side);
  // Resets the connection once its ends have been unable to hear each other for 1 s. Returns whether it is still open.
  bool check_keepalive(Duration elapsed);

 private:
  void schedule_delivery(Side sender, Duration delay);

  Network& network_;
  Plane plane_;
  std::array<End, 2> ends_;
  // By sender: each message with the time at which it was sent.
  std::array<std::deque<std::pair<TimePoint, std::string>>, 2> queues_;
  bool is_open_ = true;
  bool is_half_closed_ = false;
  Duration silence_{};
};

}  // namespace pomona::simulation
