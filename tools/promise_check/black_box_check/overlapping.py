"""Rounds of overlapping faults. Each has an unrestricted phase, and a stable phase with at most f
faulty validators.

At most f validators have lost or old state at any time. Any number may be stopped, paused or
disconnected.
"""

import asyncio
import contextlib
import json
import os
import resource
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from black_box_check import formats
from black_box_check.cluster import (
    API_PORT,
    NEXT_PROTOCOL,
    NEXT_PROTOCOL_BINARY,
    PEER_PORT,
    ROUTER_ADDRESS,
    VOLUME_SIZE,
    Host,
    run_command,
)
from black_box_check.faults import STATUS_INTERVAL_S, FaultInjector, prove_governance_key
from black_box_check.formats import Json, SigningKey, decode_hex, encode_string
from black_box_check.slow_machines import SLOW_LINK_MBIT_S, slow_down_processes
from black_box_check.system_entries import Action, compute_proposal_id, decode_set_change
from black_box_check.workload import REMOVABLE_MEMBER_INDEX

STABLE_TIMEOUT_S = 30
# A longer run can cause so many aborts that the observation window exceeds RETURN_TIMEOUT_S.
MAX_DURATION_WITH_RETURN_S = 30
GROUPS = {
    "process": [
        "kill",
        "kill",
        "terminate",
        "pause",
        "pause",
        "kill_many",
        "crash_loop",
        "repeated_pauses",
    ],
    "network": [
        "disconnect",
        "disconnect",
        "disconnect",
        "partition",
        "disconnect_clients",
        "link_down",
        "block_udp",
    ],
    "disk": [
        "empty_disk",
        "old_disk",
        "old_ledger",
        "restore_backup",
        "lose_vote_log",
        "lose_indexes",
        "edit_file",
    ],
    "governance": [
        "replace_client_key",
        "rotate_key",
        "add_or_remove_validator",
        "suspend_or_reinstate",
        "change_address",
    ],
    "features": ["change_quota", "reassign_stream", "replace_encryption_key"],
    "slow": ["slow_processor", "slow_link"] * 2,
    "byzantine": ["byzantine"] * 5,
}
GOVERNANCE_NAMES = {
    *GROUPS["governance"],
    *GROUPS["features"],
    "upgrade_protocol",
    "rotate_many_keys",
    "upgrade_with_rotations",
    "rotate_with_late_keys",
}
BEHAVIORS = [
    "withhold",
    "stall_when_leader",
    "split_vote",
    "propose_empty",
    "falsify_handover",
    "censor",
    "delay_below_timeout",
    "request_switches",
    "false_accusation",
    "vote_for_everything",
    "equivocate_lane",
    "invalid_batches",
    "false_heights",
    "replay",
]


@dataclass(eq=False)
class Fault:
    name: str
    hosts: list[Host] = field(default_factory=list)  # The validators that count as faulty.
    end: asyncio.Event = field(default_factory=asyncio.Event)
    deadline: float = 0
    rules: list[tuple[str, str]] = field(default_factory=list)


def format_addresses(hosts: list[Host]) -> str:
    return "{ " + ", ".join(host.address for host in hosts) + " }"


class OverlappingFaults:
    def __init__(
        self,
        injector: FaultInjector,
        kinds: list[str],
        time_factor: float,
        start_requests: Callable[[], None] | None = None,
    ) -> None:
        self.time_factor, self.start_requests = time_factor, start_requests
        self.injector, self.random, self.cluster = injector, injector.random, injector.cluster
        self.client, self.workload = injector.client, injector.workload
        self.names = [name for kind in kinds for name in GROUPS.get(kind, [kind])]
        self.faults: dict[Fault, asyncio.Task[None]] = {}
        self.locked_hosts: set[Host] = set()  # A process or disk fault is using them.
        self.state_loss_times: dict[Host, float] = {}  # Until the validator votes again.
        self.governance_task: asyncio.Task[None] | None = None
        self.added_host: Host | None = None
        self.rotating_host: Host | None = None
        self.suspended_host: Host | None = None
        self.edited_hosts: set[Host] = set()
        self.moved_hosts: set[Host] = set()
        self.snapshot_keys: dict[Host, int] = {}
        # The same f validators are Byzantine in the whole run, and only they may also lose state.
        self.byzantine_hosts = (
            self.random.sample(self.cluster.members, self.get_fault_limit())
            if "byzantine" in self.names
            else []
        )
        self.misbehaving_hosts: set[Host] = set()
        self.is_quota_limited = self.is_upgraded = False

    def log_event(self, text: str) -> None:
        print(f"{time.strftime('%H:%M:%S')}.{int(time.time() % 1 * 1000):03} {text}", flush=True)

    def record_fault(self, fault: Fault, detail: str = "") -> None:
        self.client.record_event("scenario", name=fault.name)
        fault.name = f"{fault.name} {[host.name for host in fault.hosts]} {detail}".strip()
        self.log_event(f"begin {fault.name}")

    async def run_rounds(self, duration_s: float) -> None:
        end = time.time() + duration_s
        while time.time() < end:
            phase_end, next_start = time.time() + self.random.uniform(1, 9) * self.time_factor, 0.0
            while (now := time.time()) < phase_end:
                if now >= next_start:
                    if self.start_requests and self.random.random() < 0.6:
                        self.start_requests()
                        await asyncio.sleep(self.random.uniform(0, 0.15))
                    self.start_fault(self.random.choice(self.names))
                    next_start = (
                        now + self.random.choice([0, 0.1, 0.5, 0.6, 1, 2]) * self.time_factor
                    )
                for fault in [fault for fault in self.faults if fault.deadline < now]:
                    fault.end.set()
                await asyncio.sleep(0.02)
            if not await self.hold_stable_phase():
                break
            if self.random.random() < 0.3:
                await self.end_faults(list(self.faults))
                await self.hold_stable_phase()
                await self.check_lanes()
                deadline = time.time() + self.random.choice([0, 12])
                while (
                    time.time() < deadline
                    and self.injector.get_status(self.cluster.members[0]).get("mode") == "bft"
                ):
                    await asyncio.sleep(0.05)
        await self.end_faults(list(self.faults))
        await self.hold_stable_phase()
        await self.injector.wait_until(
            "governance_done", lambda: not self.is_governance_running(), 40
        )
        if self.is_quota_limited:
            await self.change_quota()
        await self.injector.wait_for_voting()
        if self.is_upgraded:
            await self.injector.wait_for_activation()
        await self.check_lanes()
        if duration_s <= MAX_DURATION_WITH_RETURN_S and not self.byzantine_hosts:
            await self.injector.wait_for_optimistic_mode()
        self.log_statuses()

    async def submit_record(self, host: Host) -> bool:
        key = self.random.choice(self.workload.keys.probes)
        outcomes = await self.workload.submit_once(
            host, key, [self.workload.sign_request(key, "optional")]
        )
        if certificate := outcomes and outcomes[0].get("committed"):
            self.workload.entry_count = max(
                self.workload.entry_count, certificate["entry"]["position"] + 1
            )
        return bool(certificate)

    async def check_lanes(self) -> None:
        """Without faults, every validator must commit a request through its own lane.

        Failover would hide that.
        """

        async def check_lane(host: Host) -> None:
            start = time.time()
            while (
                not await self.submit_record(host)
                and host in self.cluster.members
                and time.time() < start + 30
            ):
                await asyncio.sleep(0.1)
            duration_s = time.time() - start
            self.client.record_event(
                "wait", check="own_lane_commits", is_done=duration_s < 8, duration_s=duration_s
            )
            if duration_s >= 8:
                self.log_event(f"STALL of the lane of {host.name} for {duration_s:.1f} s")
                self.log_statuses()

        await asyncio.gather(*map(check_lane, self.injector.list_others(self.byzantine_hosts)))

    def log_statuses(self) -> None:
        for host in self.cluster.members:
            status = self.injector.get_status(host)
            names = [
                "phase",
                "mode",
                "epoch",
                "view",
                "leader",
                "height",
                "refusal",
                "catch_up",
                "blockers",
            ]
            self.log_event(f"status {host.name} { {name: status.get(name) for name in names} }")

    async def limit_faults(self) -> set[Host]:
        """Keep a random subset of the faults that affects at most f validators, and return those
        validators.
        """
        faulty, ended = set(self.list_state_losses()), []
        for fault in self.random.sample(list(self.faults), len(self.faults)):
            if len(faulty | set(fault.hosts)) <= self.get_fault_limit():
                faulty |= set(fault.hosts)
            else:
                ended.append(fault)
        await self.end_faults(ended)
        return faulty

    async def hold_stable_phase(self) -> bool:
        """Return whether commits resumed."""
        await self.limit_faults()
        start, names = time.time(), [fault.name for fault in self.faults]
        self.log_event(
            f"stable with {names}, state lost {[host.name for host in self.state_loss_times]}"
        )
        await asyncio.sleep(self.random.uniform(0.5, 4) * self.time_factor)
        check_time = time.time() - 0.4
        while (
            self.workload.last_certified_send_time < check_time
            and time.time() < start + STABLE_TIMEOUT_S
        ):
            await asyncio.sleep(0.02)
        self.client.record_event("stable_interval", start=start, faults=names)
        if not (has_resumed := self.workload.last_certified_send_time >= check_time):
            self.log_event(f"STALL for {STABLE_TIMEOUT_S} s")
            self.log_statuses()
        return has_resumed

    def get_fault_limit(self) -> int:
        return self.injector.get_fault_limit()

    def list_state_losses(self) -> list[Host]:
        for host, start in list(self.state_loss_times.items()):
            status = self.injector.get_status(host)
            if (
                status.get("start", 0) > start and status["phase"] == "voting"
            ) or host not in self.cluster.members:
                del self.state_loss_times[host]
        return list(self.state_loss_times)

    def is_governance_running(self) -> bool:
        return bool(self.governance_task and not self.governance_task.done())

    def start_fault(self, name: str) -> None:
        async def run_fault() -> None:
            try:
                await getattr(self, f"inject_{name}")(fault)
            finally:
                del self.faults[fault]
                if fault.name != name:
                    self.log_event(f"end {fault.name}")

        if name in GOVERNANCE_NAMES:
            if not self.is_governance_running():
                self.client.record_event("scenario", name=name)
                self.governance_task = self.workload.spawn_task(getattr(self, name)())
            return
        fault = Fault(
            name,
            deadline=time.time()
            + self.random.choice([0.05, 0.3, 0.7, 1.5, 3, 6, 12]) * self.time_factor,
        )
        self.faults[fault] = self.workload.spawn_task(run_fault())

    async def end_faults(self, faults: list[Fault]) -> None:
        for fault in faults:
            fault.end.set()
        await asyncio.gather(
            *[self.faults[fault] for fault in faults if fault in self.faults],
            return_exceptions=True,
        )

    def lock_hosts(self, fault: Fault, count: int = 0) -> bool:
        count = count or self.random.randint(1, max(1, self.get_fault_limit() // 2))
        fault.hosts = [
            host for host in self.injector.choose_targets(256, 0.5) if host not in self.locked_hosts
        ][:count]
        self.locked_hosts |= set(fault.hosts)
        return bool(fault.hosts)

    async def restart_hosts(
        self,
        fault: Fault,
        number: signal.Signals,
        change_disk: Callable[[Host], None] | None = None,
    ) -> None:
        self.record_fault(fault)

        async def stop_host(host: Host) -> None:
            process, start = host.process, time.time()
            if process and process.poll() is not None:
                self.client.record_event("exit", host=host.name, exit_status=process.returncode)
            await asyncio.to_thread(host.stop_process, number)
            if process and number == signal.SIGTERM:
                is_clean = process.returncode in (0, -signal.SIGTERM)
                self.client.record_event(
                    "wait", check="clean_stop", is_done=is_clean, duration_s=time.time() - start
                )

        try:
            await asyncio.gather(*map(stop_host, fault.hosts))
            for host in fault.hosts:
                if change_disk:
                    await asyncio.to_thread(change_disk, host)
                    if self.cluster.file_system == "ext4":  # A power loss would undo the fault.
                        await asyncio.to_thread(run_command, ["sync", "-f", host.data_directory])
                elif "old_ledger" in self.names and (
                    host not in self.snapshot_keys
                    or self.random.random() < (0.2 if self.has_snapshot(host) else 0.5)
                ):
                    await asyncio.to_thread(self.copy_snapshot, host)
            await fault.end.wait()
        finally:
            for host in fault.hosts:
                self.cluster.start_process(host)
                if host in self.state_loss_times:
                    self.state_loss_times[host] = time.time()
            self.locked_hosts -= set(fault.hosts)

    def copy_snapshot(self, host: Host) -> None:
        snapshot = host.data_directory.with_suffix(".snapshot")
        shutil.rmtree(snapshot, ignore_errors=True)
        shutil.copytree(host.data_directory, snapshot, symlinks=True)
        self.snapshot_keys[host] = len(host.pinned_keys)

    def has_snapshot(self, host: Host) -> bool:
        return self.snapshot_keys.get(host) == len(host.pinned_keys)

    async def inject_kill(self, fault: Fault) -> None:
        if self.lock_hosts(fault):
            await self.restart_hosts(fault, signal.SIGKILL)

    async def inject_terminate(self, fault: Fault) -> None:
        if self.lock_hosts(fault):
            await self.restart_hosts(fault, signal.SIGTERM)

    async def inject_kill_many(self, fault: Fault) -> None:
        if self.lock_hosts(fault, self.random.randint(2, len(self.cluster.members) + 2)):
            await self.restart_hosts(fault, signal.SIGKILL)

    async def inject_power_loss(self, fault: Fault) -> None:
        if self.lock_hosts(fault, self.random.randint(1, len(self.cluster.members) + 2)):
            self.cluster.cut_power(fault.hosts)
            await self.restart_hosts(fault, signal.SIGKILL)

    async def inject_crash_loop(self, fault: Fault) -> None:
        if self.lock_hosts(fault, 1):
            self.record_fault(fault)
            while not fault.end.is_set():
                await asyncio.to_thread(fault.hosts[0].stop_process)
                self.cluster.start_process(fault.hosts[0])
                await asyncio.sleep(
                    self.random.choice([0.01, 0.03, 0.1, 0.3, 0.6]) * self.random.uniform(0.5, 1.5)
                )
            self.locked_hosts -= set(fault.hosts)

    async def inject_pause(self, fault: Fault) -> None:
        if self.lock_hosts(fault):
            self.record_fault(fault)
            start = time.time()
            for host in fault.hosts:
                host.send_signal(signal.SIGSTOP)
            await fault.end.wait()
            for host in fault.hosts:
                host.send_signal(signal.SIGCONT)
                self.client.record_event("unreachable", host=host.name, start=start)
            self.locked_hosts -= set(fault.hosts)

    async def inject_repeated_pauses(self, fault: Fault) -> None:
        if self.lock_hosts(fault):
            pause_s, run_s = (
                self.random.choice([0.15, 0.4, 0.7, 1.5]),
                self.random.choice([0.003, 0.02, 0.2]),
            )
            self.record_fault(fault, f"{pause_s} s paused, {run_s} s running")
            start = time.time()
            while not fault.end.is_set():
                for number, duration_s in ((signal.SIGSTOP, pause_s), (signal.SIGCONT, run_s)):
                    for host in fault.hosts:
                        host.send_signal(number)
                    await asyncio.sleep(duration_s)
            for host in fault.hosts:
                self.client.record_event("unreachable", host=host.name, start=start)
            self.locked_hosts -= set(fault.hosts)

    async def inject_slow_processor(self, fault: Fault) -> None:
        if self.lock_hosts(fault, self.random.randint(1, self.get_fault_limit())):
            self.record_fault(fault)
            await slow_down_processes(fault.hosts, fault.end)
            self.locked_hosts -= set(fault.hosts)

    async def inject_slow_link(self, fault: Fault) -> None:
        """Do not combine it with `byzantine`, which replaces the same settings."""
        if self.lock_hosts(fault, self.random.randint(1, self.get_fault_limit())):
            self.record_fault(fault)
            start = time.time()
            for bandwidth_mbit_s in (SLOW_LINK_MBIT_S, None):
                for host in fault.hosts:
                    self.cluster.write_fault_settings(host, bandwidth_mbit_s=bandwidth_mbit_s)
                await fault.end.wait()
            for host in fault.hosts:
                self.client.record_event("unreachable", host=host.name, start=start)
            self.locked_hosts -= set(fault.hosts)

    async def exhaust_resource(
        self, fault: Fault, set_exhaustion: Callable[[Host, bool], None]
    ) -> None:
        if self.lock_hosts(fault, self.random.randint(1, len(self.cluster.members))):
            self.record_fault(fault)
            start = time.time()
            self.cluster.exhausted_hosts |= set(fault.hosts)
            processes = [host.get_process() for host in fault.hosts]
            for host in fault.hosts:
                set_exhaustion(host, True)
            await fault.end.wait()
            for host in fault.hosts:
                set_exhaustion(host, False)
            await asyncio.sleep(0.3)
            for host, process in zip(fault.hosts, processes, strict=False):
                self.client.record_event("unreachable", host=host.name, start=start)
                if process.poll() is not None:  # OP8: a failed first recovery exits.
                    self.log_event(f"{host.name} has exited with {process.returncode}")
                    self.client.record_event("permitted_exit", host=host.name, start=start)
                    self.cluster.start_process(host)
            self.locked_hosts -= set(fault.hosts)

    async def inject_disk_full(self, fault: Fault) -> None:
        def set_exhaustion(host: Host, is_full: bool) -> None:
            while True:
                used_bytes = shutil.disk_usage(host.data_directory).used
                size = (
                    f"size={used_bytes + self.random.choice([0, 4096, 65536])}"
                    if is_full
                    else VOLUME_SIZE
                )
                with contextlib.suppress(RuntimeError):  # The used size has grown.
                    run_command(["mount", "-o", f"remount,{size}", host.data_directory.parent])
                    return

        await self.exhaust_resource(fault, set_exhaustion)

    async def inject_file_limit(self, fault: Fault) -> None:
        def set_exhaustion(host: Host, is_exhausted: bool) -> None:
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                limit, open_count = (
                    resource.getrlimit(resource.RLIMIT_NOFILE)[1],
                    len(os.listdir(f"/proc/{host.get_process().pid}/fd")),
                )
                resource.prlimit(
                    host.get_process().pid,
                    resource.RLIMIT_NOFILE,
                    (
                        self.random.choice([16, open_count, open_count + 2])
                        if is_exhausted
                        else limit,
                        limit,
                    ),
                )

        await self.exhaust_resource(fault, set_exhaustion)

    async def hold_rules(self, fault: Fault, rules: list[tuple[str, str]]) -> None:
        for fault.rules in (rules, []):
            self.cluster.set_filter_rules([rule for active in self.faults for rule in active.rules])
            await fault.end.wait()

    async def inject_partition(self, fault: Fault) -> None:
        await self.inject_disconnect(fault, self.random.randint(2, len(self.cluster.members) // 2))

    async def inject_disconnect(self, fault: Fault, count: int = 0) -> None:
        fault.hosts = self.injector.choose_targets(
            count or self.random.randint(1, self.get_fault_limit()), 0.5
        )
        if not fault.hosts:
            return
        others = self.injector.list_others(fault.hosts)
        if self.random.random() < 0.4:
            others = self.random.sample(others, self.random.randint(1, len(others)))
        direction = self.random.choice(["both", "both", "outgoing", "incoming"])
        action = self.random.choice(
            [
                "drop",
                "drop",
                "drop",
                "ip protocol tcp drop",
                "ip protocol tcp drop",
                "ip protocol udp drop",
                "ip protocol tcp reject with tcp reset",
                f"tcp dport {PEER_PORT} drop",
                f"tcp dport {API_PORT} drop",
                "numgen random mod 100 < 30 drop",
                "ip length > 600 drop",
            ]
        )
        pairs = {"outgoing": [(fault.hosts, others)], "incoming": [(others, fault.hosts)]}
        pairs["both"] = pairs["outgoing"] + pairs["incoming"]
        self.record_fault(fault, f"{direction} {[host.name[5:] for host in others]} `{action}`")
        matches = [
            f"ip saddr {format_addresses(a)} ip daddr {format_addresses(b)}"
            for a, b in pairs[direction]
        ]
        await self.hold_rules(fault, [("forward", f"{match} {action}") for match in matches])

    async def inject_disconnect_clients(self, fault: Fault) -> None:
        fault.hosts, start = self.random.sample(self.cluster.members, 1), time.time()
        self.record_fault(fault)
        await self.hold_rules(fault, [("input", f"ip saddr {fault.hosts[0].address} drop")])
        self.client.record_event("unreachable", host=fault.hosts[0].name, start=start)

    async def inject_link_down(self, fault: Fault) -> None:
        """The validator's own sends fail with ENETUNREACH."""
        if self.lock_hosts(fault, 1):
            (host,), start = fault.hosts, time.time()
            self.record_fault(fault)
            run_command(host.build_command("ip", "link", "set", "eth0", "down"))
            await fault.end.wait()
            route = f"route add default via {ROUTER_ADDRESS} dev eth0 onlink src {host.address}"
            run_command(host.build_command("ip", "-batch", "-"), ["link set eth0 up", route])
            self.client.record_event("unreachable", host=host.name, start=start)
            self.locked_hosts.remove(host)

    async def inject_block_udp(self, fault: Fault) -> None:
        """Filter UDP in the firewalls of any number of hosts. None counts as faulty (CO11)."""
        hosts = self.injector.choose_targets(self.random.randint(1, len(self.cluster.members)))
        hook, table = self.random.choice(["input", "output"]), f"udp{id(fault)}"
        action = self.random.choice(
            ["drop", "reject", "ip length > 600 drop", "numgen random mod 100 < 30 drop"]
        )
        self.record_fault(fault, f"{[host.name[5:] for host in hosts]} {hook} `{action}`")
        commands = [
            f"add table ip {table}",
            f"add chain ip {table} c {{ type filter hook {hook} priority 0; }}",
        ]
        for lines in (
            [*commands, f"add rule ip {table} c ip protocol udp {action}"],
            [f"delete table ip {table}"],
        ):
            await asyncio.gather(
                *(
                    asyncio.to_thread(run_command, it.build_command("nft", "-f", "-"), lines)
                    for it in hosts
                )
            )
            await fault.end.wait()

    async def inject_byzantine(self, fault: Fault) -> None:
        """It needs a binary with the feature `fault-injection`."""
        hosts = [
            it
            for it in self.byzantine_hosts
            if it not in self.misbehaving_hosts | self.locked_hosts and it in self.cluster.members
        ]
        if not hosts:
            return
        fault.hosts, start = [host := self.random.choice(hosts)], time.time()
        fault.deadline += 3 * self.time_factor
        name = self.random.choice(
            [*BEHAVIORS, "false_replies", "false_replies", "corrupt_catch_up"]
        )
        indexes = self.random.sample(range(4), self.random.randint(1, 2))
        options: dict[str, Json] = {
            "withhold": {"served_validators": indexes},
            "censor": {"censored_validators": indexes},
            "false_accusation": {"accused": indexes},
        }
        options |= {
            "delay_below_timeout": {"timeout_fraction": 0.9},
            "request_switches": {"rate": 10},
        }
        settings: dict[str, Json] = {
            "false_replies": {"sends_false_replies": True},
            "corrupt_catch_up": {"corrupt_catch_up_percent": 50},
        }
        self.misbehaving_hosts.add(host)
        self.workload.lying_hosts |= {host} if name == "false_replies" else set()
        self.record_fault(fault, name)
        self.client.record_event("scenario", name=f"byzantine {name}")
        self.client.record_event("byzantine_host", host=host.name, behavior=name)
        await self.write_fault_settings(
            host, settings.get(name, {"behavior": {"behavior": name} | options.get(name, {})})
        )
        await fault.end.wait()
        await self.write_fault_settings(host, {})
        self.misbehaving_hosts.remove(host)
        self.client.record_event("unreachable", host=host.name, start=start)
        if name == "false_replies":
            self.workload.spawn_task(self.end_false_replies(host, start))

    async def end_false_replies(self, host: Host, start: float) -> None:
        """A paused process reads its settings only after it continues, and then answers a call that
        began later.
        """
        end = time.time()
        while self.injector.get_status(host).get("start", 0) < end + 0.3 and time.time() < end + 60:
            await asyncio.sleep(0.05)
        self.client.record_event("false_replies", host=host.name, start=start)
        if host not in self.misbehaving_hosts:
            self.workload.lying_hosts.discard(host)

    async def write_fault_settings(self, host: Host, settings: Json) -> None:
        while True:
            with contextlib.suppress(FileNotFoundError):  # A disk fault is replacing the directory.
                return self.cluster.write_fault_settings(host, **settings)
            await asyncio.sleep(0.05)

    async def change_quota(self) -> None:
        self.is_quota_limited = not self.is_quota_limited
        await self.pass_proposal(
            Action.SET_QUOTA, "", self.injector.draw_quota(self.is_quota_limited)
        )

    async def reassign_stream(self) -> None:
        # With `--idle`, no stream may exist yet.
        if self.injector.workload.stream_versions:
            await self.pass_proposal(Action.REASSIGN_STREAM, "", self.injector.draw_reassignment())

    async def replace_encryption_key(self) -> None:
        await self.injector.register_encryption_key(
            self.random.choice(list(self.workload.keys.applications))
        )

    async def upgrade_protocol(self) -> None:
        """Stage every host, and activate the next protocol.

        Do not combine it with faults that replace a whole disk.
        """
        if not self.is_upgraded:
            self.is_upgraded = True
            for host in self.cluster.hosts:
                await self.injector.stage_binary(host)
            await self.pass_proposal(
                Action.ACTIVATE_PROTOCOL, "", formats.encode_u16(NEXT_PROTOCOL)
            )
            await self.wait_for_set_change()

    async def upgrade_with_rotations(self) -> None:
        """Approve the activation together with rotations, so that one seal often has both."""
        if self.is_upgraded:
            return
        self.is_upgraded = True
        for host in self.cluster.hosts:
            await self.injector.stage_binary(host)
        await asyncio.sleep(3)
        await asyncio.gather(
            self.pass_proposal(Action.ACTIVATE_PROTOCOL, "", formats.encode_u16(NEXT_PROTOCOL)),
            self.rotate_many_keys(),
        )
        await self.injector.wait_for_activation()
        await asyncio.sleep(2)
        while (
            call := await self.client.send_call(
                self.workload.choose_host(), self.workload.keys.auditor, "validator-sets", {}
            )
        )["status"] != 200:
            await asyncio.sleep(0.1)
        while self.injector.set_number < len(call["body"]["changes"]):
            await self.wait_for_set_change()

    async def lose_state(
        self,
        fault: Fault,
        change_disk: Callable[[Host], None],
        event: str = "",
        needs_snapshot: bool = False,
    ) -> None:
        if not self.lock_hosts(fault, 1):
            return
        (host,) = fault.hosts
        is_rotating = (
            host.data_directory / "next-validator.key"
        ).exists() or host is self.added_host
        is_over_limit = (
            len({host, *self.list_state_losses(), *self.byzantine_hosts}) > self.get_fault_limit()
        )
        has_snapshot = self.has_snapshot(host) or (
            fault.name != "old_disk" and host in self.snapshot_keys
        )  # A ledger may precede a rotation.
        if is_over_limit or is_rotating or (needs_snapshot and not has_snapshot):
            self.locked_hosts.remove(host)
            return
        self.state_loss_times[host] = float("inf")
        if event:
            self.client.record_event(event, host=host.name, key=host.pinned_keys[-1])
        await self.restart_hosts(fault, signal.SIGKILL, change_disk)

    def replace_from_snapshot(self, name: str, host: Host) -> None:
        shutil.rmtree(host.data_directory / name)
        shutil.copytree(
            host.data_directory.with_suffix(".snapshot") / name,
            host.data_directory / name,
            symlinks=True,
        )

    async def inject_empty_disk(self, fault: Fault) -> None:
        def erase_disk(host: Host) -> None:
            shutil.rmtree(host.data_directory)
            self.cluster.initialize_directory(host, "--join")
            shutil.rmtree(host.data_directory / "vote-log")

        if not self.is_governance_running() or self.rotating_host is None:
            await self.lose_state(fault, erase_disk, "state_loss")

    async def inject_old_disk(self, fault: Fault) -> None:
        await self.lose_state(
            fault, partial(self.replace_from_snapshot, ""), "vote_log_rollback", needs_snapshot=True
        )

    async def inject_old_ledger(self, fault: Fault) -> None:
        await self.lose_state(
            fault, partial(self.replace_from_snapshot, "ledger"), needs_snapshot=True
        )

    async def inject_lose_vote_log(self, fault: Fault) -> None:
        await self.lose_state(
            fault, lambda host: shutil.rmtree(host.data_directory / "vote-log", True), "state_loss"
        )

    async def inject_restore_backup(self, fault: Fault) -> None:
        def restore_backup(host: Host) -> None:
            options = [
                "--backup",
                host.data_directory.with_suffix(".snapshot"),
                "--data-directory",
                host.data_directory,
            ]
            try:
                binary = (
                    self.cluster.binary.with_name(NEXT_PROTOCOL_BINARY)
                    if self.is_upgraded
                    else self.cluster.binary
                )
                run_command([binary, "restore", "--accept-prefix", *options])
            except RuntimeError:
                if host not in self.edited_hosts:  # `restore` must refuse an edited snapshot.
                    raise
                shutil.rmtree(host.data_directory / "vote-log", ignore_errors=True)
            for path in host.data_directory.glob("replaced-*"):
                shutil.rmtree(path)

        await self.lose_state(fault, restore_backup, "state_loss", needs_snapshot=True)

    async def inject_lose_indexes(self, fault: Fault) -> None:
        name = self.random.choice(["ledger/index", "trade-index"])
        if self.lock_hosts(fault, 1):
            await self.restart_hosts(
                fault, signal.SIGKILL, lambda it: shutil.rmtree(it.data_directory / name, True)
            )

    async def inject_edit_file(self, fault: Fault) -> None:
        """Change one byte of, truncate or delete a ledger file.

        Only the first f validators are ever edited.
        """
        host = self.random.choice(self.cluster.members[: self.get_fault_limit()])
        if (
            host in self.locked_hosts
            or len({host, *self.list_state_losses(), *self.byzantine_hosts})
            > self.get_fault_limit()
        ):
            return
        patterns = [
            "ledger/segments/*",
            "ledger/segments/*",
            "ledger/index/*",
            "ledger/certificates",
            "trade-index/*",
        ]
        paths = list(host.data_directory.glob(self.random.choice(patterns)))
        try:
            path: Path = self.random.choice(paths)
            offset, method = (
                self.random.randrange(path.stat().st_size),
                self.random.choice(["write", "write", "truncate", "delete"]),
            )
            with path.open("r+b") as file:
                if method == "write":
                    os.pwrite(
                        file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset
                    )
                elif method == "truncate":
                    file.truncate(offset)
                else:
                    path.unlink()
        except (IndexError, ValueError, FileNotFoundError):
            return
        fault.hosts = [host]
        self.edited_hosts.add(host)
        self.state_loss_times[host] = time.time() + 3
        self.record_fault(fault, f"{method} {path.relative_to(host.data_directory)} at {offset}")

    async def commit_entry(self, member: Host, entry: bytes) -> int:
        key = member.governance_key
        request = self.workload.sign_request(
            key, payload=b"\1" + entry, kind="governance", trade_id=""
        )
        return await self.workload.commit_requests(key, [request])

    async def pass_proposal(self, action: Action, name: str, arguments: bytes = b"") -> None:
        members = [host for host in self.cluster.members if host.name != name]
        proposer, *approvers = self.random.sample(
            members, formats.compute_quorum(len(self.cluster.members))
        )
        action_bytes = bytes([action]) + (encode_string(name) if name else b"") + arguments
        position = await self.commit_entry(proposer, b"\0" + action_bytes)
        for member in approvers:
            if action == Action.REASSIGN_STREAM and member is approvers[-1]:
                await self.workload.submit_conditional_approval(
                    member.governance_key,
                    b"\1\1" + compute_proposal_id(position, action_bytes),
                    action_bytes,
                )
                break
            await self.commit_entry(member, b"\1" + compute_proposal_id(position, action_bytes))
        self.log_event(f"approved {action.name} {name}")

    async def wait_for_set_change(self) -> None:
        while True:
            call = await self.client.send_call(
                self.workload.choose_host(), self.workload.keys.auditor, "validator-sets", {}
            )
            if call["status"] == 200 and len(call["body"]["changes"]) > self.injector.set_number:
                break
            await asyncio.sleep(0.1)
        self.injector.set_number += 1
        self.cluster.genesis_path.with_name("validator-sets.json").write_text(
            json.dumps(call["body"])
        )
        self.log_event(f"validator set {self.injector.set_number}")

    async def replace_client_key(self) -> None:
        """Register a key, submit with it, revoke it, and resend its requests under another key of
        the member.
        """
        workload, key = self.workload, SigningKey(self.random.randbytes(32))
        second_key = self.random.choice(workload.keys.probes)
        member = next(
            it
            for it in self.cluster.members
            if it.name == formats.CLIENT_MEMBERS[second_key.public_key]
        )
        self.client.record_event("client_key", key=key.public_key, member=member.name)
        name = encode_string(member.name)
        proof = key.sign_message(
            formats.encode_statement("kiravale/key-possession/v1", self.client.ledger_id, name)
        )
        await self.commit_entry(
            member, bytes([0, Action.REGISTER_CLIENT]) + name + decode_hex(key.public_key) + proof
        )

        async def submit_under_both_keys(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            request = workload.sign_request(key, "optional", payload=b"replaced key")
            workload.spawn_task(workload.use_revocable_key(key))
            workload.spawn_task(workload.submit_once(workload.choose_host(), key, [request]))
            await asyncio.sleep(self.random.choice([0, 0.01, 1]))
            fields = {
                name: request["envelope"][name] for name in ("request_id", "kind", "trade_id")
            }
            await workload.commit_requests(
                second_key, [workload.sign_request(second_key, payload=b"replaced key", **fields)]
            )

        for index in range(30):
            workload.spawn_task(submit_under_both_keys(index * 0.03))
        for host in self.random.sample(self.cluster.members, 3):
            workload.spawn_task(
                self.client.follow_ledger(host, key, {"start_position": workload.entry_count}, 5)
            )
        await asyncio.sleep(0.5)
        await self.commit_entry(
            member, bytes([0, Action.REVOKE_CLIENT]) + name + decode_hex(key.public_key)
        )

    async def rotate_key(self) -> None:
        if not (hosts := [host for host in self.cluster.members if host not in self.locked_hosts]):
            return
        host = self.rotating_host = self.random.choice(hosts)
        if not (host.data_directory / "next-validator.key").exists():
            keys = self.cluster.generate_validator_key(host)
            self.cluster.install_next_key(host)
            await self.pass_proposal(
                Action.ROTATE_VALIDATOR_KEY,
                host.name,
                decode_hex(keys["public_key"] + keys["vrf_key"]),
            )
            await self.wait_for_set_change()
        self.rotating_host = None

    async def rotate_with_late_keys(self) -> None:
        """The operators provide the keys only after the approvals.

        Do not combine it with disk faults.
        """
        await self.rotate_many_keys(max_key_delay_s=1.5)

    async def provide_next_key(self, host: Host, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        shutil.copy(self.cluster.get_key_path(host), host.data_directory / "next.tmp")
        (host.data_directory / "next.tmp").rename(host.data_directory / "next-validator.key")
        self.client.record_event("late_key", key=host.pinned_keys[-1])

    async def rotate_many_keys(self, max_key_delay_s: float = 0) -> None:
        """Approve several rotations at once, and kill validators within milliseconds of the first
        seal.
        """
        candidates = [
            it
            for it in self.cluster.members
            if it not in self.locked_hosts
            and not (it.data_directory / "next-validator.key").exists()
        ]
        hosts, proposals = (
            self.random.sample(candidates, self.random.randint(0, len(candidates))),
            [],
        )
        self.rotating_host = next(iter(hosts), None)
        for host in hosts:
            keys = self.cluster.generate_validator_key(host)
            if max_key_delay_s:
                proposals.append(
                    self.provide_next_key(host, self.random.uniform(0, max_key_delay_s))
                )
            else:
                self.cluster.install_next_key(host)
            proposals.append(
                self.pass_proposal(
                    Action.ROTATE_VALIDATOR_KEY,
                    host.name,
                    decode_hex(keys["public_key"] + keys["vrf_key"]),
                )
            )

        async def kill_at_seal(host: Host, path: Path) -> None:
            initial_size = path.stat().st_size if path.exists() else 0
            while (
                self.rotating_host and (path.stat().st_size if path.exists() else 0) == initial_size
            ):
                await asyncio.sleep(0.001)
            await asyncio.sleep(self.random.choice([0, 0.002, 0.005, 0.01, 0.03, 0.1]))
            if host not in self.locked_hosts and host.process and self.rotating_host:
                self.log_event(f"kill {host.name} at the seal")
                self.cluster.cut_power(
                    [host]
                ) if self.cluster.file_system == "ext4" else host.stop_process()
                self.cluster.start_process(host)

        for host in self.random.sample(
            self.cluster.members, self.random.randint(0, len(self.cluster.members))
        ):
            self.workload.spawn_task(
                kill_at_seal(
                    host,
                    host.data_directory
                    / self.random.choice(["ledger", "vote-log"])
                    / "validator-sets.json",
                )
            )
        await asyncio.gather(*proposals)
        while hosts:
            await self.wait_for_set_change()
            text = self.cluster.genesis_path.with_name("validator-sets.json").read_text()
            validators = decode_set_change(
                json.loads(text)["changes"][self.injector.set_number - 1]["entry"]
            ).validators
            hosts = [
                host
                for host in hosts
                if all(it.public_key != host.pinned_keys[-1] for it in validators)
            ]
        await asyncio.sleep(0.3)
        self.rotating_host = None

    async def change_address(self) -> None:
        """Move a validator to another peer port. A member may do that alone once a day."""
        if hosts := [host for host in self.cluster.members if host not in self.moved_hosts]:
            self.moved_hosts.add(host := self.random.choice(hosts))
            texts = host.name, f"{host.address}:{PEER_PORT + 1}", f"{host.address}:{API_PORT}"
            await self.commit_entry(
                host, bytes([0, Action.CHANGE_ADDRESSES]) + b"".join(map(encode_string, texts))
            )
            await self.wait_for_set_change()

    async def add_or_remove_validator(self) -> None:
        founder = self.cluster.hosts[
            REMOVABLE_MEMBER_INDEX
        ]  # Its removal shifts the later indexes.
        is_removable = founder in self.cluster.members and len(self.cluster.members) % 3 != 1
        if (
            host := founder
            if is_removable and founder is not self.suspended_host
            else self.added_host
        ):
            await self.pass_proposal(Action.REMOVE_VALIDATOR, host.name)
            await self.wait_for_set_change()
            self.cluster.members.remove(host)  # It keeps running, to serve the seal.
            self.added_host = None
            return
        host = self.added_host = self.cluster.create_host()
        keys = self.cluster.generate_validator_key(host)
        addresses = b"".join(
            encode_string(f"{host.address}:{port}") for port in (PEER_PORT, API_PORT)
        )
        arguments = prove_governance_key(self.client.ledger_id, host.name, host.governance_key)
        arguments += decode_hex(keys["public_key"] + keys["vrf_key"]) + addresses
        self.cluster.initialize_directory(host, "--join")
        if self.is_upgraded:
            await self.injector.stage_binary(host)
        self.cluster.start_process(host)
        self.workload.spawn_loop(partial(self.workload.poll_status, host), STATUS_INTERVAL_S)
        await self.pass_proposal(Action.ADD_VALIDATOR, host.name, arguments)
        await self.wait_for_set_change()
        self.cluster.members.append(host)

    async def suspend_or_reinstate(self) -> None:
        """Suspend one founding validator, and reinstate it at the next call.

        Later calls do nothing.
        """
        if self.suspended_host:
            self.names = [name for name in self.names if name != "suspend_or_reinstate"]
            await self.pass_proposal(Action.REINSTATE_VALIDATOR, self.suspended_host.name)
        else:
            self.suspended_host = self.random.choice(self.cluster.members[:4])
            await self.pass_proposal(Action.SUSPEND_VALIDATOR, self.suspended_host.name)


class IdleFaults(OverlappingFaults):
    """The same faults on a ledger without load, where no later request can hide a missing
    retransmission.
    """

    def __init__(self, injector: FaultInjector, kinds: list[str], time_factor: float) -> None:
        super().__init__(injector, kinds, time_factor, self.start_single_requests)

    def start_single_requests(self) -> None:
        async def submit_after(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            await self.submit_record(self.workload.choose_host())

        for _ in range(self.random.randint(1, 12)):
            self.workload.spawn_task(submit_after(self.random.uniform(0, 0.17)))

    async def hold_stable_phase(self) -> bool:
        faulty = await self.limit_faults()
        start, healthy = time.time(), self.injector.list_others(list(faulty))
        self.log_event(f"stable with {[fault.name for fault in self.faults]}")
        self.client.record_event("stable_interval", start=start, faults=[])

        async def read_latest_head(host: Host) -> bool:
            call = await self.client.send_call(
                host, self.workload.keys.auditor, "latest-head", {}, read_id=start
            )
            return bool(call["status"] == 200)

        async def repeat_call(
            check: str, call: Callable[[Host], Awaitable[bool]], host: Host
        ) -> bool:
            call_start = time.time()
            while (
                not (is_done := await call(host) or host not in self.cluster.members)
                and time.time() < call_start + 20
            ):
                await asyncio.sleep(0.1)
            duration_s = time.time() - call_start
            self.client.record_event(
                "wait", check=check, is_done=duration_s < 5, duration_s=duration_s
            )
            if duration_s >= 5:
                self.log_event(f"STALL of {check} at {host.name} for {duration_s:.1f} s")
                self.log_statuses()
            return is_done

        check, call = self.random.choice(
            [("idle_latest_head", read_latest_head), ("idle_commit", self.submit_record)]
        )
        hosts = healthy if check == "idle_latest_head" else self.random.sample(healthy, 1)
        return all(await asyncio.gather(*(repeat_call(check, call, host) for host in hosts)))
