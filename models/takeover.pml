/*
 * The takeover protocol of docs/failover.md, rules 1 to 6, with three relays.
 *
 * Each relay has a coordinator and a control thread, joined by an ordered queue of assignments. Any step may be delayed
 * without limit, which covers pauses, crashes, partitions, false suspicions and late compare-and-swaps (CAS). Time
 * appears only as an order: a lease ends no later than the grant that it rests on.
 *
 * -DCHECK_LEASE  only the active of the stored epoch holds a lease.
 * -DCHECK_LOG    an acknowledged entry is held by every live member of the stored view and by every later active.
 *                The protocol never reads an entry, so the model follows one, appended at any time.
 * -DWITHOUT_...  removes one rule; the check must then fail. CMakeLists.txt lists the variants.
 */
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 4 /* view changes: two takeovers, an eviction and a rejoin, in any order */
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

/* The view store's history. */
View views[MAX_SEQUENCE + 1];
byte stored_sequence;
/* A CAS on its way to the store; it outlives its sender. Epoch 0: none that can still succeed. */
View proposals[RELAY_COUNT];

bit incarnation[RELAY_COUNT];
byte restart_count;

/* Coordinators. */
byte known_sequence[RELAY_COUNT];
bool is_pending[RELAY_COUNT]; /* the outcome of a CAS is unknown */
byte required[RELAY_COUNT];   /* followers that the lease and commits depend on */
byte granted_to[RELAY_COUNT]; /* actives to which this relay's grant has not expired */
byte granted_by[RELAY_COUNT]; /* followers whose grant this active believes in */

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

#ifdef WITHOUT_RULE_2_EVERY_STANDBY
#define HAS_GRANTS(relay) (required[relay] == 0 || (required[relay] & granted_by[relay]))
#else
#define HAS_GRANTS(relay) ((required[relay] & ~granted_by[relay]) == 0)
#endif

inline check_invariants() {
  for (relay_index : 0 .. RELAY_COUNT - 1) {
#ifdef CHECK_LEASE
    assert(!(IS_ACTIVE(relay_index) && HAS_GRANTS(relay_index)) || VIEW(relay_index).epoch == views[stored_sequence].epoch)
#else
    assert(acknowledged_epoch == 0 || has_entry[relay_index] ||
           !((MEMBER(relay_index) & (views[stored_sequence].active_member | views[stored_sequence].standbys)) ||
             (is_control_active[relay_index] && control_epoch[relay_index] >= acknowledged_epoch)))
#endif
  }
}

/* One indivisible step. */
#define STEP(guard, action) d_step { (guard) -> action; check_invariants(); skip }

inline send_assignment() {
#ifdef CHECK_LOG
  assignments[self]!VIEW(self).epoch, IS_ACTIVE(self), required[self]
#else
  skip
#endif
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
  if
  :: views[sequence].epoch != VIEW(self).epoch -> granted_by[self] = 0
  :: else
  fi;
  known_sequence[self] = sequence;
  is_pending[self] = false;
  SET_REQUIRED((IS_ACTIVE(self) -> VIEW(self).standbys : 0))
}

/* Rule 1. */
inline restart_relay() {
  restart_count++;
#ifndef WITHOUT_RULE_1_INCARNATION
  incarnation[self] = 1;
#endif
  is_pending[self] = false;
  required[self] = 0;
  granted_to[self] = 0;
  granted_by[self] = 0;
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

#ifdef WITHOUT_RULE_1_LISTED
#define IS_CANDIDATE (!IS_ACTIVE(self))
#else
#define IS_CANDIDATE IS_STANDBY(self)
#endif

/* Rule 2. An answer that arrives late only shortens the lease, so it is modelled as arriving at once. */
#ifdef WITHOUT_RULE_4_STOP_GRANTING
#define IS_GRANTING true
#else
#define IS_GRANTING (!is_pending[self])
#endif

inline grant_lease(peer) {
  granted_to[self] = granted_to[self] | MEMBER(peer);
  granted_by[peer] = granted_by[peer] | MEMBER(self)
}

inline expire_grant(peer) {
  granted_to[self] = granted_to[self] & ~INCARNATIONS(peer);
#ifndef WITHOUT_RULE_2_SEND_TIME
  granted_by[peer] = granted_by[peer] & ~MEMBER(self)
#endif
}

/* Rule 3. */
inline evict_standby(peer) {
  propose_view(VIEW(self).epoch, VIEW(self).standbys & ~INCARNATIONS(peer));
#ifdef WITHOUT_RULE_3_CAS_FIRST
  if
  :: CAN_ASSIGN -> SET_REQUIRED(required[self] & ~INCARNATIONS(peer))
  :: else
  fi
#endif
}

/* Rule 4. The control thread goes on confirming until it handles the next assignment. */
#ifdef WITHOUT_RULE_4_GRANT_EXPIRY
#define IS_GRANT_EXPIRED true
#else
#define IS_GRANT_EXPIRED (!(granted_to[self] & VIEW(self).active_member))
#endif
#define CAN_TAKE_OVER (CAN_PROPOSE && IS_CANDIDATE && IS_GRANT_EXPIRED && VIEW(self).epoch < MAX_EPOCH)

/* Rule 5. Progress counts only if the control thread has handled the assignment that made the follower required. */
#if defined(WITHOUT_RULE_5_CATCH_UP)
#define IS_CONFIRMED(peer) ((required[self] & MEMBER(peer)) && len(assignments[self]) == 0)
#elif defined(WITHOUT_RULE_5_REQUIRE_FIRST)
#define IS_CONFIRMED(peer) ((matching[self] | granted_by[self]) & MEMBER(peer))
#elif defined(WITHOUT_RULE_5_PROGRESS_VERSION)
#define IS_CONFIRMED(peer) (required[self] & matching[self] & MEMBER(peer))
#else
#define IS_CONFIRMED(peer) ((required[self] & matching[self] & MEMBER(peer)) && len(assignments[self]) == 0)
#endif
#if defined(CHECK_LEASE) && !defined(WITHOUT_RULE_5_REQUIRE_FIRST)
#undef IS_CONFIRMED
#define IS_CONFIRMED(peer) (required[self] & MEMBER(peer))
#endif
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

#define LEASE_STEPS(peer) \
  :: STEP(IS_GRANTING && IS_ACTIVE(peer) && VIEW(peer).epoch == VIEW(self).epoch, grant_lease(peer)) \
  :: STEP(granted_to[self] & INCARNATIONS(peer), expire_grant(peer))

#define LOG_STEPS(peer) \
  :: STEP(is_control_active[self] && control_epoch[peer] == control_epoch[self], replicate_log(peer))

#define NEXT_RELAY ((self + 1) % RELAY_COUNT)
#define PREVIOUS_RELAY ((self + 2) % RELAY_COUNT)

proctype run_relay(byte self) {
end:
  do
  :: STEP(proposals[self].epoch != 0, commit_proposal())
  :: STEP(CAN_ASSIGN && known_sequence[self] < stored_sequence, adopt_view(known_sequence[self] + 1))
  :: STEP(CAN_ASSIGN && known_sequence[self] + 1 < stored_sequence, adopt_view(stored_sequence))
  :: STEP(restart_count < MAX_RESTART_COUNT && incarnation[self] == 0, restart_relay())
#ifdef WITHOUT_RULE_6_UNKNOWN_OUTCOME
  :: STEP(is_pending[self], is_pending[self] = false)
#endif
  MEMBERSHIP_STEPS(NEXT_RELAY)
  MEMBERSHIP_STEPS(PREVIOUS_RELAY)
#ifdef CHECK_LEASE
  LEASE_STEPS(NEXT_RELAY)
  LEASE_STEPS(PREVIOUS_RELAY)
#else
  :: STEP(len(assignments[self]) > 0, handle_assignment())
  :: STEP(is_control_active[self] && !is_appended, append_entry())
  :: STEP(is_control_active[self] && has_entry[self] && acknowledged_epoch == 0 &&
          (control_required[self] & ~matching[self]) == 0, acknowledged_epoch = control_epoch[self])
  LOG_STEPS(NEXT_RELAY)
  LOG_STEPS(PREVIOUS_RELAY)
#endif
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
