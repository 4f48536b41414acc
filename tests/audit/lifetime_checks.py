"""Checks of when a silent call is reaped, and of how long a tombstone lasts.

Only a call that the client has abandoned may be reaped. For any other, the rule checks report its absence.
"""

from control_checks import parse_epoch
from history import CallHistory, History
from record import Exchange, Fault, Timers
from verdict import Verdict

# From a takeover outside any incident to the first frame of its epoch.
MAX_ANNOUNCEMENT_DELAY_S = 0.1
# The relay visits each leg once a second. It needs up to three visits: for the last packet, the timeout and the peer.
MAX_REAP_DELAY_S = 3.5


def check_reaping(history: History, verdict: Verdict) -> None:
    record = history.record
    timeout_s = next(iter(record.list_events(Timers)), Timers()).idle_timeout_s
    faults = record.list_events(Fault)
    first_times = {parse_epoch(frame): time for time, frame in reversed(record.frames)}
    takeover_times = [time for epoch, time in first_times.items() if epoch is not None]
    for call in history.calls.values():
        operations = [exchange.operation for exchange in call.exchanges]
        if "abandon" not in operations:
            continue
        abandonment, *queries = call.exchanges[operations.index("abandon"):]
        for previous, query in zip([abandonment, *queries], queries):
            if query.outcome == "ok":
                silence_s = query.start_time - find_latest_timer_start(abandonment, query, takeover_times, faults)
                verdict.judge_item("silent call is reaped", silence_s <= timeout_s + MAX_REAP_DELAY_S, query.end_time,
                                   "call {} exists after {:.3f} s of silence", query.call_number, silence_s)
            elif query.outcome == "not_found" and previous.outcome == "ok":
                silence_s = query.end_time - find_earliest_timer_start(call, previous, takeover_times, faults)
                verdict.judge_item("P1 call is not reaped early", silence_s >= timeout_s, query.end_time,
                                   "call {} is absent after {:.3f} s of silence", query.call_number, silence_s)


def find_latest_timer_start(abandonment: Exchange, query: Exchange, takeover_times: list[float],
                            faults: list[Fault]) -> float:
    """A takeover restarts the idle timer. So may a fault in which the active cannot receive."""
    restarts = [(time, time) for time in takeover_times] + [
        (fault.start_time, fault.applied_time + fault.recovery_timeout_s)
        for fault in faults if fault.recovery_timeout_s > 0 and not fault.engines]
    return max([abandonment.end_time] + [end for start, end in restarts if start <= query.end_time])


def find_earliest_timer_start(call: CallHistory, last_success: Exchange, takeover_times: list[float],
                              faults: list[Fault]) -> float:
    """The idle timer starts with the setup, the last packet, or the last takeover that the call is known to survive."""
    setup_time = call.exchanges[0].start_time
    start_time = max([setup_time] + [leg.sent_rtp[-1].time for leg in call.legs if leg.sent_rtp]
                     + [time - MAX_ANNOUNCEMENT_DELAY_S for time in takeover_times if time < last_success.start_time])
    # A fault may have dropped the last packets, or the first frames of the epoch.
    return max(setup_time, min([start_time] + [
        fault.start_time - MAX_ANNOUNCEMENT_DELAY_S for fault in faults if fault.recovery_timeout_s > 0
        and fault.start_time <= start_time <= fault.applied_time + fault.recovery_timeout_s]))


def check_tombstones(history: History, verdict: Verdict) -> None:
    """A query alone could miss an expired tombstone, since HTTP also rejects a setup whose port a newer call has."""
    for duplicate in history.record.list_events(Exchange):
        if not duplicate.is_late_duplicate() or duplicate.outcome in ("unanswered", "refused"):
            continue
        call = history.calls[duplicate.call_number]
        if any(other.operation == "delete" and other.end_time < duplicate.start_time for other in call.exchanges):
            _, _, response = duplicate.attempts[-1]
            holds = response.startswith("HTTP/1.1 410") if call.call.protocol == "http" else duplicate.outcome != "ok"
            verdict.judge_item("P1 tombstone lasts", holds, duplicate.end_time,
                               "call {}: a duplicate {:.3f} s after its setup returned {}", duplicate.call_number,
                               duplicate.start_time - call.exchanges[0].start_time, response)
