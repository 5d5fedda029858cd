"""Refusals by retired or restarting validators end no submission, follower or evidence."""

import asyncio
import contextlib
import json
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet, wait_until
from kiravale import (
    AsyncClient,
    ClientConfig,
    EntryKind,
    Record,
    UnavailableError,
)
from kiravale._reader import Reader
from kiravale._router import Router
from kiravale._validator import ValidatorClient


def test_a_key_that_only_retired_validators_refuse_is_valid(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Devnet(tmp_path, validator_count=6) as devnet:
        writer_consortium, reader_consortium = devnet.read_consortium(), devnet.read_consortium()
        retired = writer_consortium.validators[4:]
        with devnet.open_client() as observer:
            for index in [5, 4]:
                action = ["propose", "remove-validator", retired[index - 4].member, "--json"]
                proposal_id = json.loads(devnet.run_governance(0, *action))["proposal"]
                for member_index in range(1, index):
                    devnet.run_governance(member_index, "approve", proposal_id)
                while len(observer._client._session.consortium.validators) > index:
                    observer.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b""), TIMEOUT_S)
        signer = devnet.register_key(tmp_path / "new.key")
        choose_validator, order_validators = Router.choose_validator, Reader.order_validators
        first_choices = list(retired)

        def choose_retired_first(*arguments: Any, **options: Any) -> object:
            return first_choices.pop() if first_choices else choose_validator(*arguments, **options)

        def order_retired_first(reader: Reader) -> object:
            return sorted(order_validators(reader), key=lambda it: it not in retired)

        async def submit_and_follow() -> None:
            writer = AsyncClient(writer_consortium, signer, ClientConfig(retired[0].member))
            reader = AsyncClient(reader_consortium, signer)
            async with writer, reader, asyncio.timeout(TIMEOUT_S):
                entry = (await writer.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b""))).entry
                async with contextlib.aclosing(reader.follow(entry.position)) as entries:
                    assert await anext(entries) == entry

        monkeypatch.setattr(Router, "choose_validator", choose_retired_first)
        monkeypatch.setattr(Reader, "order_validators", order_retired_first)
        asyncio.run(submit_and_follow())


def test_evidence_outlasts_a_restart_of_all_validators(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    submit_evidence, restarted = ValidatorClient.submit_evidence, set[ValidatorClient]()

    async def fail_first_call(server: ValidatorClient, *arguments: Any) -> object:
        if server not in restarted:
            restarted.add(server)
            raise UnavailableError("injected")
        return await submit_evidence(server, *arguments)

    monkeypatch.setattr(ValidatorClient, "submit_evidence", fail_first_call)
    found_evidence: list[object] = []
    config = ClientConfig(on_evidence=found_evidence.append, response_timeout_s=TIMEOUT_S)
    with Devnet(tmp_path) as devnet, devnet.open_client(config=config) as client:
        entry = client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x"), TIMEOUT_S).entry
        readers = [devnet.read_signer().public_key.hex()]
        devnet.inject_faults(0, {"false_history": {"start": 0, "readers": readers}})
        wait_until(lambda: bool(client.get_entry(entry.position, TIMEOUT_S) and found_evidence))
        wait_until(lambda: bool(json.loads(devnet.run_command("evidence", "list", "--json"))))
