#include "engine/runtime.hpp"

#include "common/random.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::engine {
namespace {

Config bind_application(Config config, const Application& application) {
  config.can_refuse = std::bind_front(&Application::can_refuse, &application);
  config.compute_work = std::bind_front(&Application::compute_work, &application);
  return config;
}

std::vector<Shard> make_shard_list(Shard shard) {
  std::vector<Shard> shards;
  shards.push_back(std::move(shard));
  return shards;
}

}  // namespace

Runtime::Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options, std::vector<Shard> shards)
    : control_plane_(bind_application(config, shards.at(0).application), generate_random_integer()),
      shard_set_(shards.size()),
      router_(shards.size()),
      links_(control_plane_, config.media_address, options.secret, *this),
      connections_(loop, {.secret = options.secret, .purpose = kEngineTransportPurpose},
                   {.handle_open = [this](auto connection, auto dialer) { handle_open(connection, *dialer); },
                    .handle_message =
                        [this](net::ConnectionId id, Bytes frame) {
                          links_.handle_frame(id, to_string_view(frame), Clock::now());
                          poll_links();
                        },
                    .handle_close =
                        [this](net::ConnectionId id, std::string_view reason) {
                          links_.handle_close(id, reason, Clock::now());
                          poll_links();
                        }}),
      timer_(loop, [this] { handle_tick(); }),
      link_timer_(loop, [this] {
        link_poll_time_ = TimePoint::max();
        poll_links();
      }) {
  for (std::size_t index = 0; index < shards.size(); ++index) {
    for (const auto& transport : shards[index].transports) shard_set_.add_transport(index, *transport);
    MediaThread& thread = media_threads_.emplace_back(config, options, std::move(shards[index]));
    if (shards.size() > 1) thread.plane.join_shards(shard_set_, index);
  }
  timer_.schedule_every(ControlPlane::kTickInterval);
  handle_tick();
  threads_.reserve(shards.size());
  for (std::size_t index = 0; index < shards.size(); ++index) {
    threads_.emplace_back([=, this, &loop, runs_loop = options.runs_loop_on_media_thread](
                              const std::stop_token& token) { run_media_thread(token, index, loop, runs_loop); });
  }
}

Runtime::Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options,
                 std::vector<std::unique_ptr<Transport>> transports, Application& application)
    : Runtime(loop, config, options, make_shard_list({std::move(transports), application})) {}

void Runtime::run_media_thread(const std::stop_token& stop_token, std::size_t index, net::EventLoop& loop,
                               bool runs_loop) {
  media_threads_[index].loop.run_ticks(
      stop_token,
      [&] {
        if (index != 0) return;
        signal_datagrams(loop);
        if (runs_loop) loop.run_ready_handlers(0s);
      },
      [&](std::vector<SessionResult> results) {
        loop.post_task(std::bind_front(&Runtime::handle_results, this, std::move(results)));
      });
}

void Runtime::submit_commands(std::vector<MediaCommand>& commands) {
  if (media_threads_.size() == 1) return media_threads_.front().loop.submit_commands(commands);
  for (const MediaCommand& command : commands) {
    router_.route_command(command, [this](std::size_t index, MediaCommand routed_command) {
      media_threads_[index].commands.push_back(std::move(routed_command));
    });
  }
  commands.clear();
  for (MediaThread& thread : media_threads_) {
    if (!thread.commands.empty()) thread.loop.submit_commands(thread.commands);
  }
}

std::size_t Runtime::get_queued_command_count() {
  std::size_t count = 0;
  for (MediaThread& thread : media_threads_) count = std::max(count, thread.loop.get_queued_command_count());
  return count;
}

void Runtime::set_groups(GroupTable groups) {
  if (is_leaving_) return;
  control_plane_.set_groups(std::move(groups), Clock::now(), links_.get_effects());
  poll_links();
}

void Runtime::renew_incarnation() {
  control_plane_.renew_incarnation(Clock::now(), links_.get_effects());
  poll_links();
}

void Runtime::limit_capacity(std::uint32_t capacity) {
  control_plane_.limit_capacity(capacity, links_.get_effects());
  poll_links();
}

void Runtime::handle_results(const std::vector<SessionResult>& results) {
  for (const SessionResult& result : results) control_plane_.handle_session_result(result, links_.get_effects());
  poll_links();
}

void Runtime::leave_pool(std::function<void()> handle_left) {
  handle_left_ = std::move(handle_left);
  set_groups({});
  is_leaving_ = true;
}

void Runtime::handle_open(net::ConnectionId id, net::DialerId dialer) {
  const auto entry = std::ranges::find(dialers_, dialer, [](const auto& pair) { return pair.second; });
  if (entry == dialers_.end()) return;
  links_.handle_open(id, entry->first);
  poll_links();
}

void Runtime::handle_tick() {
  control_plane_.handle_tick(Clock::now(), links_.get_effects());
  poll_links();
}

void Runtime::signal_datagrams(net::EventLoop& loop) {
  auto& datagrams = get_link_mailbox().incoming;
  if (datagrams.write_available() == LinkMailbox::kCapacity || has_datagram_task_.exchange(true)) return;
  loop.post_task([this, &datagrams] {
    has_datagram_task_ = false;
    datagrams.consume_all([this](const LinkDatagram& datagram) { links_.handle_datagram(datagram, Clock::now()); });
    poll_links();
  });
}

void Runtime::poll_links() {
  // Moving the timer costs a system call, so it only ever moves to an earlier time.
  if (const TimePoint time = links_.poll(Clock::now()); time < link_poll_time_) {
    link_poll_time_ = time;
    link_timer_.schedule_at(time);
  }
  if (handle_left_ && control_plane_.get_group_count() == 0) std::exchange(handle_left_, nullptr)();
}

void Runtime::start_dialing(RelayAddress relay) {
  const auto [entry, is_new] = dialers_.try_emplace(relay, net::DialerId{++dialer_count_});
  if (is_new) connections_.add_dialer(entry->second, relay.endpoint);
}

void Runtime::stop_dialing(RelayAddress relay) {
  if (const auto entry = dialers_.extract(relay)) connections_.remove_dialer(entry.mapped());
}

}  // namespace pomona::engine
