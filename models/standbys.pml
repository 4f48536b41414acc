/*
 * The listing of standbys (docs/design/elections.md), with three relays. The register of voters.pml is one
 * compare-and-swap (CAS) here, and only listed relays take over; journal.pml has the others.
 *
 * Each relay has a coordinator and a control thread, joined by an ordered queue of assignments. Any step may be delayed
 * without limit, which covers pauses, crashes, partitions, false suspicions and a late CAS. There is no lease.
 *
 * Checked: an acknowledged entry is held by every live member of the chosen view and by every later active. The
 * protocol never reads an entry, so the model follows one, appended at any time.
 *
 * The MAX_ macros bound the search. REMOVED_RULE names a rule to leave out, and the check must then fail.
 */
#include "rules.pml"

mtype = { none, relay_incarnation, listed_candidate, evict_before_commit, catch_up, require_before_listing,
          progress_version }

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2 /* view changes */
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#ifndef QUEUE_LENGTH
#define QUEUE_LENGTH 1
#endif
#define MAX_EPOCH 3
#define RELAY_COUNT 3

/* A set of members has one bit for each of a relay's two incarnations. */
#define MEMBER(relay) (1 << ((relay) + RELAY_COUNT * incarnation[relay]))
#define INCARNATIONS(relay) (9 << (relay))
#define VIEW(relay) views[known_sequence[relay]]
#define IS_ACTIVE(relay) (VIEW(relay).active_member == MEMBER(relay))
#define IS_STANDBY(relay) (VIEW(relay).standbys & MEMBER(relay))
#define CAN_PROPOSE (!is_pending[self] && known_sequence[self] < MAX_SEQUENCE)
#define CAN_ASSIGN (len(assignments[self]) < QUEUE_LENGTH)

typedef View { byte epoch; byte active_member; byte standbys };

/* The register's history. */
View views[MAX_SEQUENCE + 1];
byte stored_sequence;
/* A CAS on its way to the store; it outlives its sender. Epoch 0: none that can still succeed. */
View proposals[RELAY_COUNT];

bit incarnation[RELAY_COUNT];
byte restart_count;

/* Coordinators. */
byte known_sequence[RELAY_COUNT];
bool is_pending[RELAY_COUNT]; /* the outcome of a CAS is unknown */
byte required[RELAY_COUNT];   /* followers that commits wait for */

/* Control threads. */
chan assignments[RELAY_COUNT] = [QUEUE_LENGTH] of { byte, bool, byte };
byte control_epoch[RELAY_COUNT];
bool is_control_active[RELAY_COUNT];
byte control_required[RELAY_COUNT];
byte matching[RELAY_COUNT]; /* followers that have confirmed this active's whole log */
bool has_entry[RELAY_COUNT];
bool is_appended;
byte acknowledged_epoch; /* 0: not acknowledged */

hidden byte relay_index, previous_epoch;

inline check_invariants() {
  for (relay_index : 0 .. RELAY_COUNT - 1) {
    assert(acknowledged_epoch == 0 || has_entry[relay_index] ||
           !((MEMBER(relay_index) & (views[stored_sequence].active_member | views[stored_sequence].standbys)) ||
             (is_control_active[relay_index] && control_epoch[relay_index] >= acknowledged_epoch)))
  }
}

inline send_assignment() {
  assignments[self]!VIEW(self).epoch, IS_ACTIVE(self), required[self]
}

#define SET_REQUIRED(members) required[self] = (members); send_assignment()

inline propose_view(new_epoch, new_standbys) {
  is_pending[self] = true;
  if
  :: known_sequence[self] == stored_sequence ->
     proposals[self].epoch = new_epoch;
     proposals[self].active_member = MEMBER(self);
     proposals[self].standbys = new_standbys
  :: else /* the comparison will fail */
  fi
}

inline commit_proposal() {
  stored_sequence++;
  views[stored_sequence].epoch = proposals[self].epoch;
  views[stored_sequence].active_member = proposals[self].active_member;
  views[stored_sequence].standbys = proposals[self].standbys;
  for (relay_index : 0 .. RELAY_COUNT - 1) {
    proposals[relay_index].epoch = 0;
    proposals[relay_index].active_member = 0;
    proposals[relay_index].standbys = 0
  }
}

/* From a read, a CAS result or a heartbeat. A newer view settles a pending CAS. */
inline adopt_view(sequence) {
  known_sequence[self] = sequence;
  is_pending[self] = false;
  SET_REQUIRED((IS_ACTIVE(self) -> VIEW(self).standbys : 0))
}

inline restart_relay() {
  restart_count++;
  incarnation[self] = RULE(relay_incarnation);
  is_pending[self] = false;
  required[self] = 0;
  do
  :: assignments[self]?[_, _, _] -> assignments[self]?_, _, _
  :: else -> break
  od;
  control_epoch[self] = 0;
  is_control_active[self] = false;
  control_required[self] = 0;
  matching[self] = 0;
  has_entry[self] = false;
  send_assignment()
}

inline evict_standby(peer) {
  propose_view(VIEW(self).epoch, VIEW(self).standbys & ~INCARNATIONS(peer));
  WHEN(!RULE(evict_before_commit) && CAN_ASSIGN, SET_REQUIRED(required[self] & ~INCARNATIONS(peer)))
}

/* The control thread goes on confirming until it handles the next assignment. */
#define IS_CANDIDATE (RULE(listed_candidate) -> IS_STANDBY(self) : !IS_ACTIVE(self))
#define CAN_TAKE_OVER (CAN_PROPOSE && IS_CANDIDATE && VIEW(self).epoch < MAX_EPOCH)

/* Progress counts only if the control thread has handled the assignment that made the follower required. */
#define IS_CONFIRMED(peer) \
  ((matching[self] & MEMBER(peer) || !RULE(catch_up)) && \
   (required[self] & MEMBER(peer) || !RULE(require_before_listing)) && \
   (len(assignments[self]) == 0 || !RULE(progress_version)))
#define CAN_CHANGE_UNLISTED(peer) (IS_ACTIVE(self) && CAN_PROPOSE && !(VIEW(self).standbys & INCARNATIONS(peer)))

inline handle_assignment() {
  previous_epoch = control_epoch[self];
  assignments[self]?control_epoch[self], is_control_active[self], control_required[self];
  matching[self] = (control_epoch[self] == previous_epoch -> matching[self] : 0)
}

inline append_entry() {
  is_appended = true;
  has_entry[self] = true;
  matching[self] = 0
}

/* Copies the entry to the follower, or truncates it there. */
inline replicate_log(peer) {
  has_entry[peer] = has_entry[self];
  matching[self] = matching[self] | MEMBER(peer)
}

#define MEMBERSHIP_STEPS(peer) \
  :: STEP(IS_ACTIVE(self) && CAN_PROPOSE && (VIEW(self).standbys & INCARNATIONS(peer)), evict_standby(peer)) \
  :: STEP(CAN_TAKE_OVER, propose_view(VIEW(self).epoch + 1, VIEW(self).standbys & INCARNATIONS(peer))) \
  :: STEP(CAN_CHANGE_UNLISTED(peer) && CAN_ASSIGN && !(required[self] & INCARNATIONS(peer)), \
          SET_REQUIRED(required[self] | MEMBER(peer))) \
  :: STEP(CAN_CHANGE_UNLISTED(peer) && CAN_ASSIGN && (required[self] & INCARNATIONS(peer)), \
          SET_REQUIRED(required[self] & ~INCARNATIONS(peer))) \
  :: STEP(CAN_CHANGE_UNLISTED(peer) && IS_CONFIRMED(peer), \
          propose_view(VIEW(self).epoch, VIEW(self).standbys | MEMBER(peer)))

#define LOG_STEPS(peer) \
  :: STEP(is_control_active[self] && control_epoch[peer] == control_epoch[self], replicate_log(peer))

#define NEXT_RELAY ((self + 1) % RELAY_COUNT)
#define PREVIOUS_RELAY ((self + 2) % RELAY_COUNT)

proctype run_relay(byte self) {
end:
  do
  :: STEP(self == 0, check_invariants())
  :: STEP(proposals[self].epoch != 0, commit_proposal())
  :: STEP(CAN_ASSIGN && known_sequence[self] < stored_sequence, adopt_view(known_sequence[self] + 1))
  :: STEP(CAN_ASSIGN && known_sequence[self] + 1 < stored_sequence, adopt_view(stored_sequence))
  :: STEP(restart_count < MAX_RESTART_COUNT && incarnation[self] == 0, restart_relay())
  MEMBERSHIP_STEPS(NEXT_RELAY)
  MEMBERSHIP_STEPS(PREVIOUS_RELAY)
  :: STEP(len(assignments[self]) > 0, handle_assignment())
  :: STEP(is_control_active[self] && !is_appended, append_entry())
  :: STEP(is_control_active[self] && has_entry[self] && acknowledged_epoch == 0 &&
          (control_required[self] & ~matching[self]) == 0, acknowledged_epoch = control_epoch[self])
  LOG_STEPS(NEXT_RELAY)
  LOG_STEPS(PREVIOUS_RELAY)
  od
}

init {
  d_step {
    views[0].epoch = 1;
    views[0].active_member = MEMBER(0);
    views[0].standbys = MEMBER(1) | MEMBER(2);
    required[0] = views[0].standbys;
    control_required[0] = views[0].standbys;
    is_control_active[0] = true;
    for (relay_index : 0 .. RELAY_COUNT - 1) {
      control_epoch[relay_index] = 1
    };
    skip
  };
  atomic { run run_relay(0); run run_relay(1); run run_relay(2) }
}
