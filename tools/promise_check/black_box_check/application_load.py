"""Applications on the Python SDK, gateways and the command: `application_load.py CONFIG`. It prints
events until stdin closes.

Every scenario repeats a call with an unknown outcome through a random interface of the same member,
as the manual prescribes.
"""

import asyncio
import itertools
import json
import random
import signal
import subprocess
import sys
import time
import traceback
import uuid
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import httpx
import kiravale
from kiravale import (
    AsyncClient,
    ClientConfig,
    CommitCertificate,
    Consortium,
    EncryptionKey,
    EntryKind,
    Record,
    Signer,
    StreamUpdate,
)

from black_box_check import formats
from black_box_check.formats import Json

CONFIG = json.loads(Path(sys.argv[1]).read_text())
MEMBERS = list(CONFIG["members"])
DRAIN_TIMEOUT_S = 60
TOKEN = "0123456789abcdef0123456789abcdef"
FIRST_GATEWAY_PORT = 8080
FINAL_OUTCOMES = ("committed", "conflict", "conflict_with_rejection", "stream_rejected")
SDK_OUTCOMES = {
    "Conflict": "conflict",
    "StreamRejected": "stream_rejected",
    "PredecessorFailed": "predecessor_failed",
    "Expired": "expired",
}
is_running, serial_numbers = True, itertools.count()
tasks: set[asyncio.Task[object]] = set()
recent_records: deque[tuple[str, Json]] = deque(maxlen=12)
recent_streams: deque[str] = deque(maxlen=12)
interfaces: dict[str, list["Interface"]] = {member: [] for member in MEMBERS}


def record_event(operation: str, start: float, **fields: object) -> None:
    print(
        json.dumps(
            {
                "type": "application",
                "operation": operation,
                "start": start,
                "time": time.time(),
                **fields,
            }
        )
    )


def spawn_task(coroutine: Coroutine[None, None, object]) -> asyncio.Task[object]:
    def handle_completion(task: asyncio.Task[object]) -> None:
        tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            record_event(
                "error",
                0,
                interface="load",
                message="".join(traceback.format_exception(error))[-900:],
            )

    tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(handle_completion)
    return task


def build_record(**fields: object) -> Json:
    """A third of the records has a textual idempotency key, from which all interfaces derive one
    request id.
    """
    key = f"key/{uuid.uuid4()}" if random.random() < 0.3 else str(uuid.uuid4())
    request_id = (
        formats.derive_uuid("kiravale/idempotency-key/v1", formats.encode_string(key))
        if "/" in key
        else key
    )
    record = {
        "key": key,
        "request_id": request_id,
        "kind": random.choice(list(formats.RECORD_KINDS)),
        "trade_id": f"APP-{random.randrange(30)}",
    }
    return (
        record
        | {
            "payload": generate_payload(),
            "after": None,
            "streams": [],
            "recipients": None,
            "version_observed": False,
        }
        | fields
    )


def generate_payload() -> str:
    return f"plaintext {random.getrandbits(64):016x}"


def choose_recipients() -> list[str]:
    return random.sample(MEMBERS, random.randint(0, len(MEMBERS)))


def build_update(
    name: str, expected_version: int | None = None, writers: str | None = None
) -> Json:
    return {"name": name, "expected_version": expected_version, "writers": writers}


def generate_stream_name(member: str) -> str:
    recent_streams.append(
        name := random.choice(["", f"@{member}/"]) + f"application/{next(serial_numbers)}"
    )
    return name


class SdkInterface:
    name = "python"

    def __init__(self, member: str, **options: Any) -> None:
        files = CONFIG["members"][member]
        keys = [EncryptionKey.read_key_file(path) for path in files["encryption_keys"]]
        config = ClientConfig(
            encryption_keys=keys, home_member=random.choice([member, *MEMBERS]), **options
        )
        self.member, self.client = (
            member,
            AsyncClient(
                Consortium.read_files("genesis.json"),
                Signer.read_key_file(random.choice(files["keys"])),
                config,
            ),
        )

    def convert_record(self, record: Json) -> Record:
        after, streams = (
            record["after"] and uuid.UUID(record["after"]),
            [StreamUpdate(**it) for it in record["streams"]],
        )
        arguments = (
            EntryKind(formats.RECORD_KINDS[record["kind"]]),
            record["trade_id"],
            record["payload"].encode(),
            uuid.UUID(record["request_id"]),
        )
        return Record(
            *arguments,
            after,
            streams,
            record["recipients"],
            is_plain=record["recipients"] is None,
            version_observed=record["version_observed"],
        )

    async def start_submission(self, record: Json) -> Awaitable[CommitCertificate]:
        return await self.client.start_submission(self.convert_record(record))

    async def read_outcome(self, submission: Awaitable[CommitCertificate]) -> Json:
        try:
            return {"outcome": "committed", "position": (await submission).entry.position}
        except kiravale.KiravaleError as error:
            name = type(error).__name__.removesuffix("Error")
            outcome = {
                "outcome": "unknown" if name == "Unavailable" else SDK_OUTCOMES.get(name, name),
                "message": str(error)[:300],
            }
            return outcome | (
                {"position": error.certificate.entry.position}
                if hasattr(error, "certificate")
                else {}
            )

    async def submit_record(self, record: Json) -> Json:
        async def submit_and_wait() -> CommitCertificate:
            return await (await self.start_submission(record))

        return await self.read_outcome(submit_and_wait())

    async def look_up_record(self, record: Json) -> Json:
        try:
            certificate = await self.client.get_outcome(uuid.UUID(record["request_id"]))
        except kiravale.StreamRejectedError as error:
            certificate = error.certificate
        return {"position": certificate and certificate.entry.position}

    async def read_stream(self, name: str) -> Json:
        status = await self.client.get_stream(name)
        positions = [status.last_record.entry.position] if status.last_record else []
        pending = status.pending_reassignment
        return {
            "version": status.version,
            "writers": status.writers,
            "pending_position": pending and pending.position,
            "positions": positions,
        }

    async def read_trade(self, trade_id: str) -> Json:
        entries = [it.entry for it in (await self.client.get_timeline(trade_id)).entries]
        plaintexts: dict[int, str | None] = {}
        for entry in entries[-20:]:
            with suppress(kiravale.DecryptionError):
                plaintexts[entry.position] = None
                plaintexts[entry.position] = (await self.client.decrypt_payload(entry)).decode()
        return {"positions": [entry.position for entry in entries], "plaintexts": plaintexts}


def list_key_options(member: str) -> list[str]:
    files = CONFIG["members"][member]
    return ["--genesis", "genesis.json", "--key", random.choice(files["keys"])]


def list_encryption_options(member: str) -> list[str]:
    return [
        argument
        for path in CONFIG["members"][member]["encryption_keys"]
        for argument in ("--encryption-key", path)
    ]


async def run_command(
    *arguments: object, kill_after_s: float | None = None
) -> tuple[int | None, str, str]:
    process = await asyncio.create_subprocess_exec(
        CONFIG["binary"], *map(str, arguments), stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    communication = asyncio.create_task(process.communicate())
    try:
        await asyncio.wait([communication], timeout=kill_after_s)
    finally:
        with suppress(ProcessLookupError):
            process.kill()
    output, errors = await communication
    return process.returncode, output.decode(), errors.decode()


def format_writers(writers: list[str] | str | None) -> str:
    return (
        "unchanged"
        if writers is None
        else writers
        if isinstance(writers, str)
        else ",".join(writers)
    )


class CommandInterface:
    name = "command"

    def __init__(self, member: str) -> None:
        self.member = member

    async def submit_record(self, record: Json) -> Json:
        options = [
            f"--{name.replace('_', '-')}={record[name]}"
            for name in ("kind", "trade_id", "payload", "request_id", "after")
            if record[name]
        ]
        for update in record["streams"]:
            version = "any" if update["expected_version"] is None else update["expected_version"]
            options += [
                "--stream",
                update["name"],
                "--expected-version",
                version,
                f"--may-create={update.get('may_create', False)}".lower(),
                "--writers",
                format_writers(update["writers"]),
            ]
        if record["recipients"] is not None:
            options += [
                "--recipients",
                ",".join(record["recipients"] or [self.member]),
                *list_encryption_options(self.member),
            ]
        status, output, errors = await run_command(
            "submit",
            "--json",
            *list_key_options(self.member),
            *options,
            kill_after_s=random.choice([0.03, 40, 40, 40]),
        )
        if status in (0, 5):
            position = {"position": json.loads(output)["entry"]["position"]} if output else {}
            return {"outcome": "stream_rejected" if status else "committed", **position}
        return {
            "outcome": "conflict" if "other content" in errors else "unknown",
            "message": errors[:300],
        }

    async def read_json_lines(self, *arguments: str) -> str:
        status, output, errors = await run_command(
            *arguments, "--json", *list_key_options(self.member)
        )
        if status not in (0, 5):
            raise kiravale.UnavailableError(errors)
        return output

    async def read_stream(self, name: str) -> Json:
        status = json.loads(await self.read_json_lines("stream", name, "--last"))
        return {
            "version": status["version"],
            "writers": status["writers"],
            "pending_position": (status["pending_reassignment"] or {}).get("position"),
            "positions": [],
        }


class GatewayInterface:
    name = "gateway"

    def __init__(self, member: str, port: int) -> None:
        self.member, self.port = member, port
        headers = {"Authorization": f"Bearer {TOKEN}"}
        self.client = httpx.AsyncClient(
            base_url=f"http://127.0.0.1:{port}",
            headers=headers,
            timeout=40,
            trust_env=False,
            verify=False,
        )

    def start_process(self) -> None:
        options = [
            "--listen-address",
            f"127.0.0.1:{self.port}",
            "--token-file",
            "tokens",
            "--timeout-s",
            random.choice(["1", "5", "30"]),
        ]
        with open(f"gateway-{self.port}.stderr", "ab") as log:
            command = [
                CONFIG["binary"],
                "gateway",
                *options,
                *list_key_options(self.member),
                *list_encryption_options(self.member),
            ]
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    async def restart_process(self) -> None:
        start, number = time.time(), random.choice([signal.SIGKILL, signal.SIGTERM])
        has_exited = self.process.poll() is not None
        self.process.send_signal(number)
        status = await asyncio.to_thread(self.process.wait)
        record_event(
            "restart",
            start,
            interface=self.name,
            signal=number.name,
            exit_status=status,
            has_exited=has_exited,
        )
        self.start_process()

    async def submit_record(self, record: Json) -> Json:
        body = {
            name: record[name]
            for name in ("kind", "trade_id", "payload", "after", "recipients")
            if record[name] is not None
        }
        body |= (
            {
                "streams": [
                    {name: value for name, value in it.items() if value is not None}
                    for it in record["streams"]
                ]
            }
            if record["streams"]
            else {}
        )
        body |= (
            {"is_plain": True}
            if record["recipients"] is None
            else {"recipients": record["recipients"] or [self.member]}
        )
        body |= {"version_observed": True} if record["version_observed"] else {}
        options: Json = {
            "params": {"certificate": random.choice(["full", "compact", "none"])},
            "headers": {"Idempotency-Key": record["key"]},
        }
        try:
            response = await self.client.post(
                "/v1/records", json=body, timeout=random.choice([0.02, 40, 40, 40, 40]), **options
            )
        except httpx.TransportError as error:
            return {"outcome": "unknown", "message": type(error).__name__}
        content = response.json()
        outcome = (
            "unknown"
            if response.status_code in (429, 503, 504)
            else content.get("error", "committed")
        )
        fields = {
            name: content[name]
            for name in ("position", "certificate", "message", "rejection")
            if name in content
        }
        return {
            "outcome": outcome,
            "status": response.status_code,
            "has_retry_hint": "retry-after" in response.headers,
            **fields,
        }

    async def read_json(self, path: str, **parameters: Any) -> Any:
        response = await self.client.get(path, params={"certificate": "none"} | parameters)
        if response.status_code in (429, 503, 504):
            raise kiravale.UnavailableError(response.text)
        return response.json()

    async def look_up_record(self, record: Json) -> Json:
        return {
            "position": (await self.read_json("/v1/records", idempotency_key=record["key"])).get(
                "position"
            )
        }

    async def read_stream(self, name: str) -> Json:
        page = await self.read_json(f"/v1/streams/{quote(name, safe='')}")
        return {
            "version": page["version"],
            "writers": page["writers"],
            "pending_position": (page["pending_reassignment"] or {}).get("position"),
            "positions": [it["position"] for it in page["records"]],
        }

    async def read_trade(self, trade_id: str) -> Json:
        records, page = [], {"has_more": True, "next_position": 0}
        while page["has_more"]:
            page = await self.read_json(
                f"/v1/trades/{trade_id}", start_position=page["next_position"]
            )
            records += page["records"]
        plaintexts = {
            it["position"]: it["payload"]
            if it.get("encryption", "decrypted") == "decrypted"
            else None
            for it in records[-20:]
        }
        return {"positions": [it["position"] for it in records], "plaintexts": plaintexts}


Interface = SdkInterface | CommandInterface | GatewayInterface


def choose_gateway(member: str) -> GatewayInterface:
    return random.choice([it for it in interfaces[member] if isinstance(it, GatewayInterface)])


def choose_shared_client(member: str) -> SdkInterface:
    return random.choice([it for it in interfaces[member] if isinstance(it, SdkInterface)])


def choose_interface(member: str, method: str = "submit_record") -> Interface:
    candidates = [it for it in interfaces[member] if hasattr(it, method)]
    return random.choices(candidates, [0.4 if it.name == "command" else 1 for it in candidates])[0]


async def submit_once(interface: Interface, record: Json, **labels: bool) -> str:
    start = time.time()
    recent_records.append((interface.member, record))
    result = await interface.submit_record(record)
    record_event(
        "submit",
        start,
        interface=interface.name,
        member=interface.member,
        record=record,
        **labels,
        **result,
    )
    return str(result["outcome"])


async def submit_until_decided(member: str, record: Json, **labels: bool) -> str:
    while (
        outcome := await submit_once(choose_interface(member), record, **labels)
    ) not in FINAL_OUTCOMES:
        await asyncio.sleep(0.2)
    return outcome


async def run_race() -> None:
    """Members race for each version of one stream.

    Each update is sent twice at once, and some are encrypted.
    """
    owner = random.choice(MEMBERS)
    name = generate_stream_name(owner)
    await submit_until_decided(owner, build_record(streams=[build_update(name, 0, "anyone")]))
    for version in range(1, random.randint(2, 4)):
        racers = [
            (
                it,
                build_record(
                    streams=[build_update(name, version)],
                    version_observed=True,
                    recipients=random.choice([None, choose_recipients()]),
                ),
            )
            for it in MEMBERS
        ]
        await asyncio.gather(
            *(submit_until_decided(member, record) for member, record in racers * 2)
        )
        member, record = random.choice(racers)
        await submit_until_decided(member, change_content(record))


def change_content(record: Json) -> Json:
    changes = [
        {"payload": generate_payload()},
        {"payload": record["payload"] + "."},
        {"trade_id": "APP-other"},
        {"recipients": choose_recipients()},
        {"recipients": None},
    ]
    changes += [
        {"streams": []},
        {"streams": [it | {"writers": "nobody"} for it in record["streams"]]},
    ] * bool(record["streams"])
    return record | random.choice(changes)


async def run_encrypted_retries() -> None:
    member, record = random.choice(MEMBERS), build_record(recipients=choose_recipients())
    reordered = record | {
        "recipients": random.sample(record["recipients"], len(record["recipients"]))
        + [member] * (member not in record["recipients"])
    }
    await asyncio.gather(
        *(
            submit_until_decided(member, it)
            for it in random.sample([record, record, reordered, change_content(record)], 4)
        )
    )
    await asyncio.sleep(random.choice([0, 0, 2]))
    await submit_until_decided(member, random.choice([record, change_content(record)]))


async def run_after_chain() -> None:
    """Send the records of one chain concurrently, in random order and through random interfaces."""
    member, chain = random.choice(MEMBERS), [build_record()]
    name = generate_stream_name(member)
    for _ in range(random.randint(1, 4)):
        version = sum(bool(it["streams"]) for it in chain)
        streams = [build_update(name, version)] * (random.random() < 0.5)
        is_observed = bool(
            streams and version and not chain[-1]["streams"]
        )  # `after` names no update of the stream.
        chain.append(
            build_record(
                after=chain[-1]["request_id"],
                streams=streams,
                version_observed=is_observed,
                recipients=random.choice([None, []]),
            )
        )
    await asyncio.gather(
        *(
            submit_until_decided(member, it, is_uncontested=True)
            for it in random.sample(chain, len(chain))
        )
    )


async def run_pipeline() -> None:
    """One task starts all updates before it reads an outcome, beside a rival.

    Then it repeats the pipeline with its ids.
    """
    member, rival = random.sample(MEMBERS, 2)
    name, other_name = generate_stream_name(member), generate_stream_name(member)
    await submit_until_decided(member, build_record(streams=[build_update(name, 0, "anyone")]))
    recipients, has_rival = random.choice([None, None, choose_recipients()]), random.random() < 0.7
    records = [
        build_record(streams=[build_update(name, 1 + index)], recipients=recipients)
        for index in range(random.randint(2, 9))
    ]
    uses_after, records[0]["version_observed"] = random.random() < 0.7, True
    for previous, record in itertools.pairwise(records) if uses_after else ():
        record["after"] = previous["request_id"]
    for record in records:
        record["streams"] += [build_update(other_name) | {"may_create": True}] * (
            random.random() < 0.2
        )
    record_event(
        "pipeline",
        time.time(),
        interface="python",
        member=member,
        stream=name,
        request_ids=[it["request_id"] for it in records],
    )

    async def submit_rival_updates() -> None:
        await asyncio.sleep(random.uniform(0, 0.05))
        for _ in range(random.randint(1, 3)):
            await submit_until_decided(rival, build_record(streams=[build_update(name)]))

    async def submit_pipeline(interface: SdkInterface, count: int) -> list[str]:
        started = []
        if (
            has_rival and interface in interfaces[member] and random.random() < 0.2
        ):  # Another task of this client competes.
            spawn_task(
                submit_once(
                    interface, build_record(streams=[build_update(name, 1)], version_observed=True)
                )
            )
            await asyncio.sleep(0)
        for record in records[:count]:
            started.append((time.time(), record, await interface.start_submission(record)))
            await asyncio.sleep(random.choice([0, 0, 0, 0.002, 0.02]))
        outcomes = []
        for start, record, submission in started:
            result = await interface.read_outcome(submission)
            record_event(
                "submit",
                start,
                interface="python",
                member=member,
                record=record,
                is_uncontested=not has_rival,
                **result,
            )
            outcomes.append(result["outcome"])
        return outcomes

    async def submit_batch(count: int) -> list[str]:
        """`submit_many` raises only the first error, so the other outcomes stay unknown."""
        start, interface = time.time(), choose_shared_client(member)
        try:
            certificates = await interface.client.submit_many(
                list(map(interface.convert_record, records[:count]))
            )
            results = [
                {"outcome": "committed", "position": it.entry.position} for it in certificates
            ]
        except kiravale.EncryptionError as error:
            results = [{"outcome": "Encryption", "message": str(error)[:300]}] * count
        except (kiravale.StreamRejectedError, kiravale.UnavailableError) as error:
            results = [
                {"outcome": "unknown", "message": f"submit_many: {type(error).__name__}"}
            ] * count
        for record, result in zip(records, results, strict=False):
            record_event(
                "submit",
                start,
                interface="python",
                member=member,
                record=record,
                is_uncontested=not has_rival,
                **result,
            )
        return [str(it["outcome"]) for it in results]

    async def run_attempt(count: int) -> list[str]:
        if not uses_after and random.random() < 0.5:
            return await submit_batch(count)
        new_options = random.choice(
            [None, None, {}, {"request_lifetime_s": 1}, {"request_lifetime_s": 0.03}]
        )
        new_options = new_options if uses_after else (new_options or {}) | {"is_ordered": True}
        interface = (
            choose_shared_client(member)
            if new_options is None
            else SdkInterface(member, **new_options)
        )
        try:
            return await submit_pipeline(interface, count)
        except kiravale.FormatError:
            raise
        except kiravale.KiravaleError as error:
            record_event("read_error", time.time(), interface="python", message=repr(error)[:300])
            return ["unknown"]
        finally:
            if new_options is not None:
                await interface.client.close()

    rival_task = spawn_task(submit_rival_updates()) if has_rival else None
    await asyncio.gather(
        *(run_attempt(random.randint(1, len(records))) for _ in range(random.choice([1, 1, 2])))
    )
    while (
        set(outcomes := await run_attempt(len(records))) != {"committed"}
        and "stream_rejected" not in outcomes
    ):
        await asyncio.sleep(0.2)
    await asyncio.gather(*filter(None, [rival_task]))


async def run_split_pipeline() -> None:
    """Send two linked updates concurrently, the second through a gateway, beside a rival."""
    member, rival = random.sample(MEMBERS, 2)
    name, recipients = generate_stream_name(member), random.choice([None, choose_recipients()])
    await submit_until_decided(member, build_record(streams=[build_update(name, 0, "anyone")]))
    first = build_record(
        streams=[build_update(name, 1)], version_observed=True, recipients=recipients
    )
    second = build_record(
        streams=[build_update(name, 2)], after=first["request_id"], recipients=recipients
    )
    record_event(
        "pipeline",
        time.time(),
        interface="any",
        member=member,
        stream=name,
        request_ids=[first["request_id"], second["request_id"]],
    )

    async def submit_successor() -> None:
        while await submit_once(choose_gateway(member), second) not in (
            *FINAL_OUTCOMES,
            "predecessor_failed",
        ):
            await asyncio.sleep(0.2)

    calls = [
        submit_until_decided(member, first),
        submit_successor(),
        submit_until_decided(rival, build_record(streams=[build_update(name)])),
    ]
    await asyncio.gather(*random.sample(calls, 3))


async def run_import() -> None:
    """Run one import twice at once, with kills, other row orders and other keys, and then with an
    edited row.
    """
    member, import_id, variant = (
        random.choice(MEMBERS),
        f"import-{next(serial_numbers)}",
        random.choice(["plain", "plain", "encrypted", "streams"]),
    )
    trade_ids, name, start = (
        [f"{import_id}-{index}" for index in range(3)],
        generate_stream_name(member),
        time.time(),
    )
    rows: list[Json] = [
        {
            "kind": "payment_release",
            "trade_id": random.choice(trade_ids),
            "payload": f"row {random.randrange(40)}",
        }
        for _ in range(random.randint(3, 60))
    ]
    for row in rows:
        row |= {"request_id": str(uuid.uuid4())} if random.random() < 0.2 else {}
    if variant == "streams":
        await submit_until_decided(member, build_record(streams=[build_update(name, 0, "anyone")]))
        for index, row_index in enumerate(
            sorted(random.sample(range(len(rows)), min(8, len(rows))))
        ):
            rows[row_index] |= {
                "stream": name,
                "expected_version": 1 + index,
                "payload": f"update {index}",
            }
    options = (
        ["--recipients", ",".join(random.sample(MEMBERS, 2)), *list_encryption_options(member)]
        if variant == "encrypted"
        else []
    )

    async def run_once(file_rows: list[Json], kill_after_s: float) -> Json:
        path = Path(f"rows-{next(serial_numbers)}.jsonl")
        path.write_text("".join(json.dumps(row) + "\n" for row in file_rows))
        arguments = [
            "--file",
            path,
            "--import-id",
            import_id,
            "--results-output",
            path.with_suffix(".results"),
            *options,
        ]
        status, _, errors = await run_command(
            "submit", *arguments, *list_key_options(member), kill_after_s=kill_after_s
        )
        results = (
            list(map(json.loads, path.with_suffix(".results").read_text().splitlines()))
            if status in (0, 5)
            else []
        )
        for file in Path().glob(f"{path.stem}.*"):
            file.unlink()
        return {"exit_status": status, "results": results, "message": errors[-300:]}

    async def run_until_decided() -> list[Json]:
        runs: list[Json] = []
        while not runs or runs[-1]["exit_status"] not in (0, 5):
            order = list(range(len(rows)))
            if variant == "plain":  # Interleave the trades differently.
                remaining = {
                    it: [index for index in order if rows[index]["trade_id"] == it]
                    for it in trade_ids
                }
                order = [
                    remaining[row["trade_id"]].pop(0) for row in random.sample(rows, len(rows))
                ]
            runs.append(
                await run_once(
                    [rows[index] for index in order], random.choice([0.04, 0.08, 1, 40, 40, 40])
                )
                | {"order": order}
            )
        return runs

    async def submit_rival_update() -> None:
        if variant != "streams":
            return
        await asyncio.sleep(random.uniform(0.02, 0.15))
        await submit_until_decided(
            random.choice([it for it in MEMBERS if it != member]),
            build_record(streams=[build_update(name)]),
        )

    first_runs, second_runs, _ = await asyncio.gather(
        run_until_decided(), run_until_decided(), submit_rival_update()
    )
    edited_run = await run_once([*rows[:-1], rows[-1] | {"payload": "edited"}], 40)
    fields = {
        "import_id": import_id,
        "variant": variant,
        "rows": rows,
        "runs": first_runs + second_runs,
        "edited_run": edited_run,
    }
    record_event("import", start, interface="command", member=member, stream=name, **fields)


async def run_reads() -> None:
    if not recent_records or not recent_streams:
        return
    (member, record), name = random.choice(recent_records), random.choice(recent_streams)
    reads = [
        ("look_up_record", record, {"request_id": record["request_id"]}),
        ("read_stream", name, {"name": name}),
    ]
    if Path("reassigned.txt").exists():
        reads.append(
            (
                "read_stream",
                reassigned_name := Path("reassigned.txt").read_text(),
                {"name": reassigned_name},
            )
        )
    reads += [("read_trade", record["trade_id"], {"trade_id": record["trade_id"]})] * (
        random.random() < 0.15
    )
    for method, argument, fields in reads:
        start, interface = time.time(), choose_interface(member, method)
        try:
            record_event(
                method,
                start,
                interface=interface.name,
                member=member,
                **fields,
                **await getattr(interface, method)(argument),
            )
        except (kiravale.UnavailableError, httpx.TransportError) as error:
            record_event("read_error", start, interface=interface.name, message=repr(error)[:300])


async def read_gateway_events(parameters: dict[str, str]) -> None:
    """Resume at a random replica every few seconds.

    Each event covers the positions from `first` to `end`.
    """
    last_id = None
    while True:
        gateway, start, positions = choose_gateway(random.choice(MEMBERS)), time.time(), []
        first = 0 if last_id is None else last_id + 1
        headers: dict[str, str] = {} if last_id is None else {"Last-Event-ID": str(last_id)}
        fields: dict[str, str] = {}
        with suppress(httpx.TransportError, TimeoutError):
            async with (
                asyncio.timeout(random.uniform(1, 7)),
                gateway.client.stream(
                    "GET", "/v1/events", params=parameters, headers=headers
                ) as response,
            ):
                async for line in response.aiter_lines():
                    name, _, value = line.partition(": ")
                    fields[name] = value
                    if not line:
                        last_id = int(fields["id"]) if "id" in fields else last_id
                        positions += (
                            [json.loads(fields["data"])["position"]]
                            if "data" in fields and fields.get("event") != "error"
                            else []
                        )
                        fields = {}
        record_event(
            "subscribe",
            start,
            interface="gateway",
            filter=parameters,
            first=first,
            end=first if last_id is None else last_id + 1,
            positions=positions,
        )
        await asyncio.sleep(0.1)


async def read_sdk_subscription(member: str) -> None:
    first, start = 0, time.time()
    async for update in SdkInterface(member).client.subscribe(0, stream_writer=member):
        positions = [entry.position for entry in update.entries]
        record_event(
            "subscribe",
            start,
            interface="python",
            filter={"stream_writer": member},
            first=first,
            end=update.next_position,
            positions=positions,
        )
        first = update.next_position


async def restart_gateway() -> None:
    await choose_gateway(random.choice(MEMBERS)).restart_process()


async def repeat_scenario(
    run_scenario: Callable[[], Coroutine[None, None, None]], interval_s: float
) -> None:
    """Start instances at a fixed rate, so that a stalled one does not end the load."""
    running: set[asyncio.Task[object]] = set()
    while is_running:
        await asyncio.sleep(interval_s * CONFIG["interval_factor"] * random.uniform(0.5, 1.5))
        running = {task for task in running if not task.done()}
        if len(running) < (1 if run_scenario is restart_gateway else 3):
            running.add(spawn_task(run_scenario()))


async def main() -> None:
    global is_running
    random.seed(CONFIG["seed"])
    Path("tokens").touch(0o600)
    Path("tokens").write_text(TOKEN + "\n")
    ports, gateways = itertools.count(FIRST_GATEWAY_PORT), []
    for member in MEMBERS:
        replicas = [GatewayInterface(member, next(ports)) for _ in range(2)]
        interfaces[member] += [
            SdkInterface(member),
            SdkInterface(member),
            CommandInterface(member),
            *replicas,
        ]
        gateways += replicas
    for gateway in gateways:
        gateway.start_process()
    intervals = {
        run_race: 0.6,
        run_encrypted_retries: 0.3,
        run_after_chain: 0.4,
        run_pipeline: 0.2,
        run_split_pipeline: 0.4,
        run_import: 1.2,
        run_reads: 0.08,
        restart_gateway: 4,
    }
    for run_scenario, interval_s in intervals.items():
        spawn_task(repeat_scenario(run_scenario, interval_s))
    filters = [
        {"stream_writer": MEMBERS[0]},
        {"member": MEMBERS[-1], "all_entries": "true"},
        {"member": MEMBERS[1], "kind": "shipment_handoff"},
    ]
    subscriptions = [
        spawn_task(it)
        for it in (*map(read_gateway_events, filters), read_sdk_subscription(MEMBERS[1]))
    ]
    try:
        await asyncio.to_thread(sys.stdin.read)
        is_running, start = False, time.time()
        while tasks - set(subscriptions) and time.time() < start + DRAIN_TIMEOUT_S:
            await asyncio.sleep(0.1)
        record_event(
            "drain",
            start,
            interface="load",
            pending=[repr(it.get_coro()) for it in tasks - set(subscriptions)],
        )
    finally:
        for gateway in gateways:
            gateway.process.kill()
            gateway.process.wait()


if __name__ == "__main__":
    asyncio.run(main())
