#include "recording/recording.hpp"

#include <fmt/chrono.h>

#include "common/endpoint_proto.hpp"
#include "engine/file_names.hpp"
#include "recording/pcap_format.hpp"

namespace pomona::recording {

Recording::Recording(FileWriter& writer, Ipv4Address local_address, const engine::SessionDescription& description,
                     TimePoint now)
    : writer_(writer),
      local_address_(local_address),
      call_id_(description.call.id()),
      pin_token_(description.address.pin_token) {
  start_file(now);
}

Recording::~Recording() {
  const std::vector<std::uint8_t> record = make_end_record(std::chrono::system_clock::now());
  writer_.append_bytes(*file_, record.size(), [&](std::uint8_t* output) { std::ranges::copy(record, output); });
}

void Recording::set_description(const engine::SessionDescription& description) {
  const proto::Call& call = description.call;
  is_tentative_ &= description.is_tentative;
  for (int index = 0; index < call.legs_size(); ++index) {
    Leg& leg = legs_[index];
    leg.remote = to_endpoint(call.legs(index).remote());
    std::string announcement = make_announcement(call, call.legs(index), {local_address_, get_rtp_port(index)});
    if (std::exchange(leg.announcement, announcement) != announcement) append_announcement(leg);
  }
}

void Recording::append_packet(const packet::TunnelPacket& tunnel) {
  has_packets_ = true;
  const int port_offset = tunnel.header.type == packet::TunnelType::rtcp ? 1 : 0;
  const Endpoint remote = legs_[tunnel.header.leg_index].remote;
  append_record({remote.address, static_cast<std::uint16_t>(remote.port + port_offset)},
                get_rtp_port(tunnel.header.leg_index) + port_offset, tunnel.payload);
}

Recording::Status Recording::poll_status(TimePoint now) {
  FileWriter::FileStatus file_status = writer_.get_status(*file_, now);
  if (file_status.result) result_ = std::move(file_status.result);
  if (result_ && *result_) is_tentative_ = false;
  const bool has_promised_packets = has_packets_ && !is_tentative_;
  has_lost_packets_ |= has_promised_packets && file_status.has_failed;
  // A stalled disk may create the file only after the session. The retries on a full disk would fill the call's list.
  const bool is_listed = file_status.is_created || (has_promised_packets && !has_lost_packets_);
  Status status{is_listed ? (writer_.get_directory() / file_->get_name()).string() : "", has_lost_packets_, result_};
  if (file_status.has_failed && now >= retry_time_) start_file(now);
  return status;
}

void Recording::start_file(TimePoint now) {
  const Duration time = std::chrono::system_clock::now().time_since_epoch();
  file_ =
      writer_.create_file(fmt::format("{}.{:%Y%m%dT%H%M%S}.{:06}Z.{:016x}.pcap", engine::encode_call_id(call_id_),
                                      fmt::gmtime(std::time_t{time / 1s}), time % 1s / 1us, to_underlying(pin_token_)),
                          get_pcap_header(), now);
  retry_time_ = now + kRetryInterval;
  has_packets_ = false;
  for (const Leg& leg : legs_) {
    if (!leg.announcement.empty()) append_announcement(leg);
  }
}

void Recording::append_announcement(const Leg& leg) {
  append_record({local_address_, kSapPort}, kSapPort, to_bytes(leg.announcement));
}

void Recording::append_record(Endpoint source, std::uint16_t destination_port, Bytes payload) {
  const auto time = std::chrono::system_clock::now();
  writer_.append_bytes(*file_, get_record_size(payload.size()), [&](std::uint8_t* output) {
    write_record(output, time, source, {local_address_, destination_port}, payload);
  });
}

}  // namespace pomona::recording
