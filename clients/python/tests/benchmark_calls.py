"""Times each way to submit and read from Python on a devnet. It needs a release wheel."""

import argparse
import asyncio
import itertools
import tempfile
from collections.abc import Callable, Coroutine
from pathlib import Path

from benchmark import generate_records, report_time
from devnet import Devnet
from kiravale import AsyncClient, ClientConfig, CommitCertificate, Record, Signer

RECORD_COUNTS = {"small": 1_000, "large": 50_000}

Submit = Callable[[AsyncClient, list[Record]], Coroutine[None, None, list[CommitCertificate]]]


async def pipeline_records(client: AsyncClient, records: list[Record]) -> list[CommitCertificate]:
    futures = [await client.start_submission(record) for record in records]
    return [await future for future in futures]


async def submit_in_tasks(client: AsyncClient, records: list[Record]) -> list[CommitCertificate]:
    """Each of 2,000 tasks submits one record at a time."""
    certificates, remaining = {}, enumerate(records)

    async def submit_records() -> None:
        for index, record in remaining:
            certificates[index] = await client.submit(record)

    await asyncio.gather(*(submit_records() for _ in range(2000)))
    return [certificates[index] for index in range(len(records))]


def time_batch(
    name: str, record_count: int, submit: Callable[[list[Record]], list[CommitCertificate]]
) -> None:
    records, certificates = generate_records(record_count, 400), list[CommitCertificate]()
    report_time(name, record_count, lambda: certificates.extend(submit(records)))
    assert [it.entry.request.payload for it in certificates] == [it.payload for it in records]


def time_calls(devnet: Devnet, record_count: int) -> None:
    consortium, key = devnet.read_consortium(), devnet.read_signer()

    def time_submission(
        name: str, submit: Submit, signer: Signer = key, *, is_ordered: bool = False
    ) -> None:
        client = AsyncClient(consortium, signer, ClientConfig(is_ordered=is_ordered))
        time_batch(name, record_count, lambda records: asyncio.run(submit(client, records)))

    with devnet.open_client() as client:
        time_batch("sequential submit", 500, lambda records: list(map(client.submit, records)))
        time_batch("submit_many", record_count, client.submit_many)
        time_batch(
            "submit_many and decoding",
            record_count,
            lambda records: [it for it in client.submit_many(records) if it.entry.request],
        )
        report_time("sequential get_entry", 500, lambda: list(map(client.get_entry, range(500))))
        report_time(
            "follow",
            record_count,
            lambda: all(it.request for it in itertools.islice(client.follow(0), record_count)),
        )
    time_submission("ordered submit_many", AsyncClient.submit_many, is_ordered=True)
    time_submission("start_submission", pipeline_records)
    time_submission("submit in 2,000 tasks", submit_in_tasks)
    time_submission(
        "signing callback", AsyncClient.submit_many, Signer(key.public_key, key.sign_message)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--inputs", choices=RECORD_COUNTS, default="large")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Devnet(Path(directory), arguments.validators) as devnet,
    ):
        time_calls(devnet, RECORD_COUNTS[arguments.inputs])


if __name__ == "__main__":
    main()
