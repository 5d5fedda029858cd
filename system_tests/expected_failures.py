"""Marks the tests of open bugs. Only `require_promise` counts as the expected failure."""

import pytest


def mark_open_bug(bug_id: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason=bug_id)


def require_promise(condition: object, message: str) -> None:
    if not condition:
        pytest.fail(message)
