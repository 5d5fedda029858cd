"""Runs the Python SDK load, a read replica and the `kiravale` command beside the HTTP clients."""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from black_box_check.cluster import API_PORT, run_command
from black_box_check.faults import RECOVERY_TIMEOUT_S, FaultInjector
from black_box_check.workload import Workload

SUBSCRIBED_MEMBER = "bank-00"
ENCRYPTION_KEY_COUNT = 6


class SdkLoad:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.cluster = workload, workload.cluster
        self.directory = self.cluster.directory / "clients"
        self.loads: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {
            "KIRAVALE_GENESIS": "genesis.json",
            "KIRAVALE_KEY": "8.key",
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
        }
        self.replica_options: list[str] = []
        self.application_factor = 1.0

    def start_process(self, output_path: Path, *command: object) -> subprocess.Popen[bytes]:
        with (
            output_path.open("wb") as output,
            output_path.with_suffix(".stderr").open("wb") as errors,
        ):
            options: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": output, "stderr": errors}
            return subprocess.Popen(
                list(map(str, command)), cwd=self.directory, env=self.environment, **options
            )

    def start_processes(self) -> None:
        workload, binary = self.workload, self.cluster.binary
        paths = [
            key.write_key_file(self.directory / f"{index}.key")
            for index, key in enumerate(workload.keys.sdk)
        ]
        workload.client.record_event("sdk_keys", keys=[key.public_key for key in workload.keys.sdk])
        command = (
            sys.executable,
            "-m",
            "black_box_check.python_load",
            "genesis.json",
            SUBSCRIBED_MEMBER,
            *paths[:4],
        )
        self.loads["python"] = self.start_process(
            self.cluster.directory / "python-history.jsonl", *command
        )
        self.replica = replica = self.cluster.create_host()
        options = [
            "--data-directory",
            replica.data_directory,
            "--genesis",
            self.cluster.genesis_path,
        ]
        key_path = workload.keys.auditor.write_key_file(self.directory / "auditor.key")
        run_command(
            [binary, "init", "--replica", f"0.0.0.0:{API_PORT}", *options, "--key", key_path]
        )
        self.cluster.start_process(replica)
        self.cluster.replicas.append(replica)
        self.replica_options = [
            "--replica",
            f"{replica.address}:{API_PORT}",
            "--replica-key",
            workload.keys.auditor.public_key,
        ]
        commands = {
            "subscribe": [
                "subscribe",
                "--key",
                "9.key",
                "--member",
                SUBSCRIBED_MEMBER,
                *self.replica_options,
            ],
            "audit": ["audit", "follow", "--key", "9.key"],
        }
        for name, arguments in commands.items():
            self.commands[name] = self.start_process(
                self.directory / f"{name}.stdout", binary, *arguments
            )
        workload.spawn_loop(self.run_read_commands, 0.3)
        workload.spawn_loop(self.submit_file, 0.5)
        workload.spawn_loop(self.export_range, 1)

    async def start_applications(self, injector: FaultInjector, seed: int) -> None:
        """Give every system all encryption keys of its member, and register the first."""
        workload, members = self.workload, {}
        for member, keys in workload.keys.applications.items():
            paths = [
                self.directory / f"{member}-encryption-{index}.pem"
                for index in range(ENCRYPTION_KEY_COUNT)
            ]
            for path in paths:
                key = X25519PrivateKey.generate()
                path.touch(0o600)
                path.write_bytes(
                    key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
                )
                workload.unregistered_encryption_keys.setdefault(member, []).append(
                    public_key := key.public_key().public_bytes_raw().hex()
                )
                workload.client.record_event(
                    "encryption_key",
                    member=member,
                    public_key=public_key,
                    private_key=key.private_bytes_raw().hex(),
                )
            key_paths = [
                key.write_key_file(self.directory / f"{member}-{index}.key")
                for index, key in enumerate(keys)
            ]
            members[member] = {
                "keys": list(map(str, key_paths)),
                "encryption_keys": list(map(str, paths)),
            }
            workload.client.record_event("sdk_keys", keys=[key.public_key for key in keys])
            for client_key in keys[1:]:
                await injector.register_client_key(member, client_key)
            await injector.register_encryption_key(member)
        config = {
            "binary": str(self.cluster.binary),
            "members": members,
            "seed": seed,
            "interval_factor": self.application_factor,
        }
        (self.directory / "applications.json").write_text(json.dumps(config))
        command = sys.executable, "-m", "black_box_check.application_load", "applications.json"
        path = self.cluster.directory / "application-history.jsonl"
        self.loads["applications"] = self.start_process(path, *command)
        await injector.wait_until(
            "applications_start", lambda: path.stat().st_size > 0, RECOVERY_TIMEOUT_S
        )

    def record_event(self, operation: str, start: float, **fields: Any) -> None:
        self.workload.client.record_event(
            "sdk", sdk="command", operation=operation, start=start, **fields
        )

    async def run_command(
        self, *arguments: object, kill_after_s: float | None = None
    ) -> tuple[int | None, str, str]:
        options: dict[str, Any] = {
            "stdout": subprocess.PIPE,
            "stderr": subprocess.PIPE,
            "env": self.environment,
        }
        process = await asyncio.create_subprocess_exec(
            self.cluster.binary, *map(str, arguments), cwd=self.directory, **options
        )
        communication = asyncio.create_task(process.communicate())
        await asyncio.wait([communication], timeout=kill_after_s)
        if process.returncode is None:
            process.kill()
        output, errors = await communication
        return process.returncode, output.decode(), errors.decode()

    async def run_read_commands(self) -> None:
        start, (position, _key, request) = time.time(), self.workload.certified[-1]
        fields = {
            "client": request["envelope"]["client"],
            "request_id": request["envelope"]["request_id"],
        }
        options = ["--json", *self.workload.random.choice([[], self.replica_options])]
        status, output, errors = await self.run_command(
            "get", "--client", fields["client"], "--request-id", fields["request_id"], *options
        )
        if status == 0:
            self.record_event(
                "lookup",
                start,
                position=json.loads(output)["entry"]["position"],
                min_count=position + 1,
                **fields,
            )
        else:
            self.record_event("read_error", start, error=f"get exit {status}", message=errors)
        trade_id = request["envelope"]["trade_id"]
        status, output, errors = await self.run_command("timeline", trade_id, *options)
        if status == 0:
            positions = [json.loads(line)["entry"]["position"] for line in output.splitlines()]
            end = max(positions, default=-1) + 1
            self.record_event(
                "timeline",
                start,
                trade_id=trade_id,
                first=0,
                end=end,
                positions=positions,
                min_count=position + 1,
            )
        else:
            self.record_event("read_error", start, error=f"timeline exit {status}", message=errors)

    async def export_range(self) -> None:
        start, min_count = time.time(), self.workload.entry_count
        first = max(0, min_count - 3000)
        status, output, errors = await self.run_command("export", "--start-position", first)
        if status == 0:
            positions = [json.loads(line)["position"] for line in output.splitlines()]
            is_contiguous = positions == list(range(first, first + len(positions)))
            self.record_event(
                "export",
                start,
                is_contiguous=is_contiguous,
                end=first + len(positions),
                min_count=min_count,
            )
        else:
            self.record_event("read_error", start, error=f"export exit {status}", message=errors)

    async def submit_file(self) -> None:
        """Submit rows of one trade, and kill and repeat the command until it succeeds."""
        start, random = time.time(), self.workload.random
        trade_id, row_count = f"FILE-{random.getrandbits(48):x}", random.randint(20, 150)
        rows = [f"payment_release,{trade_id},row {index}\n" for index in range(row_count)]
        (self.directory / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
        for _ in range(100):
            status, _, errors = await self.run_command(
                "submit",
                "--file",
                "rows.csv",
                "--import-id",
                trade_id,
                kill_after_s=random.choice([0.05, 0.1, 1, 20]),
            )
            if status == 0:
                break
            if status and status > 0:
                self.record_event(
                    "read_error", start, error=f"submit --file exit {status}", message=errors
                )
                await asyncio.sleep(0.5)
        self.record_event("file", start, trade_id=trade_id, row_count=row_count, exit_status=status)

    async def stop_processes(self) -> None:
        if not self.loads:
            return
        await asyncio.gather(
            *(asyncio.to_thread(process.communicate) for process in self.loads.values())
        )
        for name, process in (
            self.loads | self.commands | {it.name: it.get_process() for it in self.cluster.replicas}
        ).items():
            if process.poll() != (0 if name in self.loads else None):
                self.workload.client.record_event("exit", host=name, exit_status=process.returncode)
        for process in self.commands.values():
            process.terminate()
            await asyncio.to_thread(process.communicate)
        if not self.commands:
            return
        with (self.directory / "subscribe.stdout").open() as lines:
            positions = [json.loads(line)["position"] for line in lines]
        self.record_event(
            "stream",
            0,
            member=SUBSCRIBED_MEMBER,
            first=0,
            end=max(positions, default=-1) + 1,
            positions=positions,
        )
