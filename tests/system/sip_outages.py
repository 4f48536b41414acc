"""Sends SIP messages while nodes are paused."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from lab import Cluster, get_process_state, wait_until


@contextmanager
def pause_nodes(cluster: Cluster, node_type: str, excluded_name: str = "") -> Iterator[None]:
    pids = [node["pid"] for node in cluster.description[node_type] if node["name"] != excluded_name]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        # The signal takes effect later, and call_api selects a relay by its state.
        wait_until(lambda: all(get_process_state(pid) == "T" for pid in pids), "the nodes have stopped")
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def retransmit_until_forwarded(send_message: Callable[[], None], receive_message: Callable[[], object]) -> None:
    def retransmit_message() -> object:
        send_message()
        try:
            return receive_message()
        except TimeoutError:
            return None

    wait_until(retransmit_message, "the proxy has forwarded the message")


def send_during_relay_outage(cluster: Cluster, send_message: Callable[[], None],
                             receive_message: Callable[[], object]) -> None:
    with pause_nodes(cluster, "relays"):
        send_message()
        # The example's ng timeout is 2 s.
        time.sleep(3)
    cluster.wait_for_standbys()
    retransmit_until_forwarded(send_message, receive_message)
