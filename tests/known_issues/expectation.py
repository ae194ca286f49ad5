"""Separates a known issue from every other failure of its test."""

import pytest


class KnownIssueError(Exception):
    """The behaviour that docs/known-issues.md describes has occurred."""


def expect_known_issue(*, is_deterministic: bool) -> pytest.MarkDecorator:
    """Marks a test that may raise only `KnownIssueError`, and must do so if `is_deterministic`."""
    reason = "see docs/known-issues.md"
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_deterministic)


def check_goal(is_met: bool, observation: str) -> None:
    """Raises `KnownIssueError` with `observation` unless `is_met`."""
    if not is_met:
        raise KnownIssueError(observation)
