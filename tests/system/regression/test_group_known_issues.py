"""Open bugs of a relay group's interfaces and operation."""

import os

from known_issues import check_promise, known_issue
from lab import BIN_DIRECTORY
from namespace_cluster import poll_until
from namespace_groups import Scenario


@known_issue("without runtime_directory, a restarted relay cannot know that its secret was replaced")
def test_calls_survive_a_rolling_restart_with_a_replaced_secret():
    with Scenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        relay_indexes = cluster.list_indexes_by_role()
        (cluster.directory / "cluster.secret").write_text(os.urandom(16).hex())
        for index in reversed(relay_indexes):
            cluster.restart_relay(index)
            assert poll_until(lambda: cluster.get_status(index), 10)
        for index in range(cluster.engine_count):
            cluster.stop_process(f"agent-{index}")
            cluster.start_process(f"engine{index}", f"agent-{index}",
                                  f"{BIN_DIRECTORY}/pomona agent --config {cluster.directory}/agent-{index}.toml")
        assert poll_until(cluster.is_complete, 30), cluster.describe_roles()
        call_count = cluster.count_existing_calls(call_ids)
        check_promise(call_count == len(call_ids), f"{call_count} of {len(call_ids)} calls exist")
