"""`pomona init`, `join` and `check-config` on directories of their own. test_deployment.py starts the services."""

import os
import stat
import subprocess
import tomllib
from pathlib import Path

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY

POMONA = BIN_DIRECTORY / "pomona"
INIT_ARGUMENTS = ["init", "--name", "host-0", "--address", "127.0.0.1", "--media-interface", "media0",
                  "--media-address", "198.51.100.10/24", "--virtual-address", "198.51.100.64",
                  "--sbc-prefixes", "198.51.100.128/26"]
OTHER_HOSTS = """
[[hosts]]
name = "host-1"
address = "192.0.2.11"
relay = {id = 1, port.interface = "eth1", media.address = "198.51.100.11/24", listen.engines = "192.0.2.11:7500"}

[[hosts]]
name = "witness-0"
address = "192.0.2.20"
witness = {id = 3, media_address = "198.51.100.40"}
"""


def run_pomona(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([POMONA, *arguments], capture_output=True, text=True, timeout=60, umask=0)


def read_files(directory: Path) -> dict[str, str]:
    return {path.name: path.read_text() for path in directory.iterdir()}


def edit_file(path: Path, old_text: str, new_text: str) -> None:
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text, 1))


def join_group(directory: Path, *arguments: Path) -> None:
    result = run_pomona("join", "--directory", directory, *arguments)
    assert result.returncode == 0, result.stderr


def check_refusal(directory: Path, expected_error: str, *arguments: str | Path) -> None:
    files = read_files(directory)
    result = run_pomona(*arguments, "--directory", directory)
    assert result.returncode != 0 and expected_error in result.stderr, result.stderr
    assert read_files(directory) == files


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    (path := tmp_path / "pomona").mkdir()
    result = run_pomona(*INIT_ARGUMENTS, "--engine-address", "127.0.0.30", "--group", "7", "--directory", path)
    assert result.returncode == 0, result.stderr
    return path


def test_init_writes_private_files_and_a_valid_certificate(directory: Path) -> None:
    modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()}
    assert modes.pop("group.toml") == 0o600 and set(modes.values()) == {0o640}
    files = read_files(directory)
    assert len({files[name] for name in ("cluster.secret", "api.token", "monitoring.token")}) == 3
    authority_key = tomllib.loads(files.pop("group.toml"))["credentials"]["ca_key"]
    assert not any(authority_key in content for content in files.values())
    subprocess.run(["openssl", "verify", "-x509_strict", "-purpose", "sslserver", "-verify_ip", "127.0.0.1",
                    "-verify_hostname", "host-0", "-CAfile", "ca.crt", "host.crt"], cwd=directory, check=True)


@pytest.mark.parametrize("key, option", [('api.listen = "127.0.0.9:8400"', ["-verify_ip", "127.0.0.9"]),
                                         ('api.url = "https://api.test:8400"', ["-verify_hostname", "api.test"])])
def test_certificate_names_the_host_of_the_api_url(directory: Path, key: str, option: list[str]) -> None:
    edit_file(directory / "group.toml", "{id = 0, port", f"{{id = 0, {key}, port")
    join_group(directory)
    subprocess.run(["openssl", "verify", *option, "-CAfile", "ca.crt", "host.crt"], cwd=directory, check=True)


def test_init_overwrites_nothing(directory: Path, tmp_path: Path) -> None:
    check_refusal(directory, "group.toml exists", *INIT_ARGUMENTS)
    (other_directory := tmp_path / "other").mkdir()
    (other_directory / "cluster.secret").write_text("the secret of an earlier installation")
    check_refusal(other_directory, "cluster.secret exists", *INIT_ARGUMENTS)


def test_join_derives_the_voters_and_merges_the_keys(directory: Path) -> None:
    path = directory / "group.toml"
    path.write_text(path.read_text() + OTHER_HOSTS)
    edit_file(path, "group = 7\n", "group = 7\nmedia.workers = 2\nmedia.vlan = 5\n")
    edit_file(path, "{id = 0, port", "{id = 0, media.workers = 3, port")
    join_group(directory)
    relay, engine = (tomllib.loads((directory / name).read_text()) for name in ("relay.toml", "engine.toml"))
    assert relay["media"] == {"address": "198.51.100.10/24", "workers": 3, "vlan": 5}
    assert relay["peers"] == [{"id": 1, "heartbeat": "192.0.2.11:7400", "replication": "192.0.2.11:7401",
                               "api_url": "https://192.0.2.11:8400", "media_address": "198.51.100.11"}]
    assert relay["witnesses"] == [{"id": 3, "address": "192.0.2.20:7300", "media_address": "198.51.100.40:7300"}]
    assert engine["groups"] == [{"id": 7, "relays": ["127.0.0.1:7402", "192.0.2.11:7500"]}]
    assert 1 <= engine["threads"] <= max(len(os.sched_getaffinity(0)) // 2, 1)


def test_witness_gets_only_the_cluster_secret(directory: Path, tmp_path: Path) -> None:
    text = (directory / "group.toml").read_text().replace('"127.0.0.1"', '"192.0.2.10"')
    (path := tmp_path / "copy.toml").write_text(text + OTHER_HOSTS.replace("192.0.2.20", "127.0.0.20"))
    (witness_directory := tmp_path / "witness").mkdir()
    join_group(witness_directory, path)
    files = read_files(witness_directory)
    assert set(files) == {"group.toml", "cluster.secret", "witness.toml"}
    expected = tomllib.loads(path.read_text())
    for key in "api_token", "monitoring_token", "ca_key":
        del expected["credentials"][key]
    assert tomllib.loads(files["group.toml"]) == expected
    join_group(witness_directory)
    assert read_files(witness_directory) == files
    path.write_text(files["group.toml"].replace("127.0.0.20", "192.0.2.20").replace("192.0.2.10", "127.0.0.1"))
    check_refusal(directory, "take the group file from a relay's host", "join", path)
    path.write_text(text + OTHER_HOSTS.replace("192.0.2.20", "127.0.0.20"))
    join_group(directory, path)
    assert not {"api.token", "monitoring.token", "host.key"} & set(read_files(directory)), "a former relay's host"
    assert tomllib.loads(files["witness.toml"])["witness"] == {"listen": ["127.0.0.20:7300", "198.51.100.40:7300"]}


def test_accepted_secret_exists_only_during_a_rotation(directory: Path) -> None:
    line = 'accepted_cluster_secret = "the next secret of this group"\n'
    edit_file(directory / "group.toml", "api_token", line + "api_token")
    join_group(directory)
    for name in "relay.toml", "engine.toml":
        path = directory / tomllib.loads((directory / name).read_text())["accepted_secret_file"]
        assert path.read_text() == "the next secret of this group\n"
    edit_file(directory / "group.toml", line, "")
    join_group(directory)
    assert not path.exists()


@pytest.mark.parametrize("name, old_text, new_text, expected_error", [
    ("group.toml", "group = 7", "group = 7\nmedia.x = 2", "group.toml: this host's relay: media.x: unknown key"),
    ("group.toml", "engine.media_address", "engine.x = 2\nengine.media_address", "host's engine: x: unknown key"),
    ("group.toml", "[relay]", "[relays]", "relays: unknown key"),
    ("group.toml", "{id = 0, port", "{port", "hosts[0].relay.id: missing"),
    ("group.toml", '"host-0"', '"host,0"', "hosts[0].name: expected 1 to 64 letters"),
    ("group.toml", '"127.0.0.1"', '"192.0.2.10"', "this host has 0 of the hosts' addresses (192.0.2.10)"),
    ("group.toml", "BEGIN PRIVATE KEY", "", "cannot read credentials.ca_key"),
    ("relay.toml", "group = 7", "group = 8", "relay.toml was written or changed by hand")])
def test_join_changes_nothing_after_a_mistake(directory: Path, name: str, old_text: str, new_text: str,
                                              expected_error: str) -> None:
    edit_file(directory / name, old_text, new_text)
    check_refusal(directory, expected_error, "join")


def test_check_config_names_an_absent_address_and_virtual_addresses_beyond_the_prefix(directory: Path) -> None:
    edit_file(directory / "group.toml", "127.0.0.30", "198.51.100.30")
    edit_file(directory / "group.toml", "198.51.100.64", "198.51.100.250")
    errors = run_pomona("check-config", directory / "group.toml").stderr
    assert "on this host: engine: media_address: no interface of this host has the address 198.51.100.30" in errors
    assert "only some of the addresses 198.51.100.250 to 198.51.101.9 are in 198.51.100.0/24" in errors


def test_check_config_leaves_the_directory_as_it_was(directory: Path) -> None:
    (directory / ".staging").mkdir()
    (directory / ".staging/notes").write_text("text")
    paths = sorted(directory.rglob("*"))
    assert "on this host" in run_pomona("check-config", directory / "group.toml").stderr
    assert sorted(directory.rglob("*")) == paths


def test_join_refuses_the_file_of_another_group(directory: Path, tmp_path: Path) -> None:
    assert run_pomona(*INIT_ARGUMENTS, "--directory", tmp_path).returncode == 0
    check_refusal(directory, "belongs to another group", "join", tmp_path / "group.toml")


def test_join_refuses_the_file_of_another_group_of_the_fleet(directory: Path, tmp_path: Path) -> None:
    text = (directory / "group.toml").read_text().replace("group = 7", "group = 8").replace("id = 7", "id = 8")
    (tmp_path / "other.toml").write_text(text)
    check_refusal(directory, "its relay.group is 7", "join", tmp_path / "other.toml")


@pytest.mark.parametrize("change, expected_fault", [
    ("true", ""),
    ("ip link delete media0", 'port.interface: cannot use interface "media0"'),
    ("ip link set media0 mtu 1400", "has an MTU of 1400"),
    ("ip address add 198.51.100.10/24 dev media0", 'media.address: "media0" has the address 198.51.100.10'),
    ("ip address add 198.51.100.70/32 dev lo", 'virtual_endpoints: "lo" has the address 198.51.100.70'),
    ("sysctl net.ipv4.conf.media0.arp_ignore=0", '"media0" answers ARP for 198.51.100.30')])
def test_check_config_names_what_would_break_the_media_path(directory: Path, change: str, expected_fault: str) -> None:
    require_root("a media interface")
    script = f"""ip link set lo up
        ip link add media0 type veth peer media1
        ip address add 198.51.100.30/24 dev media1
        sysctl net.ipv4.conf.{{all,media0}}.{{arp_ignore,arp_filter,rp_filter}}=0 net.ipv4.conf.media0.arp_ignore=1
        {change}
        {POMONA} check-config relay.toml
        exec {POMONA} check-config --strict group.toml"""
    result = subprocess.run(["unshare", "--net", "bash", "-ec", script], cwd=directory, capture_output=True, text=True)
    assert "relay.toml: valid relay configuration" in result.stdout, result.stderr
    faults = [line for line in result.stderr.splitlines() if "on this host:" in line]
    assert result.returncode == bool(expected_fault) and len(faults) == 2 * bool(expected_fault), result.stderr
    assert all(expected_fault in line for line in faults)
