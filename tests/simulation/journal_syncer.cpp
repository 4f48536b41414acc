#include "tests/simulation/journal_syncer.hpp"

namespace pomona::simulation {
namespace {

// A sync that has failed is repeated at this interval.
constexpr Duration kSyncInterval = 100ms;
// Per interval.
constexpr double kBackupProbability = 0.1;

}  // namespace

JournalSyncer::JournalSyncer(Environment& environment, Thread& owner, GroupId group, failover::VoterId voter,
                             const replication::Journal& journal)
    : environment_(environment), owner_(owner), group_(group), voter_(voter), journal_(journal) {
  schedule_periodic_sync();
}

void JournalSyncer::observe_journal() {
  const failover::JournalId id = journal_.get_status().id;
  if (id == failover::JournalId{}) return;
  check_promise(files_.journal_id == failover::JournalId{} || files_.journal_id == id,
                "P1: host {} has discarded an intact journal: {}", process_.host, journal_.get_status().load_error);
  files_.journal_id = files_.has_runtime_file() ? id : failover::JournalId{};
  if (files_.journal.is_sync_requested) start_sync();
}

void JournalSyncer::schedule_periodic_sync() {
  environment_.scheduler.schedule_task(kSyncInterval, [this] {
    if (!process_.is_alive) return;
    start_sync();
    if (environment_.disk_random.draw_event(kBackupProbability)) files_.take_backup();
    schedule_periodic_sync();
  });
}

void JournalSyncer::start_sync() {
  if (!process_.is_running() || std::exchange(is_syncing_, true)) return;
  const Sync sync{files_.journal.start_sync(), environment_.scheduler.get_time(),
                  environment_.chosen_views[to_underlying(group_)].has_journal(voter_, files_.journal_id)};
  environment_.scheduler.schedule_task(environment_.draw_sync_duration(files_), [this, sync] { finish_sync(sync); });
}

void JournalSyncer::finish_sync(const Sync& sync) {
  is_syncing_ = false;
  if (!process_.is_alive) return;
  replication::MemoryJournalStorage& storage = files_.journal;
  storage.sync_error = files_.vote.is_full ? "No space left on device" : "";
  storage.finish_sync(sync.publication);
  if (sync.is_listed && sync.publication && storage.get_synced_version().number == sync.publication->version.number) {
    files_.durable_time = sync.start_time;
    files_.is_disk_copy_intact = true;
  }
  if (storage.is_sync_requested && storage.sync_error.empty()) start_sync();
  owner_.wake_thread();
}

replication::Config reduce_log_sizes(replication::Config config, RandomStream& random) {
  config.window_size = 2048;
  config.retention_size = 4096;
  if (random.draw_event(0.7)) config.journal.min_compaction_size = 8192;
  config.journal.compaction_interval = 200ms;
  return config;
}

}  // namespace pomona::simulation
