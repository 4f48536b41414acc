/*
 * Claims of one SBC endpoint by the calls of several groups (docs/design/claims.md). The home group holds a
 * compare-and-swap register. A call's number is that of its claim.
 *
 * Each group is one linearizable table, so a takeover only ends pending claims and repeats messages. A message is a bit
 * that is never cleared, which covers loss, duplication and reordering. Any teardown may be lost. There is no clock.
 *
 * With MOVES_PREFIX, home 1 replaces home 0, and each other group switches between the two configurations at any time.
 * With LOSES_CHANGES, the last home's register once takes any earlier value. Both need a group per call.
 *
 * Checked: at most one group may have packets on the way to the endpoint; and the SBC's current call never loses the
 * endpoint, unless the SBC began it while an earlier claim was still pending.
 */
#include "rules.pml"

mtype = { none, compare_and_swap, revoke_before_replace, revoke_ends_pending_claim, drain_before_reply,
          release_names_claim, drain_before_release, only_pending_claim_revokes, only_pending_claim_is_granted,
          revoke_covers_earlier_claims, register_keeps_highest_number, release_waits_for_group,
          new_home_is_closed, old_home_closes, confirm_before_repeat, repeat_claims, drain_before_repeated,
          grant_names_session, lost_changes_close_home }

#ifndef CALL_COUNT
#define CALL_COUNT 3
#endif
#ifndef GROUP_COUNT
#define GROUP_COUNT CALL_COUNT
#endif
#ifndef MOVES_PREFIX
#define MOVES_PREFIX 0
#endif
#ifndef LOSES_CHANGES
#define LOSES_CHANGES 0
#endif
#define LAST_HOME MOVES_PREFIX

#define UNUSED 0
#define PENDING 1
#define GRANTED 2
#define DRAINING 3
#define ENDED 4
#define BIT(call) (1 << (call))
#define ALL_CALLS (BIT(CALL_COUNT + 1) - 2)
#define SHARE_GROUP(first, second) ((first) && (second) && (first) % GROUP_COUNT == (second) % GROUP_COUNT)
#define COVERS(first, second) (SHARE_GROUP(first, second) && (first) >= (second))
#define FOR_CALLS for (loop_index : 1 .. CALL_COUNT)
#define CLAIMS(home) claims[(home) * (CALL_COUNT + 1) + self]

byte state[CALL_COUNT + 1];
byte number[CALL_COUNT + 1];       /* in its group's table: the highest that the group has been granted */
bit home_of[CALL_COUNT + 1];       /* by the configuration of the call's group */
byte current_call;
bool has_overlap;

byte holder[2];
bool is_open[2];
bool old_home_has_reloaded, has_lost_changes;
byte confirmed_groups;             /* bit 0 is the old home */
byte repeating_groups;

byte claims[2 * (CALL_COUNT + 1)]; /* by home and claimant: one bit per replaced claim; bit 0 means none */
byte repetitions[CALL_COUNT + 1];  /* likewise, to the last home */
byte held_replies[CALL_COUNT + 1]; /* by claimant: one bit per holder */
byte granted_replies;              /* those of the claimant's current session */
byte revokes, revoked_replies, releases, repeated_replies;
hidden byte loop_index, is_blocked;

inline end_leg(call) {
  if
  :: state[call] == GRANTED -> state[call] = DRAINING
  :: state[call] == PENDING -> state[call] = ENDED
  :: else
  fi
}

inline take_endpoint_from(call) {
  assert(call != current_call || has_overlap || state[call] > GRANTED);
  end_leg(call)
}

inline start_call() {
  FOR_CALLS { WHEN(state[loop_index] == PENDING, has_overlap = true) };
  current_call = self;
  number[self] = self;
  state[self] = PENDING;
  CLAIMS(home_of[self]) = 1
}

/* Within a group, the response waits for the drain of the leg that it displaces. */
inline put_rule() {
  FOR_CALLS {
    WHEN(SHARE_GROUP(loop_index, self) && state[loop_index] == GRANTED,
         take_endpoint_from(loop_index); WHEN(number[loop_index] > number[self], number[self] = number[loop_index]));
    assert(SHARE_GROUP(loop_index, self) || (state[loop_index] != GRANTED && state[loop_index] != DRAINING))
  };
  state[self] = GRANTED
}

inline handle_claim(home, replaced_call) {
  if
  :: holder[home] == 0 || SHARE_GROUP(holder[home], self) || COVERS(replaced_call, holder[home]) ||
     (replaced_call && !RULE(compare_and_swap)) ->
     WHEN(!COVERS(holder[home], self) || !RULE(register_keeps_highest_number), holder[home] = self);
     WHEN(home == home_of[self], granted_replies = granted_replies | BIT(self))
  :: else -> held_replies[self] = held_replies[self] | BIT(holder[home])
  fi
}

inline handle_revoke() {
  is_blocked = false;
  FOR_CALLS {
    WHEN(SHARE_GROUP(loop_index, self) && state[loop_index] != UNUSED && number[loop_index] <= self &&
         (loop_index == self || RULE(revoke_covers_earlier_claims)) &&
         (state[loop_index] != PENDING || RULE(revoke_ends_pending_claim)), take_endpoint_from(loop_index));
    WHEN(SHARE_GROUP(loop_index, self) && state[loop_index] == DRAINING && RULE(drain_before_reply), is_blocked = true)
  };
  WHEN(!is_blocked, revoked_replies = revoked_replies | BIT(self))
}

inline send_release() {
  is_blocked = false;
  FOR_CALLS {
    WHEN(SHARE_GROUP(loop_index, self) &&
         (((state[loop_index] == PENDING || state[loop_index] == GRANTED) && RULE(release_waits_for_group)) ||
          (state[loop_index] == DRAINING && RULE(drain_before_release))), is_blocked = true)
  };
  WHEN(!is_blocked, releases = releases | BIT(self))
}

inline start_session() { WHEN(RULE(grant_names_session), granted_replies = granted_replies & ~BIT(self)) }

inline switch_configuration() {
  home_of[self] = !home_of[self];
  repeating_groups = repeating_groups & ~BIT(self);
  start_session();
  WHEN(state[self] == PENDING, CLAIMS(home_of[self]) = CLAIMS(home_of[self]) | 1)
}

inline start_repetition() {
  repeating_groups = repeating_groups | BIT(self);
  start_session();
  WHEN(state[self] == GRANTED, repetitions[self] = repetitions[self] | 1)
}

/* A repetition yields to a holder that has not ended. */
inline ask_holder(other) {
  if
  :: state[other] == ENDED -> repetitions[self] = repetitions[self] | BIT(other)
  :: state[other] == PENDING || state[other] == GRANTED -> take_endpoint_from(self)
  :: else
  fi
}

/* A new round has a new nonce, so earlier replies no longer count. */
inline lose_changes() {
  has_lost_changes = true;
  WHEN(RULE(lost_changes_close_home), is_open[LAST_HOME] = false);
  confirmed_groups = 0;
  repeating_groups = 0;
  repeated_replies = 0
}

#define IS_CLAIMING (state[self] == PENDING || (state[self] && !RULE(only_pending_claim_revokes)))
#define IS_REPEATING (repeating_groups & BIT(self))
#define AGREES (!is_open[LAST_HOME] && home_of[self] == LAST_HOME)
#define HOME_STEPS(replaced) \
  :: STEP(is_open[0] && CLAIMS(0) & BIT(replaced), handle_claim(0, replaced)) \
  :: STEP(is_open[1] && CLAIMS(1) & BIT(replaced), handle_claim(1, replaced)) \
  :: STEP(repetitions[self] & BIT(replaced), handle_claim(LAST_HOME, replaced))
#define STEPS_FOR(other) \
  HOME_STEPS(other) \
  :: STEP(IS_CLAIMING && held_replies[self] & BIT(other), revokes = revokes | BIT(other)) \
  :: STEP(IS_CLAIMING && held_replies[self] & BIT(other) && (revoked_replies & BIT(other) || !RULE(revoke_before_replace)), \
          CLAIMS(home_of[self]) = CLAIMS(home_of[self]) | BIT(other)) \
  :: STEP(IS_REPEATING && state[self] == GRANTED && held_replies[self] & BIT(other), ask_holder(other))
#define RELEASE_STEP(home) \
  :: STEP(releases & BIT(self) && (COVERS(self, holder[home]) || !RULE(release_names_claim)), holder[home] = 0)

proctype run_call(byte self) {
end:
  do
  :: STEP(state[self] == UNUSED && current_call == self - 1, start_call())
  HOME_STEPS(0)
  STEPS_FOR(1)
  STEPS_FOR(2)
#if CALL_COUNT > 2
  STEPS_FOR(3)
#endif
  :: STEP(granted_replies & BIT(self) && (state[self] == PENDING || (state[self] == ENDED && !RULE(only_pending_claim_is_granted))),
          put_rule())
  :: STEP(revokes & BIT(self), handle_revoke())
  :: STEP(state[self] == PENDING || state[self] == GRANTED, end_leg(self)) /* a timeout, a takeover or a teardown */
  :: STEP(state[self] == DRAINING, state[self] = ENDED)
  :: STEP(state[self] >= DRAINING, send_release())
  RELEASE_STEP(0)
  RELEASE_STEP(1)

  :: STEP(MOVES_PREFIX, switch_configuration())
  :: STEP(AGREES && RULE(confirm_before_repeat), confirmed_groups = confirmed_groups | BIT(self))
  :: STEP(AGREES && !IS_REPEATING && (confirmed_groups == (ALL_CALLS | MOVES_PREFIX) || !RULE(confirm_before_repeat)),
          start_repetition())
  :: STEP(IS_REPEATING && (state[self] != GRANTED || granted_replies & BIT(self) || !RULE(repeat_claims)) &&
          (state[self] != DRAINING || !RULE(drain_before_repeated)), repeated_replies = repeated_replies | BIT(self))
  :: STEP(LOSES_CHANGES && !has_lost_changes && state[self] != UNUSED, holder[LAST_HOME] = self; lose_changes())
  od
}

active proctype run_homes() {
  byte call;
  atomic {
    is_open[0] = true;
    is_open[1] = MOVES_PREFIX && !RULE(new_home_is_closed);
    for (call : 1 .. CALL_COUNT) { run run_call(call) }
  };
end:
  do
  :: STEP(MOVES_PREFIX && !old_home_has_reloaded, old_home_has_reloaded = true; is_open[0] = !RULE(old_home_closes))
  :: STEP(old_home_has_reloaded, confirmed_groups = confirmed_groups | 1)
  :: STEP(repeated_replies == ALL_CALLS && (!MOVES_PREFIX || confirmed_groups & 1), is_open[LAST_HOME] = true)
  :: STEP(LOSES_CHANGES && !has_lost_changes, holder[LAST_HOME] = 0; lose_changes())
  od
}
