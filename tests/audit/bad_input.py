"""Input that must not disturb a call. All of it goes to the lab that the audit has started."""

import asyncio
import itertools
import multiprocessing
import socket
import struct
import time
from contextlib import suppress
from random import Random

from calls import Client
from cluster import Cluster
from media import Sender
from record import FORGED_EPOCH, Assertion, Endpoint, parse_endpoint
from signaling import REQUEST_TIMEOUT_S, format_http_request

# No call uses this port, so the checker reports anything that arrives on it.
UNSIGNALED_PORT = 9000
FIRST_TUNNEL_PORT = 4096
# More than the default of api.max_connections.
SLOW_CONNECTION_COUNT = 600


def list_media_destinations(client: Client) -> list[Endpoint]:
    return [destination for _, destination in client.media.routes.values()]


def send_repeatedly(udp_socket: socket.socket, datagrams: list[tuple[bytes, Endpoint]], duration_s: float) -> None:
    end_time = time.time() + duration_s
    for round_count in itertools.count():
        if time.time() >= end_time:
            return print(f"  {round_count * len(datagrams) / duration_s:.0f} junk datagrams/s", flush=True)
        for payload, destination in datagrams:
            with suppress(BlockingIOError):
                udp_socket.sendto(payload, destination)


async def send_junk(cluster: Cluster, client: Client, random: Random) -> None:
    """Sends random bytes to RTP, RTCP, tunnel and ng ports, as fast as one process can. They are not recorded."""
    ng_endpoint = parse_endpoint(cluster.read_description()["ng_address"])
    destinations = [(address, port + offset) for address, port in list_media_destinations(client) for offset in (0, 1)]
    destinations += [(ng_endpoint[0], FIRST_TUNNEL_PORT + offset) for offset in range(128)] + [ng_endpoint] * 20
    # Without a space there is no ng cookie, so no reply is due.
    datagrams = [(random.randbytes(random.choice([0, 1, 11, 12, 20, 172, 1472, 3000])).replace(b" ", b"_"),
                  random.choice(destinations)) for _ in range(2000)]
    process = multiprocessing.Process(
        target=send_repeatedly, args=(client.media.open_port(UNSIGNALED_PORT), datagrams, 2))
    process.start()
    await asyncio.to_thread(process.join)
    client.recorder.add_event(Assertion(time.time(), "the junk sender exits with status 0", process.exitcode == 0))


async def send_from_wrong_source(cluster: Cluster, client: Client, random: Random) -> None:
    """Sends valid RTP and RTCP of call 0, which does not exist, to the endpoints of live calls."""
    sender = Sender(0, 0, random)
    for tick in range(25):
        rtp, rtcp = sender.make_rtp(tick), sender.make_sender_report(tick)
        for address, port in list_media_destinations(client):
            client.media.send_datagram(UNSIGNALED_PORT, (address, port), rtp)
            client.media.send_datagram(UNSIGNALED_PORT, (address, port + 1), rtcp)
        await asyncio.sleep(0.02)


async def claim_addresses(cluster: Cluster, addresses: list[str], padding: bytes = b"") -> None:
    """Announces the client's MAC address for `addresses`, as ARP requests and replies."""
    with cluster.open_socket(socket.AF_PACKET, socket.SOCK_RAW) as raw_socket:
        raw_socket.bind(("eth0", 0))
        mac_address = raw_socket.getsockname()[4]
        for operation in [1, 2] * 10:
            for address in addresses:
                raw_socket.send(b"\xff" * 6 + mac_address + struct.pack("!HHHBBH", 0x806, 1, 0x800, 6, 4, operation)
                                + (mac_address + socket.inet_aton(address)) * 2 + padding)
            await asyncio.sleep(0.005)


async def send_forged_epochs(cluster: Cluster, client: Client, random: Random) -> None:
    """Names FORGED_EPOCH without the cluster secret, in each type of tunnel packet and in ARP announcements."""
    description = cluster.read_description()
    virtual_address, _ = parse_endpoint(description["ng_address"])
    addresses = [virtual_address] + [node["media_address"] for node in description["engines"] + description["relays"]]
    for address, packet_type, slot in itertools.product(addresses, range(4), range(8)):
        header = struct.pack("!BBHIIQ", 0x10 | packet_type, 0, 0, FORGED_EPOCH, slot, random.getrandbits(64))
        client.media.send_datagram(UNSIGNALED_PORT, (address, FIRST_TUNNEL_PORT), header + b"\x80" + bytes(43))
    padding = struct.pack("!4sHIQ", b"POM1", 0, FORGED_EPOCH, random.getrandbits(64))
    await claim_addresses(cluster, [virtual_address], padding)


async def claim_engine_addresses(cluster: Cluster, client: Client, random: Random) -> None:
    await claim_addresses(cluster, [engine["media_address"] for engine in cluster.read_description()["engines"]])


async def send_bad_http(cluster: Cluster, client: Client, random: Random) -> None:
    server = client.http.active_server
    for name, request in {
            "a body of 2 MB": format_http_request("PUT", "/v1/calls/bad", "x" * 2_000_000),
            "a header of 200 kB": format_http_request("GET", "/v1/status", headers=f"X: {'x' * 200_000}\r\n"),
            "a Content-Length of 2^62": f"PUT /v1/calls/bad HTTP/1.1\r\nContent-Length: {2**62}\r\n\r\n",
            "5,000 nested arrays": "PUT /v1/calls/bad HTTP/1.1\r\nContent-Length: 5000\r\n\r\n" + "[" * 5000}.items():
        status, _, response = await client.http.send_request(server, request)
        client.recorder.add_event(
            Assertion(time.time(), f"{name} gets a 4xx status: {response[:60]!r}", 400 <= status < 500))
    writers = [(await asyncio.open_connection(*server))[1] for _ in range(SLOW_CONNECTION_COUNT)]
    for character in b"PUT /v1/":
        for writer in writers:
            if not writer.is_closing():
                writer.write(bytes([character]))
        await asyncio.sleep(0.25)
    status, _, _ = await client.http.send_request(server, format_http_request("GET", "/v1/status"))
    client.recorder.add_event(Assertion(time.time(), "a request is served beside slow connections", status == 200))
    for writer in writers:
        writer.close()


async def send_bulk_reads(cluster: Cluster, client: Client, random: Random) -> None:
    """Pipelines the most expensive reads. The control thread may run their handlers, and must go on probing."""
    token = cluster.read_description()["api_token"]
    for method, path, count in [("HEAD", "/metrics", 1000), ("GET", "/v1/calls?limit=1000", 20)] * 2:
        request, last_request = (
            format_http_request(method, path, headers=f"Authorization: Bearer {token}\r\nConnection: {option}\r\n")
            for option in ("keep-alive", "close"))
        reader, writer = await asyncio.open_connection(*client.http.active_server)
        writer.write((request * (count - 1) + last_request).encode())
        responses = await asyncio.wait_for(reader.read(), REQUEST_TIMEOUT_S)
        writer.close()
        client.recorder.add_event(Assertion(time.time(), f"{count} pipelined {method} {path} get status 200",
                                            responses.count(b"HTTP/1.1 200 ") == count))
        await asyncio.sleep(0.3)
