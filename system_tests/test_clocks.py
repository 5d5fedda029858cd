"""Steps of the validators' clocks, and a ledger whose time is ahead."""

import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_monitoring import run_doctor

YEAR_S = 365 * 86_400
SUBMIT_ARGUMENTS = ["submit", "--kind=letter_of_credit", "--trade-id=LC-1", "--payload=x"]
REBOOT_SCRIPT = """jq '.boot_id = "earlier"' clock.json > earlier; mv earlier clock.json"""


class Cluster(Devnet):
    """Runs the validators of a stopped devnet."""

    def __init__(self, working_directory: Path) -> None:
        super().__init__(working_directory)
        self.processes = [ExitStack() for _ in range(4)]
        self.metrics_address = ""

    def restart_validators(self, count: int, script: str = "true") -> None:
        """Stops the first `count`, runs `script` in their data directories, and starts them."""
        self.stop_validators(count)
        for index in reversed(range(count)):
            self.run_script(f"cd {self.get_data_directory(index)}; {script}")
            self.metrics_address = self.processes[index].enter_context(self.run_validator(index))[1]

    def stop_validators(self, count: int) -> None:
        for process in self.processes[:count]:
            process.close()

    def fetch_endpoint(self, path: str) -> str:
        return self.run_command("curl", "-sS", "--noproxy", "*", self.metrics_address + path)

    def measure_ledger_time_lead_s(self) -> float:
        return float(self.submit_record("LC-1", "x")["entry"]["timestamp"] / 1000 - time.time())


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    with cluster.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        pass
    cluster.restart_validators(4)
    yield cluster
    cluster.stop_validators(4)


@pytest.mark.parametrize(("count", "step_s"), [(3, 3600), (4, YEAR_S)])
def test_a_step_on_a_quorum_leaves_ledger_time_right_across_restarts(
    cluster: Cluster, count: int, step_s: int
) -> None:
    for validator in range(count):
        cluster.inject_faults(validator, clock_offset_ms=1000 * step_s)
    wait_until(lambda: "clock_held_step_seconds 3" in cluster.fetch_endpoint("/metrics"))
    assert cluster.measure_ledger_time_lead_s() < 5
    cluster.restart_validators(count)
    assert cluster.measure_ledger_time_lead_s() < 5
    for validator in range(count):
        cluster.inject_faults(validator)
    assert cluster.measure_ledger_time_lead_s() < 5


def test_a_step_stays_held_back_while_the_validators_reboot_in_turn(cluster: Cluster) -> None:
    for validator in range(4):
        cluster.inject_faults(validator, clock_offset_ms=3_600_000)
    for validator in range(4):
        cluster.processes[validator].close()
        cluster.run_script(f"cd {cluster.get_data_directory(validator)}; {REBOOT_SCRIPT}")
        process = cluster.run_validator(validator)
        cluster.metrics_address = cluster.processes[validator].enter_context(process)[1]
        wait_until(lambda: "clock_held_step_seconds 3" in cluster.fetch_endpoint("/metrics"))
    assert cluster.measure_ledger_time_lead_s() < 5


def test_a_boot_clock_is_held_back_although_the_peers_refuse_its_tokens(cluster: Cluster) -> None:
    # Tokens follow the real clock, so the peers' clocks are the ones that move.
    for validator in range(1, 4):
        cluster.inject_faults(validator, clock_offset_ms=-7_500_000)
    cluster.restart_validators(4)
    cluster.restart_validators(1, REBOOT_SCRIPT)
    wait_until(lambda: "clock_held_step_seconds 7" in cluster.fetch_endpoint("/metrics"))


def test_corrected_clocks_apply_once_f_plus_one_validators_have_them(cluster: Cluster) -> None:
    for validator in range(4):
        cluster.inject_faults(validator, clock_offset_ms=-360_000)
    cluster.restart_validators(4, "rm clock.json")
    assert cluster.measure_ledger_time_lead_s() < -300
    for validator in range(4):
        cluster.inject_faults(validator)
    wait_until(lambda: "clock_held_step_seconds 3" in cluster.fetch_endpoint("/metrics"))
    assert cluster.measure_ledger_time_lead_s() < -300
    assert "holds back a clock step" in run_doctor(cluster, 0)["validator"]["message"]
    cluster.restart_validators(2, "rm clock.json")
    assert abs(cluster.measure_ledger_time_lead_s()) < 60


@pytest.mark.parametrize("offset_s", [-7200, 7200])
def test_doctor_measures_a_clock_whose_tokens_are_refused(cluster: Cluster, offset_s: int) -> None:
    for validator in range(4):
        cluster.inject_faults(validator, clock_offset_ms=1000 * offset_s)
    cluster.restart_validators(4, "rm clock.json")
    wait_until(lambda: run_doctor(cluster, 0)["clock"]["severity"] == "error")
    measured_offset_ms = int(run_doctor(cluster, 0)["clock"]["message"].split()[3])
    assert abs(measured_offset_ms / 1000 + offset_s) < 60


def test_an_edited_clock_file_is_ignored(cluster: Cluster) -> None:
    slow_clock = "(.filter | .origin_ms, .max_origin_ms) -= 3600000"
    cluster.restart_validators(4, f"jq '{slow_clock}' clock.json > slow; mv slow clock.json")
    assert abs(cluster.measure_ledger_time_lead_s()) < 60


def test_ledger_time_that_is_ahead_is_diagnosed_and_has_a_remedy(cluster: Cluster) -> None:
    set_offset = f"echo 'ledger_time_offset_s = {YEAR_S}' >> config.toml"
    cluster.restart_validators(4, set_offset)
    cluster.run_command("kiravale", *SUBMIT_ARGUMENTS, f"--ledger-time-offset-s={YEAR_S}")
    cluster.restart_validators(4, "sed -i /ledger_time/d config.toml")
    assert "s ahead of this machine's clock" in cluster.run_failing_command(*SUBMIT_ARGUMENTS)
    assert run_doctor(cluster, 0)["ledger time"]["severity"] == "error"
    assert "not ready: ledger time" in cluster.fetch_endpoint("/readyz")

    cluster.environment["KIRAVALE_LEDGER_TIME_OFFSET_S"] = str(YEAR_S)
    stopped_time = cluster.submit_record("LC-1", "x")["entry"]["timestamp"]
    cluster.restart_validators(4, set_offset)
    assert cluster.submit_record("LC-1", "x")["entry"]["timestamp"] > stopped_time
    assert run_doctor(cluster, 0)["ledger time"]["severity"] == "ok"
    with cluster.register_temporary_client():
        wait_until(lambda: "kiravale_optimistic_mode 1\n" in cluster.fetch_endpoint("/metrics"))


def check_damage_record(cluster: Cluster, expected_count: int) -> None:
    """Edits the last payload "original" of validator 0, and waits for its damage record."""
    cluster.wait_until_voting(0)
    path = cluster.get_data_directory(0) / "ledger/segments/00000000.segment"
    with path.open("r+b") as segment:
        segment.seek(segment.read().rindex(b"original"))
        segment.write(b"O")
    command = ["kiravale", "audit", "damage"]
    wait_until(lambda: cluster.run_command(*command).count("member-0") == expected_count)


def test_damage_is_recorded_while_ledger_time_is_ahead_of_all_clocks(cluster: Cluster) -> None:
    cluster.environment["KIRAVALE_LEDGER_TIME_OFFSET_S"] = str(YEAR_S)
    cluster.restart_validators(4, f"echo 'ledger_time_offset_s = {YEAR_S}' >> config.toml")
    cluster.submit_record("LC-1", "original")
    cluster.restart_validators(4, "sed -i /ledger_time/d config.toml")
    check_damage_record(cluster, 1)


@pytest.mark.parametrize("own_offset_s", [0, 480])
def test_a_validator_with_another_ledger_time_offset_is_not_ready(
    cluster: Cluster, own_offset_s: int
) -> None:
    cluster.restart_validators(4, "echo 'ledger_time_offset_s = 240' >> config.toml")
    cluster.restart_validators(1, f"sed -i '/ledger_time/s/240/{own_offset_s}/' config.toml")
    wait_until(lambda: "ledger_time_offset_s" in cluster.fetch_endpoint("/readyz"))
    assert "ledger_time_offset_s" in run_doctor(cluster, 0)["validator"]["message"]
    wait_until(lambda: run_doctor(cluster, 1)["validator"]["severity"] == "ok")
    cluster.restart_validators(1, "sed -i '/ledger_time/s/=.*/= 240/' config.toml")
    wait_until(lambda: run_doctor(cluster, 0)["validator"]["severity"] == "ok")


def test_a_validator_that_boots_a_year_ahead_is_not_ready(cluster: Cluster) -> None:
    cluster.inject_faults(0, clock_offset_ms=1000 * YEAR_S)
    cluster.restart_validators(1, "rm -f clock.json")
    wait_until(lambda: "not ready: its clock" in cluster.fetch_endpoint("/readyz"))


def test_the_interval_between_damage_records_follows_ledger_time(cluster: Cluster) -> None:
    def record_damage(offset_s: int, expected_count: int) -> None:
        setting = f"ledger_time_offset_s = {offset_s}"
        script = f"sed -i /ledger_time/d config.toml; echo '{setting}' >> config.toml"
        cluster.restart_validators(4, script)
        cluster.environment["KIRAVALE_LEDGER_TIME_OFFSET_S"] = str(offset_s)
        cluster.submit_record("LC-1", "original")
        check_damage_record(cluster, expected_count)

    record_damage(YEAR_S, 1)
    record_damage(YEAR_S + 660, 2)
