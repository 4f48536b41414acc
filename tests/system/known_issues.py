"""Marks the tests of open bugs. docs/known-issues.md or docs/agent.md lists each."""

import pytest


class BrokenPromiseError(AssertionError):
    """The only failure that `known_issue` expects, so an error in a test's set-up still fails the run."""


def check_promise(is_kept: object, message: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(message)


def known_issue(reason: str, is_race: bool = False) -> pytest.MarkDecorator:
    """Expects `check_promise` to fail. A pass fails the run, unless the bug shows only in some runs (`is_race`)."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=not is_race)
