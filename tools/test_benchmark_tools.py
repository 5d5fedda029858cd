"""The parts of the benchmark tools that need no cluster."""

import tomllib
from pathlib import Path

import pytest
from latency_model import Scenario, evaluate_scenario
from run_distributed import Fault, Plan, list_shares
from time_breakdown import select_longest_process

TOOLS = Path(__file__).parent
WORKLOADS = TOOLS.parent / "workloads"


def build_plan(faults: list[Fault], validator_count: int, duration_s: int) -> Plan:
    return Plan("host-", validator_count, [], "adaptive", duration_s, "", "", faults)


def test_latency_on_equal_links_is_the_number_of_message_delays() -> None:
    scenario = Scenario.read_topology(WORKLOADS / "topologies/uniform.toml")
    scenario.requests_per_member, delay_ms = 1, scenario.delays[0, 1]
    results = evaluate_scenario(scenario)
    for rule, delay_count in [
        ("any protocol: a round trip to q", 2),
        ("one round of n votes", 3),
        ("two rounds of q votes", 4),
        ("header votes, and attestations of a majority", 4),
        ("q holders, votes on the cut, then on the head", 5),
    ]:
        assert results[rule][0] == delay_count * delay_ms, rule


def test_shares_cover_each_member_once_per_share_index() -> None:
    assert list_shares([2, 1], [2, 1]) == [
        ["--members=0,1", "--share-count=2", "--share-index=0"],
        ["--members=0,1", "--share-count=2", "--share-index=1"],
        ["--members=2", "--share-count=1", "--share-index=0"],
    ]
    with pytest.raises(ValueError, match="expected 2 positive counts"):
        list_shares([2, 1], [1])


@pytest.mark.parametrize(
    ("faults", "message"),
    [
        ([Fault("kill", [0], 1, 1)], "expected kind"),
        ([Fault("crash", [4], 1, 1)], "expected validators below 4"),
        ([Fault("crash", [0], 5, 6)], "expected 0 to 10 s"),
        ([Fault("starve", [0], 1, 1, stopped_ms=200)], "stopped_ms < period_ms"),
        ([Fault("pause", [0, 1], 3, 1), Fault("crash", [1], 1, 3)], "overlap"),
    ],
)
def test_invalid_faults_are_refused(faults: list[Fault], message: str) -> None:
    with pytest.raises(ValueError, match=message):
        build_plan(faults, validator_count=4, duration_s=10).check_faults()


@pytest.mark.parametrize(
    ("fault_name", "workload_name"),
    [
        ("rehearsal", "machines_rehearsal"),
        ("ten_down_three_slow", "machines_failure"),
        ("thirty_three_down", "machines_hundred"),
    ],
)
def test_fault_files_fit_their_workloads(fault_name: str, workload_name: str) -> None:
    tables = tomllib.loads((TOOLS / f"machine_faults/{fault_name}.toml").read_text())
    workload = tomllib.loads((WORKLOADS / f"{workload_name}.toml").read_text())
    scenario = Scenario.read_topology(WORKLOADS / workload["topology"])
    faults, size = [Fault(**it) for it in tables["fault"]], len(scenario.site_indexes)
    build_plan(faults, size, workload["duration_s"]).check_faults()
    crashed_count = sum(len(it.validators) for it in faults if it.kind == "crash")
    assert 0 < crashed_count <= (size - 1) // 3


def test_counters_are_not_subtracted_across_a_restart() -> None:
    samples: list[dict[str, float]] = [{"process_id": it} for it in (7, 9, 9, 9)]
    samples.insert(2, {"second": 2})
    assert select_longest_process(samples) == [{"process_id": 9}] * 3
