"""Faults in which validators vote for headers, and only a majority stores a block (C1 to C3)."""

import asyncio
import contextlib
import re
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

from black_box_check import formats
from black_box_check.cluster import METRICS_PORT, Cluster, Host
from black_box_check.faults import RECOVERY_TIMEOUT_S, FaultInjector
from black_box_check.system_entries import Action

# Half of what `write_large_payloads` offers meanwhile.
SLOW_LINK_MBIT_S = 8
LARGE_WRITE_BYTES, LARGE_WRITE_INTERVAL_S = 1 << 19, 0.25
# A process runs for a quarter of the time.
DUTY_CYCLE = ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.05))
HEADER_VOTE_PATTERN = re.compile(rb'events_total\{event="header_vote_sent"\} (\d+)')


async def count_header_votes(host: Host) -> int:
    """Return those of the current process of `host`, which must be running."""
    reader, writer = await asyncio.open_connection(host.client_address, METRICS_PORT)
    with contextlib.closing(writer):
        writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
        match = HEADER_VOTE_PATTERN.search(await reader.read())
    return int(match[1]) if match else 0


async def slow_down_processes(hosts: Sequence[Host], end: asyncio.Event) -> None:
    while not end.is_set():
        for number, duration_s in DUTY_CYCLE:
            for host in hosts:
                host.send_signal(number)
            await asyncio.sleep(duration_s)


def compute_majority(cluster: Cluster) -> int:
    return len(cluster.members) // 2 + 1


@contextlib.asynccontextmanager
async def slow_down_hosts(injector: FaultInjector, hosts: Sequence[Host]) -> AsyncIterator[None]:
    """Slow the processes and links of `hosts` down, and require that they vote for headers."""
    cluster, end = injector.cluster, asyncio.Event()

    async def write_large_payloads() -> None:
        while not end.is_set():
            await asyncio.gather(
                injector.workload.write_large_payloads(LARGE_WRITE_BYTES),
                asyncio.sleep(LARGE_WRITE_INTERVAL_S),
            )

    async def sum_header_votes() -> int:
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            return sum(await asyncio.gather(*map(count_header_votes, hosts)))

    initial_count = await sum_header_votes()
    injector.record_fault("slow machines", hosts)
    for host in hosts:
        cluster.write_fault_settings(host, bandwidth_mbit_s=SLOW_LINK_MBIT_S)
    injector.workload.spawn_task(write_large_payloads())
    pauses = injector.workload.spawn_task(slow_down_processes(hosts, end))
    yield
    end.set()
    await pauses
    for host in hosts:
        cluster.write_fault_settings(host)
    injector.record_fault("full speed", hosts)
    injector.client.record_event("header_votes", count=await sum_header_votes() - initial_count)


async def slow_down_quorum(injector: FaultInjector, action: Action | None = None) -> None:
    """Kill f validators, and slow down all but a majority of the others."""
    cluster = injector.cluster
    stopped_hosts = injector.choose_targets(injector.get_fault_limit())
    injector.kill_hosts(stopped_hosts)
    slow_count = formats.compute_quorum(len(cluster.members)) - compute_majority(cluster)
    async with slow_down_hosts(injector, injector.choose_targets(slow_count, 1 / 3)):
        await injector.hold_fault(8, 12)
        if action is not None:
            host = injector.choose_targets(1)[0]
            keys = await asyncio.to_thread(cluster.generate_validator_key, host)
            cluster.install_next_key(host)
            arguments = formats.decode_hex(keys["public_key"] + keys["vrf_key"])
            await injector.pass_proposal(action, host.name, arguments)
            await injector.hold_fault(6, 8)
    injector.start_hosts(stopped_hosts)
    if action is not None:
        injector.set_number += 1
        await injector.wait_for_voting()
        await injector.publish_validator_sets()


async def erase_attester_disks(injector: FaultInjector, kills_all: bool = False) -> None:
    """Slow down all but a majority, and erase the disks of f of those just after a commit.

    With `kills_all`, the other validators are killed at the same time, and keep their disks.
    """
    cluster, workload = injector.cluster, injector.workload
    attesters = injector.choose_targets(compute_majority(cluster), leader_probability=1)
    targets = injector.random.sample(attesters, injector.get_fault_limit())
    async with slow_down_hosts(injector, injector.list_others(attesters)):
        await injector.hold_fault(6, 9)
        await workload.write_large_payloads(LARGE_WRITE_BYTES)
        injector.kill_hosts(targets)
        if kills_all:
            injector.kill_hosts([it for it in attesters if it not in targets])
    if kills_all:
        injector.kill_hosts(injector.list_others(attesters))
        injector.start_hosts(injector.list_others(targets), "start after the kill of all")
    await injector.hold_fault(1, 3)
    await injector.start_with_empty_disks(targets)


SLOW_MACHINE_FAULTS: dict[str, Callable[[FaultInjector], Awaitable[None]]] = {
    "slow_quorum": slow_down_quorum,
    "slow_quorum_rotation": partial(slow_down_quorum, action=Action.ROTATE_VALIDATOR_KEY),
    "attester_disks": erase_attester_disks,
    "attester_disks_kill_all": partial(erase_attester_disks, kills_all=True),
}
