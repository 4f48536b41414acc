#include "agent/adapter.hpp"

#include <spdlog/spdlog.h>

namespace pomona::agent {
namespace {

// Every session gets a tick at least this often.
constexpr std::size_t kSweepTickCount = 250;
// The relays tolerate a shorter stall.
constexpr Duration kMinLoggedStall = 20ms;

}  // namespace

Adapter::Adapter(const AdapterConfig& config, std::uint32_t capacity, const BackendFactory& make_backend,
                 KernelForwarder* kernel_forwarder, Handlers handlers)
    : handlers_(std::move(handlers)),
      prompts_(config.prompt_directory, disk_thread_),
      driver_(make_backend, config.local_address),
      health_check_(driver_, config.health_timeout, [this] { handle_restart(); }),
      pool_(driver_, capacity, config.max_prepared_call_count),
      context_{driver_, pool_, health_check_, prompts_, kernel_forwarder, config.max_slow_setup_count},
      reported_capacity_(capacity) {}

void Adapter::start_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  if (index >= sessions_.size()) sessions_.resize(index + 1);
  sessions_[index] = std::make_unique<Session>(context_, index);
  update_session(index, description, now);
}

void Adapter::update_session(engine::SessionIndex index, const engine::SessionDescription& description, TimePoint now) {
  sessions_[index]->set_description(description, now);
}

void Adapter::handle_packets(std::span<const engine::MediaPacket> packets, TimePoint now, engine::MediaOutput&) {
  for (const auto& [index, tunnel] : packets) sessions_[index]->handle_relay_packet(tunnel, now);
}

void Adapter::handle_group_state(const engine::GroupState& group, TimePoint now) {
  if (context_.kernel_forwarder != nullptr) context_.kernel_forwarder->set_group_state(group, now);
}

void Adapter::handle_tick(TimePoint now, engine::MediaOutput& output) {
  context_.output = &output;
  driver_.dispatch_events();
  update_health(now);
  tick_sessions(now);
  if (health_check_.is_alive()) pool_.handle_tick(now);
  const bool refuses_setups = is_logged_as_healthy_ && !driver_.get_setup_status(/*is_recorded=*/false);
  if (const std::uint32_t capacity = refuses_setups ? context_.load.held : pool_.get_usable_capacity();
      std::exchange(reported_capacity_, capacity) != capacity) {
    handlers_.handle_capacity_change(capacity);
  }
  if (now >= next_sample_time_ && is_healthy(now)) sample_load(now);
}

// The relays hear of it first, because closing the sockets of the prepared calls takes a while.
void Adapter::handle_restart() {
  handlers_.handle_restart();
  pool_.handle_restart();
}

void Adapter::update_health(TimePoint now) {
  bool has_output = driver_.take_output_flag();
  if (KernelForwarder* forwarder = context_.kernel_forwarder) {
    // After their deadline, the filters leave all packets to handle_packets.
    forwarder->renew_deadline(health_check_.is_input_blocked() ? TimePoint{} : now);
    has_output |= forwarder->take_output_flag();
  }
  health_check_.handle_tick(has_output, now);
  if (is_healthy(now)) last_healthy_time_ = now;
  if (const bool is_up = now < last_healthy_time_ + kMinLoggedStall;
      std::exchange(is_logged_as_healthy_, is_up) != is_up) {
    spdlog::log(is_up ? spdlog::level::info : spdlog::level::warn, "event=engine_health healthy={}", is_up);
  }
}

void Adapter::tick_sessions(TimePoint now) {
  for (std::size_t index = tick_count_++ % kSweepTickCount; index < sessions_.size(); index += kSweepTickCount) {
    context_.due_sessions.insert(index);
  }
  for (const engine::SessionIndex index : std::exchange(context_.due_sessions, {})) {
    if (sessions_[index]) sessions_[index]->handle_tick(now);
  }
}

void Adapter::sample_load(TimePoint now) {
  next_sample_time_ = now + 1s;
  handlers_.handle_load_sample(
      {context_.load.assigned, thread_meter_.measure_cores().value_or(0), health_check_.take_delay_flag()});
}

}  // namespace pomona::agent
