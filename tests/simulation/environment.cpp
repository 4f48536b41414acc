#include "tests/simulation/environment.hpp"

#include "packet/udp.hpp"

namespace pomona::simulation {
namespace {

std::vector<guard::GuardedGroup> list_guarded_groups(const Topology& topology) {
  std::vector<guard::GuardedGroup> groups;
  groups.reserve(topology.group_count);
  for (std::size_t group = 0; group < topology.group_count; ++group) {
    groups.push_back({static_cast<GroupId>(group), {topology.get_endpoint_space(group).first_address}});
  }
  return groups;
}

bool is_border_address(const Topology& topology, Ipv4Address address) {
  return AddressRange{get_host_address(topology.get_border_host(0)), static_cast<std::uint32_t>(topology.group_count)}
      .contains(address);
}

bool is_media_for_border(const Topology& topology, const packet::UdpFrame& udp) {
  return udp.header.source.port != kNgPort && is_border_address(topology, udp.header.destination.address);
}

bool is_link_datagram(const Frame& frame) {
  const auto udp = packet::parse_udp_frame(frame);
  return udp &&
         (udp->header.source.port == dataplane::kLinkPort || udp->header.destination.port == dataplane::kLinkPort);
}

}  // namespace

Environment::Environment(Scheduler& simulation_scheduler, Topology cluster_topology)
    : scheduler(simulation_scheduler),
      topology(std::move(cluster_topology)),
      frame_receivers(topology.get_host_count()),
      chosen_views(topology.group_count),
      clocks_(topology.get_host_count()),
      guard_(list_guarded_groups(topology)) {
  for (HostIndex host = 0; host < topology.get_host_count(); ++host) {
    // The wall clocks differ by anything from microseconds to a year.
    const Duration max_error = scheduler.draw_event(0.5) ? Duration(1min) : std::chrono::years(1);
    wall_clock_errors_.push_back(scheduler.draw_scaled_duration(max_error));
    reboot_clocks(host);
  }
}

void Environment::reboot_clocks(HostIndex host) {
  constexpr Duration kMaxWallClockStep = 20ms;
  clocks_.at(host) = {
      .monotonic_offset = 1h + scheduler.draw_duration(1000h),
      .wall_offset = std::chrono::years(10) + wall_clock_errors_.at(host) + scheduler.draw_duration(kMaxWallClockStep)};
}

void Environment::send_frame(HostIndex source, Frame frame, Duration transmit_delay) {
  if (!network.is_reachable(Plane::media, source, Network::kAnyHost)) {
    const auto udp = packet::parse_udp_frame(frame);
    if (topology.is_relay(source) && udp && is_media_for_border(topology, *udp)) {
      checker.record_lost_packet(udp->payload);
    }
    return;
  }
  if (topology.is_relay(source) && !admit_relay_frame(source / topology.relay_count, frame, transmit_delay)) return;
  if (drops_link_datagrams && is_link_datagram(frame)) return;
  const packet::EthernetHeader ethernet = packet::parse_ethernet(frame).value().header;
  learned_hosts_[ethernet.source] = source;
  const auto destination = learned_hosts_.find(ethernet.destination);
  const auto shared_frame = std::make_shared<Frame>(std::move(frame));
  for (HostIndex host = 0; host < frame_receivers.size(); ++host) {
    if (host == source || (destination != learned_hosts_.end() && host != destination->second)) continue;
    network.send_packet(Plane::media, source, host,
                        [this, host, shared_frame] { frame_receivers[host](*shared_frame); });
  }
}

void Environment::send_heartbeat(Endpoint source, Endpoint destination, const std::string& payload) {
  const auto find_host = [](Endpoint endpoint) {
    return to_underlying(endpoint.address) - to_underlying(kFirstHostAddress);
  };
  network.send_packet(Plane::control, find_host(source), find_host(destination),
                      [this, source, destination, payload = payload]() mutable {
                        heartbeat_receivers.at(destination)(source, std::move(payload));
                      });
}

void Environment::record_chosen_view(std::size_t group, const failover::View& view) {
  failover::View& latest = chosen_views[group];
  const auto get_files = [&](failover::VoterMember voter) -> VoterFiles& {
    return voter_files[topology.get_voter_host(group, voter.id)][static_cast<GroupId>(group)];
  };
  const auto has_lost_epoch = [&](failover::VoterMember voter) {
    return get_files(voter).is_disk_replaced && !latest.voters.contains(voter) &&
           !latest.has_journal(voter.id, get_files(voter).journal_id);
  };
  // The same files would start a new group, or one that has not run since the backup, so no design knows the epoch.
  if (view.journals.empty() && view.epoch <= latest.epoch && std::ranges::all_of(view.voters.current, has_lost_epoch)) {
    forget_views(group);
  }
  // Founders that have lost their votes may choose a used epoch, but must not serve in it.
  const bool is_founding = view.journals.empty() || latest.journals.empty();
  check_promise(view.epoch != latest.epoch || view.active == latest.active || is_founding,
                "P5: epoch {} has two actives", to_underlying(view.epoch));
  if (std::pair(view.epoch, view.sequence) <= std::pair(latest.epoch, latest.sequence)) return;
  if (view.epoch > latest.epoch) checker.record_stored_epoch(group, to_underlying(latest.epoch) + 1);
  latest = view;
  for (const failover::VoterMember voter : view.voters.current) {
    if (view.has_journal(voter.id, get_files(voter).journal_id) &&
        get_files(voter).vote.load_vote().incarnation == voter.incarnation)
      get_files(voter).is_disk_replaced = false;
  }
  handle_view_change(group);
}

void Environment::record_active(std::size_t group, Epoch epoch, failover::Member active) {
  check_promise(actives_[group].try_emplace(epoch, active).first->second == active, "P5: two relays serve in epoch {}",
                to_underlying(epoch));
}

void Environment::forget_views(std::size_t group) {
  actives_.erase(group);
  scheduler.add_trace("group {} has lost all files", group);
  chosen_views[group] = {};
  checker.forget_epochs(group);
}

void Environment::write_vote(Thread& thread, GroupId group, const failover::Vote& vote,
                             const std::function<void(Result<>)>& handle_result) {
  if (!thread.get_process().is_alive) return;
  VoterFiles& files = voter_files[thread.get_process().host][group];
  files.vote.start_write(vote);
  scheduler.schedule_task(draw_sync_duration(files), [=, &thread, &disk = files.vote] {
    if (thread.get_process().is_alive) thread.post_task(std::bind_front(handle_result, disk.finish_write()));
  });
}

void Environment::schedule_duplicate(std::size_t group, const Task& send_request) {
  if (!scheduler.draw_event(duplicate_probability)) return;
  scheduler.schedule_task(scheduler.draw_scaled_duration(kMaxDuplicateDelay),
                          [=, this, send_time = scheduler.get_time()] {
                            if (send_time > state_loss_times[group]) send_request();
                          });
}

bool Environment::admit_relay_frame(std::size_t group, const Frame& frame, Duration transmit_delay) {
  const auto udp = packet::parse_udp_frame(frame);
  const bool is_toward_border = udp && is_media_for_border(topology, *udp);
  if (topology.has_guard && !guard_.filter_frame(frame)) {
    fenced_packet_count += is_toward_border ? 1 : 0;
    if (is_toward_border) checker.record_lost_packet(udp->payload);
    return false;
  }
  if (udp && topology.get_endpoint_space(group).contains(udp->header.source.address)) {
    checker.check_epoch(group, udp->header.identification);
  }
  if (is_toward_border)
    checker.check_continuity(group, udp->payload, udp->header.identification, scheduler.get_time() - transmit_delay);
  return true;
}

}  // namespace pomona::simulation
