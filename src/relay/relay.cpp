#include "relay/relay.hpp"

#include <future>

#include "common/thread_priority.hpp"
#include "relay/metrics.hpp"
#include "relay/status_report.hpp"

namespace pomona::relay {
namespace {

std::jthread start_thread(std::string name, std::optional<Priority> priority,
                          std::function<void(const std::stop_token&)> body) {
  return std::jthread([name = std::move(name), priority, body = std::move(body)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name.c_str());
    if (priority && !set_thread_priority(*priority)) spdlog::info("event=priority_not_permitted thread={}", name);
    body(stop_token);
  });
}

void pin_worker(std::jthread& thread, std::uint16_t cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  if (pthread_setaffinity_np(thread.native_handle(), sizeof(cpus), &cpus) != 0) {
    throw std::runtime_error(fmt::format("media.worker_cpus: CPU {} is not available to this process", cpu));
  }
}

api::Role get_api_role(const failover::Status& status) {
  if (status.role == failover::Role::active) return api::Role::active;
  if (status.is_waiting_for_voters) return api::Role::table_lost;
  return status.role == failover::Role::standby ? api::Role::standby : api::Role::joining;
}

// Returns why the vote, the journal or its disk copy cannot be written, or an empty string.
std::string describe_disk_error(const failover::Status& failover, const ControlStatus& control) {
  if (!failover.disk_error.empty()) return failover.disk_error;
  return control.journal.write_error.empty() ? control.sync_error : control.journal.write_error;
}

}  // namespace

Relay::Relay(RelayConfig config)
    : config_(std::move(config)),
      port_(get_value_or_throw(port::open_port(config_.port))),
      dataplane_(config_.dataplane, *port_, Clock::now, [this] { control_.wake_thread(); }),
      records_(config_.records, {config_.failover.group, format_relay_name(config_.failover.self.relay)},
               config_.dataplane.endpoint_space,
               {.take_final_statistics = std::bind_front(&dataplane::Dataplane::take_final_statistics, &dataplane_),
                .publish_event = std::bind_front(&api::Server::publish_event, &api_server_)}),
      control_(config_, dataplane_,
               {.report_progress = std::bind_front(&HeartbeatLoop::post_progress, &heartbeat_),
                .report_higher_epoch = std::bind_front(&HeartbeatLoop::post_epoch_hint, &heartbeat_),
                .report_event = std::bind_front(&api::Server::publish_event, &api_server_),
                .deliver_datagram = std::bind_front(&ng::Service::receive_datagram, &ng_service_),
                .report_call_end = std::bind_front(&records::Service::add_call, &records_)}),
      heartbeat_(config_, port_->get_mac_address(), dataplane_,
                 {.post_assignment =
                      [this](const failover::Assignment& assignment) {
                        control_.post_assignment(assignment);
                        interface_thread_.handle_assignment(assignment);
                      },
                  .get_progress_time = std::bind_front(&ControlLoop::get_progress_time, &control_)}),
      ng_service_(*this, std::bind_front(&ControlLoop::post_datagram, &control_)),
      api_server_(config_.api, *this) {
  certificate_expiry_time_s_ = api_server_.get_certificate_expiry_time_s();
  start_threads();
  spdlog::info("event=started version={} group={} relay={} incarnation={:016x} api_url={}", POMONA_VERSION,
               to_underlying(config_.failover.group), to_underlying(config_.failover.self.relay),
               to_underlying(config_.failover.self.incarnation), config_.api.relays.front().api_url);
}

void Relay::start_threads() {
  for (std::size_t index = 0; index < dataplane_.get_worker_count(); ++index) {
    threads_.push_back(start_thread(fmt::format("worker-{}", index), Priority::high,
                                    std::bind_front(&dataplane::Dataplane::run_worker, &dataplane_, index)));
    if (!config_.worker_cpus.empty()) pin_worker(threads_.back(), config_.worker_cpus[index]);
  }
  threads_.push_back(start_thread("control", Priority::high, std::bind_front(&ControlLoop::run, &control_)));
  threads_.push_back(start_thread("heartbeat", Priority::real_time, std::bind_front(&HeartbeatLoop::run, &heartbeat_)));
  threads_.push_back(
      start_thread("renewal", Priority::real_time, std::bind_front(&HeartbeatLoop::run_renewals, &heartbeat_)));
  threads_.push_back(
      start_thread("records", std::nullopt, std::bind_front(&records::Service::run_assembler, &records_)));
  threads_.push_back(
      start_thread("record-store", std::nullopt, std::bind_front(&records::Service::run_store, &records_)));
}

Result<> Relay::reload_config(const RelayConfig& config) {
  if (Result<> result = check_reloadable(config_, config); !result) return result;
  try {
    api_server_.update_config(config.api);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  certificate_expiry_time_s_ = api_server_.get_certificate_expiry_time_s();
  spdlog::set_level(config.log_level);
  config_.control.secret.rotate_to(config.control.secret);
  config_.control.group_prefixes = config.control.group_prefixes;
  control_.post_config(config);
  heartbeat_.post_config(config);
  return {};
}

bool Relay::leave_group(ExitCondition condition, Duration timeout) {
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> future = promise->get_future();
  heartbeat_.leave_group(condition, [promise] { promise->set_value(); });
  return future.wait_for(timeout) == std::future_status::ready;
}

bool Relay::check_restart_due() {
  interface_monitor_.log_second_mac_state(dataplane_.get_second_mac_state());
  interface_monitor_.log_announced_mac(dataplane_.announces_own_mac());
  return interface_monitor_.check_restart_due(*port_, heartbeat_.get_status(), Clock::now());
}

bool Relay::check_outage_timeout() {
  return interface_monitor_.check_outage_timeout(heartbeat_.get_status(), Clock::now());
}

TimePoint Relay::get_progress_time() const {
  return std::min({dataplane_.get_progress_time(), control_.get_progress_time(), heartbeat_.get_progress_time()});
}

void Relay::submit_request(control::Request request, api::ResponseHandler handler) {
  control_.submit_request(std::move(request), std::move(handler));
}

ControlStatus Relay::get_control_status(const failover::Status& failover) const {
  ControlStatus status = control_.get_status();
  status.controller.is_serving &= may_serve(failover, Clock::now() - heartbeat_.get_lease_time()) &&
                                  !has_media_outage(failover, status.controller) && !dataplane_.is_cut_off_by_gateway();
  return status;
}

api::RelayStatus Relay::get_status() {
  const failover::Status failover = heartbeat_.get_status();
  const failover::View view = failover.view.value_or(failover::View{});
  const ControlStatus control = get_control_status(failover);
  api::RelayStatus status{.name = format_relay_name(config_.failover.self.relay),
                          .group = config_.failover.group,
                          .role = get_api_role(failover),
                          .epoch = view.epoch,
                          .feature_level = view.feature_level,
                          .active = failover.view ? format_relay_name(view.active.relay) : "",
                          .disk_error = describe_disk_error(failover, control),
                          .control = control.controller,
                          .quorum = failover.quorum};
  for (const failover::Member& standby : view.standbys) {
    status.standbys.push_back(format_relay_name(standby.relay));
    if (!is_standby_healthy(failover, config_.failover.self, standby)) {
      status.unhealthy_standbys.push_back(status.standbys.back());
    }
  }
  if (failover.role == failover::Role::joining) status.joining.push_back(status.name);
  for (const failover::PeerStatus& peer : failover.peers) {
    if (peer.is_reachable && peer.member != view.active && !view.has_standby(peer.member)) {
      status.joining.push_back(format_relay_name(peer.member.relay));
    }
  }
  return status;
}

std::string Relay::collect_metrics() {
  failover::Status failover = heartbeat_.get_status();
  ControlStatus control = get_control_status(failover);
  failover.disk_error = describe_disk_error(failover, control);
  return format_metrics({config_.failover.group, failover, std::move(control.controller), control.requests,
                         dataplane_.get_counters(), port_->get_counters(), ng_service_.get_counters(), control.journal,
                         records_.get_counters(), config_.failover.self, certificate_expiry_time_s_});
}

void Relay::find_records(std::string call_id, api::ResponseHandler handler) {
  records_.add_lookup({std::move(call_id), std::move(handler)});
}

void Relay::request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler) {
  heartbeat_.request_switchover(successor, std::move(handler));
}

void Relay::recover_group(api::ResponseHandler handler) { heartbeat_.recover_group(std::move(handler)); }

}  // namespace pomona::relay
