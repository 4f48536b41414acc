"""Loads the status page in headless Chromium."""
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

pytestmark = pytest.mark.skipif(shutil.which("chromium") is None, reason="the package chromium is not installed")


def render_page(url: str, profile_directory: Path) -> str:
    """Returns the document after 2.5 s of virtual time. The browser can resolve no host but loopback."""
    command = ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={profile_directory}", "--no-proxy-server",
               "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=2500",
               "--dump-dom", url]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout


def test_page_shows_live_status_as_text(server: dict[str, Any], tmp_path: Path) -> None:
    document = render_page(server["url"] + "/#token=read-only-token", tmp_path)
    for expected_text in ["relay-0 (this relay)", "120,412", "19 of 20", ">draining<", "Takeover"]:
        assert expected_text in document
    assert "<h2 class=\"\">Setups</h2><strong class=\"\">0<" in document, "a rate requires a second poll"
    assert "&lt;b&gt;engine-3&lt;/b&gt;" in document
    assert "<img" not in document


def test_page_asks_again_after_wrong_token(server: dict[str, Any], tmp_path: Path) -> None:
    document = render_page(server["url"] + "/#token=wrong", tmp_path)
    assert "rejected the token" in document
    assert '<form id="login">' in document
    assert "relay-0" not in document
