// A border and three engines around a fake relay, in virtual time. A test makes the relay defective through a filter.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "lab/traffic/border_traffic.hpp"
#include "lab/traffic/engine_traffic.hpp"
#include "lab/verdict/judge.hpp"

namespace pomona::lab {

void PrintTo(const Violations& violations, std::ostream* output);

// Has one leg.
struct FakeCall {
  CallRecord* record = nullptr;
  LegSlot slot{};
  Endpoint virtual_endpoint;
  Ssrc ssrc{};
  std::uint32_t engine_index = 0;
  std::map<std::uint32_t, LoadSession> sessions;
  // The relay's mapping of the engine's source.
  Ssrc source{};
  std::uint16_t sequence_offset = 0;
  std::uint16_t sequence_number = 0;
  std::uint32_t timestamp_offset = 0;
};

// A packet as it leaves the relay.
struct FakePacket {
  FakeCall* call = nullptr;
  bool is_to_border = false;
  bool is_rtcp = false;
  std::uint32_t engine_index = 0;
  std::uint16_t epoch = 0;
  Endpoint source;
  std::vector<std::uint8_t> bytes;
  Duration delay = 1ms;
  bool is_dropped = false;

  bool is_audio() const { return !is_rtcp && bytes.size() >= packet::kRtpHeaderSize + kPayloadTagSize; }
  bool is_digit() const { return !is_rtcp && !is_audio(); }
  void edit_header(const std::function<void(packet::RtpHeader&)>& edit);
};

class FakeRun : public testing::Test {
 protected:
  static constexpr std::uint32_t kEngineCapacity = 100;
  static constexpr VirtualEndpointSpace kBorderEndpoints{kMediaNetwork.address + 10, 1};
  static constexpr CallProfile kScaledProfile{.interval_us = 400'000};
  using Filter = std::function<void(FakePacket&)>;

  FakeRun();

  CallRecord& add_call_record(CallProfile profile, SetupOutcome outcome);
  FakeCall& prepare_call(const CallProfile& profile, LegSlot slot, std::uint32_t engine_index = 0);
  void acknowledge_call(FakeCall& call);
  // Prepares a call on a new endpoint, opens its session and acknowledges it.
  FakeCall& start_call(const CallProfile& profile = {}, std::uint32_t engine_index = 0);
  void pin_call(FakeCall& call, std::uint32_t engine_index);
  // The engine starts a session of an earlier pin and ends it at once, as when it resumes from a pause.
  void open_stale_session(const FakeCall& call, std::uint32_t engine_index);
  void end_call(FakeCall& call, bool is_teardown_lost = false);
  // Only logs the fault, except that a killed or paused engine stops.
  void apply_fault(FaultAction action, const NodePlan& target, Duration max_recovery, Duration duration = 1h);

  void advance_time(Duration duration, const Filter& filter = {});
  // Advances time by 1 s, and applies `edit` to the first audio packet in one direction.
  void edit_next_audio(bool is_to_border, const Filter& edit);
  void enqueue_packet(const FakePacket& packet) { packets_.emplace(now + packet.delay, packet); }
  void log_impairment(const FakePacket& packet, ImpairmentEffect effect);
  static void drop_packet(FakePacket& packet) { packet.is_dropped = true; }

  // Ends the measured phase.
  Report judge_records();
  Violations count_violations() { return judge_records().violations; }
  const NodePlan& get_relay() const { return plan.groups[0].relays[0]; }

  ClusterPlan plan;
  RunLog log;
  TimePoint now{1000s};
  std::uint16_t epoch = 1;

 private:
  struct Engine {
    Engine(FakeRun& run, std::uint32_t index);

    RecordStore store;
    EngineTraffic traffic;
    TimePoint resume_time;
  };

  std::uint8_t* allocate_packet(FakeCall& call, bool is_to_border, bool is_rtcp, std::uint32_t engine_index,
                                std::size_t size);
  void rewrite_packet(FakePacket& packet) const;
  void deliver_packet(const FakePacket& packet);
  static std::vector<std::uint8_t> build_frame(const FakePacket& packet);

  RecordStore border_store_;
  RecordWriter writer_{border_store_};
  BorderTraffic border_;
  std::deque<Engine> engines_;
  // By call number, which is also the pin token and selects the virtual port.
  std::deque<FakeCall> calls_;
  std::deque<FakePacket> sent_packets_;
  std::multimap<TimePoint, FakePacket> packets_;
};

}  // namespace pomona::lab
