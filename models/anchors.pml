/*
 * Local anchors (docs/media.md). The active sends a new source's audio before its anchor is committed. A takeover or a
 * restart of all relays can come at any time, and the successor may or may not have the pending proposal and the latest
 * position report.
 *
 * One counter stands for both the sequence number and the timestamp, and time does not widen a window. Each pin has two
 * sources, which may send at any time. Packets can be lost, but not reordered.
 *
 * Checked: the counter that the SBC receives only increases (P4).
 */
#include "rules.pml"

mtype = { none, committed_window, pending_window, reported_position, pin_has_changed, pin_is_committed, initial_window,
          start_above_window }

#ifndef MAX_PACKETS
#define MAX_PACKETS 5
#endif
#define PIN_COUNT 2
#define MAX_TAKEOVERS 2
#define WINDOW 2
#define NO_SOURCE 255
#define NO_LIMIT 255
#define PIN(source) ((source) / 2)

/* output = input + offset - MAX_PACKETS, for outputs up to `limit`. */
typedef Mapping { byte source; byte offset; byte limit }

Mapping committed, proposal;
bool has_proposal, is_local, is_inherited;
/* The pin in the log, and the one that the active uses. */
byte committed_pin, pin;
/* The active's position, and the limit that it has reported under the committed mapping. */
byte highest, position_limit = NO_LIMIT;
byte input[2 * PIN_COUNT], received, packet_count, takeover_count;

#define OUTPUT(mapping, source) (input[source] + mapping.offset - MAX_PACKETS)

inline send_packet(counter) {
  assert(counter > received);
  received = counter; highest = counter; is_inherited = false
}
inline clear_proposal() {
  has_proposal = false; is_local = false; proposal.source = 0; proposal.offset = 0; proposal.limit = 0
}
inline commit_proposal() {
  committed.source = proposal.source; committed.offset = proposal.offset; committed.limit = proposal.limit;
  position_limit = NO_LIMIT; clear_proposal()
}
inline propose_anchor(source_index, width) {
  has_proposal = true; is_inherited = false;
  proposal.source = source_index;
  proposal.offset = highest + 1 + MAX_PACKETS - input[source_index];
  proposal.limit = highest + width;
  is_local = committed.source == NO_SOURCE || PIN(committed.source) != pin || !RULE(pin_has_changed)
}
inline receive_packet(source_index, width) {
  input[source_index]++; packet_count++;
  WHEN(!has_proposal && committed.source != source_index, propose_anchor(source_index, width));
  if
  :: !has_proposal && (is_inherited || OUTPUT(committed, source_index) > highest) ->
     if
     :: OUTPUT(committed, source_index) <= committed.limit && OUTPUT(committed, source_index) <= position_limit ->
        send_packet(OUTPUT(committed, source_index))
     :: else ->
        has_proposal = true; proposal.source = source_index; proposal.offset = committed.offset;
        proposal.limit = OUTPUT(committed, source_index) + width
     fi
  :: is_local && proposal.source == source_index &&
     (OUTPUT(proposal, source_index) <= committed.limit || !RULE(committed_window) ||
      (!RULE(initial_window) && committed.source == NO_SOURCE)) &&
     (OUTPUT(proposal, source_index) <= proposal.limit || !RULE(pending_window)) &&
     (OUTPUT(proposal, source_index) <= position_limit || !RULE(reported_position)) ->
     send_packet(OUTPUT(proposal, source_index))
  :: else
  fi
}
inline take_over(has_pending_proposal, has_report) {
  takeover_count++;
  WHEN(has_pending_proposal, commit_proposal());
  clear_proposal();
  pin = committed_pin;
  WHEN(RULE(start_above_window), highest = committed.limit);
  WHEN(!RULE(start_above_window), highest = 0);
  WHEN(has_report && position_limit < highest, highest = position_limit);
  position_limit = NO_LIMIT; is_inherited = true
}

#define MAY_SEND (packet_count < MAX_PACKETS)
#define MAY_TAKE_OVER (takeover_count < MAX_TAKEOVERS)

active proctype leg() {
  d_step { committed.source = NO_SOURCE; committed.limit = (RULE(initial_window) -> WINDOW : 0) };
end:
  do
  :: STEP(MAY_SEND, receive_packet(2 * pin, WINDOW))
  :: STEP(MAY_SEND, receive_packet(2 * pin + 1, WINDOW))
  /* A new window can end below the previous one. */
  :: STEP(MAY_SEND, receive_packet(2 * pin, 1))
  :: STEP(MAY_SEND, input[2 * pin]++; packet_count++)
  :: STEP(!has_proposal && position_limit == NO_LIMIT, position_limit = highest + 1)
  :: STEP(has_proposal && pin == committed_pin, commit_proposal())
  :: STEP(pin + 1 < PIN_COUNT, pin++; clear_proposal(); WHEN(RULE(pin_is_committed), committed_pin = pin))
  :: STEP(pin != committed_pin, committed_pin = pin)
  :: STEP(MAY_TAKE_OVER && has_proposal && pin == committed_pin, take_over(true, false))
  :: STEP(MAY_TAKE_OVER, take_over(false, true))
  :: STEP(MAY_TAKE_OVER, take_over(false, false))
  od
}
