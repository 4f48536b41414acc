#include "control/recovery.hpp"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "control/call_record_codec.hpp"
#include "control/engine_replicator.hpp"
#include "control/table_merge.hpp"

namespace pomona::control {
namespace {

// Outlasts one TCP retransmission, and leaves time to re-pin a dead engine's calls within 500 ms.
constexpr Duration kReportTimeout = 240ms;
constexpr Duration kMaxCollectionTime = 2s;
// Relays add something only if an engine is missing, so they are asked once the engines' reports pause for this long.
constexpr Duration kCopyRequestDelay = 50ms;
// Late copies that arrive this close together are merged together, so that no stream resumes from the older one.
constexpr Duration kLateCopyDelay = 100ms;
constexpr std::size_t kCommandBatchSize = 512;
// Each teardown of an unknown call leaves a marker, so this many tombstones end the wait for late copies.
constexpr std::size_t kMaxTombstoneCount = std::size_t{1} << 23;

// Engines that reported while a relay's `copy` was on its way know better than its records.
void erase_reported_records(const std::map<std::uint64_t, rules::Revision>& reported_revisions, TableCopy& copy) {
  const auto is_reported = [&](const proto::Session& record) {
    proto::MediaState media;
    const auto report =
        reported_revisions.find(media.ParseFromString(record.media_state()) ? media.engine_incarnation() : 0);
    return report != reported_revisions.end() &&
           std::max(record.signaling_revision(), record.media_revision()) <= report->second;
  };
  for (proto::Report& page : copy.pages) {
    auto& records = *page.mutable_records();
    records.erase(std::remove_if(records.begin(), records.end(), is_reported), records.end());
  }
}

}  // namespace

void send_copy_message(const Config& config, RelayId destination, proto::CopyMessage message, Effects& effects) {
  message.set_group(to_underlying(config.replication.group));
  message.set_sender_relay(to_underlying(config.replication.self.relay));
  message.set_sender_incarnation(to_underlying(config.replication.self.incarnation));
  effects.send_to_peer(failover::to_voter_id(destination), kCopyMessagePrefix + message.SerializeAsString());
}

void Recovery::start_collection(std::optional<GroupClock> table_clock, TimePoint connection_deadline, TimePoint now) {
  is_collecting_ = true;
  start_time_ = now;
  connection_deadline_ = connection_deadline;
  const rules::RuleTable& table = state_.get_complete_table();
  copies_.push_back({.revision = table.get_revision(), .roster = create_roster(table), .clock = table_clock});
  // During a snapshot, the data plane no longer has that table.
  links_.request_reports(epoch_, &table == &state_.get_table() ? table.get_revision() : 0);
}

bool Recovery::is_merge_due(TimePoint now) const {
  if (!is_collecting_) return false;
  if ((silence_ >= kReportTimeout && now >= connection_deadline_) || elapsed_time_ >= kMaxCollectionTime) return true;
  // Only an engine that has served the group can say which engines there are.
  return std::ranges::any_of(reported_revisions_, [](const auto& entry) { return entry.second != 0; }) &&
         std::ranges::all_of(links_.list_incarnations(),
                             [&](std::uint64_t incarnation) { return reported_revisions_.contains(incarnation); }) &&
         list_missing_engines(copies_).empty();
}

void Recovery::merge_table(TimePoint now) {
  const proto::CopyRequest request = create_copy_request();
  for (std::uint32_t slot = 0; !copies_.front().is_complete();) {
    slot = read_copy_page(state_.get_complete_table(), request, slot, copies_.front().pages.emplace_back());
  }
  // The workers install the first calls while the later ones are merged.
  merge_copies(copies_, config_, epoch_, clock_, now, state_, [&] {
    auto& commands = state_.get_transaction().dataplane_commands;
    if (commands.size() < kCommandBatchSize) return;
    for (dataplane::Command& command : commands) effects_.send_to_dataplane(std::move(command));
    commands.clear();
    effects_.flush_dataplane_commands();
  });

  std::vector<std::string> missing_names;
  for (const proto::EngineRecord* record : list_missing_engines(copies_)) missing_names.push_back(record->name());
  // The first start of a group has nothing to report.
  if (find_newest_copy(copies_).revision != 0) {
    state_.get_transaction().events.push_back({{.type = Event::Type::merge,
                                                .subject = absl::StrJoin(missing_names, ","),
                                                .cause = missing_names.empty() ? "complete" : "engines_missing",
                                                .call_count = state_.get_table().get_call_count()},
                                               start_time_});
  }
  is_collecting_ = false;
  has_merged_ = true;
  for (TableCopy& copy : std::exchange(copies_, {})) std::ranges::move(copy.pages, std::back_inserter(merged_pages_));
}

Result<> Recovery::handle_report(ConnectionId connection, std::uint64_t incarnation, proto::Report page,
                                 TimePoint now) {
  TableCopy& copy = engine_copies_[connection];
  copy.engine_incarnation = incarnation;
  if (auto result = copy.add_page(std::move(page), now); !result) return result;
  // After a change of [virtual_endpoints], a restored call would have other endpoints than its SBC uses.
  if (const std::uint64_t mapping_id = copy.roster.merge().endpoint_mapping_id();
      mapping_id != 0 && mapping_id != compute_mapping_id(config_.virtual_endpoints)) {
    copy.pages.back().clear_records();
  }
  // The inventory that follows the report repeats the request.
  if (const auto request = late_requests_.find(incarnation);
      request != late_requests_.end() && copy.pages.size() == 1 && !accept_clock(copy, request->second)) {
    late_requests_.erase(request);
  }
  const bool is_expected =
      is_collecting_ ? !reported_revisions_.contains(incarnation) : late_requests_.contains(incarnation);
  if (is_expected) silence_ = {};
  if (!copy.is_complete()) return {};
  auto node = engine_copies_.extract(connection);
  if (!is_expected) return {};
  if (!node.mapped().is_completed_by(state_.get_table())) {
    links_.request_report(incarnation);
    return {};
  }
  reported_revisions_[incarnation] = node.mapped().revision;
  add_copy(std::move(node.mapped()));
  late_requests_.erase(incarnation);
  return {};
}

Result<> Recovery::handle_copy_page(proto::CopyMessage message, TimePoint now) {
  const auto relay = static_cast<RelayId>(message.sender_relay());
  if (Epoch{message.epoch()} != epoch_ || !awaits_copy(relay) ||
      message.first_slot() != peer_copies_[relay].next_slot) {
    return {};
  }
  PeerCopy& peer = peer_copies_[relay];
  if (peer.next_slot != 0 &&
      (peer.incarnation != message.sender_incarnation() || peer.copy.revision != message.page().revision())) {
    peer = {};
    return {};
  }
  if (auto result = peer.copy.add_page(std::move(*message.mutable_page()), now); !result) return result;
  if (!is_collecting_ && peer.next_slot == 0 && !accept_clock(peer.copy, GroupTime(message.request_time_us()))) {
    peer = {};
    return {};
  }
  peer.incarnation = message.sender_incarnation();
  peer.next_slot = message.next_slot();
  peer.is_collected = peer.copy.is_complete();
  if (peer.is_collected) {
    const std::size_t copy_count = copies_.size();
    add_copy(std::exchange(peer.copy, {}));
    peer.is_pending = !is_collecting_ && copies_.size() > copy_count;
  } else {
    silence_ = std::min(silence_, kReportTimeout - kCopyRequestDelay);
    request_copy_page(relay);
  }
  return {};
}

bool Recovery::request_late_report(std::uint64_t incarnation, const proto::Inventory& inventory) {
  const rules::RuleTable& table = state_.get_table();
  const rules::Engine* engine = table.find_engine(incarnation);
  const proto::MergeState& merge = table.get_merge_state();
  // A restarted engine that serves other groups stays connected for less than a round.
  record_replaced_engines();
  if (std::ranges::count(copies_, incarnation, &TableCopy::engine_incarnation) > 0) return true;
  // An engine that is ahead of every merged copy can be missing from their rosters.
  if (engine == nullptr || !table.is_adopting(state_.get_time()) || reported_revisions_.contains(incarnation) ||
      inventory.revision() >= merge.revision() ||
      !(engine->record.is_unmerged() || inventory.revision() > merge.source_revision())) {
    if (engine != nullptr) set_unmerged(*engine, false);
    record_engine_revision(incarnation, inventory.revision(), state_);
    return false;
  }
  set_unmerged(*engine, true);
  late_requests_[incarnation] = state_.get_time();
  links_.request_report(incarnation);
  return true;
}

void Recovery::finish_round(Duration interval) {
  silence_ += interval;
  elapsed_time_ += interval;
  if (!merged_pages_.empty()) merged_pages_.pop_back();
  if (!is_collecting_) {
    mark_engines_on_this_host();
    if (is_late_merge_due()) adopt_late_copies();
    update_deadlines();
    expire_unmerged_engines();
    if (copies_.empty()) unconfirmed_legs_.confirm_due_legs(config_, state_);
    spare_slots_.update_selection(state_);
  }
  if (is_collecting_ && silence_ < kCopyRequestDelay) return;
  for (const RelayId peer : config_.peers) {
    if (!awaits_copy(peer)) continue;
    peer_copies_[peer].request_delay -= interval;
    if (peer_copies_[peer].request_delay <= 0s) request_copy_page(peer);
  }
}

bool Recovery::needs_copy(RelayId peer) const {
  return awaits_copy(peer) || (peer_copies_.contains(peer) && peer_copies_.at(peer).is_pending);
}

bool Recovery::awaits_copy(RelayId peer) const {
  if (peer_copies_.contains(peer) && peer_copies_.at(peer).is_collected) return false;
  return is_collecting_ || (has_merged_ && may_lack_calls(state_));
}

bool Recovery::accept_clock(const TableCopy& copy, GroupTime request_time) {
  if (!copy.has_other_clock(state_.get_table().get_merge_state()) ||
      request_time >= state_.get_time() - max_clock_delay_) {
    return true;
  }
  max_clock_delay_ = std::min<GroupTime>(2 * max_clock_delay_, kMaxAdoptionTime);
  return false;
}

void Recovery::add_copy(TableCopy copy) {
  if (!is_collecting_ && copy.engine_incarnation == 0) {
    const auto is_newer = [&](const auto& report) { return report.second > copy.revision; };
    if (copy.revision == 0 ||
        (!state_.get_table().has_unmerged_engine() && std::ranges::any_of(reported_revisions_, is_newer))) {
      return;
    }
    erase_reported_records(reported_revisions_, copy);
    silence_ = {};
  }
  copies_.push_back(std::move(copy));
  if (is_collecting_) complete_newest_roster(copies_, start_time_);
}

bool Recovery::is_late_merge_due() const {
  if (copies_.empty()) return false;
  const auto has_reported = [&](const proto::EngineRecord* record) {
    return reported_revisions_.contains(record->incarnation());
  };
  const auto is_awaited = [&](const rules::Engine& engine) {
    return engine.record.is_unmerged() && !has_reported(&engine.record);
  };
  return silence_ >= kLateCopyDelay || (std::ranges::all_of(list_missing_engines(copies_), has_reported) &&
                                        std::ranges::none_of(state_.get_table().get_engines(), is_awaited));
}

void Recovery::adopt_late_copies() {
  const rules::RuleTable& table = state_.get_table();
  const TimePoint now = clock_.origin + state_.get_time() - GroupTime(table.get_merge_state().clock_offset_us());
  const std::size_t call_count = merge_late_copies(copies_, clock_, now, state_, [&] { append_entry_(now); });
  std::vector<std::string> names;
  for (const TableCopy& copy : std::exchange(copies_, {})) {
    const rules::Engine* engine = table.find_engine(copy.engine_incarnation);
    if (engine == nullptr || !engine->is_present()) continue;
    names.push_back(engine->record.name());
    set_unmerged(*engine, false);
    // This report omits every session, and the inventory that follows it is reconciled.
    links_.request_report(copy.engine_incarnation, table.get_revision());
  }
  for (auto& [relay, peer] : peer_copies_) peer.is_pending = false;
  if (call_count == 0) return;
  state_.get_transaction().events.push_back({{.type = Event::Type::merge,
                                              .subject = absl::StrJoin(names, ","),
                                              .cause = "late_copy",
                                              .call_count = call_count}});
}

void Recovery::set_unmerged(const rules::Engine& engine, bool is_unmerged) {
  if (engine.record.is_unmerged() == is_unmerged) return;
  proto::EngineRecord record = engine.record;
  record.set_is_unmerged(is_unmerged);
  record.set_is_vacated(false);
  state_.put_engine(record);
}

void Recovery::mark_engines_on_this_host() {
  for (const rules::Engine& engine : state_.get_table().get_engines()) {
    const bool is_local = is_on_this_host(config_, engine);
    if (!engine.is_present() || engine.record.is_on_active_host() == is_local) continue;
    proto::EngineRecord record = engine.record;
    record.set_is_on_active_host(is_local);
    state_.put_engine(record);
  }
}

proto::CopyRequest Recovery::create_copy_request() const {
  proto::CopyRequest request;
  for (const auto& [incarnation, revision] : reported_revisions_) {
    request.add_engine_incarnations(incarnation);
    request.add_engine_revisions(revision);
  }
  return request;
}

void Recovery::request_copy_page(RelayId peer) {
  peer_copies_[peer].request_delay = kCopyRequestDelay;
  proto::CopyMessage message;
  message.set_epoch(to_underlying(epoch_));
  message.set_first_slot(peer_copies_[peer].next_slot);
  message.set_request_time_us(state_.get_time().count());
  *message.mutable_request() = create_copy_request();
  send_copy_message(config_, peer, std::move(message), effects_);
}

void Recovery::update_deadlines() {
  const rules::RuleTable& table = state_.get_table();
  const auto set_deadlines = [&](GroupTime adoption_deadline, GroupTime roster_deadline) {
    state_.execute_command([&](proto::Command& command) {
      proto::MergeState& merge = *command.mutable_set_merge_state() = table.get_merge_state();
      merge.set_adoption_deadline_us(adoption_deadline.count());
      merge.set_roster_deadline_us(roster_deadline.count());
    });
  };
  const GroupTime time = state_.get_time();
  const GroupTime roster_deadline(table.get_merge_state().roster_deadline_us());
  if (table.is_adopting(time) && table.get_tombstones().get_size() > kMaxTombstoneCount) {
    set_deadlines(time, time);
  } else if (!table.has_live_engine() && time < roster_deadline &&
             roster_deadline <= time + config_.tombstone_lifetime - 1s) {
    set_deadlines(time + std::max(kMaxAdoptionTime, config_.tombstone_lifetime), time + config_.tombstone_lifetime);
  } else if (!table.has_live_engine() && table.has_unmerged_engine() &&
             !table.is_adopting(time + config_.tombstone_lifetime - 1s)) {
    set_deadlines(time + config_.tombstone_lifetime, roster_deadline);
  }
}

void Recovery::record_replaced_engines() {
  for (const rules::Engine& engine : state_.get_table().get_engines()) {
    if (engine.record.is_unmerged() && !links_.is_connected(engine) && links_.is_replaced(engine.record)) {
      replaced_engines_.insert(engine.record.incarnation());
    }
  }
}

void Recovery::expire_unmerged_engines() {
  const rules::RuleTable& table = state_.get_table();
  record_replaced_engines();
  const bool has_all_peer_copies = std::ranges::none_of(config_.peers, std::bind_front(&Recovery::needs_copy, this));
  for (const rules::Engine& engine : table.get_engines()) {
    const bool is_lost = has_all_peer_copies && replaced_engines_.contains(engine.record.incarnation());
    if (copies_.empty() && (is_lost || !table.is_adopting(state_.get_time()))) set_unmerged(engine, false);
  }
}

}  // namespace pomona::control
