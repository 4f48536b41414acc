#include "engine/media_plane.hpp"

#include <algorithm>

#include "common/prefetch.hpp"
#include "common/virtual_endpoint_space.hpp"
#include "net/multipath_link.hpp"
#include "packet/probe.hpp"

namespace pomona::engine {

using packet::TunnelType;

MediaPlane::MediaPlane(Ipv4Address media_address, const ClusterSecret& secret, Application& application)
    : media_address_(media_address), probe_key_(secret, packet::kProbeKeyPurpose), application_(application) {}

void MediaPlane::submit_commands(std::vector<MediaCommand> commands) {
  if (!commands.empty()) remaining_backlog_tick_count_ = kMaxBacklogTickCount;
  std::ranges::move(commands, std::back_inserter(pending_commands_));
}

bool MediaPlane::receive_packets(Transport& transport, TimePoint now) {
  now_ = now;
  const std::span<const Datagram> datagrams = transport.receive_datagrams();
  synchronize_shard(now);
  const bool is_healthy =
      application_.is_healthy(now) && (shards_ == nullptr || shard_index_ != 0 || shards_->are_all_running(now));
  for (std::size_t prefetch_index = kPrefetchDistance; const Datagram& datagram : datagrams) {
    if (prefetch_index < datagrams.size()) prefetch_session(datagrams[prefetch_index++]);
    const auto tunnel = packet::parse_tunnel(datagram.payload);
    if (!tunnel && net::parse_link_id(to_string_view(datagram.payload))) {
      link_mailbox_.incoming.push(
          {{&transport, datagram.source, datagram.source_port}, std::string(to_string_view(datagram.payload))});
      continue;
    }
    if (!tunnel || tunnel->header.type == TunnelType::probe_reply) {
      ++drops_.malformed;
      continue;
    }
    Group* group = find_attached_group(tunnel->header.group);
    if (group == nullptr) {
      ++drops_.unknown_group;
    } else if (tunnel->header.type == TunnelType::probe) {
      if (shard_index_ == 0) answer_probe(*group, transport, datagram, now);
    } else if (accept_media(*group, *tunnel, datagram.source.address, now) && is_healthy) {
      ++group->consumed_packet_count;
    }
  }
  deliver_packets(now);
  return !datagrams.empty();
}

void MediaPlane::synchronize_shard(TimePoint now) {
  if (shards_ == nullptr) return;
  shards_->record_progress(shard_index_, now);
  if (shard_index_ == 0) return;
  shards_->read_routes(shard_index_, route_version_, [&](const ShardSet::Route& route) {
    Group& group = groups_[route.group];
    group.id = route.group;
    group.epoch = std::max(group.epoch, route.epoch);
    group.return_path = {.transport = route.transport, .peer = route.peer, .expiry_time = route.expiry_time};
    publish_group_state(group, now);
  });
}

// A session gets one packet per ptime, so its table entry is rarely in the cache. GCC deletes calls to a function whose
// only effect is a prefetch, unless it inlines them first.
[[gnu::flatten]] void MediaPlane::prefetch_session(const Datagram& datagram) {
  const auto tunnel = packet::parse_tunnel(datagram.payload);
  if (const Group* group = tunnel ? find_attached_group(tunnel->header.group) : nullptr)
    group->sessions.prefetch(tunnel->header.pin_token);
}

MediaPlane::Group* MediaPlane::find_attached_group(GroupId id) {
  if (last_used_group_ == nullptr || last_used_group_->id != id) [[unlikely]] {
    const auto entry = groups_.find(id);
    if (entry == groups_.end()) return nullptr;
    last_used_group_ = &entry->second;
  }
  return last_used_group_->incarnation != Incarnation{} ? last_used_group_ : nullptr;
}

void MediaPlane::answer_probe(Group& group, Transport& transport, const Datagram& datagram, TimePoint now) {
  const auto probe = packet::parse_probe(datagram.payload, datagram.source.address, probe_key_);
  if (!probe) {
    ++drops_.malformed;
    return;
  }
  group.epoch = std::max(group.epoch, probe->epoch);
  const std::pair order{probe->epoch, probe->echo.sequence_number};
  ReturnPath& path = group.return_path;
  if (probe->is_active && order > path.probe_order) {
    if (now >= path.expiry_time && path.resume_time < path.expiry_time) path.resume_time = now + kResumeDelay;
    path = {&transport, datagram.source, order, path.resume_time,
            now >= path.resume_time ? now + kReturnPathTimeout : path.expiry_time};
  }
  publish_group_state(group, now);
  const bool has_expired = path.transport != nullptr && now >= path.expiry_time;
  const std::uint16_t outage_s = has_expired ? std::min<std::int64_t>((now - path.expiry_time) / 1s, UINT16_MAX) : 0;
  // A probe of an older epoch is answered too: the reply tells its sender that it has been replaced.
  if (std::uint8_t* reply =
          transport.allocate_datagram(datagram.source, datagram.source_port, packet::kProbeReplySize)) {
    packet::write_probe_reply(
        reply, {group.id, group.epoch, probe->echo, group.incarnation, group.consumed_packet_count, outage_s},
        media_address_, probe_key_);
  }
}

void MediaPlane::publish_group_state(const Group& group, TimePoint now) {
  const ReturnPath& path = group.return_path;
  if (shards_ != nullptr && shard_index_ == 0)
    shards_->write_route({group.id, group.epoch, path.transport, path.peer, path.expiry_time});
  application_.handle_group_state({group.id, group.epoch, path.peer.address, path.expiry_time}, now);
}

bool MediaPlane::accept_media(Group& group, const packet::TunnelPacket& tunnel, Ipv4Address source, TimePoint now) {
  if (group.return_path.transport == nullptr || source != group.return_path.peer.address) [[unlikely]] {
    ++drops_.wrong_source;
    return false;
  }
  // A higher epoch passes, but does not raise `group.epoch`: media is not authenticated.
  if (tunnel.header.epoch < group.epoch) [[unlikely]] {
    ++drops_.stale_epoch;
    return false;
  }
  if (const auto session = group.sessions.find(tunnel.header.pin_token); session != group.sessions.end()) [[likely]] {
    return append_packet(session->second, tunnel);
  }
  // The canary that precedes each probe lets the relay judge an engine that has no calls.
  if (tunnel.header.pin_token == PinToken::none) return true;
  application_.handle_unmatched_packet(tunnel, now);
  if (!group.hold_buffer.hold_packet(tunnel, now)) ++drops_.unknown_session;
  return false;
}

bool MediaPlane::append_packet(SessionKey session, const packet::TunnelPacket& tunnel) {
  if (tunnel.header.leg_index >= session.leg_count) [[unlikely]] {
    ++drops_.unknown_session;
    return false;
  }
  packets_.push_back({session.index, tunnel});
  return true;
}

void MediaPlane::deliver_packets(TimePoint now) {
  if (packets_.empty()) return;
  application_.handle_packets(packets_, now, *this);
  packets_.clear();
}

std::uint8_t* MediaPlane::allocate_packet(const packet::TunnelHeader& header, std::size_t size) {
  const Group* group = find_attached_group(header.group);
  if (group == nullptr || size > kMaxMediaPacketSize) return nullptr;
  const ReturnPath& path = group->return_path;
  if (now_ >= path.expiry_time) return nullptr;
  std::uint8_t* datagram =
      path.transport->allocate_datagram(path.peer, get_tunnel_port(header.slot), packet::kTunnelHeaderSize + size);
  if (datagram == nullptr) return nullptr;
  return packet::write_tunnel_header(
      datagram, {header.type, header.leg_index, header.group, group->epoch, header.slot, header.pin_token});
}

void MediaPlane::handle_tick(TimePoint now) {
  now_ = now;
  synchronize_shard(now);
  // Expire first, so that a thread that resumes after a long pause does not deliver old packets.
  for (auto& [id, group] : groups_) drops_.unknown_session += group.hold_buffer.expire_packets(now);
  for (std::size_t count = 0; count < kMaxCommandsPerTick && !pending_commands_.empty(); ++count) {
    const MediaCommand& command = pending_commands_.front();
    Group& group = groups_[command.group];
    group.id = command.group;
    if (remaining_backlog_tick_count_ > 0 && starts_recording(group, command)) {
      --remaining_backlog_tick_count_;
      break;
    }
    std::visit([&](const auto& body) { apply_command(group, body, now); }, command.body);
    pending_commands_.pop_front();
  }
  application_.handle_tick(now, *this);
  link_mailbox_.outgoing.consume_all([](const LinkDatagram& datagram) {
    const auto& [path, payload] = datagram;
    if (std::uint8_t* buffer = path.transport->allocate_datagram(path.peer, path.port, payload.size())) {
      std::ranges::copy(payload, buffer);
    }
  });
}

bool MediaPlane::starts_recording(const Group& group, const MediaCommand& command) {
  const auto* update = std::get_if<SetSession>(&command.body);
  if (update == nullptr || !update->description->call.service().record()) return false;
  const auto session = group.sessions.find(update->description->address.pin_token);
  return session != group.sessions.end() && !session->second.is_recorded;
}

void MediaPlane::apply_command(Group& group, const AttachGroup& command, TimePoint) {
  group.incarnation = command.incarnation;
}

void MediaPlane::apply_command(Group& group, const DetachGroup&, TimePoint now) {
  std::vector<PinToken> pin_tokens;
  pin_tokens.reserve(group.sessions.size());
  for (const auto& [pin_token, session] : group.sessions) pin_tokens.push_back(pin_token);
  std::ranges::sort(pin_tokens);
  for (const PinToken pin_token : pin_tokens) apply_command(group, DeleteSession{pin_token}, now);
  group.incarnation = {};
}

void MediaPlane::apply_command(Group& group, const RaiseEpoch& command, TimePoint now) {
  group.epoch = std::max(group.epoch, command.epoch);
  publish_group_state(group, now);
}

void MediaPlane::apply_command(Group& group, const SetSession& command, TimePoint now) {
  const SessionDescription& description = *command.description;
  if (free_indexes_.empty()) free_indexes_.push_back(index_count_++);
  const auto [entry, is_new] =
      group.sessions.try_emplace(description.address.pin_token, SessionKey{free_indexes_.back()});
  SessionKey& session = entry->second;
  session.leg_count = description.call.legs_size();
  session.is_recorded = description.call.service().record();
  if (command.needs_confirmation) report_result({description.address, description.version});
  if (!is_new) return application_.update_session(session.index, description, now);

  free_indexes_.pop_back();
  application_.start_session(session.index, description, now);
  const std::vector<HoldBuffer::Packet> held_packets = group.hold_buffer.take_packets(description.address.pin_token);
  for (const auto& [header, bytes] : held_packets) {
    if (header.epoch < group.epoch) {
      ++drops_.stale_epoch;
    } else {
      append_packet(session, {header, bytes});
    }
  }
  deliver_packets(now);
}

void MediaPlane::apply_command(Group& group, const DeleteSession& command, TimePoint now) {
  const auto node = group.sessions.extract(command.pin_token);
  if (node.empty()) return;
  const SessionIndex index = node.mapped().index;
  application_.stop_session(index, now);
  free_indexes_.push_back(index);
  group.hold_buffer.mark_deleted(command.pin_token, now);
}

}  // namespace pomona::engine
