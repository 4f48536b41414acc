"""Checks the includes of src/ and lab/ against the source layout in docs/design/architecture.md."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# The controller's inputs and outputs. Only the daemon may use the rest of src/control.
CONTROL_INTERFACE = {
    "src/control/dataplane_messages.hpp",
    "src/control/ended_call.hpp",
    "src/control/packet_filter.hpp",
    "src/control/requests.hpp",
    "src/control/status.hpp",
}
STATE_MACHINES = ["control", "replication", "failover", "placement", "fleet", "rules", "continuity", "packet", "sdp"]


def list_sources(directory):
    paths = sorted((ROOT / directory).rglob("*.[ch]pp"))
    assert paths, f"{directory} has no sources"
    return paths


def get_module(relative_path):
    return str(Path(*relative_path.parts[:2]))


def read_module_order():
    """Returns the directories in the first column of the layout table, from the top."""
    section = (ROOT / "docs/design/architecture.md").read_text().split("## Source layout")[1]
    return re.findall(r"`((?:src|lab)/\w+)`", " ".join(re.findall(r"^\|([^|]*)\|", section, re.MULTILINE)))


def list_includes():
    """Returns (including file, included file) pairs, relative to ROOT, without generated protobuf headers."""
    return [
        (path.relative_to(ROOT), Path(name if name.startswith("lab/") else f"src/{name}"))
        for path in list_sources("src") + list_sources("lab")
        for name in re.findall(r'^#include "(?!proto/)(\w+/.*)"', path.read_text(), re.MULTILINE)
    ]


def test_layout_lists_each_module_once():
    modules = {get_module(path.relative_to(ROOT)) for path in list_sources("src") + list_sources("lab")}
    assert sorted(read_module_order()) == sorted(modules)


def test_includes_point_downward():
    order = read_module_order()
    assert [
        f"{source} includes {header}"
        for source, header in list_includes()
        if order.index(get_module(header)) < order.index(get_module(source))
    ] == []


def test_only_the_relay_uses_the_controller():
    headers = {
        str(header)
        for source, header in list_includes()
        if get_module(header) == "src/control" and get_module(source) not in ("src/control", "src/relay")
    }
    assert headers - CONTROL_INTERFACE == set()


def test_state_machines_use_no_clock_thread_or_socket():
    pattern = re.compile(r'[Cc]lock::now|random_device|#include ["<](?:net/|common/random|thread|sys/|boost/asio)')
    paths = [path for module in STATE_MACHINES for path in list_sources(f"src/{module}")]
    assert [str(path) for path in paths if pattern.search(path.read_text())] == []
