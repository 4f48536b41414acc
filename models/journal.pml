/*
 * The voters' journals (docs/design/elections.md). The view lists a majority of them. Any relay may win an epoch; one
 * that is not listed first fetches the log of one that is, or, once all of those are lost, the newest disk copy.
 *
 * The register of views is one atomic variable; voters.pml checks that. A replaced active continues until it learns
 * the new epoch. A restart keeps the journal. A power loss leaves a prefix of it, under a new identifier.
 *
 * Checked: an active that serves has every acknowledged entry, and so has every listed journal. A listed journal
 * remains while only a minority has lost power. An entry is lost only with every listed journal and their disk
 * copies, and every later active then knows of the loss.
 *
 * The MAX_ macros bound the search. REMOVED_RULE names a rule to leave out, and the check must then fail.
 */
#include "rules.pml"

mtype = { none, unlisted_relay_fetches, source_is_listed, source_is_fenced, epoch_is_stored, write_before_confirmation,
          journal_identifier, majority_is_listed, confirm_before_listing, commit_on_all_listed, all_listed_are_lost,
          newest_disk_copy, loss_is_logged_before_listing }

#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#define RELAY_COUNT 2
#define MAX_EPOCH 3
#ifndef MAX_LIST_CHANGES
#define MAX_LIST_CHANGES 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#define ALL ((1 << VOTER_COUNT) - 1)
#define BIT(voter) (1 << (voter))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

byte view_epoch = 1, view_active, view_list = ALL;
byte lost_journals; /* these voters have lost power since the view last listed them */
/* A log is a set of entries. The active of epoch e appends at most one, which is bit e. So a newer log is greater. */
byte memory_log[VOTER_COUNT], journal_log[VOTER_COUNT], known_epoch[VOTER_COUNT];
bool is_fetching[RELAY_COUNT], is_serving[RELAY_COUNT];
byte known_list[RELAY_COUNT], confirmations[RELAY_COUNT];
byte acknowledged_entries, list_change_count, fault_count, power_loss_count;
byte loss_epoch; /* the last that has started without an acknowledged entry; its own entry records that */
hidden byte loop_index, is_newest;

#define IS_LOST(voter) (lost_journals & BIT(voter) && RULE(journal_identifier))
#define IS_LISTED(voter) (view_list & BIT(voter) && !IS_LOST(voter))
#define HAS_ALL(log) (((log) & acknowledged_entries) == acknowledged_entries)
#define IS_CURRENT (known_epoch[self] == view_epoch)

inline end_role() {
  WHEN(self < RELAY_COUNT,
       is_fetching[self] = false; is_serving[self] = false; known_list[self] = 0; confirmations[self] = 0)
}
inline check_journals() {
  for (loop_index : 0 .. VOTER_COUNT - 1) { assert(!IS_LISTED(loop_index) || HAS_ALL(memory_log[loop_index])) };
  assert(2 * power_loss_count > VOTER_COUNT || view_list & ~lost_journals)
}
inline confirm_log(voter) {
  WHEN(RULE(write_before_confirmation), journal_log[voter] = memory_log[voter]);
  WHEN(!IS_LOST(voter), confirmations[self] = confirmations[self] | BIT(voter))
}
inline start_serving(appends_entry) {
  is_fetching[self] = false;
  is_serving[self] = true;
  WHEN(appends_entry, memory_log[self] = memory_log[self] | BIT(known_epoch[self]));
  confirm_log(self)
}
inline start_with_whole_log() {
  assert(!IS_CURRENT || (HAS_ALL(memory_log[self]) && (loss_epoch == 0 || memory_log[self] >> loss_epoch)));
  start_serving(true)
}
inline start_from_disk(source) {
  is_newest = memory_log[source] >= memory_log[self];
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    is_newest = is_newest && (!(known_list[self] & BIT(loop_index) & lost_journals) ||
                              memory_log[source] >= memory_log[loop_index])
  };
  WHEN(is_newest || !RULE(newest_disk_copy),
       for (loop_index : 0 .. VOTER_COUNT - 1) {
         assert(!IS_CURRENT || !(view_list & BIT(loop_index)) ||
                !(memory_log[loop_index] & acknowledged_entries & ~memory_log[source]))
       };
       memory_log[self] = memory_log[source];
       /* The other relay's lease has ended, so it acknowledges nothing that lost journals have confirmed. */
       WHEN(IS_CURRENT, confirmations[1 - self] = 0);
       WHEN(IS_CURRENT && !HAS_ALL(memory_log[self]),
            loss_epoch = view_epoch; acknowledged_entries = acknowledged_entries & memory_log[self]);
       start_serving(RULE(loss_is_logged_before_listing)))
}
inline win_epoch() {
  end_role();
  view_epoch++;
  view_active = self;
  known_epoch[self] = view_epoch;
  known_list[self] = view_list;
  if
  :: IS_LISTED(self) || !RULE(unlisted_relay_fetches) -> start_with_whole_log()
  :: else -> is_fetching[self] = true
  fi
}
inline send_log(follower) { memory_log[follower] = memory_log[self]; confirm_log(follower); check_journals() }
inline set_list(list) { list_change_count++; view_list = list; known_list[self] = list; check_journals() }
inline restart_process() {
  fault_count++;
  end_role();
  memory_log[self] = journal_log[self];
  WHEN(!RULE(epoch_is_stored), forget_epoch());
  check_journals()
}
/* Only the last entry then says which epoch the voter has followed. */
inline forget_epoch() { known_epoch[self] = (memory_log[self] >= 8 -> 3 : (memory_log[self] >= 4 -> 2 : 1)) }
inline lose_power(synced_entries) {
  power_loss_count++;
  journal_log[self] = journal_log[self] & (synced_entries);
  lost_journals = lost_journals | BIT(self);
  restart_process();
  forget_epoch()
}

#define IS_FETCHING (self < RELAY_COUNT && is_fetching[self])
#define IS_SERVING (self < RELAY_COUNT && is_serving[self])
#define CAN_CHANGE_LIST (IS_SERVING && IS_CURRENT && list_change_count < MAX_LIST_CHANGES)
#define FOLLOWS(voter) (known_epoch[voter] == known_epoch[self])
#define STEPS_FOR(other) \
  :: STEP(IS_FETCHING && other != self && \
          ((known_list[self] & BIT(other) && !IS_LOST(other)) || !RULE(source_is_listed)) && \
          (FOLLOWS(other) || !RULE(source_is_fenced)), \
          memory_log[self] = memory_log[other]; start_with_whole_log()) \
  :: STEP(IS_FETCHING && FOLLOWS(other) && (!(known_list[self] & ~lost_journals) || !RULE(all_listed_are_lost)), \
          start_from_disk(other)) \
  :: STEP(IS_SERVING && other != self && FOLLOWS(other), send_log(other)) \
  :: STEP(CAN_CHANGE_LIST && view_list & BIT(other) && \
          (2 * (COUNT(view_list) - 1) > VOTER_COUNT || !RULE(majority_is_listed)), set_list(view_list & ~BIT(other))) \
  :: STEP(CAN_CHANGE_LIST && !((view_list | lost_journals) & BIT(other)) && \
          (confirmations[self] & BIT(other) || !RULE(confirm_before_listing)), set_list(view_list | BIT(other))) \
  :: STEP(CAN_CHANGE_LIST && lost_journals & BIT(other) && FOLLOWS(other), \
          lost_journals = lost_journals & ~BIT(other); send_log(other); set_list(view_list | BIT(other)))

proctype run_voter(byte self) {
end:
  do
  :: STEP(self < RELAY_COUNT && view_epoch < MAX_EPOCH, win_epoch())
  :: STEP(!IS_CURRENT, end_role(); known_epoch[self]++)
  :: STEP(IS_SERVING &&
          (RULE(commit_on_all_listed) -> !(known_list[self] & ~confirmations[self]) : COUNT(confirmations[self]) > 1),
          acknowledged_entries = acknowledged_entries | memory_log[self]; check_journals();
          assert(!is_serving[view_active] || HAS_ALL(memory_log[view_active])))
  STEPS_FOR(0)
  STEPS_FOR(1)
  STEPS_FOR(2)
#if VOTER_COUNT == 5
  STEPS_FOR(3)
  STEPS_FOR(4)
#endif
  :: STEP(fault_count < MAX_FAULTS, restart_process())
  :: STEP(fault_count < MAX_FAULTS, lose_power(0))
  :: STEP(fault_count < MAX_FAULTS, lose_power(3))
  :: STEP(fault_count < MAX_FAULTS, lose_power(15))
  od
}

init {
  byte voter;
  atomic {
    for (voter : 0 .. VOTER_COUNT - 1) { known_epoch[voter] = 1 };
    is_serving[0] = true; known_list[0] = ALL; confirmations[0] = 1; memory_log[0] = 2; journal_log[0] = 2;
    for (voter : 0 .. VOTER_COUNT - 1) { run run_voter(voter) }
  }
}
