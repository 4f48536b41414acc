#include "dataplane/neighbor_table.hpp"

namespace pomona::dataplane {
namespace {

constexpr Duration kMinRequestInterval = 10ms;
constexpr Duration kMaxRequestInterval = 250ms;
constexpr Duration kRefreshInterval = 10s;
// Several probe intervals of a standby.
constexpr Duration kVerificationDuration = 200ms;
// A shorter round trip is not worth a report, and a later reply is taken as unsolicited.
constexpr Duration kMinReportedDelay = 20ms;
constexpr Duration kMaxReportedDelay = 1s;
constexpr std::size_t kMaxRefreshCount = 256;
// Keeps a neighbor that never answers from filling the frame pool.
constexpr std::uint32_t kMaxHeldFrameCount = 2048;

// Returns 50 to 100% of kRefreshInterval, so that neighbors that were resolved together are not refreshed in a burst.
Duration get_refresh_interval(Ipv4Address address) {
  const std::uint32_t hash = to_underlying(address) * 0x9e3779b9 >> 24;
  return kRefreshInterval * (256 + hash) / 512;
}

std::atomic<RecentRequest>& get_recent_request(const WorkerContext& context, Ipv4Address address) {
  auto& requests = context.shared.recent_arp_requests;
  return requests[to_underlying(address) % requests.size()];
}

std::uint32_t get_time_ms(TimePoint time) { return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms); }

}  // namespace

NeighborIndex NeighborTable::acquire_next_hop(Ipv4Address destination) {
  if (destination == Ipv4Address{}) return NeighborIndex::none;
  const Ipv4Address address = context_.config.get_next_hop_address(destination);
  const auto found = indexes_.find(address);
  const NeighborIndex index = found != indexes_.end() ? found->second : add_neighbor(address);
  if (index != NeighborIndex::none) {
    ++get_neighbor(index).reference_count;
    send_due_request(get_neighbor(index));
  }
  return index;
}

const Neighbor& NeighborTable::find_next_hop(Ipv4Address destination) const {
  const auto found = indexes_.find(context_.config.get_next_hop_address(destination));
  return neighbors_[to_underlying(found != indexes_.end() ? found->second : NeighborIndex::none)];
}

void NeighborTable::release_neighbor(NeighborIndex index) {
  if (index != NeighborIndex::none) --get_neighbor(index).reference_count;
}

void NeighborTable::mark_verified(NeighborIndex index, Ipv4Address engine_address) {
  Neighbor& neighbor = get_neighbor(index);
  neighbor.verification_deadline = context_.now + kVerificationDuration;
  neighbor.is_engine |= neighbor.address == engine_address;
  neighbor.candidate_mac.reset();
}

void NeighborTable::adopt_candidate(NeighborIndex index) {
  Neighbor& neighbor = get_neighbor(index);
  for (std::size_t worker_index = 0; WorkerChannel & channel : context_.shared.channels) {
    channel.bindings.push({neighbor.address, *neighbor.candidate_mac});
    context_.shared.port.get_queue(worker_index++).wake();
  }
  neighbor.candidate_mac.reset();
}

bool NeighborTable::admit_binding(const NeighborBinding& binding) {
  const auto found = indexes_.find(binding.address);
  if (found == indexes_.end()) return true;
  Neighbor& neighbor = get_neighbor(found->second);
  if (binding.mac == neighbor.mac) return true;
  if (context_.now < neighbor.verification_deadline) {
    neighbor.next_request_time = std::min(neighbor.next_request_time, neighbor.verification_deadline);
    return false;
  }
  if (neighbor.is_engine) neighbor.candidate_mac = binding.mac;
  return !neighbor.is_engine;
}

NeighborIndex NeighborTable::learn_binding(const NeighborBinding& binding, FrameList& backlog) {
  const auto found = indexes_.find(binding.address);
  if (found == indexes_.end()) return NeighborIndex::none;
  Neighbor& neighbor = get_neighbor(found->second);
  neighbor.mac = binding.mac;
  neighbor.is_resolved = true;
  // Only a reply measures the round trip.
  if (binding.is_reply) {
    neighbor.next_request_time = context_.now + get_refresh_interval(binding.address);
    neighbor.request_interval = {};
  }
  pool_.prepend_frames(neighbor.held_frames, backlog);
  return found->second;
}

// A reply does not name its request. But requests stop at the first reply, so the last reply gives the exact time.
void NeighborTable::report_reply_delay(Ipv4Address sender, TimePoint min_arrival_time) {
  const RecentRequest request = get_recent_request(context_, sender);
  if (request.address == sender) report_delay(sender, (get_time_ms(min_arrival_time) - request.time_ms) * 1ms);
}

void NeighborTable::report_delay(Ipv4Address address, Duration delay) {
  if (delay >= kMinReportedDelay && delay <= kMaxReportedDelay && context_.has_bulk_event_space()) {
    context_.queue_event(NextHopDelay{address, address == context_.config.gateway, delay});
  }
}

void NeighborTable::refresh_neighbors() {
  visit_neighbors(refresh_cursor_, kMaxRefreshCount, [&](Neighbor& neighbor) {
    pool_.expire_frames(neighbor.held_frames, DropReason::unresolved_neighbor);
    if (neighbor.reference_count > 0) send_due_request(neighbor);
  });
}

void NeighborTable::advance_refresh(Ipv4Address address) {
  const auto found = indexes_.find(address);
  if (found == indexes_.end()) return;
  Neighbor& neighbor = get_neighbor(found->second);
  if (neighbor.request_interval == Duration::zero()) neighbor.next_request_time = context_.now;
}

void NeighborTable::send_request(const Neighbor& neighbor, const MacAddress& destination) {
  get_recent_request(context_, neighbor.address) = {neighbor.address, get_time_ms(context_.now)};
  const packet::ArpMessage request{
      .sender_mac = context_.mac, .sender_address = context_.config.media_address, .target_address = neighbor.address};
  transmitter_.send_arp(Fencing::exempt, destination, {request});
}

NeighborIndex NeighborTable::add_neighbor(Ipv4Address address) {
  const auto entry = neighbors_.size() <= UINT16_MAX
                         ? neighbors_.emplace(neighbors_.end())
                         : std::ranges::find(neighbors_.begin() + 1, neighbors_.end(), 0, &Neighbor::reference_count);
  if (entry == neighbors_.end()) return NeighborIndex::none;
  indexes_.erase(entry->address);
  pool_.drop_frames(entry->held_frames, DropReason::unresolved_neighbor);
  *entry = {.address = address};
  return indexes_[address] = static_cast<NeighborIndex>(entry - neighbors_.begin());
}

void NeighborTable::hold_frame(Neighbor& neighbor, Bytes frame) {
  // The first frame does not wait for the back-off of requests that failed before there was any traffic.
  if (neighbor.held_frames.is_empty() && neighbor.request_interval > kMinRequestInterval) {
    neighbor.request_interval = {};
    neighbor.next_request_time = context_.now;
    send_due_request(neighbor);
  }
  pool_.hold_frame(neighbor.held_frames, frame, kMaxHeldFrameCount);
}

// A neighbor that stops answering keeps its last MAC: sending there is never worse than dropping.
void NeighborTable::send_due_request(Neighbor& neighbor) {
  if (context_.now < neighbor.next_request_time) return;
  const std::optional<Duration> age = find_recent_request_age(neighbor);
  if (!age) send_request(neighbor, packet::kBroadcastMac);
  neighbor.request_interval = neighbor.is_resolved
                                  ? std::clamp(2 * neighbor.request_interval, kMaxRequestInterval, kRefreshInterval)
                                  : std::clamp(2 * neighbor.request_interval, kMinRequestInterval, kMaxRequestInterval);
  neighbor.next_request_time = context_.now - age.value_or(0ms) + neighbor.request_interval;
}

// Every worker learns from every reply, so one request per interval serves them all. Returns the age of that one, if it
// has been sent. A hash collision or a race only causes another request.
std::optional<Duration> NeighborTable::find_recent_request_age(const Neighbor& neighbor) const {
  const RecentRequest previous = get_recent_request(context_, neighbor.address);
  const Duration interval = std::max(neighbor.request_interval, neighbor.is_resolved ? kMinRequestInterval : 0ms);
  const Duration age = (get_time_ms(context_.now) - previous.time_ms) * 1ms;
  return previous.address == neighbor.address && age < interval ? std::optional(age) : std::nullopt;
}

}  // namespace pomona::dataplane
