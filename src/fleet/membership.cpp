#include "fleet/membership.hpp"

#include <algorithm>

namespace pomona::fleet {
namespace {

constexpr GroupTime kPingInterval = 100ms;

GroupId get_group(const proto::FleetState::Member& member) { return static_cast<GroupId>(member.group()); }

void record_former_members(const proto::FleetState& previous, const Members& members, proto::FleetState& fleet) {
  for (const auto* list : {&previous.former_members(), &previous.members()}) {
    for (const auto& member : *list) {
      if (members.contains(get_group(member))) continue;
      proto::FleetState::Member& former = *fleet.add_former_members() = member;
      former.set_generation(member.generation() | 1);
    }
  }
}

}  // namespace

void Membership::apply_configuration(Configuration configuration) {
  if (configuration == configuration_) return;
  configuration_ = std::move(configuration);
  store_members(list_members());
}

void Membership::void_claims() { store_members(list_members(), /*voids_claims=*/true); }

void Membership::finish_synchronization() {
  proto::FleetState fleet = context_.claims.get_fleet();
  open_own_ranges(fleet);
  fleet.set_is_synchronized(true);
  fleet.clear_was_alone();
  store_fleet(fleet);
}

void Membership::close_ranges(Ipv4Address first, Ipv4Address last) {
  proto::FleetState fleet = context_.claims.get_fleet();
  for (int index = 0; index < fleet.ranges_size(); ++index) {
    if (Ipv4Address{fleet.ranges(index).first_address()} <= last && get_last_address(fleet, index) >= first)
      fleet.mutable_ranges(index)->clear_is_open();
  }
  store_fleet(fleet);
}

Result<> Membership::declare_gone(GroupId group) {
  const proto::FleetState::Member* member = context_.claims.find_member(group);
  check_invariant(member != nullptr, "only a member is declared gone");
  if (rules::is_gone(*member)) return {};
  if (!is_silent(group)) {
    return make_error("group {} has answered within the last {} ms, so its hosts are not stopped", to_underlying(group),
                      context_.settings.timeout / 1ms);
  }
  Members members = list_members();
  if (members.contains(group)) members[group].set_generation(member->generation() + 1);
  store_members(members);
  return {};
}

bool Membership::handle_header(const proto::ClaimDatagram& datagram) {
  const auto sender = static_cast<GroupId>(datagram.sender_group());
  if (sender == context_.settings.group) return false;
  if (context_.claims.find_member(sender) == nullptr) {
    // The reply has no digest, so it gets none in turn.
    if (datagram.digest() != 0) notify_former_member(sender);
    return false;
  }
  // A group that returns then learns at once whether it was declared gone.
  const bool was_silent = is_silent(sender);
  Peer& peer = peers_[sender];
  const bool is_unheard = std::ranges::count(datagram.silent_groups(), to_underlying(context_.settings.group)) != 0;
  peer = {.digest = datagram.digest(),
          .unheard_ping_count = is_unheard ? std::optional(peer.unheard_ping_count.value_or(0)) : std::nullopt};
  if (was_silent) {
    update_header();
    context_.outbox.get_writer().add_ping(sender);
  }
  merge_generations(datagram);
  return !rules::is_gone(*context_.claims.find_member(sender));
}

void Membership::send_due_pings() {
  const GroupTime now = context_.host.get_time();
  if (now < next_ping_time_) return;
  next_ping_time_ = now + kPingInterval;
  const Members members = list_members();
  if (std::ssize(members) != context_.claims.get_fleet().members_size()) store_members(members);
  for (const auto& [group, member] : members) {
    if (group == context_.settings.group) continue;
    context_.outbox.get_writer().add_ping(group);
    Peer& peer = peers_[group];
    ++peer.unanswered_ping_count;
    if (peer.unheard_ping_count) ++*peer.unheard_ping_count;
  }
  update_header();
}

std::vector<GroupId> Membership::list_peers() const {
  std::vector<GroupId> peers;
  for (const auto& member : context_.claims.get_fleet().members()) {
    if (get_group(member) != context_.settings.group && !rules::is_gone(member)) peers.push_back(get_group(member));
  }
  return peers;
}

bool Membership::is_silent(GroupId group) const {
  const auto peer = peers_.find(group);
  return peer != peers_.end() && peer->second.unanswered_ping_count * kPingInterval > context_.settings.timeout;
}

bool Membership::is_unreachable(GroupId group) const {
  // A group that has just returned is still listed as silent until its first ping arrives.
  constexpr std::uint32_t kMinUnheardPingCount = 2;
  const auto peer = peers_.find(group);
  return is_silent(group) || (peer != peers_.end() && peer->second.unheard_ping_count >= kMinUnheardPingCount);
}

bool Membership::has_same_configuration(GroupId group) const {
  const auto peer = peers_.find(group);
  return peer != peers_.end() && peer->second.digest == digest_;
}

bool Membership::has_other_configuration(GroupId group) const {
  const auto peer = peers_.find(group);
  return peer != peers_.end() && peer->second.digest != 0 && peer->second.digest != digest_;
}

bool Membership::has_heard_all_peers() const {
  return std::ranges::all_of(
      list_peers(), [this](GroupId group) { return has_same_configuration(group) || has_other_configuration(group); });
}

Members Membership::list_members() const {
  Members members;
  for (const auto& member : context_.claims.get_fleet().members()) {
    const GroupId group = get_group(member);
    if (configuration_->addresses.contains(group) || !is_silent(group)) members[group] = member;
  }
  members[context_.settings.group].set_group(to_underlying(context_.settings.group));
  for (const auto& member : context_.claims.get_fleet().former_members()) {
    if (configuration_->addresses.contains(get_group(member))) members[get_group(member)] = member;
  }
  for (const auto& [group, address] : configuration_->addresses) {
    members[group].set_group(to_underlying(group));
    members[group].set_address(to_underlying(address));
  }
  return members;
}

void Membership::store_members(const Members& members, bool voids_claims) {
  const proto::FleetState& previous = context_.claims.get_fleet();
  const bool was_alone = previous.members_size() <= 1;
  const bool has_had_calls = context_.table.get_slots().first_unused_slot > 0;
  // Such a group is new to the fleet, and its prefixes may still have another home.
  const bool closes_ranges = voids_claims || (was_alone && !has_had_calls);
  proto::FleetState fleet = build_fleet_state(context_.settings.group, members, configuration_->prefixes,
                                              closes_ranges ? proto::FleetState{} : previous);
  record_former_members(previous, members, fleet);
  fleet.set_has_shared_claims(configuration_->has_shared_claims);
  digest_ = compute_digest(fleet);
  const bool is_changed = voids_claims || digest_ != compute_digest(previous);
  const bool is_alone = std::ranges::count_if(fleet.members(), std::not_fn(rules::is_gone)) == 1;
  // Release 0.2.0 has served this table's calls, and no other group has had claims on its prefixes.
  const bool is_upgraded = !voids_claims && previous.members().empty() && has_had_calls;
  if (is_alone || is_upgraded) open_own_ranges(fleet);
  fleet.set_is_synchronized(is_alone || (previous.is_synchronized() && !is_changed));
  fleet.set_was_alone(!fleet.is_synchronized() && (was_alone || previous.was_alone()));
  store_fleet(fleet);
  if (voids_claims && context_.claims.has_other_groups()) {
    context_.host.execute_command([](proto::Command& command) { command.set_void_claims(true); });
  }
  if (is_changed) {
    ++version_;
    context_.start_session();
    next_ping_time_ = GroupTime::min();
  }
  absl::erase_if(peers_, [&](const auto& peer) { return !members.contains(peer.first); });
  update_header();
}

void Membership::update_header() {
  const proto::FleetState& fleet = context_.claims.get_fleet();
  proto::ClaimDatagram header;
  header.set_sender_group(fleet.group());
  header.set_digest(digest_);
  for (const auto& member : fleet.members()) {
    if (member.generation() != 0) header.add_generations(pack_generation(get_group(member), member.generation()));
    if (is_silent(get_group(member))) header.add_silent_groups(member.group());
  }
  context_.outbox.get_writer().set_header(header);
}

void Membership::store_fleet(const proto::FleetState& fleet) {
  if (fleet.SerializeAsString() == context_.claims.get_fleet().SerializeAsString()) return;
  context_.host.execute_command([&](proto::Command& command) { *command.mutable_set_fleet_state() = fleet; });
}

void Membership::notify_former_member(GroupId group) {
  const auto& members = context_.claims.get_fleet().former_members();
  const auto member = std::ranges::find(members, group, get_group);
  if (member == members.end()) return;
  proto::ClaimDatagram header;
  header.set_sender_group(to_underlying(context_.settings.group));
  header.add_generations(pack_generation(group, member->generation()));
  DatagramWriter writer(context_.settings.secret);
  writer.set_header(header);
  writer.add_ping(group);
  writer.send_datagrams([&](GroupId, std::string payload) {
    context_.host.send_datagram(Ipv4Address{member->address()}, std::move(payload));
  });
}

void Membership::merge_generations(const proto::ClaimDatagram& datagram) {
  for (const std::uint64_t entry : datagram.generations()) {
    const auto [group, generation] = unpack_generation(entry);
    const proto::FleetState::Member* member = context_.claims.find_member(group);
    if (member == nullptr || generation <= member->generation()) continue;
    Members members = list_members();
    if (!members.contains(group)) continue;
    const bool is_own = group == context_.settings.group;
    members[group].set_generation(is_own ? generation + generation % 2 : generation);
    store_members(members, /*voids_claims=*/is_own);
  }
}

}  // namespace pomona::fleet
