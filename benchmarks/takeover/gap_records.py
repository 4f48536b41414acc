"""Reads the checker's gap records of a lab."""

import json
import os
import shutil
import struct
from pathlib import Path
from typing import Iterator, NamedTuple

# The layout of lab/traffic/record_store.hpp and of GapRecord in lab/traffic/records.hpp.
CHUNK_SIZE = 128 * 1024
CHUNK_HEADER = struct.Struct("<II56x")
GAP_RECORD_TYPE = 1
GAP_RECORD = struct.Struct("<I4x" + "qqHHH2x" * 2 + "8x")


class Gap(NamedTuple):
    stream: int
    previous_arrival_ns: int
    previous_send_ns: int
    previous_index: int
    previous_sender: int
    previous_epoch: int
    arrival_ns: int
    send_ns: int
    packet_index: int
    sender: int
    epoch: int


def link_records(state_directory: Path, record_directory: Path) -> None:
    """Keeps hard links to a running lab's records, which it deletes at its end."""
    settings = json.loads((state_directory / "lab-settings.json").read_text())
    shutil.copytree(Path(settings["scratch_directory"]) / "records", record_directory, copy_function=os.link)


def read_gaps(record_directory: Path) -> Iterator[Gap]:
    for path in record_directory.iterdir():
        content = path.read_bytes()
        for offset in range(0, len(content), CHUNK_SIZE):
            record_type, record_count = CHUNK_HEADER.unpack_from(content, offset)
            if record_type == GAP_RECORD_TYPE:
                start = offset + CHUNK_HEADER.size
                yield from map(Gap._make, GAP_RECORD.iter_unpack(content[start:start + record_count * GAP_RECORD.size]))
