"""Run one machine's part of benchmarks on many machines (docs/remote-benchmarks.md).

`prepare` adds a run to a bundle, which every machine needs. `run` starts on every machine, and runs
its validator or its share of the load. Machine 0 publishes the start time, downloads the others'
result files, and checks the history.
"""

import argparse
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from itertools import accumulate, pairwise
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

SAMPLER_PATH = Path(__file__).with_name("sample_machine.py")
PEER_PORT, API_PORT, RESULT_PORT = 7000, 7001, 8000
# A load machine's `drive` is ended this long after the load.
DRAIN_TIMEOUT_S = 180
# It covers the check of the previous run's history.
DOWNLOAD_TIMEOUT_S = 900
# The output keeps this much of the end of each log.
MAX_LOG_BYTES = 40_000
# With it the checker counts a starved validator as running, so the time limits apply.
STARVED_DELAY_MS = 100


@dataclass
class Fault:
    """`crash` kills, `pause` stops, and `starve` stops for `stopped_ms` of every `period_ms`."""

    kind: str
    validators: list[int]
    at_s: float
    duration_s: float
    stopped_ms: int = 150
    period_ms: int = 200

    def format_for_checker(self) -> str:
        lines = [
            f'[[fault]]\nkind = "{self.kind}"\nclass = "benign"',
            f"validators = {self.validators}\nat_s = {self.at_s}",
            f"duration_s = {self.duration_s}",
        ]
        if self.kind == "starve":
            lines.append(f"added_delay_ms = {STARVED_DELAY_MS}")
        return "\n".join(lines) + "\n"


@dataclass
class Plan:
    """Machines 0 to `validator_count` - 1 run the validators, and each further one a share."""

    host_prefix: str
    validator_count: int
    shares: list[list[str]]
    mode: str
    duration_s: int
    bench_binary: str
    validator_binary: str
    faults: list[Fault]

    @classmethod
    def read_file(cls, path: Path) -> "Plan":
        fields = json.loads(path.read_text())
        return cls(**fields | {"faults": [Fault(**it) for it in fields["faults"]]})

    def count_machines(self) -> int:
        return self.validator_count + len(self.shares)

    def list_faults(self, validator: int) -> list[Fault]:
        faults = (it for it in self.faults if validator in it.validators)
        return sorted(faults, key=lambda it: it.at_s)

    def check_faults(self) -> None:
        for fault in self.faults:
            if fault.kind not in ("crash", "pause", "starve"):
                raise ValueError(f"{fault}: expected kind crash, pause or starve")
            if not set(fault.validators) <= set(range(self.validator_count)):
                raise ValueError(
                    f"{fault}: expected validators below {self.validator_count}"
                )
            if not 0 <= fault.at_s < fault.at_s + fault.duration_s <= self.duration_s:
                raise ValueError(f"{fault}: expected 0 to {self.duration_s} s")
            if not 0 < fault.stopped_ms < fault.period_ms:
                raise ValueError(f"{fault}: expected 0 < stopped_ms < period_ms")
        for validator in range(self.validator_count):
            for first, second in pairwise(self.list_faults(validator)):
                if first.at_s + first.duration_s > second.at_s:
                    raise ValueError(f"{first} and {second} overlap on {validator=}")


def list_shares(site_sizes: list[int], machine_counts: list[int]) -> list[list[str]]:
    """Return the options of `bench drive` for each load machine, in the order of the sites."""
    if len(machine_counts) != len(site_sizes) or min(machine_counts) < 1:
        raise ValueError(
            f"--load-machines is {machine_counts}, expected {len(site_sizes)} positive counts"
        )
    return [
        [
            f"--members={','.join(map(str, range(end - size, end)))}",
            f"--share-count={count}",
            f"--share-index={index}",
        ]
        for size, end, count in zip(site_sizes, accumulate(site_sizes), machine_counts)
        for index in range(count)
    ]


def store_binary(bundle_directory: Path, path: Path) -> str:
    """Return the name of the copy in the bundle. Runs with equal binaries share it."""
    name = f"kiravale-{hashlib.sha256(path.read_bytes()).hexdigest()[:12]}"
    shutil.copy(path, bundle_directory / name)
    return name


def prepare_run(arguments: argparse.Namespace) -> None:
    bundle_directory, workload_text = arguments.bundle, arguments.workload.read_text()
    workload = tomllib.loads(workload_text)
    topology, topology_text = workload["topology"], ""
    if isinstance(topology, str):
        topology_text = (arguments.workload.parent / topology).read_text()
        workload_text = workload_text.replace(topology, "topology.toml")
        topology = tomllib.loads(topology_text)
    site_sizes = topology["validators_per_site"]
    faults = tomllib.loads(arguments.faults.read_text()) if arguments.faults else {}
    if set(faults) - {"fault"}:
        raise ValueError(f"--faults has the keys {list(faults)}, expected `fault`")
    bundle_directory.mkdir(parents=True, exist_ok=True)
    plan = Plan(
        host_prefix=arguments.host_prefix,
        validator_count=sum(site_sizes),
        shares=list_shares(
            site_sizes, arguments.load_machines or [1] * len(site_sizes)
        ),
        mode=arguments.mode,
        duration_s=workload["duration_s"],
        bench_binary=store_binary(bundle_directory, arguments.binary),
        validator_binary=store_binary(
            bundle_directory, arguments.validator_binary or arguments.binary
        ),
        faults=[Fault(**it) for it in faults.get("fault", [])],
    )
    plan.check_faults()
    directory = bundle_directory / arguments.name
    directory.mkdir()
    (directory / "topology.toml").write_text(topology_text)
    (directory / "workload.toml").write_text(workload_text)
    (directory / "plan.json").write_text(json.dumps(asdict(plan)))
    (directory / "faults.toml").write_text(
        "".join(map(Fault.format_for_checker, plan.faults))
    )
    hosts = [f"{plan.host_prefix}{index}" for index in range(plan.validator_count)]
    command = [
        *(arguments.binary.resolve(), "bench", "prepare", directory / "workload.toml"),
        f"--cluster-directory={directory / 'cluster'}",
        f"--peer-addresses={','.join(f'{host}:{PEER_PORT}' for host in hosts)}",
        f"--api-addresses={','.join(f'{host}:{API_PORT}' for host in hosts)}",
        f"--mode={plan.mode}",
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(f"{arguments.name}: machines 0 to {plan.validator_count - 1} are validators")
    for index, share in enumerate(plan.shares, plan.validator_count):
        print(f"machine {index} drives {' '.join(share)}")


def sleep_until(timestamp: float) -> None:
    time.sleep(max(0, timestamp - time.time()))


class ResultHandler(SimpleHTTPRequestHandler):
    def log_message(self, *_: object, **__: object) -> None:
        """The machines poll for files, so most requests fail."""


class ResultServer(ThreadingHTTPServer):
    # All validators poll each load machine at once.
    request_queue_size = 256


class Run:
    """One machine's part of one run."""

    def __init__(self, arguments: argparse.Namespace, name: str) -> None:
        self.name, self.index = name, arguments.index
        self.bundle_directory: Path = arguments.bundle.resolve()
        self.directory = self.bundle_directory / name
        self.plan = Plan.read_file(self.directory / "plan.json")
        self.output_directory: Path = arguments.output_directory / name
        self.published_directory: Path = arguments.work_directory / "published"
        self.results_directory: Path = arguments.work_directory / "results"
        self.data_directory: Path = arguments.work_directory / "validator"
        self.process_id_path: Path = arguments.work_directory / "validator.pid"
        self.validator: subprocess.Popen[bytes] | None = None
        self.start_time = 0

    def publish_file(self, suffix: str, content: bytes = b"") -> None:
        pending_path = self.published_directory / "pending"
        pending_path.write_bytes(content)
        pending_path.rename(self.published_directory / f"{self.name}.{suffix}")

    def download_file(self, machine: int, suffix: str, timeout_s: float) -> bytes:
        """Poll `machine` until it has published the file."""
        host = f"{self.plan.host_prefix}{machine}"
        url = f"http://{host}:{RESULT_PORT}/{self.name}.{suffix}"
        deadline = time.time() + timeout_s
        while True:
            try:
                with build_opener(ProxyHandler({})).open(url, timeout=60) as response:
                    return bytes(response.read())
            except OSError as error:
                if time.time() > deadline:
                    raise TimeoutError(f"no {url} within {timeout_s} s") from error
                time.sleep(1)

    def start_logged_process(
        self, log_name: str, *command: object
    ) -> subprocess.Popen[bytes]:
        with (self.results_directory / f"{log_name}-{self.index}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def start_bench_step(
        self, step: str, *options: object, prefix: tuple[str, ...] = ()
    ) -> subprocess.Popen[bytes]:
        binary = self.bundle_directory / self.plan.bench_binary
        results_option = f"--results-directory={self.results_directory}"
        return self.start_logged_process(
            "bench", *prefix, binary, "bench", step, results_option, *options
        )

    def start_validator(self) -> subprocess.Popen[bytes]:
        binary = self.bundle_directory / self.plan.validator_binary
        self.validator = self.start_logged_process(
            "validator", binary, "run", f"--data-directory={self.data_directory}"
        )
        self.process_id_path.write_text(str(self.validator.pid))
        self.start_bench_step(
            "sample", self.validator.pid, f"--start-time={self.start_time}"
        )
        return self.validator

    def inject_fault(
        self, validator: subprocess.Popen[bytes], fault: Fault
    ) -> subprocess.Popen[bytes]:
        """Return the validator's process after the fault."""
        period_start = self.start_time + fault.at_s
        end_time = period_start + fault.duration_s
        sleep_until(period_start)
        if fault.kind == "crash":
            validator.kill()
            validator.wait()
            sleep_until(end_time)
            return self.start_validator()
        stopped_s, period_s = fault.stopped_ms / 1000, fault.period_ms / 1000
        if fault.kind == "pause":
            stopped_s = period_s = fault.duration_s
        while period_start < end_time:
            sleep_until(period_start)
            validator.send_signal(signal.SIGSTOP)
            sleep_until(min(period_start + stopped_s, end_time))
            validator.send_signal(signal.SIGCONT)
            period_start += period_s
        return validator

    def run_validator(self) -> None:
        source_directory = self.directory / f"cluster/validator-{self.index}"
        shutil.copytree(source_directory, self.data_directory)
        os.sync()
        validator = self.start_validator()
        for fault in self.plan.list_faults(self.index):
            validator = self.inject_fault(validator, fault)
        sleep_until(self.start_time + self.plan.duration_s)
        for machine in range(self.plan.validator_count, self.plan.count_machines()):
            self.download_file(machine, "done", 3 * DRAIN_TIMEOUT_S)
        # The check reads machine 0's ledger, which should be the longest.
        time.sleep(2 if self.index == 0 else 0)
        validator.terminate()
        validator.wait()
        self.start_bench_step(
            "scan",
            f"--validator={self.index}",
            f"--data-directory={self.data_directory}",
        ).wait()

    def run_load(self) -> None:
        end_time = self.start_time + self.plan.duration_s + DRAIN_TIMEOUT_S
        self.start_bench_step(
            "drive",
            self.directory / "workload.toml",
            f"--cluster-directory={self.directory / 'cluster'}",
            f"--start-time={self.start_time}",
            f"--mode={self.plan.mode}",
            *self.plan.shares[self.index - self.plan.validator_count],
            prefix=("timeout", str(max(1, end_time - time.time()))),
        ).wait()
        self.publish_file("done")

    def collect_results(self, machine: int) -> None:
        """The check reports what a missing machine's results lack."""
        try:
            archive = self.download_file(machine, "tar.gz", 3 * DRAIN_TIMEOUT_S)
        except TimeoutError as error:
            print(error, file=sys.stderr)
            return
        command = ["tar", "-C", str(self.results_directory), "-xzf", "-"]
        subprocess.run(command, input=archive, check=True)

    def check_results(self) -> bool:
        """Write the output directory, and return whether the check has passed."""
        with ThreadPoolExecutor(40) as pool:
            list(pool.map(self.collect_results, range(1, self.plan.count_machines())))
        self.output_directory.mkdir(parents=True, exist_ok=True)
        for path in self.results_directory.glob("sample-*.jsonl.gz"):
            shutil.copy(path, self.output_directory)
        for path in self.results_directory.glob("*.log"):
            log_end = path.read_bytes()[-MAX_LOG_BYTES:]
            (self.output_directory / path.name).write_bytes(log_end)
        command = [
            *(self.bundle_directory / self.plan.bench_binary, "bench", "check"),
            self.directory / "workload.toml",
            "--validator=0",
            f"--data-directory={self.data_directory}",
            f"--results-directory={self.results_directory}",
            f"--report={self.output_directory / 'report.json'}",
        ]
        if self.plan.faults:
            command.append(f"--faults={self.directory / 'faults.toml'}")
        result = subprocess.run(
            list(map(str, command)),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        (self.output_directory / "report.txt").write_text(result.stdout)
        print(f"== {self.name}\n{result.stdout}", end="", flush=True)
        return result.returncode == 0

    def execute_part(self, lead_s: int) -> bool:
        """Return false if this is machine 0, and the check has failed."""
        for path in (self.results_directory, self.data_directory):
            shutil.rmtree(path, ignore_errors=True)
        self.results_directory.mkdir()
        if self.index == 0:
            self.publish_file("start", str(int(time.time()) + lead_s).encode())
        self.start_time = int(self.download_file(0, "start", DOWNLOAD_TIMEOUT_S))
        is_validator = self.index < self.plan.validator_count
        # A starved load machine looks like a slow ledger, so it is sampled too.
        sampler = self.start_logged_process(
            "sampler",
            *(sys.executable, SAMPLER_PATH),
            self.results_directory / f"sample-{self.index}.jsonl.gz",
            f"--start-time={self.start_time}",
            f"--duration-s={self.plan.duration_s}",
            *([f"--process-id-file={self.process_id_path}"] if is_validator else []),
        )
        try:
            self.run_validator() if is_validator else self.run_load()
            sampler.wait()
        finally:
            for process in filter(None, (self.validator, sampler)):
                process.kill()
        if self.index == 0:
            return self.check_results()
        command = ["tar", "-C", str(self.results_directory), "-I", "gzip -1", "-c", "."]
        archive = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        self.publish_file("tar.gz", archive)
        return True


def execute_runs(arguments: argparse.Namespace) -> None:
    runs = [Run(arguments, name) for name in arguments.names]
    runs = [run for run in runs if arguments.index < run.plan.count_machines()]
    if not runs:
        raise ValueError(f"no run has machine {arguments.index}")
    # Files of an earlier invocation would give the other machines a past start time.
    published_directory = runs[0].published_directory
    shutil.rmtree(published_directory, ignore_errors=True)
    published_directory.mkdir(parents=True)
    host = arguments.listen_address or f"{runs[0].plan.host_prefix}{arguments.index}"
    handler = partial(ResultHandler, directory=str(published_directory))
    server = ResultServer((host, RESULT_PORT), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended by SIGTERM"))
    has_passed = True
    for run in runs:
        has_passed &= run.execute_part(arguments.lead_s)
        if arguments.index == 0:
            run.publish_file("checked")
    if arguments.index == 0:
        # The others poll once a second.
        time.sleep(3)
    else:
        runs[-1].download_file(0, "checked", DOWNLOAD_TIMEOUT_S)
    sys.exit(0 if has_passed else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    prepare = steps.add_parser("prepare", help="add a run to the bundle")
    prepare.set_defaults(function=prepare_run)
    prepare.add_argument("bundle", type=Path, help="a directory")
    prepare.add_argument("name", help="the name of the new run")
    prepare.add_argument("workload", type=Path)
    prepare.add_argument(
        "--host-prefix", required=True, help="machine N's host name is this and N"
    )
    prepare.add_argument(
        "--binary", type=Path, required=True, help="`kiravale` with fault-injection"
    )
    prepare.add_argument(
        "--validator-binary", type=Path, help="the default is --binary"
    )
    prepare.add_argument("--faults", type=Path, help="a TOML file with [[fault]]")
    prepare.add_argument(
        "--load-machines",
        type=int,
        nargs="+",
        help="their number at each site; the default is one",
    )
    prepare.add_argument("--mode", choices=["adaptive", "bft"], default="adaptive")
    run = steps.add_parser("run", help="execute this machine's part of runs")
    run.set_defaults(function=execute_runs)
    run.add_argument("bundle", type=Path)
    run.add_argument("names", nargs="+", help="the runs, in order")
    run.add_argument("--index", type=int, required=True, help="this machine's")
    run.add_argument(
        "--work-directory",
        type=Path,
        required=True,
        help="its subdirectories validator, results and published are replaced",
    )
    run.add_argument("--output-directory", type=Path, required=True)
    run.add_argument(
        "--lead-s", type=int, default=35, help="the time to connect and sign requests"
    )
    run.add_argument(
        "--listen-address", help="serves the result files; the default is the host name"
    )
    arguments = parser.parse_args()
    try:
        arguments.function(arguments)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
