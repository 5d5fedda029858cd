"""Edits of one honest validator's stored files, as the fault `edit:TARGET:METHOD:SCENARIO`.

Every edit recomputes the record's CRC-32, restores the modification time and uses no private key.
"""

import asyncio
import base64
import mmap
import os
import shutil
import time
import zlib
from dataclasses import dataclass
from pathlib import Path

from black_box_check import formats
from black_box_check.cluster import Host
from black_box_check.faults import FaultInjector
from black_box_check.formats import Json, SigningKey

HISTORY_TARGETS = ("segment", "certificates")
TARGETS = (
    *HISTORY_TARGETS,
    "entries",
    "tree",
    "blocks",
    "request_index",
    "trade_index",
    "checkpoint",
    "client_table",
)
# `rename` replaces the file by an edited copy, as `sed -i` does. `stopped` is `write` while the
# process is down.
METHODS = ("write", "rename", "mmap", "stopped")
# `read` reads the edited data at once. `switch` first forces a mode switch while no client reads
# that data.
# `restart` first restarts the edited validator.
SCENARIOS = ("read", "switch", "restart")
# Over two scrub passes of the largest ledger here, at 4 MB/s and with 30 s between passes.
REPAIR_TIMEOUT_S = 150


@dataclass
class Edit:
    path: Path
    offset: int
    data: bytes
    inserted_key: SigningKey | None = None

    def is_stored(self) -> bool:
        try:
            with self.path.open("rb") as file:
                if self.inserted_key:  # A new checkpoint has other offsets.
                    return formats.decode_hex(self.inserted_key.public_key) in file.read()
                return os.pread(file.fileno(), len(self.data), self.offset) == self.data
        except FileNotFoundError:
            return False


def get_required_ledger_bytes(target: str) -> int:
    """The first segment and its indexes are complete at 64 MiB, and the first trade-index file at
    128 MiB.
    """
    return (132 if target == "trade_index" else 68) << 20


def append_checksum(content: bytes, address: int) -> bytes:
    return content + (zlib.crc32(content) ^ address).to_bytes(4, "little")


def plan_record_edit(path: Path, content_length: int, byte_offset: int) -> Edit:
    index, offset_in_record = divmod(byte_offset, content_length + 4)
    start = byte_offset - offset_in_record
    content = bytearray(path.read_bytes()[start : start + content_length])
    content[offset_in_record] ^= 1
    return Edit(path, start, append_checksum(bytes(content), index))


def plan_edit(
    injector: FaultInjector, host: Host, target: str, position: int, request: Json
) -> Edit:
    ledger, index = host.data_directory / "ledger", host.data_directory / "ledger" / "index"
    if target == "segment":
        path = ledger / "segments" / "00000000.segment"
        return Edit(
            path,
            path.read_bytes().index(base64.b64decode(request["payload_base64"])),
            b"edited payload",
        )
    if target == "request_index":
        request_id = formats.encode_uuid(request["envelope"]["request_id"])
        path = next(path for path in index.glob("*.keys") if request_id in path.read_bytes())
        return plan_record_edit(path, 1020, path.read_bytes().index(request_id) + 15)
    if target == "trade_index":
        path = next((host.data_directory / "trade-index").glob("0-*.trades1"))
        record = formats.hash_bytes(request["envelope"]["trade_id"].encode())[
            :8
        ] + formats.encode_u64(position)
        return Edit(path, path.read_bytes().index(record) + 8, formats.encode_u64(position + 1))
    if (
        target == "checkpoint"
    ):  # Replace a registered client key by an unregistered one of the same sort order.
        registered_key = injector.workload.keys.unused.public_key
        while (key := SigningKey(injector.random.randbytes(32))).public_key[:3] != registered_key[
            :3
        ]:
            pass
        content = (index / "checkpoint").read_bytes()[:-4]
        content = content.replace(
            formats.decode_hex(registered_key), formats.decode_hex(key.public_key)
        )
        return Edit(index / "checkpoint", 0, append_checksum(content, 0), key)
    if (
        target == "client_table"
    ):  # The part of the request index that is at the end of the checkpoint.
        content, client_key = (
            (index / "checkpoint").read_bytes(),
            formats.decode_hex(request["envelope"]["client"]),
        )
        return plan_record_edit(index / "checkpoint", len(content) - 4, content.rindex(client_key))
    path, content_length, byte_offset = {
        "certificates": (ledger / "certificates", 221 + 66 * 64, 221 + 2),  # The first signature.
        "entries": (index / "entries", 28, 32 * position + 20),  # The timestamp.
        "tree": (index / "tree-00", 32, 36 * (position ^ 1)),  # The sibling leaf.
        "blocks": (index / "blocks", 8, 12 * 5),
    }[target]
    return plan_record_edit(path, content_length, byte_offset)


async def apply_edit(edit: Edit, method: str) -> None:
    metadata = edit.path.stat()
    if method == "rename":
        os.replace(shutil.copy2(edit.path, edit.path.with_suffix(".copy")), edit.path)
    with edit.path.open("r+b") as file:
        if method != "mmap":
            os.pwrite(file.fileno(), edit.data, edit.offset)
            os.utime(edit.path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
            return
        # Only the first store to a clean page updates the ctime, so that store rewrites the
        # original bytes.
        with mmap.mmap(file.fileno(), 0) as mapping:
            byte_range = slice(edit.offset, edit.offset + len(edit.data))
            mapping[byte_range] = mapping[byte_range]
            os.utime(edit.path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
            await asyncio.sleep(4)
            mapping[byte_range] = edit.data


async def watch_edit(injector: FaultInjector, edit: Edit, description: Json) -> None:
    """Record the interval in which the edited bytes were on disk."""
    start = last_seen = time.time()
    try:
        while (now := time.time()) and edit.is_stored():
            last_seen = now
            await asyncio.sleep(0.05)
    finally:
        injector.client.record_event("edit", start=start, last_seen=last_seen, **description)


async def read_edited_data(
    injector: FaultInjector, host: Host, edit: Edit, position: int, request: Json
) -> None:
    """Read through every route. Like an auditor, submit a signed false absence as evidence."""
    workload, auditor = injector.workload, injector.workload.keys.auditor
    if edit.inserted_key:
        await injector.client.send_call(host, edit.inserted_key, "entry", {"position": position})
    parameters = {name: request["envelope"][name] for name in ("client", "request_id")}
    call = await injector.client.send_call(host, auditor, "lookup", parameters)
    if call["status"] == 404:
        proof = (
            await injector.client.send_call(
                injector.list_others([host])[0], auditor, "lookup", parameters
            )
        )["body"]
        omitted = {name: proof["entry"][name] for name in ("position", "height", "timestamp")}
        omitted |= {name: proof["entry"]["request"][name] for name in ("envelope", "signature")}
        omitted |= {name: proof[name] for name in ("merkle_path", "head")}
        head = call["body"]["absent_at_head"]
        search = {
            "query": {"request": parameters},
            "start": 0,
            "end": head["header"]["entry_count"],
        }
        await injector.submit_false_read(
            call, head, {"search": search | {"positions": [], "entries": []}}, omitted
        )
    await workload.submit_once(host, workload.keys.writers[0], [request])
    await workload.read_through_all_routes(host, auditor, position, request)


async def edit_stored_file(
    injector: FaultInjector, target: str, method: str, scenario: str
) -> None:
    workload, (host, other_host) = injector.workload, injector.choose_targets(2)
    position, _, request = injector.random.choice(workload.certified[:200])
    workload.min_read_position = workload.entry_count
    await asyncio.sleep(0.5)
    if method == "stopped":
        injector.kill_hosts([host])
    edit = await asyncio.to_thread(plan_edit, injector, host, target, position, request)
    await apply_edit(edit, method)
    description = {
        "host": host.name,
        "target": target,
        "method": method,
        "scenario": scenario,
        "position": position,
    }
    watcher = workload.spawn_task(watch_edit(injector, edit, description))
    injector.record_fault(f"edit {target}", [host])
    if scenario == "switch":
        injector.kill_hosts([host if method == "stopped" else other_host])
        await injector.hold_fault(3, 3)
    elif scenario == "restart":
        await injector.hold_fault(1, 1)
        injector.kill_hosts([host])
    if stopped_hosts := [member for member in injector.cluster.members if not member.process]:
        injector.start_hosts(stopped_hosts)
        await injector.wait_for_voting()
    if scenario == "switch":
        await injector.wait_for_optimistic_mode()
        await asyncio.sleep(1)
    await read_edited_data(injector, host, edit, position, request)
    workload.min_read_position = 0
    if target != "checkpoint":  # docs/storage.md states that no check covers it.
        await injector.wait_until("edit_repaired", watcher.done, REPAIR_TIMEOUT_S)
    await asyncio.sleep(1)
    watcher.cancel()
