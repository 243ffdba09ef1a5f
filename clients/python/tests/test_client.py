"""Tests what is specific to Python. test/clients has the conformance suite and the fault tests."""

import asyncio
import json
import math
import os
import pickle
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from packlog import (
    AsyncClient,
    Client,
    FeedOptions,
    NotAppliedError,
    OutcomeUnknownError,
    RejectionError,
    create_id,
    get_seat_state,
)
from packlog._admission import CallWindow
from packlog._connections import ConnectionPool
from packlog._directory import Directory, Node
from packlog._policy import Attempt, Failure, Policy, Response
from packlog._requests import build_operation
from packlog._seat_maps import merge_seat_maps
from packlog.events import HoldInShow
from packlog.models import Gateway, SaleState, SeatMap, SeatRun, SeatState, SectionMap, Status

HOLD = HoldInShow(show=1, reservation_id=create_id())


@pytest.fixture(name="silent_address")
def listen_without_answering() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("address", ["", "gateway", "gateway:0", "gateway:65536", "https://a:1", "a@b:1", "a..b:1"])
def test_refuses_invalid_address(address: str) -> None:
    with pytest.raises(ValueError, match="expected host:port"):
        Client([address])


@pytest.mark.parametrize("timeout", [-1, 0, 601, float("nan")])
def test_refuses_invalid_timeout(silent_address: str, timeout: float) -> None:
    with pytest.raises(ValueError, match="timeout is"):
        Client([silent_address]).apply(HOLD, timeout=timeout)


@pytest.mark.parametrize("key", ["", "a\r\nAuthorization: b", "é", "k" * 256])
def test_refuses_key_that_is_no_header_value(silent_address: str, key: str) -> None:
    with pytest.raises(ValueError, match="idempotency_key is"):
        Client([silent_address]).apply(HOLD, idempotency_key=key)


@pytest.mark.parametrize("content", ["", '{"token":5ec4e7}', '{"token":"5ec4e7"}', '{"token":"5ec4e7","authority":""}'])
def test_names_invalid_credential_without_its_token(silent_address: str, tmp_path: Path, content: str) -> None:
    path = tmp_path / "sales.credential"
    path.write_text(content)
    with pytest.raises(ValueError, match=r"sales\.credential is invalid") as error:
        Client([silent_address], path)
    assert "5ec4e7" not in str(error.value)


def test_creates_id_with_current_time() -> None:
    created_id = create_id()
    assert created_id.version == 7
    assert (created_id.int >> 80) / 1000 == pytest.approx(time.time(), abs=60)


def test_error_survives_pickling() -> None:
    error = pickle.loads(pickle.dumps(RejectionError("sold_out", "no seats", 2)))
    assert (error.status, error.event_index, str(error)) == (Status.SOLD_OUT, 2, "sold_out: no seats")


def test_merges_seat_map() -> None:
    section = SectionMap(
        section_id=5, capacity=10, free=6, held=3, sold=0, blocked=1, is_pool=False, states=b"\xd5\0\0"
    )
    previous = SeatMap(
        show=1, sale_state=SaleState.OPEN, offset="a-1-0", sequence=1, max_staleness_ms=1000, sections=[section]
    )
    changed_section = replace(section, states=None, changes=[SeatRun(seat_index=3, seat_count=2, state=SeatState.SOLD)])
    merged = merge_seat_maps(previous, replace(previous, since="a-1-0", sections=[changed_section]))
    assert merged == replace(previous, sections=[replace(section, states=b"\x95\x02\0")])
    assert get_seat_state(section, 3) is SeatState.BLOCKED
    with pytest.raises(IndexError):
        get_seat_state(section, 10)


def test_leaves_the_zone_of_a_failed_node() -> None:
    directory = Directory(["a0:1"])
    directory.set_gateways([Gateway(address=f"a{index}:1", zone="b" if index == 7 else "a") for index in range(50)])
    directory.leave_node(directory.current_node)
    assert directory.current_node.address == "a7:1"


def test_returns_to_a_configured_node_after_two_learned_ones() -> None:
    directory = Directory(["a:1"])
    directory.set_gateways([Gateway(address=f"b{index}:1") for index in range(6)])
    addresses = []
    for _ in range(9):
        directory.leave_node(directory.current_node)
        addresses.append(directory.current_node.address)
    assert addresses[2::3] == ["a:1"] * 3
    assert set(addresses) == set(directory.nodes)


def test_forked_process_opens_its_own_connection(silent_address: str) -> None:
    pool, attempt = ConnectionPool(None), Attempt(Node(silent_address), "GET", "/", {}, None, 30)
    connection = pool.acquire_connection(attempt)
    pool.release_connection(attempt, connection)
    if (process_id := os.fork()) == 0:
        os._exit(pool.acquire_connection(attempt) is connection)
    assert os.waitpid(process_id, 0)[1] == 0
    assert pool.acquire_connection(attempt) is connection


_CONCURRENT_DECODING_SCRIPT = """
import os, sys, threading
from packlog._requests import build_read
from packlog.models import Page

def decode_page():
    barrier.wait()
    pages.append(build_read(Page).decode(b'{"reservations":[]}'))

sys.setswitchinterval(1e-6)
for _ in range(50):
    if os.fork() == 0:
        barrier, pages = threading.Barrier(8), []
        threads = [threading.Thread(target=decode_page) for _ in range(8)]
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        os._exit(8 - len(pages))
    assert os.wait()[1] == 0
"""


def test_threads_decode_their_first_responses_concurrently() -> None:
    assert subprocess.run([sys.executable, "-c", _CONCURRENT_DECODING_SCRIPT]).returncode == 0


def test_queued_call_is_not_applied_and_running_call_is_unknown_after_close() -> None:
    async def run_calls() -> None:
        writers: asyncio.Queue[asyncio.StreamWriter] = asyncio.Queue()

        async def receive_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await reader.readline()
            writers.put_nowait(writer)

        async with await asyncio.start_server(receive_request, "127.0.0.1") as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with AsyncClient([address], disable_discovery=True, max_call_count=1) as client:
                running_call = asyncio.create_task(client.apply(HOLD))
                writer = await writers.get()
                with pytest.raises(NotAppliedError, match="max_call_count"):
                    await client.apply(HOLD, timeout=0.01)
            with pytest.raises(OutcomeUnknownError, match=r"^closed"):
                await running_call
            with pytest.raises(NotAppliedError, match=r"^closed"):
                await client.apply(HOLD)
            writer.close()

    asyncio.run(run_calls())


def test_close_ends_the_running_calls_of_the_asyncio_client() -> None:
    async def run_test() -> None:
        arrivals = asyncio.Semaphore(0)

        async def send_partial_response(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{")
            arrivals.release()
            await reader.read()
            writer.close()

        async with await asyncio.start_server(send_partial_response, "127.0.0.1", 0) as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            client = AsyncClient([address], disable_discovery=True, silence_timeout=12)
            calls = asyncio.gather(anext(client.subscribe(FeedOptions())), client.get_show(1), return_exceptions=True)
            for _ in range(2):
                await arrivals.acquire()
            await asyncio.sleep(0.1)  # The calls begin to read the bodies.
            await client.close()
            assert [getattr(error, "code", error) for error in await calls] == ["closed", "closed"]

    asyncio.run(asyncio.wait_for(run_test(), 30))


def test_close_does_not_cancel_a_caller_that_resolves_a_host(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run_test() -> None:
        has_started = asyncio.Event()

        async def resolve_forever(*_: object, **__: object) -> None:
            has_started.set()
            await asyncio.Event().wait()

        monkeypatch.setattr(aiohttp.DefaultResolver, "resolve", resolve_forever)
        client = AsyncClient(["gateway.test:1"], disable_discovery=True, silence_timeout=12)
        call = asyncio.gather(client.get_show(1), return_exceptions=True)
        await has_started.wait()
        await client.close()
        assert [getattr(error, "code", error) for error in await call] == ["closed"]

    asyncio.run(asyncio.wait_for(run_test(), 30))


def test_cancelled_write_is_fenced_before_the_next_call() -> None:
    policy = Policy(["a:1"], None, 30, 0.5, disable_discovery=True, window=CallWindow(8, threading.Event))
    write = policy.run_call(build_operation(HOLD, None), math.inf)
    attempt = next(write)
    write.close()
    fence = next(policy.run_call(build_operation(HOLD, None), math.inf))
    assert isinstance(attempt, Attempt)
    assert isinstance(fence, Attempt)
    assert fence.path == "/v1/fences"
    assert json.loads(fence.body or b"") == {"token": attempt.headers["Packlog-Fencing-Token"]}


def test_learns_gateways_after_the_preferred_one_is_removed(monkeypatch: pytest.MonkeyPatch) -> None:
    policy = Policy(["a:1", "b:1"], None, 30, 0.5, disable_discovery=False, window=CallWindow(8, threading.Event))
    clock = [time.monotonic()]
    monkeypatch.setattr(time, "monotonic", lambda: clock[0])

    def discover_gateways(addresses: set[str]) -> None:
        clock[0] += 61
        steps = policy.discover_gateways(math.inf)
        attempt = next(steps)
        assert isinstance(attempt, Attempt)
        gateways = [{"address": address} for address in addresses]
        body = json.dumps({"cluster_id": "1", "own_address": attempt.node.address, "gateways": gateways}).encode()
        is_running = attempt.node.address in addresses
        with pytest.raises(StopIteration):
            steps.send(Response(200, "", body) if is_running else Failure("unreachable", "", may_apply=False))

    discover_gateways({"a:1", "b:1"})
    addresses = {"a:1", "b:1", "c:1"} - {policy.directory.get_preferred_node().address}
    for _ in range(2):
        discover_gateways(addresses)
    assert "c:1" in policy.directory.nodes
    assert policy.directory.get_preferred_node().address in addresses
