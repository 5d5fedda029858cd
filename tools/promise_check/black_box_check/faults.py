"""Process, network, disk and governance faults.

Each ends with every validator running and connected.
"""

import asyncio
import itertools
import json
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from random import Random

from black_box_check import formats
from black_box_check.cluster import (
    API_PORT,
    NEXT_PROTOCOL,
    NEXT_PROTOCOL_BINARY,
    PEER_PORT,
    Host,
    run_command,
)
from black_box_check.formats import Json, SigningKey, decode_hex, encode_string
from black_box_check.system_entries import Action, compute_proposal_id
from black_box_check.workload import QUOTA_MEMBER_INDEX, REMOVABLE_MEMBER_INDEX, Workload

RECOVERY_TIMEOUT_S = 60
# S4 allows an observation window of 80 s after four aborts that one validator caused.
RETURN_TIMEOUT_S = 150
STATUS_INTERVAL_S = 0.25
READ_LEASE_S = 60
BACKLOG_BATCH_COUNT = 100
SLOW_VOTER_FAULT = "slow_voter"


def prove_governance_key(ledger_id: str, member: str, key: SigningKey) -> bytes:
    statement = formats.encode_statement(
        "kiravale/governance-key-possession/v1", ledger_id, encode_string(member)
    )
    return decode_hex(key.public_key) + key.sign_message(statement)


class FaultInjector:
    def __init__(self, workload: Workload, seed: int) -> None:
        self.workload, self.cluster, self.client = workload, workload.cluster, workload.client
        self.random = Random(f"nemesis {seed}")
        self.byzantine_hosts: set[Host] = set()
        self.set_number = 0

    def get_fault_limit(self) -> int:
        return (len(self.cluster.members) - 1) // 3

    def get_status(self, host: Host) -> Json:
        return self.workload.statuses.get(host, {})

    def choose_targets(self, count: int, leader_probability: float = 2 / 3) -> list[Host]:
        """Omit former Byzantine hosts, because a second conviction keeps BFT mode until a key
        rotation.
        """
        hosts = self.random.sample(self.cluster.members, len(self.cluster.members))
        leader = max(map(self.get_status, hosts), key=lambda status: status.get("start", 0)).get(
            "leader"
        )
        if self.random.random() < leader_probability:
            hosts.sort(key=lambda host: self.get_status(host).get("validator", -1) != leader)
        return [host for host in hosts if host.process and host not in self.byzantine_hosts][:count]

    def list_others(self, hosts: Sequence[Host]) -> list[Host]:
        return [host for host in self.cluster.members if host not in hosts]

    def record_fault(self, name: str, hosts: Iterable[Host] = (), has_quorum: bool = True) -> None:
        self.client.record_event(
            "fault", name=name, hosts=[host.name for host in hosts], has_quorum=has_quorum
        )

    async def wait_until(self, check: str, is_done: Callable[[], bool], timeout_s: float) -> None:
        start = time.time()
        while not is_done() and time.time() < start + timeout_s:
            await asyncio.sleep(0.02)
        self.client.record_event(
            "wait", check=check, is_done=is_done(), duration_s=time.time() - start
        )

    async def wait_for_statuses(
        self,
        check: str,
        hosts: Sequence[Host],
        is_expected: Callable[[Json], bool],
        timeout_s: float,
    ) -> None:
        start = time.time()

        def is_done() -> bool:
            return all(
                status.get("start", 0) > start and is_expected(status)
                for status in map(self.get_status, hosts)
            )

        await self.wait_until(check, is_done, timeout_s)

    async def wait_for_voting(self) -> None:
        def is_voting(status: Json) -> bool:
            alive_count = sum(
                peer["is_alive"] and peer["lag_ms"] < 1000 for peer in status["peers"]
            )
            has_current_set = (
                int(status["headers"].get("kiravale-validator-set", 0)) == self.set_number
            )
            has_all_peers = alive_count == len(status["peers"]) == len(self.cluster.members)
            return (
                status["phase"] == "voting"
                and not status["refusal"]
                and has_current_set
                and has_all_peers
            )

        await self.wait_for_statuses(
            "recovery", self.cluster.members, is_voting, RECOVERY_TIMEOUT_S
        )

    async def wait_for_optimistic_mode(self, excluded: Sequence[Host] = ()) -> None:
        hosts = self.list_others(excluded)
        await self.wait_for_statuses(
            "optimistic_return", hosts, lambda it: it["mode"] != "bft", RETURN_TIMEOUT_S
        )

    async def hold_fault(self, min_duration_s: float = 1, max_duration_s: float = 5) -> None:
        """Wait for a random duration, and until a request that is first sent from now on is
        certified.
        """
        start = time.time()
        await asyncio.sleep(self.random.uniform(min_duration_s, max_duration_s))
        while self.workload.last_certified_send_time < start and time.time() < start + 12:
            await asyncio.sleep(0.02)

    def kill_hosts(self, hosts: Sequence[Host]) -> None:
        for host in hosts:
            host.send_signal(signal.SIGKILL)
        for host in hosts:
            host.stop_process()
        stopped_count = sum(host.process is None for host in self.cluster.members)
        self.record_fault("kill", hosts, stopped_count <= self.get_fault_limit())

    def start_hosts(self, hosts: Sequence[Host], name: str = "start") -> None:
        self.record_fault(name, hosts)
        for host in hosts:
            self.cluster.start_process(host)

    async def copy_snapshot(self, host: Host, destination: Path) -> None:
        host.send_signal(signal.SIGSTOP)
        self.record_fault("pause for a snapshot", [host])
        await asyncio.sleep(0.1)
        await asyncio.to_thread(shutil.copytree, host.data_directory, destination, symlinks=True)
        host.send_signal(signal.SIGCONT)

    async def kill_leaders(self) -> None:
        """Kill f validators in sequence, so that later kills can fall in the handover."""
        targets: list[Host] = []
        for _ in range(self.get_fault_limit()):
            targets += self.choose_targets(1)
            self.kill_hosts(targets[-1:])
            await asyncio.sleep(self.random.uniform(0.5, 1.5))
        await self.hold_fault(2)
        self.start_hosts(targets)

    async def pause_processes(self) -> None:
        targets = self.choose_targets(self.get_fault_limit())
        for number, min_duration_s in ((signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
            for host in targets:
                host.send_signal(number)
            self.record_fault(number.name, targets)
            await self.hold_fault(min_duration_s, 2 * min_duration_s)

    async def slow_down_voter(self) -> None:
        """Pause a voter repeatedly, for less than the 2 s of lag that may end optimistic mode."""
        await self.wait_for_optimistic_mode()
        host = self.choose_targets(2, leader_probability=1)[1]
        self.record_fault(SLOW_VOTER_FAULT, [host])
        for number, duration_s in [(signal.SIGSTOP, 1), (signal.SIGCONT, 0.5)] * 8:
            host.send_signal(number)
            await asyncio.sleep(duration_s)
        self.record_fault("SIGCONT", [host])

    async def switch_with_backlog(self) -> None:
        """Pause f validators, and send `BACKLOG_BATCH_COUNT` full batches before the others can
        detect that.
        """
        batches = []
        for key in itertools.islice(
            itertools.cycle(self.workload.keys.probes), BACKLOG_BATCH_COUNT
        ):
            batches.append((key, [self.workload.sign_request(key) for _ in range(256)]))
            await asyncio.sleep(0.01)
        targets = self.choose_targets(self.get_fault_limit(), leader_probability=1)
        for host in targets:
            host.send_signal(signal.SIGSTOP)
        self.record_fault("SIGSTOP with a backlog", targets)
        for key, requests in batches:
            self.workload.spawn_task(
                self.workload.commit_requests(key, requests, resend_timeout_s=2)
            )
        await self.hold_fault(6, 6)
        self.kill_hosts(targets)
        self.start_hosts(targets)

    async def kill_all(self) -> None:
        """Kill all twice, the second time during recovery, and start exactly a quorum first."""
        late_hosts = self.choose_targets(self.get_fault_limit())
        for hosts in (self.cluster.members, self.list_others(late_hosts)):
            await asyncio.sleep(self.random.uniform(0.2, 2.5))
            self.kill_hosts(self.cluster.members)
            await asyncio.sleep(0.5)
            self.start_hosts(hosts, "start after the kill of all")
        await self.hold_fault()
        self.start_hosts(late_hosts)

    async def partition_network(self, shape: str) -> None:
        targets = self.choose_targets(self.get_fault_limit())
        targets += self.list_others(targets)[: shape == "no_quorum"]
        others = self.list_others(targets)
        if shape == "partial":
            others = self.random.sample(others, self.random.randint(1, len(others) - 1))
        directions = [
            list(itertools.product(targets, others)),
            list(itertools.product(others, targets)),
        ]
        dropped = (
            self.random.choice(directions) if shape == "one_way" else directions[0] + directions[1]
        )
        self.cluster.set_routing_rules(dropped)
        self.record_fault(f"partition {shape}", targets, shape != "no_quorum")
        await (
            asyncio.sleep(self.random.uniform(2, 9))
            if shape == "no_quorum"
            else self.hold_fault(3, 9)
        )
        self.record_fault(f"heal {shape}")
        self.cluster.set_routing_rules()
        await self.hold_fault(0, 0)

    async def outlast_read_lease(self) -> None:
        """Cut every validator off from the others for longer than the read lease."""
        self.cluster.set_routing_rules(itertools.permutations(self.cluster.members, 2))
        start = time.time()
        self.record_fault("partition of all", self.cluster.members, has_quorum=False)
        await asyncio.sleep(READ_LEASE_S + 8)
        self.client.record_event("outage", start=start)
        self.record_fault("heal all")
        self.cluster.set_routing_rules()
        await self.hold_fault(6, 6)

    async def erase_disks(self) -> None:
        """Follow the runbook for a lost disk, without a backup."""
        targets = self.choose_targets(self.get_fault_limit())
        self.kill_hosts(targets)
        await self.hold_fault(0, 2)
        await self.start_with_empty_disks(targets)

    async def start_with_empty_disks(self, targets: Sequence[Host]) -> None:
        for host in targets:
            await asyncio.to_thread(shutil.rmtree, host.data_directory)
            await asyncio.to_thread(self.cluster.initialize_directory, host)
            shutil.rmtree(host.data_directory / "vote-log")
            self.client.record_event("state_loss", host=host.name, key=host.pinned_keys[-1])
        self.start_hosts(targets, "start with an empty disk")

    async def roll_back_disks(self, kills_all: bool = False, changes_set: bool = False) -> None:
        """Put an old copy of the data directory back, vote log included, without `kiravale
        restore`.
        """
        targets = self.choose_targets(self.get_fault_limit())
        for host in targets:
            await self.copy_snapshot(host, host.data_directory.with_suffix(".snapshot"))
        if changes_set:
            await self.change_validator_set(Action.ADD_VALIDATOR)
        await self.hold_fault(3, 6)
        stopped_hosts = self.cluster.members if kills_all else targets
        self.kill_hosts(stopped_hosts)
        for host in targets:
            await asyncio.to_thread(shutil.rmtree, host.data_directory)
            host.data_directory.with_suffix(".snapshot").rename(host.data_directory)
        self.start_hosts(
            stopped_hosts, f"start after the rollback of {[host.name for host in targets]}"
        )

    def choose_byzantine_host(self, serves_false_history: bool) -> Host:
        (host,) = self.choose_targets(1)
        self.byzantine_hosts.add(host)
        self.client.record_event(
            "byzantine", key=host.pinned_keys[-1], serves_false_history=serves_false_history
        )
        return host

    async def run_key_twice(self) -> None:
        """Start a copy with the same key and address, and repeatedly redivide the peers between the
        two.
        """
        original = self.choose_byzantine_host(serves_false_history=False)
        duplicate, peers = self.cluster.create_host(original), self.list_others([original])
        duplicate.pinned_keys = original.pinned_keys
        await self.copy_snapshot(original, duplicate.data_directory)
        self.cluster.start_process(duplicate)
        self.cluster.duplicates.append(duplicate)
        start_count = formats.compute_quorum(len(peers) + 1) - 1
        for peer_count in (
            start_count,
            *(self.random.randint(1, len(peers) - 1) for _ in range(3)),
        ):
            side = self.random.sample(peers, peer_count)
            dropped = [(original if peer in side else duplicate, peer) for peer in peers]
            self.cluster.set_routing_rules(dropped, [(peer, duplicate) for peer in side])
            self.record_fault(f"route to the duplicate of {original.name}", side)
            await self.hold_fault(3, 7)
        self.cluster.duplicates.remove(duplicate)
        self.kill_hosts([duplicate])
        self.cluster.set_routing_rules()

    async def submit_false_read(
        self, call: Json, head: Json, content: Json, omitted: Json | None = None
    ) -> None:
        body = {"recent_head": formats.ZERO_DIGEST, "head": head, "content": content}
        signature = call["headers"]["kiravale-receipt-signature"]
        read = {
            "receipt": {"body": body, "signer": call["server_key"], "signature": signature},
            "omitted": omitted,
        }
        evidence: Json = {
            "version": 1,
            "ledger_id": self.client.ledger_id,
            "accused": call["server_key"],
        }
        evidence["offense"] = {"false_response": {"read": read, "recent_head": None}}
        for host in [host for host in self.cluster.members if host.name != call["host"]][
            : self.get_fault_limit() + 1
        ]:
            await self.client.send_call(host, self.workload.keys.auditor, "evidence", {}, evidence)

    async def serve_false_history(self) -> None:
        """Use the binary's fault injection.

        If all readers are affected, the peers must find the evidence.
        """
        host, reader = (
            self.choose_byzantine_host(serves_false_history=True),
            self.workload.keys.readers[-1],
        )
        readers = self.random.choice([None, [reader.public_key]])
        self.cluster.write_fault_settings(host, {"start": 0, "readers": readers, "log_path": None})
        self.record_fault("false history", [host])
        await asyncio.sleep(0.5)
        call = await self.client.send_call(
            host, reader, "entry", {"position": self.workload.certified[0][0]}
        )
        if readers:
            content = {"entry": formats.build_entry_content(call["body"])}
            await self.submit_false_read(call, call["body"]["head"], content)

        def is_convicted(status: Json) -> bool:
            return any(
                conviction["accused"] == host.pinned_keys[-1]
                for conviction in status["convictions"]
            )

        await self.wait_for_statuses(
            "divergence_flagged", self.list_others([host]), is_convicted, 35
        )
        await self.hold_fault()
        self.cluster.write_fault_settings(host)
        self.client.record_event("false_history_end", key=host.pinned_keys[-1])

    async def commit_governance_entry(self, member: Host, entry: bytes) -> int:
        key = member.governance_key
        request = self.workload.sign_request(
            key, payload=b"\1" + entry, kind="governance", trade_id=""
        )
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            return await self.workload.commit_requests(key, [request])

    async def pass_proposal(self, action: Action, name: str, arguments: bytes = b"") -> None:
        members = [host for host in self.cluster.members if host.name != name]
        proposer, *approvers = self.random.sample(
            members, formats.compute_quorum(len(self.cluster.members))
        )
        action_bytes = bytes([action]) + (encode_string(name) if name else b"") + arguments
        position = await self.commit_governance_entry(proposer, b"\0" + action_bytes)
        for member in approvers:
            await asyncio.sleep(0.5)
            if action == Action.REASSIGN_STREAM and member is approvers[-1]:
                await self.workload.submit_conditional_approval(
                    member.governance_key,
                    b"\1\1" + compute_proposal_id(position, action_bytes),
                    action_bytes,
                )
                break
            await self.commit_governance_entry(
                member, b"\1" + compute_proposal_id(position, action_bytes)
            )
        self.record_fault(f"{action.name.lower()} {name}")

    async def change_validator_set(self, action: Action) -> None:
        """In half of the draws, another validator is killed near the seal."""
        arguments, members = b"", self.cluster.members
        if action == Action.REMOVE_VALIDATOR:
            host = self.cluster.hosts[REMOVABLE_MEMBER_INDEX]
            if len(members) == 4:
                await self.change_validator_set(Action.ADD_VALIDATOR)
            self.workload.spawn_task(
                self.workload.read_last_entry_repeatedly(self.workload.keys.removable, 10)
            )
        else:
            host = (
                self.cluster.create_host()
                if action == Action.ADD_VALIDATOR
                else self.choose_targets(1)[0]
            )
            keys = await asyncio.to_thread(self.cluster.generate_validator_key, host)
            arguments = decode_hex(keys["public_key"] + keys["vrf_key"])
        if action == Action.ROTATE_VALIDATOR_KEY:
            self.cluster.install_next_key(host)
        elif action == Action.ADD_VALIDATOR:
            addresses = b"".join(
                encode_string(f"{host.address}:{port}") for port in (PEER_PORT, API_PORT)
            )
            arguments = (
                prove_governance_key(self.client.ledger_id, host.name, host.governance_key)
                + arguments
                + addresses
            )
            await asyncio.to_thread(self.cluster.initialize_directory, host, "--join")
            self.cluster.start_process(host)
            self.workload.spawn_loop(partial(self.workload.poll_status, host), STATUS_INTERVAL_S)
        targets = self.random.sample(self.list_others([host]), self.random.randint(0, 1))
        await self.pass_proposal(action, host.name, arguments)
        await asyncio.sleep(self.random.uniform(0, 0.3))
        if targets:
            self.kill_hosts(targets)
            await self.hold_fault(6, 7)
            self.start_hosts(targets)
        if action == Action.ADD_VALIDATOR:
            members.append(host)
        elif action == Action.REMOVE_VALIDATOR:
            members.remove(host)
        self.set_number += 1
        await self.wait_for_voting()
        if action == Action.REMOVE_VALIDATOR:
            host.stop_process()
        await self.publish_validator_sets()

    async def publish_validator_sets(self) -> None:
        call = await self.client.send_call(
            self.cluster.members[0], self.workload.keys.auditor, "validator-sets", {}
        )
        self.cluster.genesis_path.with_name("validator-sets.json").write_text(
            json.dumps(call["body"])
        )

    async def suspend_validator(self) -> None:
        targets = self.choose_targets(1)
        self.kill_hosts(targets)
        await self.hold_fault(3, 3)
        await self.pass_proposal(Action.SUSPEND_VALIDATOR, targets[0].name)
        await self.wait_for_optimistic_mode(excluded=targets)
        self.start_hosts(targets)
        await self.pass_proposal(Action.REINSTATE_VALIDATOR, targets[0].name)
        await self.hold_fault(4, 4)

    async def stop_validators_in_turn(self) -> None:
        """Restart every validator with SIGTERM, as a rolling upgrade does."""
        for host in self.random.sample(self.cluster.members, len(self.cluster.members))[:4]:
            if self.random.random() < 0.5:
                await self.wait_for_optimistic_mode()
            start, process = time.time(), host.get_process()
            self.record_fault("SIGTERM", [host])
            await asyncio.to_thread(host.stop_process, signal.SIGTERM)
            self.client.record_event(
                "planned_stop", host=host.name, start=start, exit_status=process.returncode
            )
            await self.hold_fault(1, 2)
            self.start_hosts([host])
            await self.wait_for_voting()

    async def register_client_key(self, member: str, key: SigningKey) -> None:
        self.client.record_event("client_key", key=key.public_key, member=member)
        proof = key.sign_message(
            formats.encode_statement(
                "kiravale/key-possession/v1", self.client.ledger_id, encode_string(member)
            )
        )
        entry = (
            bytes([0, Action.REGISTER_CLIENT])
            + encode_string(member)
            + decode_hex(key.public_key)
            + proof
        )
        await self.commit_governance_entry(
            next(it for it in self.cluster.members if it.name == member), entry
        )

    async def register_encryption_key(self, member: str, reserved_count: int = 2) -> None:
        """Register the next key, unless only `reserved_count` remain for `revoke_keys`."""
        keys = self.workload.unregistered_encryption_keys.get(member, [])
        if len(keys) > reserved_count:
            key, entry = (
                next(it for it in self.cluster.members if it.name == member).governance_key,
                bytes([1, 0, Action.REGISTER_ENCRYPTION_KEY, 0]),
            )
            payload = entry + encode_string(member) + decode_hex(keys.pop(0))
            await self.workload.commit_requests(
                key,
                [self.workload.sign_request(key, payload=payload, kind="governance", trade_id="")],
            )

    def draw_quota(self, is_limited: bool) -> bytes:
        """Return the arguments of `SET_QUOTA` for the quota member, which records some 20 kB/s
        without a limit.
        """
        member = f"bank-{QUOTA_MEMBER_INDEX:02}"
        self.client.record_event("quota_member", member=member)
        capacity, bytes_per_s = (
            (self.random.choice([2_000, 50_000]), self.random.choice([500, 5_000, 15_000]))
            if is_limited
            else (10**9, 10**6)
        )
        return b"\1" + encode_string(member) + formats.encode_u64(capacity, bytes_per_s * 86_400)

    def publish_reassigned_stream(self, stream: tuple[int | None, str]) -> None:
        """`application_load.py` then reads that stream."""
        directory = self.cluster.directory / "clients"
        (directory / "reassigned.new").write_text(
            ("" if stream[0] is None else f"@bank-{stream[0]:02}/") + stream[1]
        )
        (directory / "reassigned.new").rename(directory / "reassigned.txt")

    def draw_reassignment(self) -> bytes:
        stream, version = self.random.choice(list(self.workload.stream_versions.items())[-3:])
        self.workload.pinned_streams = [stream]
        self.publish_reassigned_stream(stream)
        choices: list[Json | str] = [
            "anyone",
            "anyone",
            {"members": [0]},
            {"members": [2, 0]},
            "nobody",
        ]
        writers = self.random.choice(choices)
        version_bytes = formats.encode_option(
            self.random.choice([None, None, version]), formats.encode_u64
        )
        return (
            decode_hex(self.workload.get_stream_id(stream))
            + version_bytes
            + formats.encode_writers(writers)
        )

    async def limit_quota(self) -> None:
        for is_limited in (True, False):
            await self.pass_proposal(Action.SET_QUOTA, "", self.draw_quota(is_limited))
            await self.hold_fault(6 * is_limited, 8 * is_limited)

    async def reassign_streams(self) -> None:
        for _ in range(3):
            await self.pass_proposal(Action.REASSIGN_STREAM, "", self.draw_reassignment())
            await self.register_encryption_key(
                self.random.choice(list(self.workload.keys.applications))
            )

    async def reassign_with_stale_version(self) -> None:
        """Give a contested stream to a member without racers, and then approve a reassignment with
        a wrong version.
        """
        self.workload.pinned_streams = [
            it for it, version in self.workload.stream_versions.items() if version
        ][-2:]
        for stream in self.workload.pinned_streams:
            self.publish_reassigned_stream(stream)
            for version in (None, 10**6):
                arguments = formats.encode_option(
                    version, formats.encode_u64
                ) + formats.encode_writers({"members": [REMOVABLE_MEMBER_INDEX]})
                await self.pass_proposal(
                    Action.REASSIGN_STREAM,
                    "",
                    decode_hex(self.workload.get_stream_id(stream)) + arguments,
                )
        await self.hold_fault(2, 2)
        self.workload.pinned_streams = []

    async def stage_binary(self, host: Host) -> None:
        self.cluster.is_staged = True
        options = [
            self.cluster.binary.with_name(NEXT_PROTOCOL_BINARY),
            "--data-directory",
            host.data_directory,
        ]
        await asyncio.to_thread(run_command, [self.cluster.binary, "upgrade", "stage", *options])

    async def upgrade_protocol(self) -> None:
        """Stage and activate the next protocol.

        In half of the draws, a staged validator is down at the seal.
        """
        members = self.random.sample(self.cluster.members, len(self.cluster.members))
        for host in members[:-1]:
            await self.stage_binary(host)
        await self.pass_proposal(Action.ACTIVATE_PROTOCOL, "", formats.encode_u16(NEXT_PROTOCOL))
        await self.hold_fault(2, 3)
        if targets := members[: self.random.randint(0, 1)]:
            self.kill_hosts(targets)
        await self.stage_binary(members[-1])
        self.record_fault("activation")
        await self.hold_fault(4, 5)
        self.start_hosts(targets)
        self.set_number += 1
        await self.wait_for_voting()
        await self.wait_for_activation()
        await self.publish_validator_sets()

    async def wait_for_activation(self) -> None:
        def is_active(host: Host) -> bool:
            return (
                host.process is not None
                and Path(f"/proc/{host.process.pid}/exe").resolve().name == NEXT_PROTOCOL_BINARY
            )

        await self.wait_until(
            "activation_in_same_process",
            lambda: all(map(is_active, self.cluster.members)),
            RECOVERY_TIMEOUT_S,
        )

    async def revoke_keys(self) -> None:
        """Register a client and an auditor, replace the governance key, and revoke both while they
        are in use.
        """
        spare_keys = self.workload.unregistered_encryption_keys
        member = self.random.choice(
            [it for it in self.cluster.members if spare_keys.get(it.name) != []]
        )
        client_key, auditor_key, governance_key = (
            SigningKey(self.random.randbytes(32)) for _ in range(3)
        )
        self.client.record_event("client_key", key=client_key.public_key, member=member.name)
        name, auditor_name = encode_string(member.name), f"auditor {auditor_key.public_key[:8]}"
        statement = formats.encode_statement(
            "kiravale/key-possession/v1", self.client.ledger_id, name
        )
        for key, interval_s in ((client_key, 0.02), (client_key, 0.02), (auditor_key, 0.2)):
            self.workload.spawn_loop(partial(self.workload.use_revocable_key, key), interval_s)
        for action, key in (
            (Action.REGISTER_CLIENT, client_key),
            (Action.REPLACE_GOVERNANCE_KEY, governance_key),
        ):
            proven_key = decode_hex(key.public_key) + key.sign_message(statement)
            proven_key = (
                prove_governance_key(self.client.ledger_id, member.name, key)
                if key is governance_key
                else proven_key
            )
            start = time.time()
            await self.commit_governance_entry(member, bytes([0, action]) + name + proven_key)
        member.governance_key = governance_key
        # The replacement has ended the encryption key.
        await self.register_encryption_key(member.name, reserved_count=0)
        self.client.record_event("no_encryption_key", member=member.name, start=start)
        await self.pass_proposal(
            Action.ADD_AUDITOR, auditor_name, decode_hex(auditor_key.public_key)
        )
        await self.pass_proposal(Action.REMOVE_AUDITOR, auditor_name)
        revocation = bytes([0, Action.REVOKE_CLIENT]) + name + decode_hex(client_key.public_key)
        await self.commit_governance_entry(member, revocation)
        await self.hold_fault(1, 1)


FAULTS: dict[str, Callable[[FaultInjector], Awaitable[None]]] = {
    "kill": FaultInjector.kill_leaders,
    "pause": FaultInjector.pause_processes,
    SLOW_VOTER_FAULT: FaultInjector.slow_down_voter,
    "backlog": FaultInjector.switch_with_backlog,
    "kill_all": FaultInjector.kill_all,
    **{
        f"partition_{shape}": partial(FaultInjector.partition_network, shape=shape)
        for shape in ("minority", "no_quorum", "one_way", "partial")
    },
    "long_outage": FaultInjector.outlast_read_lease,
    "empty_disk": FaultInjector.erase_disks,
    "rollback": FaultInjector.roll_back_disks,
    "rollback_across_set_change": partial(FaultInjector.roll_back_disks, changes_set=True),
    "rollback_kill_all": partial(FaultInjector.roll_back_disks, kills_all=True),
    "duplicate_key": FaultInjector.run_key_twice,
    "false_history": FaultInjector.serve_false_history,
    "rotate_key": partial(FaultInjector.change_validator_set, action=Action.ROTATE_VALIDATOR_KEY),
    "add_validator": partial(FaultInjector.change_validator_set, action=Action.ADD_VALIDATOR),
    "remove_validator": partial(FaultInjector.change_validator_set, action=Action.REMOVE_VALIDATOR),
    "planned_stops": FaultInjector.stop_validators_in_turn,
    "upgrade": FaultInjector.upgrade_protocol,
    "quota": FaultInjector.limit_quota,
    "reassign_streams": FaultInjector.reassign_streams,
    "stale_reassignment": FaultInjector.reassign_with_stale_version,
    "suspend": FaultInjector.suspend_validator,
    "revoke_keys": FaultInjector.revoke_keys,
}
