"""Loads the status page in headless Chromium."""
from pathlib import Path
from typing import Any

from browser import render_page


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


def test_page_finds_an_ended_call(server: dict[str, Any], tmp_path: Path) -> None:
    document = render_page(server["url"] + "/?call=%3Ci%3Eended#token=read-only-token", tmp_path)
    for expected_text in ["&lt;i&gt;ended", "takeovers: 1", "engines: engine-0, engine-1", ">10<", ">3.36<"]:
        assert expected_text in document
    assert "<i>" not in document
