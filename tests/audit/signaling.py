"""HTTP and ng clients. Each repeats a request until a response or a timeout, and fills in its Exchange."""

import asyncio
import json
import re
import time
from typing import Any

from cluster import Cluster
from record import OUTAGE_CAUSES, Endpoint, Exchange, parse_endpoint

REQUEST_TIMEOUT_S = 10
# Above the 500 ms for which a setup may wait for admission.
HTTP_ATTEMPT_TIMEOUT_S = 0.7
NG_ATTEMPT_TIMEOUT_S = 0.15
REFUSAL_CODES = ("no_standby", "no_capacity", "no_ports", "overloaded")
# For anything but a setup, ng states a refusal only in the text of an error.
NG_REFUSAL_PATTERN = re.compile("|".join([*OUTAGE_CAUSES, "no confirmed standby", "no free capacity",
                                          "no engine processes media", "the engines refuse"]))
NG_TAGS = ("caller", "callee")


def format_http_request(method: str, path: str, body: object = None, headers: str = "") -> str:
    content = "" if body is None else json.dumps(body)
    return f"{method} {path} HTTP/1.1\r\n{headers}Content-Length: {len(content)}\r\n\r\n{content}"


def may_send_attempt(exchange: Exchange) -> bool:
    return time.time() < (exchange.retry_deadline or exchange.start_time + REQUEST_TIMEOUT_S)


class HttpClient:
    def __init__(self, cluster: Cluster) -> None:
        description = cluster.read_description()
        self.servers = [parse_endpoint(relay["api_url"]) for relay in description["relays"]]
        self.active_server = self.servers[0]
        self._headers = f"\r\nHost: relay\r\nConnection: close\r\nAuthorization: Bearer {description['api_token']}\r\n"

    async def send_request(self, server: Endpoint, request: str) -> tuple[int, Any, str]:
        """Makes one attempt. Returns the status or 0, the parsed body, and the raw response or the error."""
        try:
            async with asyncio.timeout(HTTP_ATTEMPT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(*server)
                try:
                    writer.write(request.replace("\r\n", self._headers, 1).encode())
                    header = (await reader.readuntil(b"\r\n\r\n")).decode()
                    length = re.search(r"(?i)content-length: (\d+)", header)
                    body = (await reader.readexactly(int(length[1]) if length else 0)).decode()
                finally:
                    writer.close()
        except (OSError, asyncio.IncompleteReadError) as error:
            return 0, None, repr(error)
        return int(header.split()[1]), json.loads(body or "null"), header + body

    async def complete_exchange(self, exchange: Exchange) -> None:
        server = self.active_server
        while may_send_attempt(exchange):
            status, body, response = await self.send_request(server, exchange.request)
            exchange.attempts.append((time.time(), str(server), response))
            # A refused connection has carried no request.
            exchange.has_unanswered_http_attempt |= status == 0 and not response.startswith("ConnectionRefusedError")
            if location := re.search(r"(?i)location: (http://[^/]+)", response):
                server = parse_endpoint(location[1])
            elif status == 0 or (status == 503 and body["code"] not in REFUSAL_CODES):
                server = self.servers[(self.servers.index(server) + 1) % len(self.servers)]
            else:
                self.active_server = server
                return parse_http_response(status, body, exchange)
            await asyncio.sleep(0.01)


def parse_http_response(status: int, body: Any, exchange: Exchange) -> None:
    exchange.outcome = {200: "ok", 204: "ok", 404: "not_found", 503: "refused"}.get(status, "error")
    if status == 200:
        exchange.engine = body["engine"]
        exchange.local_endpoints = [leg["local"] for leg in body["legs"]]
        exchange.ssrcs = [leg["ssrc"] for leg in body["legs"]]
        exchange.remote_ports = [0 if leg["detached"] else parse_endpoint(leg["remote"])[1]
                                 for leg in body["legs"] if "remote" in leg]


class NgClient:
    def __init__(self, cluster: Cluster) -> None:
        self._server = parse_endpoint(cluster.read_description()["ng_address"])
        self._socket = cluster.open_socket()
        self._replies: dict[str, asyncio.Future[str]] = {}
        asyncio.get_running_loop().add_reader(self._socket, self._receive_reply)

    async def complete_exchange(self, exchange: Exchange) -> None:
        cookie, _, command = exchange.request.partition(" ")
        reply = self._replies[cookie] = asyncio.get_running_loop().create_future()
        while not reply.done() and may_send_attempt(exchange):
            self._socket.sendto(exchange.request.encode(), self._server)
            await asyncio.wait([reply], timeout=NG_ATTEMPT_TIMEOUT_S)
            exchange.attempts.append((time.time(), str(self._server), reply.result() if reply.done() else "timeout"))
        if reply.done():
            parse_ng_reply(json.loads(command)["command"], json.loads(reply.result()), exchange)

    def _receive_reply(self) -> None:
        cookie, _, body = self._socket.recv(65536).decode().partition(" ")
        if reply := self._replies.pop(cookie, None):
            reply.set_result(body)


def parse_ng_reply(command: str, reply: Any, exchange: Exchange) -> None:
    exchange.outcome = {"ok": "ok", "load limit": "refused"}.get(reply["result"], "error")
    if "warning" in reply or reply.get("error-reason", "").lower() == "unknown call-id":
        exchange.outcome = "not_found"
    if NG_REFUSAL_PATTERN.search(reply.get("error-reason", "") + reply.get("warning", "")):
        exchange.outcome = "refused"
    if "sdp" in reply:
        endpoint = ":".join(re.findall(pattern, reply["sdp"])[0] for pattern in (r"c=IN IP4 (\S+)", r"m=audio (\d+)"))
        # The rewritten offer goes to the callee, and the rewritten answer to the caller.
        exchange.local_endpoints = [None, endpoint] if command == "offer" else [endpoint, None]
    if command == "query" and exchange.outcome == "ok":
        streams = [reply["tags"][tag]["medias"][0]["streams"][0] for tag in NG_TAGS if tag in reply["tags"]]
        exchange.engine = reply["engine"] or None
        exchange.creation_time = reply["created"]
        exchange.local_endpoints = [f"{stream['local address']}:{stream['local port']}" for stream in streams]
        exchange.remote_ports = [stream["endpoint"]["port"] for stream in streams]
