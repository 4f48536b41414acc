// What the HTTP and ng front ends need from the relay. Every method may be called from any thread and must not block.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/feature_level.hpp"
#include "control/requests.hpp"
#include "control/status.hpp"
#include "failover/status.hpp"

namespace pomona::api {

// Called exactly once, on any thread, possibly before the submitting call returns. It only enqueues the response.
using ResponseHandler = std::function<void(control::Response)>;

class CallBackend {
 public:
  virtual ~CallBackend() = default;

  // Requests submitted by one thread reach the control state machine in the order submitted.
  virtual void submit_request(control::Request request, ResponseHandler handler) = 0;
};

enum class Role : std::uint8_t {
  // Not listed in the view: starting or catching up.
  joining,
  standby,
  active,
  // Too few voters answer to elect an active; see Backend::recover_group.
  table_lost,
};

struct TimedEvent {
  std::chrono::system_clock::time_point time;
  control::Event event;
};

struct RelayStatus {
  std::string name;
  GroupId group{};
  Role role = Role::joining;
  Epoch epoch{};
  FeatureLevel feature_level{};
  // Relay names. `active` is empty if unknown; `standbys` is in the order of the view.
  std::string active;
  std::vector<std::string> standbys;
  std::vector<std::string> joining;
  // Why this relay cannot store its vote or its journal; otherwise empty.
  std::string disk_error;
  control::Status control;
  failover::QuorumStatus quorum;
  // Those of `standbys` that could not forward media now.
  std::vector<std::string> unhealthy_standbys;
};

class Backend : public CallBackend {
 public:
  // Returns a recent copy; it must not wait for the control thread.
  virtual RelayStatus get_status() = 0;
  // Returns the Prometheus text exposition format.
  virtual std::string collect_metrics() = 0;
  // Searches this relay's records of ended calls. Outcomes: ok, with the JSON object {"records": [...]} as the
  // message; not_found; or overloaded.
  virtual void find_records(std::string call_id, ResponseHandler handler) = 0;

  // Hands the active role to `successor`, or to the first standby. Outcomes: ok once that relay is the
  // active, not_active, no_standby, or invalid if `successor` is not a listed standby.
  virtual void request_switchover(std::optional<RelayId> successor, ResponseHandler handler) = 0;
  // Lets the group continue without its silent voters. Outcomes: ok, or conflict unless the role is table_lost.
  virtual void recover_group(ResponseHandler handler) = 0;
};

}  // namespace pomona::api
