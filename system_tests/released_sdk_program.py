"""A program for the Python SDK of release 0.5.0. Its argument is the name of a new stream."""

import os
import sys
from importlib import import_module

# The type checker knows only the current SDK.
kiravale = import_module("kiravale")
name, kind = sys.argv[1], kiravale.EntryKind.PAYMENT_RELEASE
consortium = kiravale.Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
signer = kiravale.Signer.read_key_file(os.environ["KIRAVALE_KEY"])

with kiravale.Client(consortium, signer) as client:
    *updates, rival = (
        kiravale.Record(kind, name, b"x", streams=[kiravale.StreamUpdate(name, version)])
        for version in [0, 1, 2, 0]
    )
    certificates = client.submit_many(updates)
    entries = [certificate.entry for certificate in certificates]
    assert client.submit(updates[0]).entry == entries[0]
    try:
        client.submit(rival)
        raise AssertionError("a second record with expected_version 0 was recorded")
    except kiravale.StreamRejectedError:
        pass
    assert client.prove_stream(name).verify(consortium).version == len(updates)
    assert [item.entry for item in client.get_timeline(name).entries] == entries
    delivered = (it for update in client.subscribe(entries[0].position) for it in update.entries)
    matches = (it for it in delivered if it.request.envelope.trade_id == name)
    assert [next(matches) for _ in entries] == entries
    with open(f"{name}.json", "w") as file:
        file.write(kiravale.format_json(certificates[-1]))
