"""The records of ended calls, and the statistics that Kamailio gets."""

import json
import os
import re
import signal
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from kamailio import CONFIG_PATH, run_kamailio
from lab import IDLE_SCENARIO, NATIVE_SCENARIO, Cluster, wait_until
from ng_client import NgCall
from phone import Phone
from rtp import Format, Packet, RtpEndpoint, RtpSource, exchange_packets, is_rtcp
from sip_calls import connect_call, end_dialog
from test_operations import POMONA, query_ctl, run_ctl

PCMU = Format(0, "PCMU")
MOS_VARIABLES = ["min", "max", "average", "average_A", "average_B", "average_packetloss_B", "average_samples_B"]


def write_mos_config(directory: Path) -> Path:
    """Returns the example configuration, which then logs the module's variables after a BYE."""
    parameters = "".join(f'modparam("rtpengine", "mos_{name}_pv", "$avp({name})")\n'
                         for name in [*MOS_VARIABLES, "A_label", "B_label"])
    text = CONFIG_PATH.read_text().replace(
        'include_file "pomona.cfg"\n',
        f'loadmodule "xlog.so"\ninclude_file "{CONFIG_PATH.parent}/pomona.cfg"\n{parameters}')
    values = " ".join(f"$avp({name})" for name in MOS_VARIABLES)
    relay = "    if (!route(POMONA_RELAY)) sl_reply_error();\n"
    text = text.replace(relay, f'$avp(A_label) = "caller"; $avp(B_label) = "callee";\n{relay}'
                               f'if (is_method("BYE")) xlog("L_ALERT", "MOS: {values}\\n");\n')
    (directory / "mos.cfg").write_text(text)
    return directory / "mos.cfg"


def send_rtcp(endpoint: RtpEndpoint, packet: bytes) -> None:
    assert endpoint.relay_endpoint is not None
    endpoint.socket.sendto(packet, endpoint.relay_endpoint)


def report_reception(endpoint: RtpEndpoint, packets: list[Packet], sender_report_time: int = 0) -> dict[str, int]:
    """Sends the receiver report of RFC 3550 for `packets`, and returns its counts."""
    expected_count = (packets[-1].sequence_number - packets[0].sequence_number) % 2**16 + 1
    lost_count = expected_count - len(packets)
    loss = 256 * lost_count // expected_count << 24 | lost_count
    send_rtcp(endpoint, struct.pack("!BBH7I", 0x81, 201, 7, 1, packets[-1].ssrc, loss, packets[-1].sequence_number, 16,
                                    sender_report_time, 0))
    return {"expected_packet_count": expected_count, "lost_packet_count": lost_count, "jitter_ms": 2}


def read_records(cluster: Cluster, relay_index: int) -> list[Any]:
    config = (cluster.state_directory / f"relay-{relay_index}.toml").read_text()
    directory = Path(re.findall(r'^state_directory = "(.*)"', config, re.MULTILINE)[0]) / "records"
    return [json.loads(line) for path in sorted(directory.glob("*.jsonl")) for line in path.read_text().splitlines()]


@pytest.mark.parametrize("user", ["record", "phone"])
def test_record_shows_loss_in_one_direction_after_crashes(start_cluster: Callable[..., Cluster], network: str,
                                                          user: str) -> None:
    cluster = start_cluster(NATIVE_SCENARIO, network=network, has_client=True)
    with run_kamailio(cluster, config_path=write_mos_config(cluster.state_directory)):
        caller, callee = Phone(cluster), Phone(cluster)
        caller.formats = callee.formats = "0\r\na=rtcp-mux"
        connect_call(caller, callee, user)
        first_engine = cluster.call_api("GET", f"/v1/calls/{caller.call_id}")["engine"]
        first_epoch = cluster.get_status()["epoch"]
        sources = {caller.media: RtpSource(ssrc=1), callee.media: RtpSource(ssrc=2)}
        for source in sources.values():
            source.add_audio(PCMU, 3000)
        received = exchange_packets(
            {endpoint: source.packets for endpoint, source in sources.items()},
            [(1.5, lambda: cluster.apply_fault("kill", (first_engine or "engine-0").replace("-", ":")))])

        send_rtcp(caller.media, struct.pack("!BBHIQ3I", 0x80, 200, 6, 1, 7 << 16, 0, 0, 0))
        wait_until(lambda: any(map(is_rtcp, callee.media.receive_packets())), "the callee has the sender report")
        # The network loses every tenth packet to the callee.
        delivered = [packet for index, packet in enumerate(received[callee.media]) if index % 10 != 5]
        reports = [report_reception(caller.media, received[caller.media]), report_reception(callee.media, delivered, 7)]
        time.sleep(0.5)
        cluster.apply_fault("restart", "active", "--duration-s", "0.3")
        end_dialog(caller, callee)
        log_path = cluster.state_directory / "logs/kamailio.log"
        wait_until(lambda: "MOS: " in log_path.read_text(), "Kamailio has logged its variables")
        epoch_count = cluster.get_status()["epoch"] - first_epoch

    # The relay that ended the call crashes too, and loses nothing but its memory.
    cluster.wait_for_standbys()
    cluster.apply_fault("restart", "active", "--duration-s", "0.3")
    cluster.wait_for_standbys()
    record = query_ctl(cluster, f"calls show {caller.call_id}")
    assert (record["role"], record["cause"]) == ("active", "ng_delete")
    # An epoch may end before its active has served.
    assert 1 <= (takeover_count := record["takeover_count"]) <= epoch_count
    # A stall of the host can add a re-pin, or a takeover during the audio. That omits up to 120 ms and its outage.
    max_missing_count = (takeover_count - 1) * (120 + 500) // 20
    previous_engines = record.get("previous_engines", [])
    assert [entry["engine"] for entry in previous_engines[:1]] == ([first_engine] if first_engine else [])
    assert record["engine_failure_count"] == len(previous_engines)
    assert len(record.get("recordings", [])) == (len(previous_engines) + 1 if user == "record" else 0)
    for leg, phone, label, report in zip(record["legs"], (caller, callee), ("caller", "callee"), reports):
        assert (leg["label"], leg["remote"]) == (label, "{}:{}".format(*phone.media.socket.getsockname()))
        assert phone.local_party.endswith(leg["tag"])
        assert leg["statistics"]["receiver_report"] == report
        assert 0 <= len(received[phone.media]) - leg["statistics"]["sent_packet_count"] <= max_missing_count
        expected_count = leg["statistics"]["received_packet_count"] + leg["statistics"]["lost_packet_count"]
        assert 0 <= 150 - expected_count <= max_missing_count
    to_caller, to_callee = (leg["statistics"] for leg in record["legs"])
    assert to_callee["sent_loss_percent"] >= 9 and to_callee["sent_mos"] < 3.6
    assert to_callee["sent_mos"] < to_caller["sent_mos"]
    assert 0 < to_callee["round_trip_ms"] < 10000
    text = run_ctl(cluster, f"calls show {caller.call_id}")
    assert re.search(rf" {record['legs'][1]['remote']} .* {to_callee['sent_loss_percent']:.2f}% ", text), text

    mos = dict(zip(MOS_VARIABLES, map(float, re.findall("MOS: (.*)", log_path.read_text())[0].split())))
    assert mos["min"] <= mos["average_B"] <= mos["average"] <= mos["average_A"] <= mos["max"]
    assert mos["average_A"] == pytest.approx(to_caller["sent_mos"], abs=0.06)
    assert mos["average_B"] == pytest.approx(to_callee["sent_mos"], abs=0.06)
    assert mos["average_packetloss_B"] == pytest.approx(to_callee["sent_loss_percent"], abs=0.51)
    assert mos["average_samples_B"] == 1


def test_each_relay_writes_one_line_per_call_also_across_restarts(
        start_cluster: Callable[..., Cluster], start_process: Callable[..., subprocess.Popen[str]]) -> None:
    relay_config = 'relay_config = "[calls]\\nidle_timeout_s = 1"\n'
    cluster = start_cluster(IDLE_SCENARIO.replace("[traffic]", relay_config + "[traffic]"), has_client=True)
    cluster.wait_for_standbys()
    description = cluster.description
    active = next(relay for relay in description["relays"] if relay["name"] == cluster.get_status()["active"])
    curl = ["curl", "--silent", "--noproxy", "*", "--max-time", "15", "--oauth2-bearer", description["api_token"]]
    events = start_process([*curl, "--no-buffer", active["api_url"] + "/v1/events"], stdout=subprocess.PIPE).stdout
    assert events is not None and "subscribed" in events.readline()

    deleted, reaped = NgCall(cluster), NgCall(cluster)
    deleted.call_id = '../"<b>\\%s{}'
    for call in (deleted, reaped):
        call.send_sdp("offer", "ab")
        call.send_sdp("answer", "ab")
    source = RtpSource()
    source.add_audio(PCMU, 400)
    del source.packets[5:7]
    exchange_packets({deleted.parties["a"]: source.packets, reaped.parties["a"]: source.packets[:1]}, linger_s=0.3)
    deleted.send_command("delete", {})
    lines = (line.removeprefix("data: ") for line in events if '"type":"call_ended"' in line)
    records = [json.loads(next(lines))["record"] for _ in range(2)]
    causes = {deleted.call_id: "ng_delete", reaped.call_id: "idle_timeout"}
    assert {record["id"]: record["cause"] for record in records} == causes
    metrics = subprocess.check_output([*curl, active["api_url"] + "/metrics"], text=True)
    labels = f'group="0",sbc="{description["client_address"]}",direction="from_sbc"'
    assert f"pomona_sbc_lost_packets_total{{{labels}}} 2\n" in metrics

    wait_until(lambda: all(len(read_records(cluster, index)) == 2 for index in range(3)), "each relay has both lines")
    assert records in [read_records(cluster, index) for index in range(3)]
    for relay in description["relays"]:
        os.kill(relay["pid"], signal.SIGKILL)
    for index in range(3):
        cluster.apply_fault("restart", f"relay:{index}")
    cluster.wait_for_standbys()
    assert query_ctl(cluster, f"calls show {deleted.call_id}") in records
    for index in range(3):
        copies = read_records(cluster, index)
        assert [copy["key"] for copy in copies] == [record["key"] for record in records]
        assert {copy["id"]: copy["legs"][0]["statistics"]["loss_percent"] for copy in copies}[deleted.call_id] == 10


def test_ctl_finds_calls_and_status_of_other_groups(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(IDLE_SCENARIO.replace("border_controllers = 1", "border_controllers = 2\ngroups = 2"))
    description = cluster.description
    environment = {"POMONA_TOKEN": description["api_token"]}

    def query_last_group(*arguments: str) -> Any:
        command = [POMONA, "ctl", "--json", "--url", description["relays"][-1]["api_url"], *arguments]
        return json.loads(subprocess.check_output(command, env=environment))

    cluster.call_api("PUT", "/v1/calls/a", {"legs": [{"remote": "198.18.0.10:4000", "codec": "PCMU"}],
                                            "service": {"type": "echo"}})
    assert query_last_group("calls", "show", "a")["group"] == 0
    assert [group["status"]["call_count"] for group in query_last_group("status", "--fleet")["groups"]] == [1, 0]
    cluster.call_api("DELETE", "/v1/calls/a")
    assert query_last_group("calls", "show", "a")["cause"] == "api_delete"
