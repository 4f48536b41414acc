#pragma once

#include <deque>
#include <map>

#include "control/config.hpp"
#include "control/endpoints/path_checks.hpp"
#include "control/endpoints/path_delays.hpp"
#include "control/table/transaction.hpp"
#include "rules/endpoint_map.hpp"

namespace pomona::control {

// Holds committed responses until they are safe to send: none may overtake a packet that was sent under an older rule,
// by this relay or by the previous active.
//
// A drain lasts for the drain interval. An endpoint whose path is slow or unchecked by then goes on to a second queue,
// with the responses that concern it, so that it delays no others.
class ResponseQueue {
 public:
  ResponseQueue(const Config& config, Effects& effects) : config_(config), effects_(effects) {}

  // `remote` is draining from now until the drain of the transaction that released it ends.
  void mark_draining(Endpoint remote) { drain_counts_.set_value(remote, drain_counts_.get_value(remote) + 1); }
  bool is_draining(Endpoint remote) const { return drain_counts_.get_value(remote) > 0; }
  void prefetch_endpoint(Endpoint remote) const { drain_counts_.prefetch_value(remote); }

  // Starts a drain after the data plane commands that have been sent.
  void add_drain(std::vector<Endpoint> endpoints, std::vector<PendingResponse> responses);
  // Like add_drain, without endpoints or responses. Returns the argument of the next two.
  std::uint64_t add_empty_drain();
  bool has_drain_interval_ended(std::uint64_t number) const { return ended_interval_count_ >= number; }
  // Returns whether the endpoints of all drains up to `number` have drained, the slow ones too.
  bool is_drain_finished(std::uint64_t number) const {
    return has_drain_interval_ended(number) && (slow_drains_.empty() || slow_drains_.front().number > number);
  }
  // Sends a response that waits for no drain, unless responses are held.
  void add_response(PendingResponse pending);
  // Waits for nothing but the statistics, if `pending` includes them.
  void send_response(PendingResponse pending);
  // Returns the sequence number of a new data plane barrier.
  std::uint64_t send_barrier(bool is_urgent);
  std::uint64_t get_next_barrier() const { return last_barrier_ + 1; }
  // Sends one barrier for all the transactions that need one, because each barrier wakes every worker.
  void send_due_barrier();
  void handle_barrier(std::uint64_t sequence_number, TimePoint now);
  bool is_barrier_reached(std::uint64_t sequence_number) const { return sequence_number <= reached_barrier_; }
  void record_path_delay(const dataplane::NextHopDelay& report, TimePoint now) {
    path_delays_.record_sample(report, now);
  }
  void handle_path_check(const dataplane::PathChecked& report) { path_checks_.handle_report(report); }
  void handle_statistics(const dataplane::LegStatisticsReply& reply);
  void send_drained_responses(TimePoint now);

  // Holds everything, because the previous active may not be fenced yet.
  void hold_responses() { is_holding_ = true; }
  bool is_holding() const { return is_holding_; }
  // Ends the hold. Running drain intervals restart, as the previous active may have transmitted until now.
  void resume_responses(TimePoint now);
  // Answers the held responses that wait for no drain with `response` instead. The hold goes on.
  void refuse_held_responses(const Response& response);
  // Ends the hold, and answers all that it held with `response` instead.
  void replace_held_responses(const Response& response);

  // Returns the last time at which a response was waiting for a fence or a stalled thread.
  TimePoint get_last_delay_time(TimePoint now) const;
  std::size_t get_held_count() const { return held_responses_.size() + draining_response_count_; }

 private:
  struct Drain {
    std::uint64_t number = 0;
    std::uint64_t barrier = 0;
    // Since then, no relay has sent to `endpoints` under an earlier rule.
    TimePoint start_time;
    std::uint64_t path_check = 0;
    // At most one poll before the drain was added.
    TimePoint creation_time;
    std::vector<Endpoint> endpoints;
    std::vector<PendingResponse> responses;
  };

  void push_drain(std::vector<Endpoint> endpoints, std::vector<PendingResponse> responses);
  void start_drain_interval(Drain& drain, TimePoint now);
  // Ends the drain of the endpoints that no packet can still reach, and removes them from `drain`.
  void release_endpoints(Drain& drain, TimePoint now);
  void end_drain_interval(Drain drain, TimePoint now);
  void send_drained_response(PendingResponse pending);

  const Config& config_;
  Effects& effects_;
  PathDelays path_delays_;
  PathChecks path_checks_{effects_};
  bool is_holding_ = false;
  TimePoint last_poll_time_;
  TimePoint last_delay_time_ = TimePoint::min();
  std::vector<PendingResponse> held_responses_;
  std::uint64_t last_barrier_ = 0;
  std::uint64_t reached_barrier_ = 0;
  std::deque<Drain> drains_;
  // Number of drains at the front whose barrier has been reached.
  std::size_t started_drain_count_ = 0;
  std::uint64_t ended_interval_count_ = 0;
  // What remains of the drains whose interval has ended.
  std::deque<Drain> slow_drains_;
  std::size_t draining_response_count_ = 0;
  rules::EndpointMap<std::uint32_t, 0, 16> drain_counts_;
  std::map<RequestId, Response> responses_without_statistics_;
};

}  // namespace pomona::control
