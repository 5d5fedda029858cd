"""Plot latency against load, or a timeline, from `kiravale bench` reports."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Report = dict[str, Any]
PERCENTILE_STYLES = {"p50": "--", "p99": "-"}


def draw_load_curve(figure: Figure, reports: list[Report]) -> None:
    """Draw each report's latency per load phase against the offered load."""
    axes = figure.subplots()
    for index, report in enumerate(reports):
        rates = [phase["offered_tx_s"] for phase in report["phases"]]
        for percentile, style in PERCENTILE_STYLES.items():
            latencies = [phase[f"{percentile}_ms"] for phase in report["phases"]]
            label = f"{report['mode']}, {percentile}"
            axes.plot(
                rates, latencies, style, color=f"C{index}", marker="o", label=label
            )
    axes.set_xlabel("Offered load, tx/s")
    label_axes(axes, "Latency, ms")


def draw_timeline(figure: Figure, reports: list[Report]) -> None:
    """Draw the first report's goodput and latency per second, and its mode switches."""
    report = reports[0]
    seconds = [second for second in report["timeline"] if second["offered_tx_s"] > 0]
    times = [second["start_s"] for second in seconds]
    goodput_axes, latency_axes = figure.subplots(2, sharex=True)
    goodput_axes.plot(
        times, [second["goodput_tx_s"] for second in seconds], label="goodput"
    )
    for percentile, style in PERCENTILE_STYLES.items():
        latencies = [second[f"{percentile}_ms"] for second in seconds]
        latency_axes.plot(times, latencies, style, color="C0", label=percentile)
    for index, switch in enumerate(report["mode_switches"], start=1):
        goodput_axes.axvline(
            switch["at_s"], color=f"C{index}", label=f"to {switch['to']} mode"
        )
        latency_axes.axvline(switch["at_s"], color=f"C{index}")
    latency_axes.set_xlabel("Time, s")
    label_axes(goodput_axes, "tx/s")
    label_axes(latency_axes, "Latency, ms")


def label_axes(axes: Axes, y_label: str) -> None:
    axes.set_ylabel(y_label)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()


def main() -> None:
    plots = {"load": draw_load_curve, "timeline": draw_timeline}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument(
        "reports", nargs="+", type=Path, help="files written by --report"
    )
    parser.add_argument(
        "--output", type=Path, required=True, help="an .svg or .png file"
    )
    arguments = parser.parse_args()
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    plots[arguments.plot](
        figure, [json.loads(path.read_bytes()) for path in arguments.reports]
    )
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
