"""A restart cannot skip a step of a secret rotation, and one that does loses no call."""

import os
import signal

from lab import BIN_DIRECTORY
from namespace_cluster import poll_until
from namespace_groups import Scenario


class RuntimeDirectoryScenario(Scenario):
    """The relays have a runtime directory, as under systemd."""

    def write_configuration(self, index):
        super().write_configuration(index)
        self.replace_configuration_text(index, "secret_file", 'runtime_directory = "."\nsecret_file')

    def get_id_path(self, index):
        return self.directory / f"group-0-relay-{index}.secret-ids"

    def write_secret(self, name):
        (self.directory / name).write_text(os.urandom(16).hex())
        (self.directory / name).chmod(0o600)

    def check_start_refused(self, index):
        self.restart_relay(index)
        assert poll_until(lambda: self.processes[f"relay-{index}"].poll(), 5) == 1
        assert f"delete {self.directory}" in (self.directory / f"logs/relay-{index}.log").read_text().splitlines()[-1]


def test_restart_with_a_replaced_secret_is_refused():
    with RuntimeDirectoryScenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        assert poll_until(lambda: all(cluster.get_id_path(index).exists() for index in range(3)), 5)
        old_secret = (cluster.directory / "cluster.secret").read_text()
        cluster.write_secret("cluster.secret")
        for index in reversed(cluster.list_indexes_by_role()):
            cluster.check_start_refused(index)
        (cluster.directory / "cluster.secret").write_text(old_secret)
        for index in range(3):
            cluster.restart_relay(index)
        assert poll_until(lambda: cluster.count_existing_calls(call_ids) == len(call_ids), 10)

        cluster.write_secret("cluster.secret")
        cluster.check_start_refused(0)
        cluster.get_id_path(0).unlink()
        cluster.restart_relay(0)
        assert poll_until(lambda: cluster.get_status(0), 10)


def test_wrong_secret_can_be_corrected_and_a_restart_can_follow_a_reload():
    with RuntimeDirectoryScenario() as cluster:
        cluster.write_secret("next.secret")
        for old_name, new_name in ("cluster.secret", "next.secret"), ("next.secret", "cluster.secret"):
            cluster.replace_configuration_text(0, old_name, new_name)
            cluster.processes["relay-0"].terminate()
            cluster.processes["relay-0"].wait(10)
            cluster.restart_relay(0)
            assert poll_until(lambda: cluster.get_status(0), 10)
        assert poll_until(cluster.is_complete, 10)
        cluster.create_calls("call", 20000, 1)
        assert poll_until(cluster.get_id_path(0).exists, 5)

        keys = 'secret_file = "cluster.secret"'
        for count, next_keys in enumerate(['secret_file = "cluster.secret"\naccepted_secret_file = "next.secret"',
                                           'secret_file = "next.secret"\naccepted_secret_file = "cluster.secret"',
                                           'secret_file = "next.secret"']):
            cluster.replace_configuration_text(0, keys, next_keys)
            keys = next_keys
            cluster.send_signal(0, signal.SIGHUP)
            assert poll_until(lambda: len(cluster.read_events("event=reloaded")) > count, 5)
        cluster.restart_relay(0)
        assert poll_until(lambda: cluster.get_status(0), 10)


def test_calls_survive_a_rolling_restart_with_a_replaced_secret():
    """Without a runtime directory, nothing refuses these restarts."""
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
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
