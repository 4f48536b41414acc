#include "relay/metrics.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "net/logging.hpp"
#include "relay/status_report.hpp"

namespace pomona::relay {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

constexpr std::array kOutcomeNames{
    "ok",          "duplicate",        "not_found",      "invalid",           "conflict",
    "deleted",     "version_mismatch", "wrong_group",    "not_active",        "no_standby",
    "no_capacity", "no_ports",         "engine_refused", "claim_unavailable", "overloaded"};
static_assert(kOutcomeNames.size() == RequestCounters{}.outcome_counts.size());

class MetricList {
 public:
  explicit MetricList(GroupId group) : group_label_{"group", std::to_string(to_underlying(group))} {}

  ClientMetric& add_metric(MetricType type, const std::string& name, const std::string& help, Labels labels = {}) {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {name, help, type, {}});
    labels.insert(labels.begin(), group_label_);
    return family->metric.emplace_back(ClientMetric{.label = std::move(labels)});
  }

  void add_gauge(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    add_metric(MetricType::Gauge, name, help, std::move(labels)).gauge.value = value;
  }

  void add_counter(const std::string& name, const std::string& help, double value, Labels labels = {}) {
    add_metric(MetricType::Counter, name, help, std::move(labels)).counter.value = value;
  }

  std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  ClientMetric::Label group_label_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_failover_metrics(MetricList& list, const failover::Status& status, failover::Member self) {
  using failover::Health;
  using failover::Role;
  for (const Role role : {Role::joining, Role::standby, Role::active}) {
    list.add_gauge("pomona_role", "1 for the role of this relay", status.role == role,
                   {{"role", std::string(to_string(role))}});
  }
  for (const Health health : {Health::stalled, Health::no_media, Health::healthy}) {
    list.add_gauge("pomona_health", "1 for the health of this relay", status.health == health,
                   {{"health", std::string(to_string(health))}});
  }
  list.add_gauge("pomona_delivery_score", "Share of the traffic that this relay could deliver", status.delivery.score);
  list.add_gauge("pomona_probe_loss_ratio", "Round-trip loss to the engines", status.delivery.loss);
  list.add_gauge("pomona_reachable_engines", "Engines that answer this relay", status.delivery.reachable_engine_count);
  const failover::View view = status.view.value_or(failover::View{});
  list.add_gauge("pomona_epoch", "Epoch of the view", to_underlying(view.epoch));
  list.add_gauge("pomona_standbys", "Standbys that the view lists", view.standbys.size());
  list.add_gauge("pomona_unhealthy_standbys", "Standbys that could not take over",
                 std::ranges::count_if(view.standbys, [&](failover::Member standby) {
                   return !is_standby_healthy(status, self, standby);
                 }));
  list.add_gauge("pomona_lease_held", "1 on an active that holds its lease", status.has_lease);
  list.add_gauge("pomona_lease_duration_seconds", "Lease, as adapted to recent stalls",
                 to_seconds(status.lease_duration));
  list.add_gauge("pomona_table_lost", "1 if the group waits for voters or for an operator",
                 status.is_waiting_for_voters);
  list.add_gauge("pomona_disk_failed", "1 if this relay cannot store its vote or its journal",
                 !status.disk_error.empty());
  list.add_gauge("pomona_feature_level", "Feature level of the view", to_underlying(view.feature_level));
  for (const failover::PeerStatus& peer : status.peers) {
    const Labels labels{{"peer", std::to_string(to_underlying(peer.member.relay))}};
    list.add_gauge("pomona_peer_up", "1 if heartbeats pass in both directions", peer.is_reachable, labels);
    list.add_gauge("pomona_peer_round_trip_seconds", "Heartbeat round trip", to_seconds(peer.round_trip), labels);
  }
  const failover::Counters& counters = status.counters;
  list.add_counter("pomona_handovers_total", "Handovers that this relay has decided on", counters.handover_count);
  list.add_counter("pomona_evictions_total", "Standbys evicted by this relay", counters.eviction_count);
  list.add_counter("pomona_vote_write_failures_total", "Failed writes of the vote file",
                   counters.vote_write_failure_count);
  list.add_counter("pomona_invalid_heartbeats_total", "Heartbeats refused", counters.invalid_heartbeat_count);
}

void add_quorum_metrics(MetricList& list, const failover::QuorumStatus& status) {
  using failover::VoterStage;
  for (const failover::VoterStatus& voter : status.voters) {
    for (const VoterStage stage :
         {VoterStage::unreachable, VoterStage::disk_failed, VoterStage::joining, VoterStage::voting}) {
      list.add_gauge("pomona_voter_state", "1 for the state of the voter", voter.stage == stage,
                     {{"voter", voter.name}, {"state", std::string(to_string(stage))}});
    }
    list.add_gauge("pomona_voter_listed", "1 if commits wait for the journal of the voter", voter.is_listed,
                   {{"voter", voter.name}});
    for (const auto& [network, is_reachable] :
         {std::pair("control", voter.is_control_reachable), std::pair("media", voter.is_media_reachable)}) {
      list.add_gauge("pomona_voter_reachable", "1 if the voter answers on the network", is_reachable,
                     {{"voter", voter.name}, {"network", network}});
    }
  }
  list.add_gauge("pomona_quorum", "1 if a majority of the voters answers", status.has_quorum);
  list.add_gauge("pomona_tolerated_voter_failures", "Answering voters beyond a majority",
                 status.tolerated_voter_failure_count);
  for (const auto& [failure, is_survived] : status.list_survived_failures()) {
    list.add_gauge("pomona_survives_failure", "1 if the group would have an active after the failure", is_survived,
                   {{"failure", std::string(failure)}});
  }
}

void add_journal_metrics(MetricList& list, const replication::JournalStatus& status) {
  list.add_gauge("pomona_journal_bytes", "Size of the journal in the runtime directory", status.file_size);
  list.add_counter("pomona_journal_snapshots_total", "Times that a snapshot has replaced the journal",
                   status.compaction_count);
}

void add_call_metrics(MetricList& list, const control::Status& status) {
  list.add_gauge("pomona_serving", "1 on an active that may forward", status.is_serving);
  list.add_gauge("pomona_calls", "Calls in the rule table", status.call_count);
  list.add_gauge("pomona_direct_calls", "Calls that need no engine", status.direct_call_count);
  list.add_gauge("pomona_unpinned_calls", "Calls that wait for an engine", status.unpinned_call_count);
  list.add_gauge("pomona_free_endpoints", "Virtual endpoints without a leg", status.free_slot_count);
  list.add_gauge("pomona_admissible_cost", "Cost units left for calls of normal priority", status.admissible_cost);
  const control::PacketStatus& packets = status.packets;
  list.add_gauge("pomona_packet_load_ratio", "Share of the busiest forwarding CPU that packets take", packets.load);
  list.add_gauge("pomona_packet_rate", "Packets per second of all calls, by their ptimes", packets.rate);
  list.add_gauge("pomona_packet_capacity", "Measured limit of that rate; 0 while the load is too low to tell",
                 packets.capacity.value_or(0));
  list.add_counter("pomona_packet_capacity_refusals_total", "Setups that this limit refused",
                   packets.refused_call_count);
  const control::FleetStatus& fleet = status.fleet;
  list.add_gauge("pomona_fleet_synchronized", "0 while the other groups have yet to repeat their claims",
                 fleet.is_synchronized);
  list.add_gauge("pomona_claims", "SBC endpoints that this group has claimed, or records as their home",
                 fleet.claim_count);
  list.add_gauge("pomona_pending_legs", "Legs that send nothing until their claims are granted",
                 fleet.pending_leg_count);
  list.add_gauge("pomona_silent_groups", "Other groups that do not answer and are not declared gone",
                 std::ranges::count(fleet.groups, control::GroupStatus::State::silent, &control::GroupStatus::state));
  const control::Counters& counters = status.counters;
  list.add_counter("pomona_created_calls_total", "Calls created", counters.created_call_count);
  list.add_counter("pomona_deleted_calls_total", "Calls deleted", counters.deleted_call_count);
  list.add_counter("pomona_failed_calls_total", "Calls that their engine could not serve", counters.failed_call_count);
  list.add_counter("pomona_reaped_calls_total", "Calls removed after their idle timeout", counters.reaped_call_count);
  list.add_counter("pomona_detached_legs_total", "Legs whose endpoint a newer call took", counters.detached_leg_count);
  list.add_counter("pomona_wrong_source_legs_total", "Legs that got RTP only from a source that no SDP named",
                   counters.wrong_source_leg_count);
  list.add_counter("pomona_repinned_calls_total", "Calls moved to another engine", counters.repinned_call_count);
  list.add_counter("pomona_engine_failures_total", "Engines declared down", counters.engine_failure_count);
  list.add_counter("pomona_mapping_commits_total", "RTP anchors and checkpoints", counters.mapping_commit_count);
  list.add_counter("pomona_takeovers_total", "Times that this relay became active", counters.takeover_count);
}

void add_engine_metrics(MetricList& list, const control::EngineStatus& engine) {
  const Labels labels{{"engine", engine.name}};
  list.add_gauge("pomona_engine_up", "1 if the engine processes media", engine.is_up, labels);
  list.add_gauge("pomona_engine_draining", "1 if the engine is being emptied", engine.is_draining, labels);
  list.add_gauge("pomona_engine_lossy", "1 if the engine is avoided for its loss", engine.is_lossy, labels);
  list.add_gauge("pomona_engine_probe_loss_ratio", "Round-trip loss from the active", engine.probe_loss, labels);
  list.add_gauge("pomona_engine_capacity", "Cost units for all groups", engine.capacity, labels);
  list.add_gauge("pomona_engine_quota", "Cost units granted to this group", engine.quota, labels);
  list.add_gauge("pomona_engine_load", "Cost units used by this group", engine.load, labels);
  list.add_gauge("pomona_engine_calls", "Calls of this group on the engine", engine.call_count, labels);
}

void add_sbc_metrics(MetricList& list, const control::SbcStatus& sbc) {
  const Labels labels{{"name", sbc.name}};
  list.add_gauge("pomona_sbc_limit_calls", "Calls that count toward the SBC's max_calls", sbc.call_count, labels);
  list.add_counter("pomona_sbc_limit_refusals_total", "Setups that the SBC's limits refused", sbc.refused_call_count,
                   labels);
}

void add_request_metrics(MetricList& list, const RequestCounters& counters, const ng::Counters& ng) {
  for (std::size_t index = 0; index < kOutcomeNames.size(); ++index) {
    list.add_counter("pomona_requests_total", "Control requests by outcome", counters.outcome_counts[index],
                     {{"outcome", kOutcomeNames[index]}});
  }
  ClientMetric::Histogram& histogram =
      list.add_metric(MetricType::Histogram, "pomona_setup_duration_seconds", "From parsed setup to commit").histogram;
  histogram.sample_sum = to_seconds(counters.total_setup_duration);
  for (std::size_t index = 0; index < counters.setup_counts.size(); ++index) {
    histogram.sample_count += counters.setup_counts[index];
    // The serializer adds the +Inf bucket.
    if (index == kSetupDurationBounds.size()) break;
    histogram.bucket.push_back({histogram.sample_count, to_seconds(kSetupDurationBounds[index])});
  }
  list.add_counter("pomona_ng_requests_total", "Requests in the ng protocol", ng.request_count);
  list.add_counter("pomona_ng_errors_total", "Error replies in the ng protocol", ng.error_count);
  list.add_counter("pomona_ng_dropped_total", "Unanswered ng datagrams", ng.dropped_count);
  list.add_counter("pomona_ng_ignored_options_total", "ng requests with an option that is not honored",
                   ng.ignored_option_count);
}

void add_media_metrics(MetricList& list, const dataplane::Counters& counters, const port::PortCounters& port) {
  list.add_counter("pomona_received_frames_total", "Frames received on the media port", counters.received_frame_count);
  const auto add_forwarded = [&](const char* destination, std::uint64_t count) {
    list.add_counter("pomona_forwarded_packets_total", "Packets forwarded", count, {{"destination", destination}});
  };
  add_forwarded("engine", counters.to_engine_packet_count);
  add_forwarded("sbc", counters.to_remote_packet_count);
  add_forwarded("successor", counters.to_successor_frame_count);
  list.add_counter("pomona_kernel_forwarded_packets_total", "Packets forwarded without a worker",
                   counters.kernel_packet_count);

  const auto add_dropped = [&](std::string_view reason, std::uint64_t count) {
    list.add_counter("pomona_dropped_packets_total", "Packets dropped", count, {{"reason", std::string(reason)}});
  };
  for (std::size_t index = 0; index < dataplane::kDropReasonCount; ++index) {
    const auto reason = static_cast<dataplane::DropReason>(index);
    const std::uint64_t port_count = reason == dataplane::DropReason::transmit_overflow ? port.transmit_drop_count : 0;
    add_dropped(to_string(reason), counters.drop_counts[index] + port_count);
  }
  add_dropped("receive_overflow", port.receive_drop_count);
}

void add_stream_metrics(MetricList& list, const records::StreamTotals& totals, const Labels& labels) {
  list.add_counter("pomona_sbc_streams_total", "Streams of ended calls", totals.stream_count, labels);
  list.add_counter("pomona_sbc_poor_streams_total", "Streams with a MOS below 3.6", totals.poor_stream_count, labels);
  list.add_counter("pomona_sbc_expected_packets_total", "Their packets, lost ones included",
                   totals.expected_packet_count, labels);
  list.add_counter("pomona_sbc_lost_packets_total", "Their lost packets", totals.lost_packet_count, labels);
  list.add_counter("pomona_sbc_mos_total", "Sum of their MOS", totals.mos, labels);
  list.add_counter("pomona_sbc_jitter_seconds_total", "Sum of their mean jitter", totals.jitter_ms / 1000, labels);
}

void add_record_metrics(MetricList& list, const records::Counters& counters) {
  list.add_counter("pomona_written_records_total", "Call records stored", counters.written_record_count);
  list.add_counter("pomona_dropped_records_total", "Call records lost to a full or slow disk",
                   counters.dropped_record_count);
  for (const auto& [address, totals] : counters.sbcs) {
    const ClientMetric::Label sbc{"sbc",
                                  address == records::SbcQuality::kOtherAddresses ? "other" : to_string(address)};
    add_stream_metrics(list, totals.received, {sbc, {"direction", "from_sbc"}});
    add_stream_metrics(list, totals.sent, {sbc, {"direction", "to_sbc"}});
    list.add_counter("pomona_sbc_round_trips_total", "Legs with a measured round trip", totals.round_trip_count, {sbc});
    list.add_counter("pomona_sbc_round_trip_seconds_total", "Sum of their mean round trips",
                     totals.round_trip_ms / 1000, {sbc});
  }
}

void add_process_metrics(MetricList& list) {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  list.add_gauge("process_resident_memory_bytes", "Resident memory", resident_page_count * getpagesize());
  list.add_counter("process_cpu_seconds_total", "CPU time", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  list.add_counter("pomona_dropped_log_lines_total", "Log lines lost to a slow sink",
                   net::get_dropped_log_line_count());
  list.add_gauge("pomona_build_info", "Release of this relay", 1, {{"version", POMONA_VERSION}});
}

}  // namespace

std::string format_metrics(const MetricSources& sources) {
  MetricList list(sources.group);
  add_failover_metrics(list, sources.failover, sources.self);
  add_quorum_metrics(list, sources.failover.quorum);
  add_journal_metrics(list, sources.journal);
  add_call_metrics(list, sources.control);
  for (const control::EngineStatus& engine : sources.control.engines) add_engine_metrics(list, engine);
  for (const control::SbcStatus& sbc : sources.control.sbcs) add_sbc_metrics(list, sbc);
  add_request_metrics(list, sources.requests, sources.ng);
  add_media_metrics(list, sources.dataplane, sources.port);
  add_record_metrics(list, sources.records);
  if (sources.certificate_expiry_time_s != 0) {
    list.add_gauge("pomona_certificate_expiry_timestamp_seconds", "When the API's certificate or its issuer expires",
                   static_cast<double>(sources.certificate_expiry_time_s));
  }
  add_process_metrics(list);
  return list.format_text();
}

}  // namespace pomona::relay
