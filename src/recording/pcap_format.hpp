// The content of a recording: a pcap file of IPv4 packets.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>

#include "common/address.hpp"
#include "common/bytes.hpp"
#include "proto/call.pb.h"

namespace pomona::recording {

// The destination of the announcements.
inline constexpr std::uint16_t kSapPort = 9875;

// The line of an announcement which says that a whole file ends with make_end_record. Release 0.3.0 writes neither.
inline constexpr std::string_view kEndRecordAttribute = "a=x-ends-with-deletion";

// The destination of a leg's RTP. Its RTCP goes to the next port.
constexpr std::uint16_t get_rtp_port(std::size_t leg_index) { return 5004 + 2 * leg_index; }

Bytes get_pcap_header();

std::size_t get_record_size(std::size_t udp_payload_size);
// Writes get_record_size(udp_payload.size()) bytes.
void write_record(std::uint8_t* output, std::chrono::system_clock::time_point time, Endpoint source,
                  Endpoint destination, Bytes udp_payload);

// Visits the IPv4 packets of a file that this host has written. Returns false if it is malformed or truncated.
bool visit_packets(Bytes file, absl::FunctionRef<void(Bytes)> visit_packet);
// The same, with each packet's Unix time.
bool visit_timed_packets(Bytes file, absl::FunctionRef<void(std::chrono::microseconds, Bytes)> visit_packet);

// Returns a SAP packet (RFC 2974) whose SDP declares the formats that `leg` sends to `destination`. With it, a reader
// such as Wireshark knows the packets as RTP, and the codec of a dynamic payload type. Its s= line has the call's
// identifier, and its i= line the engine_parameters.
std::string make_announcement(const proto::Call& call, const proto::Leg& leg, Endpoint destination);

// Returns the last record of a file that has all of its packets: a SAP deletion.
std::vector<std::uint8_t> make_end_record(std::chrono::system_clock::time_point time);
bool is_deletion(Bytes sap_packet);

}  // namespace pomona::recording
