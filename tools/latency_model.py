"""Print lower bounds of the certificate latency of several commit rules on a topology.

Only propagation counts, and the delays that the options add. Votes are broadcast. The clients of a
crashed validator use the nearest live one, and pay that round trip. Each row has the p50 and p99 of
a Monte Carlo sample, with the leader at the site that minimizes their sum.
"""

import argparse
import tomllib
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

# In ms. Unless a comment says otherwise, the axes are the request and the live validator.
Times = NDArray[np.float64]

# The delay that a slow validator adds to each step is uniform in this range.
SLOW_STEP_MS = (20, 150)
# The wait for a block's data and its build is lognormal, as measured on 31 machines.
BUILD_MEDIAN_MS, BUILD_SIGMA, FSYNC_MS = 32, 0.8, 4


@dataclass
class Scenario:
    site_names: list[str]
    # By validator.
    site_indexes: NDArray[np.int64]
    # One way, by sender and receiver.
    delays: Times
    crashed_count: int = 0
    slow_count: int = 0
    has_build_delay: bool = False
    member_skew: float = 1
    requests_per_member: int = 200

    @classmethod
    def read_topology(cls, path: Path) -> "Scenario":
        topology = tomllib.loads(path.read_text())
        sites, sizes = topology["sites"], topology["validators_per_site"]
        indexes = np.repeat(np.arange(len(sites)), sizes)
        delays = np.array(topology["round_trip_ms"])[np.ix_(indexes, indexes)] / 2
        np.fill_diagonal(delays, 0)
        return cls(sites, indexes, delays)


def get_order_statistic(times: Times, count: int) -> Times:
    """Return the `count`-th smallest value on the last axis, or infinity if that is shorter."""
    if count > times.shape[-1]:
        return np.full(times.shape[:-1], np.inf)
    return np.partition(times, count - 1, axis=-1)[..., count - 1]


class Simulation:
    """Sampled requests of one scenario, with the leader at one site."""

    def __init__(self, scenario: Scenario, leader_site: int) -> None:
        self.scenario, self.random = scenario, np.random.default_rng(1)
        self.validator_count = len(scenario.site_indexes)
        self.fault_count = (self.validator_count - 1) // 3
        self.quorum = self.validator_count - self.fault_count
        live = np.arange(scenario.crashed_count, self.validator_count)
        self.delays = scenario.delays[np.ix_(live, live)]
        self.leader = np.flatnonzero(scenario.site_indexes[live] == leader_site)[-1]
        members = np.arange(self.validator_count).repeat(scenario.requests_per_member)
        self.weights = (members + 1.0) ** -scenario.member_skew
        self.origins = scenario.delays[np.ix_(members, live)].argmin(axis=1)
        self.client_round_trips = 2 * scenario.delays[members, live[self.origins]]
        self.rows, self.shape = np.arange(len(members)), (len(members), len(live))
        # Neither the leader nor the request's own validator is slow.
        ranks = self.random.random(self.shape)
        ranks[:, self.leader] = ranks[self.rows, self.origins] = 2
        self.is_slow = ranks.argsort(axis=1).argsort(axis=1) < scenario.slow_count
        self.build_delays = scenario.has_build_delay * self.random.lognormal(
            np.log(BUILD_MEDIAN_MS), BUILD_SIGMA, self.shape
        )
        self.build_delays[:, self.leader] = 0

    def compute_percentiles(self, latencies: Times) -> tuple[float, float]:
        """Return the p50 and p99 of `latencies`, which has one value per request."""
        order = np.argsort(latencies)
        shares = np.cumsum(self.weights[order]) / self.weights.sum()
        p50, p99 = latencies[order][np.searchsorted(shares, [0.5, 0.99])]
        return float(p50), float(p99)

    def sample_step_delays(self) -> Times:
        slow_delays: Times = self.is_slow * self.random.uniform(
            *SLOW_STEP_MS, self.shape
        )
        return slow_delays + FSYNC_MS * self.scenario.has_build_delay

    def collect_at_all(self, send_times: Times, count: int) -> Times:
        """Return when each validator holds `count` of the broadcast messages."""
        return get_order_statistic(send_times[:, None, :] + self.delays, count)

    def collect_at_origin(self, send_times: Times, count: int) -> Times:
        """Return that time for each request's own validator."""
        return get_order_statistic(send_times + self.delays[self.origins], count)

    def compute_latencies(self) -> dict[str, Times]:
        """Return the latency of each request, by rule."""
        total, quorum = self.validator_count, self.quorum
        at_all, at_origin = self.collect_at_all, self.collect_at_origin
        ingress, holding, first, second = (self.sample_step_delays() for _ in range(4))
        from_leader = self.delays[self.leader]
        arrived = ingress[self.rows, self.origins, None] + self.delays[self.origins]
        proposed = arrived[:, self.leader, None] + from_leader
        built = np.maximum(arrived, proposed) + self.build_delays
        unanimous = at_origin(built + first, total)
        two_rounds = at_origin(at_all(built + first, quorum) + second, quorum)
        commit_times = {
            "one round of n votes": unanimous,
            "two rounds of q votes": two_rounds,
            "the first of both, as in optimistic mode": np.minimum(
                unanimous, two_rounds
            ),
        }
        for label, count in [
            ("a majority", total // 2 + 1),
            ("f + 1", self.fault_count + 1),
        ]:
            notarized = np.maximum(
                at_all(proposed + first, quorum), at_all(built + first, count)
            )
            commit_times[f"header votes, and attestations of {label}"] = at_origin(
                notarized + second, quorum
            )
        acknowledged = arrived + self.build_delays + holding + from_leader
        for label, count in [("f + 1", self.fault_count + 1), ("q", quorum)]:
            available = get_order_statistic(acknowledged, count)
            cut_votes = available[:, None] + from_leader + first
            head_votes = np.maximum(at_all(cut_votes, quorum), built) + second
            commit_times[f"{label} holders, votes on the cut, then on the head"] = (
                at_origin(head_votes, quorum)
            )
        commit_times["one round with n = 5f + 1"] = at_origin(
            built + first, total - (total - 1) // 5
        )
        # The request's validator must build the block for the Merkle proof.
        origin_built = built[self.rows, self.origins]
        latencies = {
            "any protocol: a round trip to q": at_origin(arrived + first, quorum),
            **{name: np.maximum(it, origin_built) for name, it in commit_times.items()},
            "a random leader collects both rounds": self.compute_collector_times(),
        }
        return {name: it + self.client_round_trips for name, it in latencies.items()}

    def compute_collector_times(self) -> Times:
        """Model the shape of Autobahn: all votes go to the leader, which rotates."""
        leaders = self.random.integers(self.shape[1], size=self.shape[0])
        round_trips = 2 * self.delays[leaders]
        votes = round_trips + self.build_delays + self.sample_step_delays()
        two_rounds = get_order_statistic(votes, self.quorum) + get_order_statistic(
            round_trips + self.sample_step_delays(), self.quorum
        )
        unanimous = get_order_statistic(votes, self.validator_count)
        committed: Times = (
            np.minimum(unanimous, two_rounds) + round_trips[self.rows, self.origins]
        )
        return committed

    def compute_rotating_latencies(self) -> Times:
        """Model Simplex without terms, pipelining or processing delays.

        Each view has another leader, which proposes the batches that q validators have acknowledged.
        """
        size, quorum = self.shape[1], self.quorum
        leaders = np.concatenate([self.random.permutation(size) for _ in range(12)])
        # By view, and then by validator.
        proposed, finalized = np.zeros(len(leaders)), np.zeros((len(leaders), size))
        entered = np.zeros((1, size))
        for view, leader in enumerate(leaders):
            proposed[view] = entered[0, leader]
            voted = np.maximum(entered, proposed[view] + self.delays[leader])
            entered = self.collect_at_all(voted, quorum)
            finalized[view] = self.collect_at_all(entered, quorum)[0]
        starts = self.random.uniform(0, proposed[-size], self.shape[0])
        acknowledged = self.collect_at_all(self.delays, quorum)[self.origins]
        views = (proposed >= starts[:, None] + acknowledged[:, leaders]).argmax(axis=1)
        latencies: Times = (
            finalized[views, self.origins] - starts + self.client_round_trips
        )
        return latencies


def evaluate_scenario(scenario: Scenario) -> dict[str, tuple[float, float, str]]:
    """Return the p50, the p99 and the leader's site, by rule."""
    results: dict[str, list[tuple[float, float, str]]] = {}
    for site in np.unique(scenario.site_indexes[scenario.crashed_count :]):
        simulation = Simulation(scenario, site)
        for name, latencies in simulation.compute_latencies().items():
            row = (
                *simulation.compute_percentiles(latencies),
                scenario.site_names[site],
            )
            results.setdefault(name, []).append(row)
    percentiles = simulation.compute_percentiles(
        simulation.compute_rotating_latencies()
    )
    results["a new leader in every view"] = [(*percentiles, "")]
    return {
        name: min(rows, key=lambda row: row[0] + row[1])
        for name, rows in results.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path, help="a file in workloads/topologies")
    parser.add_argument(
        "--crashed-count", type=int, default=0, help="the first validators"
    )
    parser.add_argument(
        "--slow-count",
        type=int,
        default=0,
        help="random ones add 20 to 150 ms per step",
    )
    parser.add_argument(
        "--build-delay", action="store_true", help="add a voter's measured delays"
    )
    parser.add_argument(
        "--member-skew",
        type=float,
        default=1,
        help="the Zipf exponent of the members' load",
    )
    arguments = parser.parse_args()
    scenario = Scenario.read_topology(arguments.topology)
    fault_count = (len(scenario.site_indexes) - 1) // 3
    if not 0 <= arguments.crashed_count <= fault_count:
        parser.error(
            f"--crashed-count is {arguments.crashed_count}, expected 0 to {fault_count}"
        )
    scenario.crashed_count, scenario.slow_count = (
        arguments.crashed_count,
        arguments.slow_count,
    )
    scenario.has_build_delay, scenario.member_skew = (
        arguments.build_delay,
        arguments.member_skew,
    )
    scenario.requests_per_member = 6000 // len(scenario.site_indexes) + 1
    for name, (p50, p99, site) in evaluate_scenario(scenario).items():
        print(f"{name:52} p50 {p50:4.0f} ms   p99 {p99:4.0f} ms   {site}")


if __name__ == "__main__":
    main()
