"""Steps of SIP call flows between scripted phones."""

from lab import Cluster, wait_until
from phone import Message, Phone
from rtp import RtpEndpoint

# examples/kamailio.cfg forks a call for "group" to this port too.
FORK_PORT = 5072
# The largest positive sample.
PCMU_PAYLOAD, PCMA_PAYLOAD = b"\x80" * 160, b"\xaa" * 160


def accept_invite(offerer: Phone, answerer: Phone, *attributes: str) -> Message:
    answerer.send_response(200, answerer.make_sdp(*attributes))
    response = offerer.receive_response(200)
    offerer.send_request("ACK")
    return response


def connect_call(caller: Phone, callee: Phone, user: str = "phone") -> tuple[Phone, Phone]:
    caller.start_call(callee.make_uri(user))
    callee.receive_request("INVITE")
    accept_invite(caller, callee)
    return caller, callee


def connect_late_offer_call(caller: Phone, callee: Phone, user: str = "phone") -> tuple[Phone, Phone]:
    caller.start_call(callee.make_uri(user), sdp="")
    callee.receive_request("INVITE")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", caller.make_sdp())
    callee.receive_request("ACK")
    return caller, callee


def start_forked_call(cluster: Cluster) -> tuple[Phone, Phone, Phone]:
    caller, *forks = Phone(cluster), Phone(cluster), Phone(cluster, FORK_PORT)
    caller.start_call(forks[0].make_uri("group"))
    for fork in forks:
        fork.receive_request("INVITE")
    return caller, forks[0], forks[1]


def send_reinvite(offerer: Phone, answerer: Phone, *attributes: str) -> Message:
    offerer.send_request("INVITE", offerer.make_sdp(*attributes))
    return answerer.receive_request("INVITE")


def check_audio(first: Phone, second: Phone) -> None:
    assert first.media.is_heard_by(second.media)
    assert second.media.is_heard_by(first.media)


def check_transcoding(pcmu_endpoint: RtpEndpoint, pcma_endpoint: RtpEndpoint) -> None:
    assert pcmu_endpoint.is_heard_by(pcma_endpoint, PCMU_PAYLOAD, PCMA_PAYLOAD)
    assert pcma_endpoint.is_heard_by(pcmu_endpoint, PCMA_PAYLOAD, PCMU_PAYLOAD)


def end_dialog(sender: Phone, receiver: Phone) -> None:
    sender.send_request("BYE")
    receiver.receive_request("BYE")
    receiver.send_response(200)
    sender.receive_response(200, "BYE")


def has_call(cluster: Cluster, call_id: str) -> bool:
    """Asks the active. The call count in a standby's status lags."""
    return call_id in [call["id"] for call in cluster.call_api("GET", "/v1/calls?limit=1000")["calls"]]


def end_call(cluster: Cluster, sender: Phone, receiver: Phone) -> None:
    assert has_call(cluster, sender.call_id)
    end_dialog(sender, receiver)
    wait_until(lambda: not has_call(cluster, sender.call_id), "the relay has deleted the call")
