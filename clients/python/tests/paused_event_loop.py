"""Prints the error codes of reads of a missing show, from an event loop that runs only during the calls."""

import asyncio
import sys
import time

from packlog import AsyncClient, NotAppliedError, RejectionError


async def fetch_error_code(client: AsyncClient, timeout: float) -> str:
    try:
        await client.get_show(1, timeout=timeout)
    except (NotAppliedError, RejectionError) as error:
        return error.code
    raise AssertionError("get_show(1) succeeded, expected an error")


def main() -> None:
    with asyncio.Runner() as runner:
        client = AsyncClient([sys.argv[1]])
        print(runner.run(fetch_error_code(client, timeout=30)))
        for _ in range(5):
            time.sleep(1.5)
            print(runner.run(fetch_error_code(client, timeout=1)))
        runner.run(client.close())


if __name__ == "__main__":
    main()
