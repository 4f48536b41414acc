/*
 * The change of voters (docs/design/elections.md). The view names its voters, and the active replaces voter 0 by voter
 * 3 through a joint view.
 *
 * As in voters.pml, there is no clock: a grant expires when a rival's promise needs it to.
 *
 * Checked: a relay that holds a lease has the highest epoch that has started, and no epoch starts twice.
 */
#include "rules.pml"

mtype = { none, joint_view, joint_view_is_chosen_first, promises_of_newest_view, vote_is_durable }

#ifndef MAX_BALLOTS
#define MAX_BALLOTS 2
#endif
#define OLD 0
#define JOINT 1
#define NEW 2
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_QUORUM(members, stage) \
  (((stage) == NEW || COUNT((members) & 7) > 1) && ((stage) == OLD || COUNT((members) & 14) > 1))
#define VIEW(epoch, stage, active) ((epoch) << 3 | (stage) << 1 | (active))
#define EPOCH(view) ((view) >> 3)
#define STAGE(view) ((view) >> 1 & 3)
#define ACTIVE(view) ((view) & 1)

byte promised_ballot[4], accepted_ballot[4], accepted_view[4];
byte ballot[2], promises[2], highest_ballot[2], highest_view[2], proposed_view[2], acceptances[2], grants[2];
byte running_epoch[2], chosen_stage[2];
bool is_preparing[2], is_pending[2];
byte ballot_count = 1, highest_epoch = 1, reboot_count;

inline start_ballot() {
  ballot_count++; ballot[self] = ballot_count; is_preparing[self] = true; is_pending[self] = false;
  running_epoch[self] = 0; grants[self] = 0; acceptances[self] = 0; proposed_view[self] = 0
}
inline start_proposal() { acceptances[self] = 0; is_pending[self] = true }
inline collect_promise(voter) {
  grants[1 - self] = grants[1 - self] & (15 - (1 << voter));
  promised_ballot[voter] = ballot[self];
  promises[self] = promises[self] | 1 << voter;
  WHEN(accepted_ballot[voter] > highest_ballot[self] ||
       (accepted_ballot[voter] == highest_ballot[self] && accepted_view[voter] > highest_view[self]),
       highest_ballot[self] = accepted_ballot[voter]; highest_view[self] = accepted_view[voter]);
  WHEN(highest_ballot[self] &&
       IS_QUORUM(promises[self], (RULE(promises_of_newest_view) -> STAGE(highest_view[self]) : OLD)),
       proposed_view[self] = VIEW(EPOCH(highest_view[self]) + 1, STAGE(highest_view[self]), self); start_proposal();
       is_preparing[self] = false; promises[self] = 0; highest_ballot[self] = 0; highest_view[self] = 0)
}
inline collect_acceptance(voter) {
  promised_ballot[voter] = ballot[self];
  accepted_ballot[voter] = ballot[self];
  accepted_view[voter] = proposed_view[self];
  grants[self] = grants[self] | 1 << voter;
  WHEN(is_pending[self], acceptances[self] = acceptances[self] | 1 << voter)
}
inline adopt_view() {
  is_pending[self] = false; acceptances[self] = 0; chosen_stage[self] = STAGE(proposed_view[self]);
  WHEN(!running_epoch[self], running_epoch[self] = EPOCH(proposed_view[self]); assert(running_epoch[self] != highest_epoch);
       WHEN(running_epoch[self] > highest_epoch, highest_epoch = running_epoch[self]))
}

/* While a change is pending, the lease needs a quorum of the chosen view and one of the proposed view. */
#define HAS_LEASE \
  (running_epoch[self] && IS_QUORUM(grants[self], chosen_stage[self]) && \
   IS_QUORUM(grants[self], STAGE(proposed_view[self])))
#define VOTER_STEPS(voter) \
  :: STEP(is_preparing[self] && !(promises[self] & 1 << voter) && ballot[self] >= promised_ballot[voter], \
          collect_promise(voter)) \
  :: STEP(proposed_view[self] && ballot[self] >= promised_ballot[voter], collect_acceptance(voter)) \
  :: STEP(!RULE(vote_is_durable) && reboot_count < 2, \
          reboot_count++; promised_ballot[voter] = 1; accepted_ballot[voter] = 1; accepted_view[voter] = VIEW(1, OLD, 0))

proctype run_relay(byte self) {
end:
  do
  :: STEP(HAS_LEASE && running_epoch[self] != highest_epoch, assert(false))
  :: STEP(ballot_count <= MAX_BALLOTS && !is_preparing[self], start_ballot())
  VOTER_STEPS(0)
  VOTER_STEPS(1)
  VOTER_STEPS(2)
  VOTER_STEPS(3)
  :: STEP(is_pending[self] && IS_QUORUM(acceptances[self], STAGE(proposed_view[self])), adopt_view())
  :: STEP(running_epoch[self] && STAGE(proposed_view[self]) < NEW &&
          (!is_pending[self] || !RULE(joint_view_is_chosen_first)),
          proposed_view[self] =
            VIEW(running_epoch[self], (RULE(joint_view) -> STAGE(proposed_view[self]) + 1 : NEW), self);
          start_proposal())
  od
}

init {
  byte voter;
  atomic {
    ballot[0] = 1; running_epoch[0] = 1; proposed_view[0] = VIEW(1, OLD, 0); grants[0] = 7;
    for (voter : 0 .. 2) {
      promised_ballot[voter] = 1; accepted_ballot[voter] = 1; accepted_view[voter] = proposed_view[0]
    };
    run run_relay(0); run run_relay(1)
  }
}
