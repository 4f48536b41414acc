/*
 * The recovery of the table (docs/recovery.md): one call, two engines, the active's table, and the stale copy of
 * an unlisted relay. The active stands for all listed relays; a merge follows their loss.
 *
 * Any step may be delayed without limit. An engine receives all that it lacks in one step, and one that does not
 * report to a merge is paused or cut off. Revisions come from one counter, which orders them as (epoch, index) does.
 *
 * Checked, whenever all engines are merged: an acknowledged call is in the table with its acknowledged signaling, and a
 * deleted one is not. A complete merge restores the anchor in effect, and a deleted call never sends. The variables
 * has_missed_deletion and has_missed_history mark the two exceptions.
 *
 * The MAX_ macros bound the search. REMOVED_RULE names a rule to leave out, and the check must then fail.
 */
#include "rules.pml"

mtype = { none, engine_before_response, backup, moved_record, vacate_after_storing, newest_record, own_revision,
          tombstone, vacated_engine, absence, unconfirmed_leg,
          unmerged_engine, late_tombstone, deletion_blocks_adoption }

#ifndef MAX_REVISION
#define MAX_REVISION 5
#endif
#ifndef MAX_MERGES
#define MAX_MERGES 2
#endif

/* An engine's state in the roster. */
#define UP 0
#define DOWN 1
#define VACATED 2
#define UNMERGED 3

typedef Store {
  byte revision;
  byte roster[2];
  byte last_vacated[2]; /* a revision */
  /* The call's record, with the revisions of its two parts. They are 0 without a record. */
  byte signaling;
  byte media;
  bit pin;
  bool is_confirmed; /* its legs may send to the SBC */
  bool has_tombstone
};

/* The engines are stores 0 and 1. */
#define COPY 2
#define TABLE 3
Store stores[4];
#define table stores[TABLE]
#define copy stores[COPY]

byte last_revision, merge_count;
bool is_teardown_sent, is_teardown_executed, is_deleted, has_expired;
bool has_missed_deletion; /* a merge was incomplete after the tombstone had expired */
bool has_missed_history;  /* a merge did not wait for a vacated engine that an earlier, unknown merge had used again */
byte acknowledged_signaling, effective_media;
hidden byte loop_index, is_complete, has_engine_record, newest_signaling, signaling_rank;

#define HAS_STORED(engine) (table.roster[engine] != UP || stores[engine].revision == table.revision)
#define IS_STORED (HAS_STORED(0) && HAS_STORED(1) && (table.roster[0] == UP || table.roster[1] == UP))
#define CAN_EXECUTE (last_revision < MAX_REVISION)

inline advance_revision() {
  last_revision++;
  table.revision = last_revision
}

inline erase_record(store) {
  stores[store].signaling = 0;
  stores[store].media = 0;
  stores[store].pin = 0;
  stores[store].is_confirmed = false
}

inline copy_record(store) {
  stores[store].signaling = table.signaling;
  stores[store].media = table.media;
  stores[store].pin = table.pin;
  stores[store].is_confirmed = table.is_confirmed
}

inline copy_roster(destination, source) {
  stores[destination].revision = stores[source].revision;
  stores[destination].roster[0] = stores[source].roster[0];
  stores[destination].roster[1] = stores[source].roster[1];
  stores[destination].last_vacated[0] = stores[source].last_vacated[0];
  stores[destination].last_vacated[1] = stores[source].last_vacated[1]
}

inline create_call() {
  advance_revision();
  table.is_confirmed = true;
  table.signaling = table.revision;
  table.media = table.revision
}

inline delete_call() {
  advance_revision();
  is_teardown_sent = true;
  is_teardown_executed = true;
  table.has_tombstone = table.signaling || RULE(deletion_blocks_adoption);
  table.signaling = 0;
  table.media = 0;
  table.is_confirmed = false
}

/* Sends the responses, and lets an anchor take effect. */
inline release_effects() {
  WHEN(table.signaling > acknowledged_signaling, acknowledged_signaling = table.signaling);
  WHEN(table.media > effective_media, effective_media = table.media);
  is_deleted = is_deleted || is_teardown_executed
}

inline set_engine_state(engine, state) {
  advance_revision();
  table.roster[engine] = state
}

inline update_engine(engine) {
  if
  :: table.signaling && (table.pin == engine || (table.roster[table.pin] != UP && RULE(backup))) -> copy_record(engine)
  :: !table.signaling ->
     WHEN(table.has_tombstone && (table.pin == engine || table.roster[table.pin] != UP),
          stores[engine].has_tombstone = true);
     erase_record(engine)
  :: else -> WHEN(!RULE(moved_record), erase_record(engine))
  fi;
  copy_roster(engine, TABLE)
}

inline merge_vacated_engines(source) {
  WHEN(stores[source].last_vacated[0] > table.last_vacated[0], table.last_vacated[0] = stores[source].last_vacated[0]);
  WHEN(stores[source].last_vacated[1] > table.last_vacated[1], table.last_vacated[1] = stores[source].last_vacated[1])
}

inline merge_record(source) {
  signaling_rank = (RULE(own_revision) -> stores[source].signaling : stores[source].revision);
  WHEN(signaling_rank > newest_signaling || !RULE(newest_record),
       newest_signaling = signaling_rank; table.signaling = stores[source].signaling;
       table.is_confirmed = stores[source].is_confirmed && (is_complete || !RULE(unconfirmed_leg)));
  WHEN(stores[source].media > table.media, table.media = stores[source].media; table.pin = stores[source].pin)
}

#define HAS_REPORTED(source) (reporters & 1 << (source))
#define COPY_REVISION (copy.signaling > copy.media -> copy.signaling : copy.media)
#define IS_VACATED(engine, as_of) (RULE(vacated_engine) && table.last_vacated[engine] >= (as_of))
#define IS_COPY_SUPERSEDED \
  (RULE(absence) && \
   (HAS_REPORTED(copy.pin) -> stores[copy.pin].revision >= COPY_REVISION : table.roster[copy.pin] != UNMERGED))

/* `reporters` has one bit for each store that reports in time. */
inline merge_stores(reporters) {
  merge_count++;
  is_teardown_executed = false;
  erase_record(TABLE);
  table.has_tombstone = false;
  table.revision = 0;
  table.roster[0] = UP;
  table.roster[1] = UP;
  table.last_vacated[0] = 0;
  table.last_vacated[1] = 0;
  for (loop_index : 0 .. COPY) {
    WHEN(HAS_REPORTED(loop_index) && stores[loop_index].revision > table.revision, copy_roster(TABLE, loop_index));
    WHEN(HAS_REPORTED(loop_index) && stores[loop_index].has_tombstone && RULE(tombstone), table.has_tombstone = true)
  };
  for (loop_index : 0 .. COPY) {
    WHEN(HAS_REPORTED(loop_index), merge_vacated_engines(loop_index))
  };
  is_complete = true;
  newest_signaling = 0;
  for (loop_index : 0 .. 1) {
    if
    :: HAS_REPORTED(loop_index) -> table.roster[loop_index] = UP
    :: !HAS_REPORTED(loop_index) && table.roster[loop_index] == VACATED ->
       WHEN(stores[loop_index].revision > table.last_vacated[loop_index],
            has_missed_history = true; table.roster[loop_index] = UNMERGED)
    :: else -> is_complete = false; table.roster[loop_index] = (RULE(unmerged_engine) -> UNMERGED : DOWN)
    fi
  };
  for (loop_index : 0 .. 1) {
    WHEN(HAS_REPORTED(loop_index) && stores[loop_index].signaling &&
         !IS_VACATED(loop_index, stores[loop_index].revision),
         merge_record(loop_index))
  };
  WHEN(HAS_REPORTED(COPY) && copy.signaling && !IS_VACATED(copy.pin, COPY_REVISION) && !IS_COPY_SUPERSEDED,
       merge_record(COPY));
  WHEN(table.has_tombstone, erase_record(TABLE));
  WHEN(merge_count == MAX_MERGES, erase_record(COPY); copy_roster(COPY, TABLE)); /* only reduces the states */
  WHEN(is_teardown_sent && !is_complete && has_expired, has_missed_deletion = true);
  assert(!is_complete || has_missed_history || !table.signaling || is_teardown_sent || table.media >= effective_media);
  advance_revision()
}

inline merge_late_report(engine) {
  newest_signaling = (RULE(own_revision) || !table.signaling -> table.signaling : table.revision);
  is_complete = false;
  merge_vacated_engines(engine);
  WHEN(stores[engine].signaling && !IS_VACATED(engine, stores[engine].revision), merge_record(engine));
  WHEN(stores[engine].has_tombstone && RULE(late_tombstone), table.has_tombstone = true);
  WHEN(table.has_tombstone, erase_record(TABLE));
  set_engine_state(engine, UP)
}

/* After a tombstone's lifetime, each engine has stored the deletion or has been vacated. */
#define IS_SETTLED(engine) (table.roster[engine] == UP || table.roster[engine] == VACATED)
#define HAS_TOMBSTONE_EXPIRED (IS_STORED && IS_SETTLED(0) && IS_SETTLED(1))

#define ENGINE_STEPS(engine) \
  :: STEP(CAN_EXECUTE && table.signaling && table.roster[engine] == UP, \
          advance_revision(); table.media = table.revision; table.pin = engine) \
  :: STEP(!HAS_STORED(engine), update_engine(engine)) \
  :: STEP(IS_STORED && table.roster[0] == UP && table.roster[1] == UP && table.pin != engine, erase_record(engine)) \
  :: STEP(CAN_EXECUTE && table.roster[engine] == UP, set_engine_state(engine, DOWN)) \
  :: STEP(CAN_EXECUTE && table.roster[engine] == DOWN, set_engine_state(engine, UP)) \
  :: STEP(CAN_EXECUTE && table.roster[engine] == DOWN && \
          (IS_STORED && !(table.signaling && table.pin == engine) || !RULE(vacate_after_storing)), \
          set_engine_state(engine, VACATED); table.last_vacated[engine] = table.revision) \
  :: STEP(CAN_EXECUTE && table.roster[engine] == UNMERGED, merge_late_report(engine))

#define IS_MERGED (table.roster[0] != UNMERGED && table.roster[1] != UNMERGED)

active proctype run_group() {
  byte reporting_stores;
  create_call();
end:
  do
  :: STEP(IS_MERGED && !is_teardown_sent, assert(table.signaling >= acknowledged_signaling))
  :: STEP(is_deleted && table.signaling && !has_missed_history,
          assert(!table.is_confirmed && (!IS_MERGED || has_missed_deletion)))
  :: STEP(CAN_EXECUTE && table.signaling && !is_teardown_sent, advance_revision(); table.signaling = table.revision)
  :: STEP(CAN_EXECUTE && !is_deleted && !is_teardown_executed, delete_call())
  :: STEP(IS_STORED || !RULE(engine_before_response), release_effects())
  :: STEP(table.signaling && !is_teardown_sent, table.is_confirmed = true)
  :: STEP(!copy.revision && table.signaling, copy_record(COPY); copy_roster(COPY, TABLE))
  :: STEP(table.has_tombstone && HAS_TOMBSTONE_EXPIRED,
          has_expired = true; for (loop_index : 0 .. TABLE) { stores[loop_index].has_tombstone = false })
  ENGINE_STEPS(0)
  ENGINE_STEPS(1)
  :: atomic {
       CAN_EXECUTE && merge_count < MAX_MERGES -> select(reporting_stores : 0 .. 7);
       STEP(true, merge_stores(reporting_stores); reporting_stores = 0)
     }
  od
}
