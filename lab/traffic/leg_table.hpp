// The legs of one media thread, at a border or an engine. Each sends one stream and checks the reverse one.
#pragma once

#include "common/prefetch.hpp"
#include "lab/traffic/stream_checker.hpp"
#include "lab/traffic/stream_sender.hpp"
#include "lab/traffic/timing_wheel.hpp"

namespace pomona::lab {

// A leg's live state is its record, so that a killed process loses no evidence.
struct LegRecord {
  static constexpr RecordType kType = RecordType::leg;

  alignas(64) StreamChecker checker;
  alignas(64) LegRoute route;
  StreamSender sender;
  TimePoint start_time = kNever;
  TimePoint end_time = kNever;
  bool is_scheduled = false;
  bool is_released = false;
};

class LegTable {
 public:
  using PacketAllocator = decltype(SenderContext::allocate_packet);

  // `sender` goes into the payload tags.
  LegTable(std::uint16_t sender, std::uint64_t seed, RecordStore& store, PacketAllocator allocate_packet);

  // A leg checks packets from create_leg to release_leg, and sends from start_leg until its late media after end_leg.
  LegRecord& create_leg(const CallProfile& profile, StreamId sent_stream, const LegRoute& route);
  void start_leg(LegRecord& leg, TimePoint now);
  static void end_leg(LegRecord& leg, TimePoint now);
  void release_leg(LegRecord& leg);

  static void prefetch_checker(const LegRecord& leg) { prefetch_line(&leg.checker); }
  void check_packet(LegRecord& leg, const ReceivedPacket& packet) {
    leg.checker.check_packet(packet, leg.sender.get_profile(), recorder_);
  }

  // Returns when the next packets are due: at most 100 ms ahead, and `now` if it stopped at its batch limit.
  TimePoint send_due_packets(TimePoint now);

  EvidenceRecorder& get_recorder() { return recorder_; }

 private:
  // Returns false if no leg is due.
  bool refill_due_legs(TimePoint now);
  void prefetch_senders();

  EvidenceRecorder recorder_;
  SenderContext context_;
  RecordPool<LegRecord> pool_;
  TimingWheel<LegRecord*> wheel_;
  // These have not sent their first packet, and do not wait for a tick.
  std::vector<LegRecord*> started_legs_;
  std::vector<LegRecord*> due_legs_;
  std::size_t due_index_ = 0;
};

}  // namespace pomona::lab
