#pragma once

#include "engine/application.hpp"
#include "recording/file_writer.hpp"

namespace pomona::recording {

// What the legs of one session send, in a pcap file.
class Recording {
 public:
  static constexpr Duration kRetryInterval = 1s;

  struct Status {
    // Empty until the current file exists, or has a packet that waits for the disk.
    std::string path;
    // A packet is in no file.
    bool has_lost_packets = false;
    // Unset while the first file is being created.
    std::optional<Result<>> result;
  };

  // Packets are recorded as sent to `local_address`, and to a port that shows their leg.
  Recording(FileWriter& writer, Ipv4Address local_address, const engine::SessionDescription& description,
            TimePoint now);
  Recording(const Recording&) = delete;
  // Appends the end record.
  ~Recording();

  // Must precede the first packet.
  void set_description(const engine::SessionDescription& description);
  // Once it returns, the packet outlasts the process, unless the recording has failed.
  void append_packet(const packet::TunnelPacket& tunnel);
  // Replaces a file that has failed, at most once per kRetryInterval.
  Status poll_status(TimePoint now);
  // Loads what append_packet reads.
  [[gnu::always_inline]] void prefetch_file() const {
    prefetch_line(&legs_.back());
    file_->prefetch_fields();
  }

 private:
  struct Leg {
    Endpoint remote;
    std::string announcement;
  };

  void start_file(TimePoint now);
  void append_announcement(const Leg& leg);
  void append_record(Endpoint source, std::uint16_t destination_port, Bytes payload);

  std::shared_ptr<FileWriter::File> file_;
  FileWriter& writer_;
  // Of the current file.
  bool has_packets_ = false;
  bool has_lost_packets_ = false;
  // No client has been told of the recording, and an error refuses it.
  bool is_tentative_ = true;
  Ipv4Address local_address_;
  std::array<Leg, kMaxLegCount> legs_;
  std::string call_id_;
  PinToken pin_token_;
  TimePoint retry_time_;
  // Of the latest file whose result is known.
  std::optional<Result<>> result_;
};

}  // namespace pomona::recording
