"""Concurrent writers and readers.

They record responses and leave every judgement to the checker.
"""

import asyncio
import base64
import itertools
import random
import time
import uuid
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any

from black_box_check import formats
from black_box_check.client import Client
from black_box_check.cluster import Cluster, Host
from black_box_check.formats import Json, SigningKey

TRADE_COUNT = 200
LARGE_PAYLOAD_BYTES = 256 << 10
REMOVABLE_MEMBER_INDEX = 1
QUOTA_MEMBER_INDEX = 3  # No timing check depends on its requests.
APPLICATION_MEMBER_INDEXES = (0, 2, QUOTA_MEMBER_INDEX)
ACTIVE_STREAM_COUNT = 6


class ClientKeys:
    def __init__(self, generator: random.Random) -> None:
        keys = [SigningKey(generator.randbytes(32)) for _ in range(48)]
        self.auditor, self.removable, self.unused, self.unregistered = keys[:4]
        self.probes, self.writers, self.readers = keys[4:12], keys[12:24], keys[24:28]
        self.sdk, self.quota_writer = keys[28:38], keys[38]
        self.applications = {
            f"bank-{member:02}": keys[39 + 3 * index :][:3]
            for index, member in enumerate(APPLICATION_MEMBER_INDEXES)
        }

    def assign_to_members(self, member_count: int) -> list[list[str]]:
        """Give the removable member only the key whose requests need not commit."""
        keys = [
            key.public_key
            for key in (*self.probes, *self.writers, *self.readers, self.unused, *self.sdk)
        ]
        owner_count = min(
            member_count - 2, 5
        )  # Each owner needs several keys, for retries under a second key.
        assignment = [
            keys[index::owner_count] if index < owner_count else []
            for index in range(member_count - 2)
        ]
        assignment.insert(REMOVABLE_MEMBER_INDEX, [self.removable.public_key])
        assignment.insert(QUOTA_MEMBER_INDEX, [self.quota_writer.public_key])
        for index, application_keys in zip(
            APPLICATION_MEMBER_INDEXES, self.applications.values(), strict=False
        ):
            assignment[index] += [
                key.public_key for key in application_keys[:1]
            ]  # `start_applications` registers the others.
        return assignment


def list_outcomes(call: Json) -> list[Json]:
    """Return the outcomes of a `submit` or `batch` call, in the form that a batch has."""
    if call["status"] is None or "error" in call["body"]:
        return []
    if call["operation"] == "batch":
        return list(call["body"])
    return [{"committed": call["body"]} if call["status"] == 200 else call["body"]]


class Workload:
    def __init__(self, cluster: Cluster, client: Client, keys: ClientKeys, seed: int) -> None:
        self.cluster, self.client, self.keys = cluster, client, keys
        self.random = random.Random(f"workload {seed}")
        self.statuses: dict[Host, Json] = {}
        self.certified: list[tuple[int, SigningKey, Json]] = []  # (position, author, request)
        self.entry_count = 0
        self.min_read_position = 0  # Raised while an edit must stay unread.
        self.last_certified_send_time = 0.0
        self.is_running = True
        self.interval_factor = 1.0
        self.tasks: set[asyncio.Task[Any]] = set()
        self.errors: list[BaseException] = []
        self._read_ids = itertools.count()
        self.stream_versions: dict[
            tuple[int | None, str], int
        ] = {}  # By owner and name, as last seen.
        self.lying_hosts: set[Host] = (
            set()
        )  # The workload verifies nothing, so it ignores their certificates.
        self.unregistered_encryption_keys: dict[str, list[str]] = {}
        self.pinned_streams: list[
            tuple[int | None, str]
        ] = []  # They stay contested while a quorum reassigns them.
        self.quota_requests: list[Json] = []

    def spawn_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        def handle_completion(task: asyncio.Task[Any]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.errors.append(error)

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(handle_completion)
        return task

    def spawn_loop(
        self, operation: Callable[[], Awaitable[Any]], interval_s: float
    ) -> asyncio.Task[Any]:
        factor = 1 if operation == self.start_probe else self.interval_factor

        async def repeat_operation() -> None:
            while self.is_running:
                await operation()
                await asyncio.sleep(interval_s * factor * self.random.uniform(0.5, 1.5))

        return self.spawn_task(repeat_operation())

    def start_clients(self, max_batch_size: int) -> None:
        writers, readers = self.keys.writers, self.keys.readers
        self.spawn_loop(self.start_probe, 0.2)
        for key in writers[:6]:
            self.spawn_loop(partial(self.write_batch, key, max_batch_size), 0.1)
        for key in writers[6:8]:
            self.spawn_loop(partial(self.write_chain, key), 0.1)
        self.spawn_loop(partial(self.write_conflict, writers[8]), 0.1)
        self.spawn_loop(partial(self.write_invalid_request, writers[9]), 0.1)
        self.spawn_loop(partial(self.write_expiring_request, writers[10]), 0.1)
        self.spawn_loop(self.replay_request, 0.1)
        for _ in range(2):
            self.spawn_loop(self.race_for_streams, 0.1)
        self.spawn_loop(self.write_against_quota, 0.1)
        self.spawn_loop(partial(self.use_revocable_key, self.keys.removable), 0.2)
        self.spawn_loop(partial(self.use_revocable_key, self.keys.unregistered), 1)
        for key in (self.keys.auditor, *readers[:2]):
            self.spawn_loop(partial(self.read_random_entry, key), 0.2)
        self.spawn_loop(self.start_linearizable_read, 0.25)
        clients = ",".join(key.public_key for key in writers[::3])
        for stream_filter in ({"kinds": "payment_release"}, {"clients": clients}):
            self.spawn_task(self.follow_ledger(stream_filter))

    def choose_host(self) -> Host:
        return self.random.choice(self.cluster.members + self.cluster.duplicates)

    def generate_request_id(self) -> str:
        return str(uuid.UUID(bytes=self.random.randbytes(16)))

    def sign_request(
        self,
        key: SigningKey,
        expectation: str = "commit",
        payload: bytes | None = None,
        **fields: Any,
    ) -> Json:
        """`expectation` is `commit`, `optional` or `never`.

        `fields` override those of the envelope.
        """
        payload = (
            self.random.randbytes(self.random.randrange(24, 96)) if payload is None else payload
        )
        envelope: Json = {
            "ledger_id": self.client.ledger_id,
            "client": key.public_key,
            "request_id": self.generate_request_id(),
            "expires_at": int(time.time() + 1800) * 1000,
            "after": None,
            "kind": self.random.choice(list(formats.RECORD_KINDS)),
            "trade_id": f"LC-{self.random.randrange(TRADE_COUNT)} é&",
            "payload_length": len(payload),
            "payload_digest": formats.hash_bytes(payload).hex(),
        } | fields
        if streams := envelope.pop("streams", None):
            envelope["streams"] = sorted(
                (self.sign_update(envelope, *it) for it in streams),
                key=partial(formats.compute_stream_id, self.client.ledger_id),
            )
        signature = key.sign_message(formats.encode_request_message(envelope)).hex()
        self.client.record_event(
            "request", envelope=envelope, signature=signature, expectation=expectation
        )
        return {
            "envelope": envelope,
            "signature": signature,
            "payload_base64": base64.b64encode(payload).decode(),
        }

    def sign_update(
        self,
        envelope: Json,
        stream: tuple[int | None, str],
        version: int | None,
        writers: Json | str | None,
    ) -> Json:
        key = formats.derive_name_key(self.client.ledger_id, stream[1])
        proof = (
            key.sign_message(formats.encode_name_proof_message(envelope)).hex()
            if stream[0] is None and not version
            else None
        )
        return {
            "owner": stream[0],
            "name_key": key.public_key,
            "expected_version": version,
            "next_writers": writers,
            "name_proof": proof,
        }

    def get_stream_id(self, stream: tuple[int | None, str]) -> str:
        update = {
            "owner": stream[0],
            "name_key": formats.derive_name_key(self.client.ledger_id, stream[1]).public_key,
        }
        return formats.compute_stream_id(self.client.ledger_id, update)

    def choose_writers(self) -> Json | str | None:
        members = {"members": self.random.sample(range(4), self.random.randint(1, 4))}
        return self.random.choices(
            [None, "anyone", members, {"members": [0]}, {"members": [2, 0]}, "nobody"],
            [10, 6, 3, 2, 2, 0.5],
        )[0]

    async def race_for_streams(self) -> None:
        """Send competing updates of up to three streams, and retry one with the same and with other
        conditions.
        """
        if len(self.stream_versions) < ACTIVE_STREAM_COUNT or self.random.random() < 0.1:
            self.stream_versions[
                self.random.choice([None, None, 0, 2]), f"race/{len(self.stream_versions)}"
            ] = 0
        streams, racers = (
            list(self.stream_versions)[-ACTIVE_STREAM_COUNT:] + self.pinned_streams,
            [],
        )
        contested = self.random.choice(streams)
        for key in self.random.sample(self.keys.probes, 3):
            names = dict.fromkeys(
                [contested, *self.random.choices(streams, k=self.random.choice([0, 0, 1, 2]))]
            )
            updates = [
                (
                    it,
                    self.random.choice([None, self.stream_versions[it], self.stream_versions[it]]),
                    self.choose_writers(),
                )
                for it in names
            ]
            racers.append((key, updates, self.sign_request(key, streams=updates)))
        await asyncio.gather(*(self.commit_requests(key, [request]) for key, _, request in racers))
        key, updates, request = racers[0]
        fields = {name: request["envelope"][name] for name in ("request_id", "kind", "trade_id")}
        fields["payload"] = base64.b64decode(request["payload_base64"])
        other_updates = self.random.choice(
            [[], [(stream, version, self.choose_writers()) for stream, version, _ in updates]]
        )
        await self.commit_requests(
            key,
            [
                self.sign_request(self.choose_member_key(key), streams=it, **fields)
                for it in (updates, other_updates)
            ],
        )
        if self.random.random() < 0.2:  # It must not commit if its predecessor is a rejection.
            self.spawn_task(
                self.submit_once(
                    self.choose_host(),
                    key,
                    [self.sign_request(key, "optional", after=fields["request_id"])],
                )
            )
        await self.client.send_call(
            self.choose_host(),
            key,
            "lookup",
            {"client": key.public_key, "request_id": fields["request_id"]},
        )
        parameters = {
            "stream_id": self.get_stream_id(contested),
            "max_count": self.random.choice([1, 3, 128]),
        }
        call = await self.client.send_call(self.choose_host(), key, "stream", parameters)
        for proven in call["body"]["entries"][-1:] if call["status"] == 200 else ():
            recorded = proven["entry"]["request"]
            for update, effect in zip(
                recorded["envelope"].get("streams", ()),
                recorded.get("applied", {}).get("updates", ()),
                strict=False,
            ):
                if (
                    formats.compute_stream_id(self.client.ledger_id, update)
                    == parameters["stream_id"]
                ):
                    self.stream_versions[contested] = effect["version"]

    async def write_against_quota(self) -> None:
        key = self.keys.quota_writer
        requests = [
            self.sign_request(
                key, "optional", payload=self.random.randbytes(self.random.choice([30, 600]))
            ),
            *self.quota_requests[-1:],
        ]
        outcomes = await self.submit_once(self.choose_host(), key, requests)
        self.quota_requests += [
            request
            for request, outcome in zip(requests[:1], outcomes, strict=False)
            if "committed" in outcome
        ]

    async def submit_once(
        self, host: Host, key: SigningKey, requests: Sequence[Json]
    ) -> list[Json]:
        operation, body = ("submit", requests[0]) if len(requests) == 1 else ("batch", requests)
        signatures = [request["signature"] for request in requests]
        return list_outcomes(
            await self.client.send_call(host, key, operation, {}, body, signatures=signatures)
        )

    async def commit_requests(
        self, key: SigningKey, requests: Sequence[Json], resend_timeout_s: float = 1
    ) -> int:
        """Resend to other validators until each request has a certificate; return the last one's
        position.

        Earlier attempts stay open, so that their late responses are recorded too.
        """
        pending, send_time = {request["signature"]: request for request in requests}, time.time()
        positions: dict[str, int] = {}
        attempts: dict[Host, asyncio.Task[Any]] = {}

        async def attempt_submission(host: Host, sent: list[Json]) -> None:
            was_lying = host in self.lying_hosts
            for request, outcome in zip(
                sent, await self.submit_once(host, key, sent), strict=False
            ):
                certificate = (
                    outcome.get("committed")
                    or outcome.get("conflict")
                    or outcome.get("stream_rejected")
                )
                if (
                    certificate
                    and not was_lying
                    and host not in self.lying_hosts
                    and pending.pop(request["signature"], None)
                ):
                    position = positions[request["signature"]] = certificate["entry"]["position"]
                    self.entry_count = max(self.entry_count, position + 1)
                    self.last_certified_send_time = max(self.last_certified_send_time, send_time)
                    if (
                        "committed" in outcome
                        and request["envelope"]["trade_id"].startswith("LC-")
                        and "streams" not in request["envelope"]
                    ):
                        self.certified.append((position, key, request))

        hosts: list[Host] = []
        while pending:
            all_hosts = self.cluster.members + self.cluster.duplicates
            hosts = hosts or self.random.sample(all_hosts, len(all_hosts))
            host = hosts.pop()
            if host not in attempts or attempts[host].done():
                attempts[host] = self.spawn_task(attempt_submission(host, list(pending.values())))
            open_attempts = [attempt for attempt in attempts.values() if not attempt.done()]
            await asyncio.wait(
                open_attempts, timeout=resend_timeout_s, return_when=asyncio.FIRST_COMPLETED
            )
            if pending:
                await asyncio.sleep(min(0.5, 0.03 + (time.time() - send_time) / 8))
        return positions[requests[-1]["signature"]]

    async def submit_conditional_approval(
        self, key: SigningKey, payload: bytes, action: bytes
    ) -> bool:
        """Submit the last approval of a reassignment until it is recorded or rejected.

        Return whether it is recorded.
        """
        request, start = (
            self.sign_request(key, "optional", payload=payload, kind="governance", trade_id=""),
            time.time(),
        )
        while True:
            host = self.choose_host()
            was_lying, call = (
                host in self.lying_hosts,
                self.spawn_task(self.submit_once(host, key, [request])),
            )
            await asyncio.wait([call], timeout=2)
            for outcome in (
                call.result()
                if call.done() and not was_lying and host not in self.lying_hosts
                else ()
            ):
                if "committed" in outcome:
                    return True
                if "rejected" in outcome:
                    self.client.record_event(
                        "rejected_reassignment",
                        action=action.hex(),
                        start=start,
                        rejection=outcome["rejected"],
                    )
                    return False
            await asyncio.sleep(0.1)

    async def start_probe(self) -> None:
        key = self.random.choice(self.keys.probes)
        self.spawn_task(self.commit_requests(key, [self.sign_request(key)], resend_timeout_s=0.5))

    async def write_batch(self, key: SigningKey, max_size: int) -> None:
        await self.commit_requests(
            key, [self.sign_request(key) for _ in range(self.random.randint(1, max_size))]
        )

    async def write_large_payloads(self, byte_count: int) -> None:
        key = self.keys.writers[11]
        for _ in range(byte_count // LARGE_PAYLOAD_BYTES // 2):
            payloads = [self.random.randbytes(LARGE_PAYLOAD_BYTES) for _ in range(2)]
            await self.commit_requests(
                key, [self.sign_request(key, payload=it, trade_id="large") for it in payloads]
            )

    async def write_chain(self, key: SigningKey) -> None:
        """Send an `after` chain in random order, in two concurrent parts."""
        label = f"{self.random.getrandbits(32):08x}-6c61-626c-ff00-000000000000"
        chain = [self.sign_request(key, after=self.random.choice([None, label]))]
        for _ in range(self.random.randint(1, 6)):
            chain.append(
                self.sign_request(
                    self.choose_member_key(key), after=chain[-1]["envelope"]["request_id"]
                )
            )
        self.random.shuffle(chain)
        await asyncio.gather(
            self.commit_requests(key, chain[::2]), self.commit_requests(key, chain[1::2])
        )

    async def write_conflict(self, key: SigningKey) -> None:
        request_id = self.generate_request_id()
        first, second = (
            self.sign_request(self.choose_member_key(key), request_id=request_id) for _ in range(2)
        )
        fields = {name: first["envelope"][name] for name in ("request_id", "kind", "trade_id")}
        copy = self.sign_request(
            self.choose_member_key(key), payload=base64.b64decode(first["payload_base64"]), **fields
        )
        await asyncio.gather(
            *(self.commit_requests(key, [request]) for request in (first, second, first, copy))
        )

    def choose_member_key(self, key: SigningKey) -> SigningKey:
        """Return a random genesis key of the member of `key`."""
        member, keys = formats.CLIENT_MEMBERS[key.public_key], self.keys.probes + self.keys.writers
        return self.random.choice(
            [it for it in keys if formats.CLIENT_MEMBERS[it.public_key] == member] or [key]
        )

    def choose_certified_request(self) -> tuple[int, SigningKey, Json] | None:
        candidates = self.random.choices(self.certified, k=8) if self.certified else []
        return next((item for item in candidates if item[0] >= self.min_read_position), None)

    async def replay_request(self) -> None:
        """Resend a certified request: unchanged, with a later `expires_at`, and with another
        payload.
        """
        if item := self.choose_certified_request():
            _, key, request = item
            fields = {
                name: request["envelope"][name] for name in ("request_id", "kind", "trade_id")
            }
            payload, expires_at = (
                base64.b64decode(request["payload_base64"]),
                request["envelope"]["expires_at"] + 1,
            )
            other_key = self.choose_member_key(key)
            renewed = self.sign_request(other_key, payload=payload, expires_at=expires_at, **fields)
            await self.commit_requests(
                key, [request, renewed, self.sign_request(other_key, **fields)]
            )

    async def write_invalid_request(self, key: SigningKey) -> None:
        variants: list[Json] = [
            {"client": self.keys.writers[0].public_key},
            {"ledger_id": "11" * 32},
            {"payload_digest": "22" * 32},
            {"expires_at": int(time.time() - 60) * 1000},
            {"kind": self.random.choice(list(formats.SYSTEM_KINDS))},
            {"after": self.generate_request_id()},
        ]
        for _, author, request in self.certified[-1:]:
            if formats.CLIENT_MEMBERS[author.public_key] != formats.CLIENT_MEMBERS[key.public_key]:
                variants.append({"after": request["envelope"]["request_id"]})
        request = self.sign_request(key, "never", **self.random.choice(variants))
        await self.submit_once(self.choose_host(), key, [request])

    async def write_expiring_request(self, key: SigningKey) -> None:
        expires_at = int(time.time() * 1000) + self.random.choice([2, 5, 10, 20, 50, 500])
        request = self.sign_request(key, "optional", expires_at=expires_at)
        await self.submit_once(self.choose_host(), key, [request])
        parameters = {"client": key.public_key, "request_id": request["envelope"]["request_id"]}
        await self.client.send_call(
            self.choose_host(), key, "lookup", parameters | {"expires_at_ms": expires_at}
        )

    async def use_revocable_key(self, key: SigningKey, host: Host | None = None) -> None:
        host = host or self.choose_host()
        await self.client.send_call(host, key, "entry", {"position": max(0, self.entry_count - 1)})
        await self.submit_once(host, key, [self.sign_request(key, "optional")])

    async def read_last_entry_repeatedly(self, key: SigningKey, duration_s: float) -> None:
        end = time.time() + duration_s
        while time.time() < end:
            await self.client.send_call(
                self.choose_host(), key, "entry", {"position": self.entry_count - 1}
            )
            await asyncio.sleep(0.02)

    async def read_random_entry(self, key: SigningKey) -> None:
        if item := self.choose_certified_request():
            await self.read_through_all_routes(self.choose_host(), key, item[0], item[2])
        if self.random.random() < 0.1:
            await self.client.send_call(self.choose_host(), key, "timeline", {"governance": "true"})

    async def read_through_all_routes(
        self, host: Host, key: SigningKey, position: int, request: Json
    ) -> Json:
        """Read one entry by position, range, timeline and request id, and return the last of these
        calls.
        """
        envelope, send_call = request["envelope"], partial(self.client.send_call, host, key)
        await send_call("entry", {"position": position})
        await send_call(
            "range", {"start_position": position, "max_count": self.random.randint(1, 30)}
        )
        timeline = {
            "trade_id": envelope["trade_id"],
            "start_position": max(self.min_read_position, position - 2000),
        }
        timeline |= {"end_position": position + 2000} if position + 4000 < self.entry_count else {}
        await send_call("timeline", timeline)
        return await send_call(
            "lookup", {"client": envelope["client"], "request_id": envelope["request_id"]}
        )

    async def start_linearizable_read(self) -> None:
        read_id, key = next(self._read_ids), self.random.choice(self.keys.readers)
        for host in self.cluster.members + self.cluster.duplicates:
            self.spawn_task(self.client.send_call(host, key, "latest-head", {}, read_id=read_id))

    async def follow_ledger(self, stream_filter: Json) -> None:
        position = 0
        while self.is_running:
            parameters = stream_filter | {"start_position": position}
            position = await self.client.follow_ledger(
                self.choose_host(), self.keys.auditor, parameters, 4
            )
            await asyncio.sleep(0.1)

    async def poll_status(self, host: Host) -> None:
        if host.process and (exit_status := host.process.poll()) is not None:
            self.client.record_event("exit", host=host.name, exit_status=exit_status)
            host.process = None
        call = await self.client.send_call(host, self.keys.auditor, "status", {})
        self.statuses[host] = call | call["body"] if call["status"] == 200 else {}

    async def read_whole_ledger(self, host: Host, entry_count: int) -> None:
        position = 0
        while position < entry_count:
            parameters = {"start_position": position, "max_count": 4096}
            call = await self.client.send_call(
                host, self.keys.auditor, "range", parameters, is_final=True
            )
            served_count = len(call["body"]["entries"]) if call["status"] == 200 else 0
            position += served_count
            await asyncio.sleep(0 if served_count else 0.2)
