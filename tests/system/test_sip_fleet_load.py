"""SIPp calls between all pairs of four SBCs on two groups, with lost BYEs, port reuse and takeovers."""

import itertools
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from fleet import FLEET_SCENARIO, GROUPS, SBC_ADDRESSES, add_sbc_addresses, list_call_ids, write_fleet_config
from kamailio import PROXY_PORT, run_client_process, run_kamailio, wait_until_bound
from lab import Cluster, wait_until
from rtp_capture import CALLER_FIRST_PORT, MEDIA_PORTS, Packet, read_packets, write_audio
from sip_load import count_successful_calls, list_capture_files, start_capture

SBC_INDEXES = range(len(SBC_ADDRESSES))
PAIRS = list(itertools.product(SBC_INDEXES, repeat=2))
CALL_DURATION_S = 2.5
MAX_GAP_S = 0.5


def make_tag(round_index: int, caller_index: int, callee_index: int) -> int:
    return round_index << 4 | caller_index << 2 | callee_index


def start_sipp(cluster: Cluster, stack: ExitStack, role: str, round_index: int,
               pair: tuple[int, int]) -> subprocess.Popen[bytes]:
    """Makes or answers one call. A caller has the same media port in both rounds."""
    is_caller, tag = role == "caller", make_tag(round_index, *pair)
    name, address = f"{role}-{tag}", cluster.description["client_address"]
    directory = cluster.state_directory
    write_audio(directory / f"{name}.pcap", is_caller, 20, tag)
    scenario = (Path(__file__).with_name("sipp") / f"{role}.xml").read_text()
    (directory / f"{name}.xml").write_text(scenario.replace(f"{role}.pcap", f"{name}.pcap"))
    options = {"sf": f"{name}.xml", "i": address, "p": (6000 if is_caller else 7000) + tag, "m": 1, "ci": "127.0.0.1",
               "mi": SBC_ADDRESSES[pair[0] if is_caller else pair[1]], "stf": f"{name}.csv",
               "mp": CALLER_FIRST_PORT + 4 * (make_tag(0, *pair) if is_caller else 100 + tag)}
    if is_caller:
        options |= {"d": round(1000 * (CALL_DURATION_S if round_index else 60)), "rsa": f"{address}:{PROXY_PORT}"}
    arguments = [text for option, value in options.items() for text in (f"-{option}", str(value))]
    destination = [f"{address}:{7000 + tag}"] if is_caller else []
    return stack.enter_context(run_client_process(
        cluster, name, "sipp", "-nostdin", "-trace_stat", "-trace_err", *arguments, *destination))


def start_round(cluster: Cluster, stack: ExitStack, round_index: int,
                run_before_last_calls: Callable[[], None] = lambda: None) -> list[subprocess.Popen[bytes]]:
    """Returns the callers."""
    for pair in PAIRS:
        start_sipp(cluster, stack, "callee", round_index, pair)
    for pair in PAIRS:
        wait_until_bound(cluster, 7000 + make_tag(round_index, *pair))
    callers = [start_sipp(cluster, stack, "caller", round_index, pair) for pair in PAIRS[::2]]
    run_before_last_calls()
    return callers + [start_sipp(cluster, stack, "caller", round_index, pair) for pair in PAIRS[1::2]]


def check_stream(sent: list[Packet], received: list[Packet]) -> None:
    """`received` has all that reached the sender's port, from its first packet on."""
    assert {(packet.sender_tag, packet.is_from_caller) for packet in received} == {
        (sent[0].sender_tag, not sent[0].is_from_caller)}
    assert len({(packet.source, packet.ssrc) for packet in received}) == 1
    times_s = [sent[0].time_s, *(packet.time_s for packet in received), sent[-1].time_s]
    assert max(later - earlier for earlier, later in itertools.pairwise(times_s)) < MAX_GAP_S


def test_no_call_between_any_two_sbcs_is_refused_or_misdelivered(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(FLEET_SCENARIO, has_client=True)
    add_sbc_addresses(cluster)
    with run_kamailio(cluster, config_path=write_fleet_config(cluster, "0,1")), ExitStack() as stack:
        start_capture(cluster, stack, f"udp portrange {MEDIA_PORTS} and not udp port 2223")
        old_callers = start_round(cluster, stack, 0)
        wait_until(lambda: sum(len(list_call_ids(cluster, group)) for group in GROUPS) == len(PAIRS),
                   "the groups have all calls")
        time.sleep(0.5)
        # Their callees go on sending to the ports that the next round uses.
        for caller in old_callers:
            caller.kill()
            caller.wait()
        callers = start_round(cluster, stack, 1, lambda: cluster.apply_fault("kill", "active", "--group", "0"))
        time.sleep(1)
        cluster.apply_fault("kill", "active", "--group", "1")
        for caller in callers:
            caller.wait(10)
    assert [count_successful_calls(cluster.state_directory / f"caller-{make_tag(1, *pair)}.csv")
            for pair in PAIRS] == [1] * len(PAIRS)

    packets = list(read_packets(list_capture_files(cluster)))
    old_tags = {packet.sender_tag for packet in packets if packet.address in SBC_ADDRESSES and packet.sender_tag < 16}
    assert len(old_tags) == len(PAIRS)
    sent = defaultdict(list)
    for packet in packets:
        if packet.address not in SBC_ADDRESSES and packet.sender_tag >= 16:
            sent[packet.source].append(packet)
    assert len(sent) == 2 * len(PAIRS)
    for endpoint, stream in sent.items():
        check_stream(stream, [packet for packet in packets
                              if f"{packet.address}:{packet.port}" == endpoint and packet.time_s >= stream[0].time_s])
