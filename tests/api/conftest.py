import json
import os
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest


@pytest.fixture(name="server")
def run_example_server() -> Iterator[dict[str, Any]]:
    """Yields the `url` and `operations` of a new example server."""
    with subprocess.Popen(os.environ["API_EXAMPLE_SERVER"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        yield json.loads(process.stdout.readline())
