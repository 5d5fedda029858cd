"""Makes one read of the Python SDK, like `crates/client/tests/drivers/single_read.rs`."""

import itertools
import os
import sys
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from uuid import uuid4

from kiravale import (
    Client,
    ClientConfig,
    CommitCertificate,
    Consortium,
    EncryptionKey,
    Entry,
    Signer,
)
from kiravale.encoding import parse_json


def list_entries_until(entries: Iterable[Entry], last_entry: Entry) -> list[Entry]:
    return list(itertools.takewhile(lambda entry: entry != last_entry, entries))


def get_entry(certificate: CommitCertificate | None) -> Entry | None:
    return certificate.entry if certificate else None


def attribute_certificate(client: Client, entry: Entry) -> object:
    certificate = client.get_entry(entry.position)
    assert certificate
    certificate = client.attribute_certificate(certificate)
    return certificate.member, len(certificate.member_proof)


READS: dict[str, Callable[[Client, Entry], object]] = {
    "get_outcome": lambda client, entry: [
        get_entry(client.get_outcome(it)) for it in [entry.request.envelope.request_id, uuid4()]
    ],
    "get_entry": lambda client, entry: [
        get_entry(client.get_entry(it)) for it in [entry.position, 1 << 40]
    ],
    "find_member": lambda client, entry: client.find_member(entry.request.envelope.client),
    "attribute_certificate": attribute_certificate,
    "decrypt_payload": lambda client, entry: client.decrypt_payload(entry),
    "read_range": lambda client, entry: client.read_range(0, entry.position + 1).entries,
    "get_head": lambda client, _: client.get_head() is not None,
    "get_latest_head": lambda client, entry: (
        (head := client.get_latest_head()) and head.header.entry_count > entry.position
    ),
    "get_timeline": lambda client, _: [it.entry for it in client.get_timeline("LC-1").entries],
    "get_stream": lambda client, _: replace(
        client.get_stream("title"), head=None, last_record=None
    ),
    "prove_stream": lambda client, _: [it.entry for it in client.prove_stream("title").entries],
    "subscribe": lambda client, entry: list_entries_until(
        (it for update in client.subscribe(0, members=["member-0"]) for it in update.entries), entry
    ),
    "follow": lambda client, entry: list_entries_until(client.follow(0), entry),
    "get_status": lambda client, _: client.get_status() is not None,
}


def print_result(method: str) -> None:
    directory = Path(os.environ["FILES"])
    entry = parse_json(CommitCertificate, (directory / "certificate.json").read_text()).entry
    config = ClientConfig(
        encryption_keys=[EncryptionKey.read_key_file(directory / "encryption.pem")]
    )
    consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
    with Client(consortium, Signer.read_key_file(os.environ["KIRAVALE_KEY"]), config) as client:
        print(READS[method](client, entry))


if __name__ == "__main__":
    print_result(sys.argv[1])
