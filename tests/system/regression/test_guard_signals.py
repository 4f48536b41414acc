"""The signals of `pomona guard`."""

import signal

from namespace_cluster import poll_until
from namespace_groups import Scenario


def test_guard_keeps_running_after_sighup():
    with Scenario(has_guard=True) as cluster:
        guard, log_path = cluster.processes["guard"], cluster.directory / "logs/guard.log"
        assert poll_until(lambda: "event=guard_started" in log_path.read_text(), 10)
        guard.send_signal(signal.SIGHUP)
        assert poll_until(lambda: guard.poll() is not None or "event=reload_failed" in log_path.read_text(), 10)
        assert guard.poll() is None
        guard.terminate()
        assert guard.wait(10) == 0
