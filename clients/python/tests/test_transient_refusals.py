"""Refusals by retired or restarting validators end no submission, follower or evidence."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

from devnet import TIMEOUT_S, Devnet, wait_until
from interceptor import Call, Interceptor
from kiravale import (
    Client,
    ClientConfig,
    Consortium,
    EntryKind,
    Record,
)


def test_a_key_that_only_retired_validators_refuse_is_valid(tmp_path: Path) -> None:
    with Devnet(tmp_path, validator_count=6) as devnet:
        consortium = devnet.read_consortium()
        with Client(consortium, devnet.read_signer()) as observer:
            for index in [5, 4]:
                action = ["propose", "remove-validator", f"member-{index}", "--json"]
                proposal_id = json.loads(devnet.run_governance(0, *action))["proposal"]
                for member_index in range(1, index):
                    devnet.run_governance(member_index, "approve", proposal_id)
                while len(consortium.validators) > index:
                    observer.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b""), TIMEOUT_S)
        signer = devnet.register_key(tmp_path / "new.key")

        @contextlib.contextmanager
        def open_outdated_client() -> Iterator[Client]:
            """The client reaches a current validator only after both retired ones refuse it."""

            def is_unreachable(call: Call) -> bool:
                refusers = {it.validator_index for it in proxy.calls if it.grpc_status}
                is_current = call.validator_index < 4 or call.method == "GetSetChanges"
                return is_current and not refusers >= {4, 5}

            with Interceptor(devnet) as proxy:
                proxy.reset_calls(is_unreachable)
                outdated = Consortium.read_files(proxy.genesis_path)
                with Client(outdated, signer, ClientConfig("member-4")) as client:
                    yield client

        with open_outdated_client() as writer:
            entry = writer.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b""), TIMEOUT_S).entry
        with open_outdated_client() as reader:
            assert next(reader.follow(entry.position, TIMEOUT_S)) == entry


def test_evidence_outlasts_a_restart_of_all_validators(tmp_path: Path) -> None:
    def is_first_evidence_call(call: Call) -> bool:
        indexes = [it.validator_index for it in proxy.list_calls("SubmitEvidence")]
        return call.method == "SubmitEvidence" and indexes.count(call.validator_index) == 1

    found_evidence: list[object] = []
    config = ClientConfig(on_evidence=found_evidence.append, response_timeout_s=TIMEOUT_S)
    with (
        Devnet(tmp_path) as devnet,
        Interceptor(devnet) as proxy,
        proxy.open_client(config) as client,
    ):
        proxy.reset_calls(is_first_evidence_call)
        entry = client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x"), TIMEOUT_S).entry
        readers = [devnet.read_signer().public_key.hex()]
        devnet.inject_faults(0, {"false_history": {"start": 0, "readers": readers}})
        wait_until(lambda: bool(client.get_entry(entry.position, TIMEOUT_S) and found_evidence))
        wait_until(lambda: bool(json.loads(devnet.run_command("evidence", "list", "--json"))))
