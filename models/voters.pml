/*
 * The choice of the active (docs/failover.md): two relays propose views to three voters, whose sets etcd records.
 *
 * Any step may be delayed without limit, which covers pauses, crashes, partitions and false suspicions. A request and
 * its reply are one step; a late reply is a proposer that acts late. Time appears only as an order: a lease ends no
 * later than the grants that it rests on. Longer leases are the worse case, so a grant expires only when a step
 * needs it to.
 *
 * Checked: at most one relay holds a lease; its epoch is the highest that has started; no epoch starts twice; and a
 * relay that starts without a merge has every committed entry.
 *
 * The MAX_ macros bound the search. REMOVED_RULE names a rule to leave out, and the check must then fail.
 */
#include "rules.pml"

mtype = { none, promise_order, accept_order, blocking_set, chosen_by_majority, grant_expiry, lease_from_send_time,
          grant_survives_restart, release_before_handover, eviction_chosen_first, unlisted_relay_merges,
          retry_keeps_merge, voter_incarnation, older_sets, lost_grant_wait, uncertain_epoch, old_lease_limit,
          prune_after_choice, challenge_wait, confirmation_lists_set, confirmation_incarnation, waiver_incarnation,
          challenger_ends_lease, second_voter, promise_expiry, inheritance_majority }

#ifndef MAX_BALLOTS
#define MAX_BALLOTS 2
#endif
#ifndef MAX_VIEW_CHANGES
#define MAX_VIEW_CHANGES 0 /* evictions and handovers */
#endif
#ifndef MAX_GENERATION
#define MAX_GENERATION 0 /* changes of the record */
#endif
#ifndef MAX_SET_INDEX
#define MAX_SET_INDEX 1
#endif
#ifndef MAX_REBOOTS
#define MAX_REBOOTS 0
#endif
#ifndef HAS_CHALLENGERS
#define HAS_CHALLENGERS 0
#endif
#ifndef HAS_WITNESSES
#define HAS_WITNESSES 0 /* a challenger needs a second voter */
#endif
#ifndef HAS_INHERITANCE
#define HAS_INHERITANCE 0
#endif
#ifndef FIRST_SET
#define FIRST_SET 7
#endif

/* A set has one bit for each of a voter's two incarnations. */
#define MEMBER(voter) (1 << ((voter) + 3 * incarnation[voter]))
#define FOLD(set) (((set) | (set) >> 3) & 7)
#define COUNT(set) ((FOLD(set) & 1) + (FOLD(set) >> 1 & 1) + (FOLD(set) >> 2))
#define IS_MAJORITY(members, set) (2 * COUNT((members) & (set)) > COUNT(set))
#define IS_BLOCKING(members, set) (2 * COUNT((members) & (set)) + (RULE(blocking_set) -> 0 : 1) >= COUNT(set))

/* A ballot is 8 * generation + round, and is cast in the newest set of that generation's record. */
#define SET_INDEX(ballot_number) records[(ballot_number) / 8].last_set
#define SET_OF(ballot_number) sets[SET_INDEX(ballot_number)]
#define EPOCH_FLOOR(set_index) (8 * (set_index))

/* A view is one byte. Within a ballot, later views have higher values. */
#define VIEW(view_epoch, has_no_standby, must_merge, active) \
  ((view_epoch) << 3 | (has_no_standby) << 2 | (must_merge) << 1 | (active))
#define EPOCH(view) ((view) >> 3)
#define HAS_STANDBY(view) (!((view) & 4))
#define MUST_MERGE(view) ((view) >> 1 & 1)
#define ACTIVE(view) ((view) & 1)

/* etcd. */
typedef Record { byte first_set; byte last_set; bool is_challenged };
Record records[MAX_GENERATION + 1];
byte sets[MAX_SET_INDEX + 1];
byte generation;

/* Voters. */
bit incarnation[3];
byte promised_ballot[3];
byte accepted_ballot[3];
byte accepted_view[3];
bool has_grant[3];
byte second_voter_generation;

/* Relays. */
#define PEER (1 - self)
#define RECORD records[known_generation[self]]
byte known_generation[2];
byte ballot[2];
bool is_preparing[2];
byte promises[2];
byte substitutes[2]; /* lost incarnations whose successors have promised */
byte highest_ballot[2];
byte highest_view[2];
byte proposed_view[2];
byte acceptances[2];
bool is_pending[2];
byte running_epoch[2]; /* 0: not the active */
bool requires_standby[2];
byte grants[2];
byte old_ballot[2]; /* of a lease that outlives a new prepare */
byte old_grants[2];
bool is_confirmed[2]; /* within one maximum lease, the peer had not learned of a challenge */
bool has_waited[2];
bool has_waived[2];
bool has_peer_waiver[2];

/* Only for the assertions and the bounds. */
bool has_all_entries[2];
byte highest_epoch, ballot_count, view_change_count, reboot_count;
hidden byte loop_index, is_complete, is_uncertain, needs_merge, next_epoch;

#define HAS_GRANTS(relay) \
  (IS_MAJORITY(grants[relay], SET_OF(ballot[relay])) || IS_MAJORITY(old_grants[relay], SET_OF(old_ballot[relay])))
#define HAS_LEASE(relay) \
  (running_epoch[relay] && HAS_GRANTS(relay) && (!HAS_CHALLENGERS || is_confirmed[relay] || has_peer_waiver[relay]))

inline end_leases(members) {
  grants[0] = grants[0] & ~(members);
  grants[1] = grants[1] & ~(members);
  old_grants[0] = old_grants[0] & ~(members);
  old_grants[1] = old_grants[1] & ~(members)
}

inline expire_grant(voter) {
  has_grant[voter] = false;
  WHEN(RULE(lease_from_send_time), end_leases(MEMBER(voter)));
  loop_index = ACTIVE(accepted_view[voter]);
  WHEN(RULE(old_lease_limit) && accepted_ballot[voter] > old_ballot[loop_index], old_grants[loop_index] = 0)
}

inline reboot_voter(voter) {
  reboot_count++;
  incarnation[voter] = RULE(voter_incarnation);
  promised_ballot[voter] = 0;
  accepted_ballot[voter] = 0;
  accepted_view[voter] = 0;
  has_grant[voter] = false
}

proctype run_voter(byte self) {
end:
  do
  :: STEP(!RULE(grant_survives_restart) && has_grant[self], has_grant[self] = false)
  :: STEP(reboot_count < MAX_REBOOTS && incarnation[self] == 0, reboot_voter(self))
  od
}

inline clear_promises() {
  promises[self] = 0;
  substitutes[self] = 0;
  highest_ballot[self] = 0;
  highest_view[self] = 0
}

inline start_ballot() {
  WHEN(running_epoch[self] && IS_MAJORITY(grants[self], SET_OF(ballot[self])),
       old_grants[self] = grants[self]; old_ballot[self] = ballot[self]);
  WHEN(!running_epoch[self], proposed_view[self] = 0; requires_standby[self] = false);
  ballot_count++;
  ballot[self] = 8 * known_generation[self] + 1 + ballot_count;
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
  promises[self] = promises[self] | MEMBER(voter);
  WHEN(incarnation[voter], substitutes[self] = substitutes[self] | 1 << voter);
  WHEN(accepted_ballot[voter] > highest_ballot[self] ||
       (accepted_ballot[voter] == highest_ballot[self] && accepted_view[voter] > highest_view[self]),
       highest_ballot[self] = accepted_ballot[voter]; highest_view[self] = accepted_view[voter])
}

inline propose_view(view) {
  proposed_view[self] = view;
  acceptances[self] = 0;
  is_pending[self] = true
}

/* Sets is_complete and is_uncertain. */
inline count_promises() {
  loop_index = SET_INDEX(ballot[self]);
  is_complete = IS_BLOCKING(promises[self], sets[loop_index]);
  is_uncertain = false;
  do
  :: RULE(older_sets) && loop_index > records[ballot[self] / 8].first_set &&
     loop_index > SET_INDEX(highest_ballot[self]) ->
     loop_index--;
     is_complete = is_complete && IS_BLOCKING(promises[self] | substitutes[self], sets[loop_index]);
     is_uncertain = is_uncertain || !IS_BLOCKING(promises[self], sets[loop_index])
  :: else -> break
  od
}

#define IS_LISTED(view) \
  (ACTIVE(view) == self -> !(MUST_MERGE(view) && RULE(retry_keeps_merge)) : \
   HAS_STANDBY(view) || !RULE(unlisted_relay_merges))

inline finish_prepare() {
  count_promises();
  if
  :: is_complete ->
     WHEN(is_uncertain && RULE(lost_grant_wait), end_leases(substitutes[self]));
     is_uncertain = (is_uncertain && RULE(uncertain_epoch)) || highest_ballot[self] == 0;
     if
     :: !is_uncertain && ACTIVE(highest_view[self]) == self && EPOCH(highest_view[self]) == running_epoch[self] ->
        is_pending[self] = true
     :: else ->
        running_epoch[self] = 0;
        old_grants[self] = 0;
        needs_merge = is_uncertain || !IS_LISTED(highest_view[self]);
        next_epoch = 1 + (is_uncertain -> EPOCH_FLOOR(SET_INDEX(ballot[self])) : EPOCH(highest_view[self]));
        propose_view(VIEW(next_epoch, 1, needs_merge, self))
     fi;
     is_preparing[self] = false;
     clear_promises()
  :: else
  fi
}

#define CAN_ACCEPT(voter) \
  (ballot[self] && !is_preparing[self] && MEMBER(voter) & SET_OF(ballot[self]) && \
   (ballot[self] >= promised_ballot[voter] || !RULE(accept_order)))

/* A renewal is the same request again. */
inline collect_acceptance(voter) {
  promised_ballot[voter] = ballot[self];
  accepted_ballot[voter] = ballot[self];
  accepted_view[voter] = proposed_view[self];
  has_grant[voter] = true;
  WHEN(ACTIVE(proposed_view[self]) == self, grants[self] = grants[self] | MEMBER(voter));
  WHEN(is_pending[self], acceptances[self] = acceptances[self] | MEMBER(voter))
}

#define IS_CHOSEN (RULE(chosen_by_majority) -> IS_MAJORITY(acceptances[self], SET_OF(ballot[self])) : acceptances[self])

inline adopt_view() {
  is_pending[self] = false;
  acceptances[self] = 0;
  old_grants[self] = 0;
  old_ballot[self] = 0;
  requires_standby[self] = HAS_STANDBY(proposed_view[self]);
  if
  :: running_epoch[self] == 0 ->
     running_epoch[self] = EPOCH(proposed_view[self]);
     assert(running_epoch[self] != highest_epoch);
     /* A relay that learns of the choice after a higher epoch has started gets no lease. */
     WHEN(running_epoch[self] > highest_epoch,
          assert(has_all_entries[self] || MUST_MERGE(proposed_view[self]));
          highest_epoch = running_epoch[self]; has_all_entries[self] = true)
  :: else
  fi
}

inline evict_standby() {
  view_change_count++;
  propose_view(proposed_view[self] | VIEW(0, 1, 0, 0));
  requires_standby[self] = RULE(eviction_chosen_first)
}

/* The accepted view moves the grants, so the successor's own prepare need not wait. */
inline hand_over() {
  view_change_count++;
  proposed_view[self] = VIEW(running_epoch[self] + 1, 0, 0, PEER);
  WHEN(RULE(release_before_handover), running_epoch[self] = 0; grants[self] = 0)
}

#define CAN_CHANGE_VIEW (running_epoch[self] && !is_preparing[self] && !is_pending[self] && requires_standby[self] && \
                         view_change_count < MAX_VIEW_CHANGES)
#define CAN_WRITE_RECORD (known_generation[self] == generation && generation < MAX_GENERATION)
#define CAN_ADD_SET (CAN_WRITE_RECORD && RECORD.last_set < MAX_SET_INDEX)
#define CAN_PRUNE \
  (CAN_WRITE_RECORD && RECORD.first_set < RECORD.last_set && SET_INDEX(ballot[self]) == RECORD.last_set && \
   (!is_preparing[self] && !is_pending[self] || !RULE(prune_after_choice)))
/* A rebooted peer has forgotten its record, and repeats the oldest. */
#define PEER_RECORD records[(RULE(confirmation_incarnation) -> known_generation[PEER] : 0)]
#define LEASE_BALLOT (old_grants[self] -> old_ballot[self] : ballot[self])
#define CONFIRMS_LEASE(record) \
  (!record.is_challenged && (record.first_set <= SET_INDEX(LEASE_BALLOT) || !RULE(confirmation_lists_set)))

inline write_record(oldest_index, newest_index, has_challenge) {
  generation++;
  records[generation].first_set = oldest_index;
  records[generation].last_set = newest_index;
  records[generation].is_challenged = has_challenge;
  known_generation[self] = generation;
  has_waited[self] = false
}

inline add_set(members, oldest_index) {
  sets[RECORD.last_set + 1] = members;
  write_record(oldest_index, RECORD.last_set + 1, false)
}

inline replace_sets() {
  add_set(MEMBER(self), RECORD.last_set + 1);
  WHEN(RULE(challenger_ends_lease),
       running_epoch[self] = 0; ballot[self] = 0; is_preparing[self] = false; is_pending[self] = false)
}

#define VOTE(voter) (promised_ballot[voter] == ballot[self] && accepted_ballot[voter] == ballot[self] -> MEMBER(voter) : 0)
#define CAN_PASS_VOTE(voter) \
  (HAS_INHERITANCE && incarnation[voter] && running_epoch[self] && !is_preparing[self] && \
   ballot[self] >= promised_ballot[voter] && \
   (IS_MAJORITY(VOTE(0) | VOTE(1) | VOTE(2), SET_OF(ballot[self])) || !RULE(inheritance_majority)))

/* One maximum lease after its reboot, the voter casts the vote of its lost incarnation. */
inline pass_vote(voter) {
  end_leases(1 << voter);
  WHEN(RULE(promise_expiry), promises[PEER] = promises[PEER] & ~(1 << voter));
  incarnation[voter] = 0;
  collect_acceptance(voter)
}

#define HAS_SECOND_VOTER (!HAS_WITNESSES || second_voter_generation == known_generation[self] || !RULE(second_voter))

#define VOTER_STEPS(voter) \
  :: STEP(CAN_PASS_VOTE(voter), pass_vote(voter)) \
  :: STEP(CAN_PROMISE(voter), collect_promise(voter); finish_prepare()) \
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

  :: STEP(known_generation[self] < generation, known_generation[self]++; has_waited[self] = false)
#if HAS_CHALLENGERS
  :: STEP(CAN_WRITE_RECORD, write_record(RECORD.first_set, RECORD.last_set, !RECORD.is_challenged))
  :: STEP(HAS_WITNESSES && second_voter_generation < generation, second_voter_generation++)
  :: STEP(HAS_WITNESSES && running_epoch[self] && CONFIRMS_LEASE(records[second_voter_generation]),
          is_confirmed[self] = true)
  :: STEP(RECORD.is_challenged && !has_waited[self] && HAS_SECOND_VOTER,
          has_waited[self] = true; is_confirmed[PEER] = is_confirmed[PEER] && !RULE(challenge_wait))
  :: STEP(CAN_ADD_SET && has_waited[self] && !has_waived[self], replace_sets())
  :: STEP(!is_confirmed[self] && running_epoch[self] &&
          (CONFIRMS_LEASE(records[generation]) || CONFIRMS_LEASE(PEER_RECORD)), is_confirmed[self] = true)
  /* A waiver comes with the peer's record. Without its rule, a reboot erases it, and the peer can challenge again. */
  :: STEP(running_epoch[self] && CONFIRMS_LEASE(records[known_generation[PEER]]),
          has_peer_waiver[self] = true; has_waived[PEER] = RULE(waiver_incarnation))
#else
  /* The voters are symmetric, so three sets stand for all. */
  :: STEP(CAN_ADD_SET, add_set(MEMBER(0), RECORD.first_set))
  :: STEP(CAN_ADD_SET, add_set(MEMBER(0) | MEMBER(1), RECORD.first_set))
  :: STEP(CAN_ADD_SET, add_set(MEMBER(0) | MEMBER(1) | MEMBER(2), RECORD.first_set))
  :: STEP(CAN_PRUNE, write_record(RECORD.last_set, RECORD.last_set, false))
#endif
  od
}

init {
  d_step {
    sets[0] = FIRST_SET;
    ballot[0] = 1;
    grants[0] = FIRST_SET;
    is_confirmed[0] = true;
    proposed_view[0] = VIEW(1, 0, 0, 0);
    running_epoch[0] = 1;
    highest_epoch = 1;
    requires_standby[0] = true;
    has_all_entries[0] = true;
    has_all_entries[1] = true;
    for (loop_index : 0 .. 2) {
      WHEN(FIRST_SET & 1 << loop_index,
           has_grant[loop_index] = true; promised_ballot[loop_index] = 1; accepted_ballot[loop_index] = 1;
           accepted_view[loop_index] = proposed_view[0])
    };
    skip
  };
  atomic { run run_voter(0); run run_voter(1); run run_voter(2); run run_relay(0); run run_relay(1) }
}
