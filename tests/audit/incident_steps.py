"""What an incident consists of, and the deadlines that the documents promise."""

from collections.abc import Awaitable, Callable

from record import Fault

RELAY_TIMEOUT_S = 0.5
ENGINE_TIMEOUT_S = 0.3
# From the restart of the last relay, after all of them have failed, until every call has audio.
RECOVERY_TIMEOUT_S = 1
# A relay is a confirmed standby, a voter votes, and an engine is live, this long after its fault has ended.
REJOIN_TIMEOUT_S = 5

# Arguments of `pomona-lab fault`, several of them to apply at once, a delay in seconds, or a function.
Step = str | tuple[str, ...] | float | Callable[[], Awaitable[object]]
# The steps, and for how many seconds the fault stays in effect after the last.
Incident = tuple[Fault, list[Step], float]


def make_relay_fault(name: str, extension_s: float = 0, allowed_refusals: str = "none") -> Fault:
    return Fault(name, RELAY_TIMEOUT_S + extension_s, allowed_refusals=allowed_refusals)
