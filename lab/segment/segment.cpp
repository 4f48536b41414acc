#include "lab/segment/segment.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pomona::lab {
namespace {

// Bounds the time for which a sender that never pauses can keep the workers locked.
constexpr int kMaxDrainBatchCount = 2048;
// Each round sends one partial datagram per output, for about 6 us each, so rounds with many outputs are less frequent.
constexpr Duration kIntervalPerOutput = 40us;
constexpr Duration kDropLogInterval = 1s;

std::string format_drops(const SegmentCounters& counters) {
  std::string text;
  for (std::size_t index = 0; index < counters.values.size(); ++index) {
    const auto counter = static_cast<SegmentCounter>(index);
    if (counter == SegmentCounter::delivered_frames || counters.values[index] == 0) continue;
    text += fmt::format(" {}={}", boost::describe::enum_to_string(counter, ""), counters.values[index]);
  }
  return text;
}

}  // namespace

Segment::Segment(SegmentConfig config)
    : config_(std::move(config)),
      switch_(config_.switch_config,
              config_.epoch_file.empty() ? guard::EpochTable{} : guard::load_epochs(config_.epoch_file)),
      worker_loads_(config_.thread_count) {
  check_invariant(config_.relay_thread_count >= 1 && config_.relay_thread_count <= config_.thread_count,
                  "relay_thread_count is 1 to thread_count");
  // In this order, binding fails if another segment has the endpoint.
  listener_.bind_to(config_.endpoint);
  listener_.enable_port_reuse();
  listener_.enable_timestamps();
  if (!config_.epoch_file.empty()) {
    epoch_writer_.emplace(config_.epoch_file, [this] { return switch_.get_guard().get_epochs(); });
  }
  const std::size_t worker_count = config_.thread_count + (config_.port_loads.empty() ? 0 : 1);
  for (std::size_t index = 0; index < worker_count; ++index) {
    workers_.emplace_back(switch_, attachments_, config_.max_datagram_size, config_.seed * config_.thread_count + index,
                          records_, config_.max_transit_delay);
  }
  restore_attachments();
  for (SegmentWorker& worker : workers_) {
    threads_.emplace_back([this, &worker](const std::stop_token& stop) { run_worker(worker, stop); });
  }
  threads_.emplace_back([this](const std::stop_token& stop) { run_listener(stop); });
  spdlog::info("event=segment_started endpoint={} threads={} receive_buffer_bytes={}", to_string(get_endpoint()),
               config_.thread_count, listener_.get_receive_buffer_size());
}

SegmentCounters Segment::get_counters() {
  SegmentCounters counters;
  for (SegmentWorker& worker : workers_) {
    const std::scoped_lock lock(worker);
    counters += worker.get_forwarder().get_counters();
  }
  std::vector<const port::DatagramSocket*> sockets = {&listener_};
  port::PortCounters port_counters;
  for (const std::scoped_lock lock(workers_.back()); const auto& attachment : attachments_) {
    if (!attachment) continue;
    sockets.push_back(attachment->socket.get());
    if (attachment->link) port_counters += attachment->link->get_counters();
  }
  for (const port::DatagramSocket* socket : sockets) port_counters += socket->get_counters();
  counters[SegmentCounter::rejected_datagrams] += rejected_datagram_count_;
  counters[SegmentCounter::receive_overflow_datagrams] = port_counters.receive_drop_count;
  counters[SegmentCounter::unsent_datagrams] = port_counters.transmit_drop_count;
  return counters;
}

void Segment::run_worker(SegmentWorker& worker, const std::stop_token& stop) {
  const std::stop_callback wake_on_stop(stop, [&] { worker.wake(); });
  pthread_setname_np(pthread_self(), "segment-media");
  const Duration max_interval = 2 * config_.batch_interval;
  TimePoint previous_start_time;
  while (!stop.stop_requested()) {
    std::unique_lock lock(worker);
    const TimePoint start_time = Clock::now();
    worker.get_forwarder().advance_time(start_time);
    const bool has_backlog = worker.forward_inputs(start_time + max_interval);
    const Duration interval = std::clamp<Duration>(kIntervalPerOutput * worker.flush_due_output(start_time),
                                                   config_.batch_interval, max_interval);
    const TimePoint deadline = worker.get_deadline();
    lock.unlock();

    if (has_backlog) {
      const auto locks = lock_workers(config_.relay_thread_count);
      resolve_backlogs();
    }
    // Datagrams accumulate during the sleep, and their senders do not pay for waking this thread.
    const bool is_busy = start_time - std::exchange(previous_start_time, start_time) < 2 * interval;
    if (is_busy) std::this_thread::sleep_until(start_time + interval);
    worker.wait_for_input(deadline);
  }
}

std::vector<std::unique_lock<SegmentWorker>> Segment::lock_workers(std::size_t worker_count) {
  std::vector<std::unique_lock<SegmentWorker>> locks;
  for (std::size_t index = 0; index < worker_count; ++index) {
    SegmentWorker& worker = workers_[index];
    locks.emplace_back(worker);
    worker.get_forwarder().advance_time(Clock::now());
    worker.flush_output();
    // The caller may add delayed frames, so the worker must read its deadline again.
    worker.wake();
  }
  return locks;
}

// Changes the epoch in the order that a switch with a single input queue would give: first the previous epoch's frames
// that have arrived, then the announcement, then the new epoch's frames. The caller has locked the relays' workers.
void Segment::resolve_backlogs() {
  // Several workers meet a new epoch at once. If each drained all inputs in turn, one thread would carry all the load.
  if (std::ranges::all_of(relay_attachments_, [](const Attachment* input) { return input->backlog.empty(); })) return;
  if (config_.flush_relay_links) config_.flush_relay_links();
  // A previous active that passes frames on never lets its input become empty, so later arrivals wait.
  const TimePoint start_time = Clock::now();
  for (Attachment* input : relay_attachments_) {
    SegmentWorker& worker = workers_[input->worker_index];
    for (int batch_count = 0; batch_count < kMaxDrainBatchCount && worker.forward_batch(*input); ++batch_count) {
      if (input->last_arrival_time > start_time) break;
    }
    input->drain_time = start_time;
    worker.flush_output();
  }
  for (const bool is_announcement_pass : {true, false}) {
    for (Attachment* input : relay_attachments_) {
      if (input->backlog.empty()) continue;
      MutableBytes body = input->backlog.front().body;
      const guard::Verdict verdict = switch_.get_guard().classify_frame(port::take_frame(body));
      if (is_announcement_pass && verdict != guard::Verdict::announcement) continue;
      workers_[input->worker_index].forward_backlog(*input);
      workers_[input->worker_index].flush_output();
    }
  }
  if (epoch_writer_) epoch_writer_->request_save();
}

void Segment::run_listener(const std::stop_token& stop) {
  port::Waiter waiter;
  const std::stop_callback wake_on_stop(stop, [&] { waiter.wake(); });
  port::DatagramReceiver receiver;
  std::string logged_drops;
  TimePoint log_time = Clock::now() + kDropLogInterval;
  while (!stop.stop_requested()) {
    waiter.wait_until_readable(listener_.get_descriptor(), log_time - Clock::now());
    accept_datagrams(receiver);
    replaced_links_.clear();
    attachment_log_.flush();
    if (Clock::now() < log_time) continue;
    log_time = Clock::now() + kDropLogInterval;
    const std::string drops = format_drops(get_counters());
    if (std::exchange(logged_drops, drops) != drops) spdlog::info("event=segment_drops{}", drops);
  }
}

// The workers stay locked until the listener is empty, so that a queue's first datagrams precede those in its socket.
// Between bind and connect, that socket gets the datagrams of all unknown queues, so it is read here too.
void Segment::accept_datagrams(port::DatagramReceiver& receiver) {
  auto datagrams = receiver.receive_datagrams(listener_);
  if (datagrams.empty()) return;
  const auto locks = lock_workers(workers_.size());
  std::vector<const Attachment*> new_inputs;
  for (int batch_count = 1; !datagrams.empty(); ++batch_count) {
    for (const auto& [source, bytes, arrival_time] : datagrams) {
      const auto header = port::parse_datagram_header(bytes);
      const auto link_address = port::parse_shared_file_address(bytes);
      const std::size_t previous_count = attached_queue_count_;
      Attachment* input = header ? attach_queue(*header, source, link_address) : nullptr;
      if (input != nullptr && attached_queue_count_ != previous_count) new_inputs.push_back(input);
      if (input == nullptr) {
        ++rejected_datagram_count_;
      } else if (!link_address && bytes.size() > port::kDatagramHeaderSize) {
        input->backlog.push_back(
            {{bytes.begin() + port::kDatagramHeaderSize, bytes.end()}, arrival_time, port::read_lease_deadline(bytes)});
      }
    }
    if (batch_count == kMaxDrainBatchCount) break;
    datagrams = receiver.receive_datagrams(listener_);
    while (datagrams.empty() && !new_inputs.empty()) {
      datagrams = receiver.receive_datagrams(*new_inputs.back()->socket);
      // Once it has a datagram of its own queue, it is connected. That queue may never pause.
      if (datagrams.empty() || datagrams.back().source == new_inputs.back()->remote) new_inputs.pop_back();
    }
  }
  resolve_backlogs();
  for (const auto& input : attachments_) {
    if (input) workers_[input->worker_index].forward_backlog(*input);
  }
  for (SegmentWorker& worker : workers_) worker.flush_output();
}

void Segment::restore_attachments() {
  std::ifstream file(config_.attachment_file);
  for (std::string line; std::getline(file, line);) {
    std::string local_text, remote_text, mac_text;
    unsigned queue_index = 0, queue_count = 0;
    port::SharedFileAddress address;
    const bool has_link =
        static_cast<bool>(std::istringstream(line) >> local_text >> remote_text >> mac_text >> queue_index >>
                          queue_count >> address.process_id >> address.descriptor >> address.token);
    const auto remote = parse_endpoint(remote_text);
    const auto mac_address = port::parse_mac_address(mac_text);
    if (local_text != to_string(get_endpoint()) || !remote || !mac_address || queue_index >= queue_count ||
        queue_count > port::kMaxQueueCount) {
      continue;
    }
    attach_queue({{*mac_address, static_cast<std::uint8_t>(queue_index)}, static_cast<std::uint8_t>(queue_count)},
                 *remote, has_link ? std::optional(address) : std::nullopt);
  }
  attachment_log_.open(config_.attachment_file, std::ios::app);
}

Attachment* Segment::attach_queue(const port::DatagramHeader& header, Endpoint remote,
                                  const std::optional<port::SharedFileAddress>& link_address) {
  const std::optional<PortIndex> port = switch_.attach_port(header.queue.mac_address, header.queue_count);
  if (!port) return nullptr;
  const std::size_t index = get_attachment_index(*port, header.queue.index);
  attachments_.resize(std::max(attachments_.size(), index + 1));
  std::unique_ptr<Attachment>& attachment = attachments_[index];
  if (attachment && attachment->remote == remote && attachment->get_link_address() == link_address) {
    return attachment.get();
  }
  try {
    auto link = link_address ? std::make_unique<port::SharedLink>(*link_address) : nullptr;
    if (!attachment) attachment = create_attachment(*port, header);
    attachment->socket->connect_to(remote);
    replaced_links_.push_back(std::exchange(attachment->link, std::move(link)));
  } catch (const std::runtime_error& error) {
    spdlog::error("event=queue_not_attached port={:?} error={:?}", header.port_name, std::string_view(error.what()));
    return nullptr;
  }
  attachment->remote = remote;
  for (SegmentWorker& worker : workers_) worker.reset_output(index);
  ++attached_queue_count_;
  const std::string link_text =
      link_address ? fmt::format(" {} {} {}", link_address->process_id, link_address->descriptor, link_address->token)
                   : "";
  attachment_log_ << fmt::format("{} {} {} {} {}{}\n", to_string(get_endpoint()), to_string(remote),
                                 pomona::to_string(header.queue.mac_address), header.queue.index, header.queue_count,
                                 link_text);
  spdlog::info("event=queue_attached port={:?} mac={} queue={} remote={} thread={}", header.port_name,
               pomona::to_string(header.queue.mac_address), header.queue.index, to_string(remote),
               attachment->worker_index);
  return attachment.get();
}

std::size_t Segment::assign_worker(const port::DatagramHeader& header, bool is_relay) {
  // Only one relay is active, so equal queue indexes can share a thread.
  if (is_relay) return header.queue.index % config_.relay_thread_count;
  const auto port_load = config_.port_loads.find(header.queue.mac_address);
  const bool is_listed = port_load != config_.port_loads.end();
  if (!is_listed && !config_.port_loads.empty()) return config_.thread_count;
  const auto least_load =
      std::min_element(worker_loads_.begin() + config_.relay_thread_count % config_.thread_count, worker_loads_.end());
  *least_load += (is_listed ? port_load->second : 1) / header.queue_count;
  return least_load - worker_loads_.begin();
}

std::unique_ptr<Attachment> Segment::create_attachment(PortIndex port, port::DatagramHeader header) {
  header.port_name = {};
  auto attachment = std::make_unique<Attachment>(Attachment{.port = port, .header = header});
  attachment->socket = std::make_unique<port::DatagramSocket>(port::kDefaultReceiveBufferSize);
  attachment->socket->enable_port_reuse();
  attachment->socket->enable_timestamps();
  if (const auto entry = config_.min_send_intervals.find(header.queue.mac_address);
      entry != config_.min_send_intervals.end()) {
    attachment->min_send_interval = entry->second;
  }

  const bool is_relay = switch_.get_topology()->ports[port].is_relay;
  attachment->worker_index = assign_worker(header, is_relay);
  attachment->socket->bind_to(get_endpoint());
  workers_[attachment->worker_index].add_input(*attachment);
  if (is_relay) relay_attachments_.push_back(attachment.get());
  return attachment;
}

}  // namespace pomona::lab
