/*
 * The choice of the active (docs/design/elections.md): two relays propose views to three voters, which may lose their
 * disks. joint_voters.pml checks the change of voters.
 *
 * Any step may be delayed without limit, which covers pauses, crashes, partitions and false suspicions. A request and
 * its reply are one step; a late reply is a proposer that acts late. Time appears only as an order: a lease ends no
 * later than the grants that it rests on. Longer leases are the worse case, so a grant expires only when a step
 * needs it to.
 *
 * Checked: at most one relay holds a lease; its epoch is the highest that has started; no epoch starts twice; and a
 * relay that starts without a recovery, which journal.pml checks, has every committed entry.
 *
 * The MAX_ macros bound the search. REMOVED_RULE names a rule to leave out, and the check must then fail.
 */
#include "rules.pml"

mtype = { none, promise_order, accept_order, promised_by_majority, chosen_by_majority, grant_expiry,
          lease_from_send_time, grant_survives_restart, release_before_handover, eviction_chosen_first,
          unlisted_relay_recovers, retry_keeps_recovery, synced_before_reply, voter_incarnation,
          unanimous_founding, lost_grant_wait, skipped_epochs, founding_recovers, sequence_order }

#ifndef MAX_BALLOTS
#define MAX_BALLOTS 2
#endif
#ifndef MAX_VIEW_CHANGES
#define MAX_VIEW_CHANGES 0 /* evictions and handovers */
#endif
#ifndef MAX_LOST_DISKS
#define MAX_LOST_DISKS 0
#endif

/* A set has one bit for each of a voter's two incarnations. */
#define MEMBER(voter) (1 << ((voter) + 3 * incarnation[voter]))
#define FOLD(set) (((set) | (set) >> 3) & 7)
#define COUNT(set) ((FOLD(set) & 1) + (FOLD(set) >> 1 & 1) + (FOLD(set) >> 2))
#define IS_MAJORITY(members, set) (2 * COUNT((members) & (set)) > COUNT(set))
#define FIRST_SET 7
#define SKIPPED_EPOCH_COUNT 8

/* A view is one byte and a set of voters. Within a ballot, later views have higher values. */
#define VIEW(view_epoch, has_no_standby, is_recovery, active) \
  ((view_epoch) << 3 | (has_no_standby) << 2 | (is_recovery) << 1 | (active))
#define EPOCH(view) ((view) >> 3)
#define HAS_STANDBY(view) (!((view) & 4))
#define IS_RECOVERY(view) ((view) >> 1 & 1)
#define ACTIVE(view) ((view) & 1)

/* Voters. */
bit incarnation[3];
byte promised_ballot[3];
byte accepted_ballot[3];
byte accepted_view[3];
byte accepted_set[3];
bool has_grant[3];

/* Relays. */
#define PEER (1 - self)
byte ballot[2];
bool is_preparing[2];
byte promises[2];
byte highest_ballot[2];
byte highest_view[2];
byte highest_set[2];
byte proposed_view[2];
byte proposed_set[2];
byte acceptances[2];
bool is_pending[2];
byte running_epoch[2]; /* 0: not the active */
bool requires_standby[2];
byte grants[2];
byte old_grants[2]; /* of a lease that outlives a new prepare */

/* Only for the assertions and the bounds. */
bool has_all_entries[2];
byte highest_epoch, ballot_count, view_change_count, lost_disk_count;
hidden byte loop_index, is_certain, is_founding, needs_recovery, next_epoch;

#define HAS_LEASE(relay) \
  (running_epoch[relay] && \
   (IS_MAJORITY(grants[relay], proposed_set[relay]) || IS_MAJORITY(old_grants[relay], proposed_set[relay])))

inline end_leases(members) {
  grants[0] = grants[0] & ~(members);
  grants[1] = grants[1] & ~(members);
  old_grants[0] = old_grants[0] & ~(members);
  old_grants[1] = old_grants[1] & ~(members)
}

inline expire_grant(voter) {
  has_grant[voter] = false;
  WHEN(RULE(lease_from_send_time), end_leases(MEMBER(voter)))
}

inline lose_disk(voter) {
  lost_disk_count++;
  incarnation[voter] = RULE(voter_incarnation);
  promised_ballot[voter] = 0;
  accepted_ballot[voter] = 0;
  accepted_view[voter] = 0;
  accepted_set[voter] = 0;
  has_grant[voter] = false
}

proctype run_voter(byte self) {
end:
  do
  :: STEP(!RULE(grant_survives_restart) && has_grant[self], has_grant[self] = false)
  /* A power loss takes back what the voter has replied. */
  :: STEP(!RULE(synced_before_reply) && promised_ballot[self] > 1,
          promised_ballot[self] = 1; accepted_ballot[self] = 1; accepted_view[self] = VIEW(1, 0, 0, 0))
  :: STEP(lost_disk_count < MAX_LOST_DISKS && incarnation[self] == 0, lose_disk(self))
  od
}

inline clear_promises() {
  promises[self] = 0;
  highest_ballot[self] = 0;
  highest_view[self] = 0;
  highest_set[self] = 0
}

inline start_ballot() {
  WHEN(running_epoch[self] && IS_MAJORITY(grants[self], proposed_set[self]),
       old_grants[self] = grants[self]);
  WHEN(!running_epoch[self], proposed_view[self] = 0; proposed_set[self] = 0; requires_standby[self] = false);
  ballot_count++;
  ballot[self] = 1 + ballot_count;
  is_preparing[self] = true;
  is_pending[self] = false;
  acceptances[self] = 0;
  grants[self] = 0;
  clear_promises()
}

#define CAN_PROMISE(voter) \
  (is_preparing[self] && !(promises[self] & MEMBER(voter)) && \
   (ballot[self] >= promised_ballot[voter] || !RULE(promise_order)))

inline collect_promise(voter) {
  WHEN(has_grant[voter] && ACTIVE(accepted_view[voter]) != self && RULE(grant_expiry), expire_grant(voter));
  promised_ballot[voter] = ballot[self];
  promises[self] = (promises[self] & (63 - (9 << voter))) | MEMBER(voter);
  WHEN(accepted_ballot[voter] > highest_ballot[self] ||
       (accepted_ballot[voter] == highest_ballot[self] && accepted_view[voter] > highest_view[self]),
       highest_ballot[self] = accepted_ballot[voter]; highest_view[self] = accepted_view[voter];
       highest_set[self] = accepted_set[voter])
}

inline propose_view(view) {
  proposed_view[self] = view;
  acceptances[self] = 0;
  is_pending[self] = true
}

#define IS_LISTED(view) \
  (ACTIVE(view) == self -> !(IS_RECOVERY(view) && RULE(retry_keeps_recovery)) : \
   HAS_STANDBY(view) || !RULE(unlisted_relay_recovers))

inline finish_prepare() {
  is_certain = (RULE(promised_by_majority) -> IS_MAJORITY(promises[self], highest_set[self]) : 1);
  is_founding = !is_certain && promises[self] >> 3 && COUNT(promises[self]) >= (RULE(unanimous_founding) -> 3 : 2);
  if
  :: is_certain || is_founding ->
     WHEN(is_founding && RULE(lost_grant_wait), end_leases(promises[self] >> 3));
     if
     :: is_certain && ACTIVE(highest_view[self]) == self && EPOCH(highest_view[self]) == running_epoch[self] ->
        is_pending[self] = true
     :: else ->
        running_epoch[self] = 0;
        old_grants[self] = 0;
        needs_recovery = (is_founding && RULE(founding_recovers)) || !IS_LISTED(highest_view[self]);
        next_epoch = EPOCH(highest_view[self]) + 1 + (is_founding && RULE(skipped_epochs) -> SKIPPED_EPOCH_COUNT : 0);
        proposed_set[self] = (is_founding -> promises[self] : highest_set[self]);
        propose_view(VIEW(next_epoch, 1, needs_recovery, self))
     fi;
     is_preparing[self] = false;
     clear_promises()
  :: else
  fi
}

/* The successor of a handover continues its predecessor's ballot, without a prepare. */
#define CAN_INHERIT(voter) \
  (!running_epoch[self] && accepted_ballot[voter] && ACTIVE(accepted_view[voter]) == self && \
   (accepted_ballot[voter] > ballot[self] || \
    (accepted_ballot[voter] == ballot[self] && accepted_view[voter] > proposed_view[self])))

inline inherit_ballot(voter) {
  ballot[self] = accepted_ballot[voter];
  is_preparing[self] = false;
  grants[self] = 0;
  old_grants[self] = 0;
  proposed_set[self] = accepted_set[voter];
  propose_view(accepted_view[voter]);
  clear_promises()
}

#define CAN_ACCEPT(voter) \
  (ballot[self] && !is_preparing[self] && (ballot[self] >= promised_ballot[voter] || !RULE(accept_order)) && \
   (ballot[self] != accepted_ballot[voter] || proposed_view[self] >= accepted_view[voter] || !RULE(sequence_order)))

/* A renewal is the same request again. */
inline collect_acceptance(voter) {
  promised_ballot[voter] = ballot[self];
  accepted_ballot[voter] = ballot[self];
  accepted_view[voter] = proposed_view[self];
  accepted_set[voter] = proposed_set[self];
  has_grant[voter] = true;
  WHEN(ACTIVE(proposed_view[self]) == self, grants[self] = grants[self] | MEMBER(voter));
  WHEN(is_pending[self], acceptances[self] = acceptances[self] | MEMBER(voter))
}

#define IS_CHOSEN (RULE(chosen_by_majority) -> IS_MAJORITY(acceptances[self], proposed_set[self]) : acceptances[self])

inline adopt_view() {
  is_pending[self] = false;
  acceptances[self] = 0;
  old_grants[self] = 0;
  requires_standby[self] = HAS_STANDBY(proposed_view[self]);
  if
  :: running_epoch[self] == 0 ->
     running_epoch[self] = EPOCH(proposed_view[self]);
     assert(running_epoch[self] != highest_epoch);
     /* A relay that learns of the choice after a higher epoch has started gets no lease. */
     WHEN(running_epoch[self] > highest_epoch,
          assert(has_all_entries[self] || IS_RECOVERY(proposed_view[self]));
          highest_epoch = running_epoch[self]; has_all_entries[self] = true)
  :: else
  fi
}

inline evict_standby() {
  view_change_count++;
  propose_view(proposed_view[self] | VIEW(0, 1, 0, 0));
  requires_standby[self] = RULE(eviction_chosen_first)
}

/* The accepted view moves the grants to the successor. */
inline hand_over() {
  view_change_count++;
  proposed_view[self] = VIEW(running_epoch[self] + 1, 0, 0, PEER);
  WHEN(RULE(release_before_handover), running_epoch[self] = 0; grants[self] = 0)
}

#define CAN_CHANGE_VIEW (running_epoch[self] && !is_preparing[self] && !is_pending[self] && requires_standby[self] && \
                         view_change_count < MAX_VIEW_CHANGES)

#define VOTER_STEPS(voter) \
  :: STEP(CAN_PROMISE(voter), collect_promise(voter); finish_prepare()) \
  :: STEP(CAN_INHERIT(voter), inherit_ballot(voter)) \
  :: STEP(CAN_ACCEPT(voter), collect_acceptance(voter))

proctype run_relay(byte self) {
end:
  do
  :: STEP(HAS_LEASE(self) && running_epoch[self] != highest_epoch, assert(false))
  :: STEP(ballot_count < MAX_BALLOTS, start_ballot())
  VOTER_STEPS(0)
  VOTER_STEPS(1)
  VOTER_STEPS(2)
  :: STEP(is_pending[self] && IS_CHOSEN, adopt_view())
  :: STEP(CAN_CHANGE_VIEW, evict_standby())
  :: STEP(CAN_CHANGE_VIEW, hand_over())
  :: STEP(has_all_entries[PEER] && !requires_standby[self] && HAS_LEASE(self), has_all_entries[PEER] = false)
  od
}

init {
  d_step {
    ballot[0] = 1;
    grants[0] = FIRST_SET;
    proposed_view[0] = VIEW(1, 0, 0, 0);
    proposed_set[0] = FIRST_SET;
    running_epoch[0] = 1;
    highest_epoch = 1;
    requires_standby[0] = true;
    has_all_entries[0] = true;
    has_all_entries[1] = true;
    for (loop_index : 0 .. 2) {
      has_grant[loop_index] = true;
      promised_ballot[loop_index] = 1;
      accepted_ballot[loop_index] = 1;
      accepted_view[loop_index] = proposed_view[0];
      accepted_set[loop_index] = FIRST_SET
    };
    skip
  };
  atomic { run run_voter(0); run run_voter(1); run run_voter(2); run run_relay(0); run run_relay(1) }
}
