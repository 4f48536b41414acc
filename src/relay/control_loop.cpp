#include "relay/control_loop.hpp"

#include "common/cpu_time.hpp"
#include "dataplane/load_meter.hpp"
#include "net/poll_loop.hpp"
#include "witness/journal_check.hpp"

namespace pomona::relay {
namespace {

control::Config complete_config(control::Config config, replication::JournalStorage& storage) {
  witness::check_journal(storage, config.virtual_endpoints);
  config.replication.journal_storage = &storage;
  config.replication.journal = replication::make_journal_config(config.virtual_endpoints);
  config.replication.read_wall_clock_offset = witness::read_wall_clock_offset;
  return config;
}

std::vector<Ipv4Address> list_relay_media_addresses(const std::vector<failover::VoterAddress>& voters) {
  std::vector<Ipv4Address> addresses;
  for (const failover::VoterAddress& voter : voters) {
    if (!is_witness(voter.id) && voter.media) addresses.push_back(voter.media->address);
  }
  return addresses;
}

}  // namespace

ControlLoop::ControlLoop(const RelayConfig& config, dataplane::Dataplane& dataplane, ControlOutputs outputs)
    : dataplane_(dataplane),
      journal_files_({config.state_directory, config.runtime_directory}, config.failover.group,
                     failover::to_voter_id(config.failover.self.relay), [this] { wake_thread(); }),
      journal_logger_(config.failover.group),
      iteration_(complete_config(config.control, journal_files_), dataplane, *this, std::move(outputs), Clock::now()),
      connections_(loop_, config, iteration_.get_links()),
      busy_poll_policy_(config.control_busy_poll_duration, [] { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }) {}

void ControlLoop::run(const std::stop_token& stop_token) {
  net::run_poll_loop(loop_, stop_token, [&] {
    const TimePoint next_time = iteration_.run_iteration();
    const replication::Journal& journal = *iteration_.get_controller().get_replica().get_journal();
    journal_logger_.log_changes(journal.get_status(), get_progress_time());
    update_packet_load(get_progress_time());
    return poll_for_input(next_time);
  });
}

void ControlLoop::submit_request(control::Request request, api::ResponseHandler handler) {
  iteration_.submit_request(std::move(request), std::move(handler));
}

void ControlLoop::post_assignment(failover::Assignment assignment) {
  loop_.post_task([this, assignment = std::move(assignment)] {
    iteration_.handle_assignment(assignment);
    if (voters_ == assignment.voters) return;
    voters_ = assignment.voters;
    connections_.set_voters(*voters_);
    dataplane_.set_peer_media_addresses(list_relay_media_addresses(*voters_));
  });
}

void ControlLoop::post_config(const RelayConfig& config) {
  loop_.post_task([this, config] {
    iteration_.get_controller().set_groups(config.control.group_prefixes, config.control.group_addresses);
    iteration_.get_controller().set_sbc_limits(config.control.sbc_limits);
    dataplane_.set_control_sources(config.dataplane.control_sources);
  });
}

TimePoint ControlLoop::poll_for_input(TimePoint next_time) {
  TimePoint now = Clock::now();
  const TimePoint end_time =
      busy_poll_policy_.compute_poll_end_time(iteration_.get_controller().get_last_log_index(), now);
  for (; now < std::min(end_time, next_time); now = Clock::now()) {
    if (loop_.run_ready_handlers(0s)) return now;
    std::this_thread::yield();
  }
  return next_time;
}

void ControlLoop::update_packet_load(TimePoint now) {
  if (now < next_load_time_) return;
  next_load_time_ = now + dataplane::kLoadWindow;
  control::Controller& controller = iteration_.get_controller();
  overload_logger_.log_changes(controller.get_packet_status(), now);
  const auto [share, is_confirmed] = dataplane_.measure_load();
  controller.record_packet_load(share, is_confirmed);
}

void ControlLoop::report_invalid_message(const std::string& reason) {
  if (error_log_throttle_.try_acquire()) spdlog::warn("event=invalid_message reason={:?}", reason);
}

}  // namespace pomona::relay
