// A multi-threaded learning switch whose ports are segment ports (src/port).
#pragma once

#include <fstream>
#include <functional>
#include <thread>

#include "guard/epoch_store.hpp"
#include "lab/segment/segment_worker.hpp"

namespace pomona::lab {

struct SegmentConfig {
  // Port 0 selects a free port.
  Endpoint endpoint;
  SwitchConfig switch_config;
  // Where the guard keeps its epochs. Empty: in memory only.
  std::filesystem::path epoch_file;
  // Where attached queues are recorded, so that after a restart they all work at once instead of after their next
  // keepalive. Empty: in memory only.
  std::filesystem::path attachment_file;
  // Where impaired frames are recorded for the verdict. Empty: nowhere.
  std::filesystem::path record_file;
  std::uint64_t seed = 1;

  std::size_t thread_count = 1;
  // The first `relay_thread_count` threads receive from the relays. Other ports use the rest, if there are any.
  std::size_t relay_thread_count = 1;
  // The relative traffic of each port, for spreading queues over threads. If it is not empty, the ports that it does
  // not list share one additional thread, so that their traffic delays no other input.
  std::map<MacAddress, double> port_loads;
  // A busy thread starts one round of receiving and sending per interval, or per two if it sends to many queues. See
  // journal/segment-transport.md.
  Duration batch_interval = 400us;
  // Frames for a listed port wait until this long after the previous datagram, unless they arrive in a burst.
  std::map<MacAddress, Duration> min_send_intervals;
  std::size_t max_datagram_size = port::kDefaultDatagramSize;
  // Applies to the input and output queues. See kMaxTransitDelay.
  Duration max_transit_delay = kMaxTransitDelay;
  // Returns once every frame that a relay has transmitted is in the segment's input. Called before the first frame of
  // an epoch is delivered. Empty if the relays write to that input themselves.
  std::function<void()> flush_relay_links;
};

// Runs from construction, which throws std::system_error, until destruction. Its functions are thread-safe.
class Segment {
 public:
  explicit Segment(SegmentConfig config);

  Endpoint get_endpoint() const { return listener_.get_local_endpoint(); }
  void set_link_rules(const std::vector<LinkRule>& rules) { switch_.set_link_rules(rules); }
  // A queue that attaches again from a new endpoint counts again.
  std::size_t get_attached_queue_count() const { return attached_queue_count_; }
  SegmentCounters get_counters();

 private:
  void run_worker(SegmentWorker& worker, const std::stop_token& stop);
  void run_listener(const std::stop_token& stop);
  std::vector<std::unique_lock<SegmentWorker>> lock_workers(std::size_t worker_count);
  void resolve_backlogs();
  void restore_attachments();
  void accept_datagrams(port::DatagramReceiver& receiver);
  Attachment* attach_queue(const port::DatagramHeader& header, Endpoint remote,
                           const std::optional<port::SharedFileAddress>& link_address);
  std::size_t assign_worker(const port::DatagramHeader& header, bool is_relay);
  std::unique_ptr<Attachment> create_attachment(PortIndex port, port::DatagramHeader header);

  const SegmentConfig config_;
  // Receives the datagrams of queues that have no Attachment yet.
  port::DatagramSocket listener_{port::kDefaultReceiveBufferSize};
  Switch switch_;
  RecordStore records_{config_.record_file};
  std::optional<guard::EpochWriter> epoch_writer_;
  AttachmentTable attachments_;
  std::ofstream attachment_log_;
  std::vector<Attachment*> relay_attachments_;
  // Freeing their memory takes milliseconds, so it waits until the workers are unlocked.
  std::vector<std::unique_ptr<port::SharedLink>> replaced_links_;
  std::deque<SegmentWorker> workers_;
  std::vector<double> worker_loads_;
  std::atomic<std::size_t> attached_queue_count_ = 0;
  std::atomic<std::uint64_t> rejected_datagram_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace pomona::lab
