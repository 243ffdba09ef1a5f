"""Measures holds and releases in a closed loop, and checks every result. Show 1 needs two free seats per worker."""

import argparse
import asyncio
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from packlog import AsyncClient, Client, create_id
from packlog.events import Event, HoldInShow, ReleaseReservation
from packlog.models import Result, Status


def generate_events(end_time: float, latencies: list[float]) -> Iterator[Event]:
    """Records the time that the caller takes for each event."""
    while time.monotonic() < end_time:
        order = create_id()
        for event in (
            HoldInShow(show=1, quantity=2, reservation_id=order),
            ReleaseReservation(show=1, reservation_id=order, operation_id=order),
        ):
            start_time = time.monotonic()
            yield event
            latencies.append(time.monotonic() - start_time)


def check_result(result: Result) -> None:
    assert result.quantity == 2 or result.status is Status.ALREADY_APPLIED, result


def run_threads(client: Client, workloads: list[Iterator[Event]]) -> None:
    def run_worker(events: Iterator[Event]) -> None:
        for event in events:
            check_result(client.apply(event))

    with client, ThreadPoolExecutor(len(workloads)) as executor:
        list(executor.map(run_worker, workloads))


async def run_tasks(client: AsyncClient, workloads: list[Iterator[Event]]) -> None:
    async def run_worker(events: Iterator[Event]) -> None:
        for event in events:
            check_result(await client.apply(event))

    async with client:
        await asyncio.gather(*map(run_worker, workloads))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["blocking", "asyncio"])
    parser.add_argument("address")
    parser.add_argument("credential_file")
    parser.add_argument("worker_count", type=int)
    parser.add_argument("seconds", type=float)
    arguments = parser.parse_args()
    latencies: list[float] = []
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    workloads = [generate_events(start_time + arguments.seconds, latencies) for _ in range(arguments.worker_count)]
    if arguments.mode == "blocking":
        run_threads(Client([arguments.address], arguments.credential_file), workloads)
    else:
        asyncio.run(run_tasks(AsyncClient([arguments.address], arguments.credential_file), workloads))
    rate = len(latencies) / (time.monotonic() - start_time)
    cpu_time = (time.process_time() - start_cpu_time) / len(latencies)
    percentiles = statistics.quantiles(latencies, n=100)
    print(f"{rate:.0f} calls/s {percentiles[49] * 1e3:.1f} p50-ms {percentiles[98] * 1e3:.1f} p99-ms", end=" ")
    print(f"{cpu_time * 1e6:.0f} cpu-us/call")


if __name__ == "__main__":
    main()
