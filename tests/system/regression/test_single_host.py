"""One relay alone keeps every acknowledged change, and grows to three while it carries calls."""

import signal

from echo_client import EchoClient, count_violations, get_worst_gap_ms, list_violations
from namespace_cluster import fill_directory, poll_until
from namespace_groups import Scenario


class SingleHostScenario(Scenario):
    """Only relay 0 runs until add_relays. Its state directory is a small file system, and not its runtime directory."""

    has_peers = False

    def start_nodes(self):
        self.limit_directory(self.make_state_directory(0))
        super().start_nodes()
        self.relay_count = 1

    def write_configuration(self, index):
        super().write_configuration(index)
        path = self.directory / f"relay-{index}.toml"
        text = path.read_text() if self.has_peers else path.read_text().partition("[[peers]]")[0]
        path.write_text('runtime_directory = "."\n' + text)

    def start_service(self, service, index):
        if index == 0 or self.has_peers:
            super().start_service(service, index)

    def add_relays(self):
        self.has_peers, self.relay_count = True, 3
        for index in range(3):
            self.write_configuration(index)
        for index in 1, 2:
            self.start_service("relay", index)
        self.send_signal(0, signal.SIGHUP)

    def cut_power(self):
        self.kill_relay(0)
        for path in self.directory.glob("group-0-relay-0.*"):
            path.unlink()
        self.start_service("relay", 0)
        assert poll_until(self.is_complete, 10), self.describe_roles()


def test_calls_survive_a_restart_and_the_growth_to_three_relays():
    with SingleHostScenario() as cluster:
        with EchoClient(cluster, slot_count=20) as client:
            assert client.create_calls() == 0
            cluster.restart_relay(0)
            assert poll_until(cluster.is_complete, 10), cluster.describe_roles()
            cluster.add_relays()
            assert cluster.run_ctl(range(3), "wait --standbys 2 --voters 3")[0] == 0
            cluster.kill_relay(0)
            assert poll_until(cluster.get_active_status, 5), cluster.describe_roles()
            assert len(client.read_calls()) == 20
            cluster.start_service("relay", 0)
            assert poll_until(cluster.is_complete, 10), cluster.describe_roles()
        streams = client.read_streams()
        assert count_violations(list_violations(client, streams)) == {}
        assert all(stream[-1].time > client.end_time - 0.5 for stream in streams)


def test_power_loss_right_after_a_response_loses_no_change():
    with SingleHostScenario() as cluster:
        call_ids = []
        for number in range(3):
            call_ids += cluster.create_calls(f"call-{number}", 20000 + 2 * number, 1)
            # Leaves no time for the periodic sync.
            cluster.cut_power()
            assert cluster.count_existing_calls(call_ids) == len(call_ids)


def test_full_disk_refuses_setups_and_delays_no_audio():
    with SingleHostScenario() as cluster:
        with EchoClient(cluster, slot_count=5) as client:
            assert client.create_calls() == 0
            filler_path = fill_directory(cluster.make_state_directory(0))
            call_ids = []
            # The last page of the disk copy has room for a few more.
            for number in range(100):
                status, body = cluster.send_to_active("PUT", f"/v1/calls/{number}",
                                                      cluster.build_call("echo", 30000 + 2 * number))
                if status != 200:
                    break
                call_ids.append(number)
            assert status == 503 and "cannot write" in str(body), body
            status, body = cluster.send_to_active("PUT", "/v1/calls/refused", cluster.build_call("echo", 32000))
            assert (status, body["code"]) == (503, "overloaded") and "journal cannot be saved" in body["error"], body
            assert "cannot write" in cluster.get_status(0)["disk_error"]
            filler_path.unlink()
            assert poll_until(lambda: not cluster.get_status(0)["disk_error"], 5)
            call_ids += cluster.create_calls("later", 31000, 1)
        gaps = client.list_gaps(client.read_streams())
        assert get_worst_gap_ms(gaps, client.start_time, client.end_time) < 100
        cluster.cut_power()
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
        assert cluster.count_existing_calls(["refused"]) == 0
