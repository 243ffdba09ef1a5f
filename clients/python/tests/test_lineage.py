"""Tests the check of the lineage beside pauses, closed connections and `fork()`."""

import json
import math
import os
import threading
import time

import pytest

from packlog._admission import CallWindow
from packlog._policy import Attempt, BackgroundTask, Failure, Policy, Response


def build_lineage(cluster_id: str) -> Response:
    lineage = {"cluster_id": cluster_id, "history": "", "earlier_histories": [], "replaced_cluster_ids": ["original"]}
    return Response(200, "", json.dumps(lineage).encode())


def has_successor(monkeypatch: pytest.MonkeyPatch, answers: list[Response | Failure], pause: float = 0) -> bool:
    """Runs a check in which the second of two nodes gives `answers`, while the clock advances by `pause` seconds."""
    policy = Policy(["a:1", "b:1"], None, 30, 0.5, disable_discovery=False, window=CallWindow(8, threading.Event))
    clock = [time.monotonic()]
    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    check = policy._fetch_successor(policy.directory.nodes["a:1"], "original", math.inf)
    assert isinstance(next(check), Attempt)
    probe = check.send(build_lineage("restored"))
    assert isinstance(probe, BackgroundTask)
    assert isinstance(next(check), float)
    clock[0] += pause
    next(probe.steps)
    for answer in answers[:-1]:
        assert isinstance(probe.steps.send(answer), Attempt)
    with pytest.raises(StopIteration):
        probe.steps.send(answers[-1])
    with pytest.raises(StopIteration) as end:
        next(check)
    return end.value.value is not None


def test_timeout_during_a_pause_ends_the_check(monkeypatch: pytest.MonkeyPatch) -> None:
    timeout = Failure("timeout", "", may_apply=True, is_silence=True)
    assert has_successor(monkeypatch, [timeout])
    assert not has_successor(monkeypatch, [timeout], pause=5)


def test_probe_is_repeated_after_a_closed_connection(monkeypatch: pytest.MonkeyPatch) -> None:
    closed = Failure("unreachable", "", may_apply=True)
    assert has_successor(monkeypatch, [closed, closed])
    assert not has_successor(monkeypatch, [closed, build_lineage("original")])


def test_forked_child_starts_its_own_check(monkeypatch: pytest.MonkeyPatch) -> None:
    policy = Policy(["a:1"], None, 30, 0.5, disable_discovery=False, window=CallWindow(8, threading.Event))

    def has_started_check() -> bool:
        policy._node_with_other_cluster = policy.directory.current_node
        return isinstance(next(policy.follow_restored_cluster(math.inf)), BackgroundTask)

    assert has_started_check()
    assert not has_started_check()
    child_process_id = os.getpid() + 1
    monkeypatch.setattr(os, "getpid", lambda: child_process_id)
    assert has_started_check()
    assert not has_started_check()
