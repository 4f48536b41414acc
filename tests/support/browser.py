"""Loads a page in headless Chromium."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest


def render_page(url: str, output_directory: Path) -> str:
    """Returns the document after 2.5 s of virtual time, and saves screenshot.png. No host but loopback resolves."""
    if shutil.which("chromium") is None:
        pytest.skip("the package chromium is not installed")
    command = ["chromium", "--headless", f"--user-data-dir={output_directory}/profile", "--no-proxy-server",
               "--no-first-run", "--disable-background-networking", "--disable-component-update",
               "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--virtual-time-budget=2500",
               "--window-size=1280,2200", f"--screenshot={output_directory}/screenshot.png", "--dump-dom", url]
    if os.geteuid() == 0:
        command.append("--no-sandbox")
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout
