"""Draws the plots of journal/measurements/earlier-performance.md from the files beside it. Needs matplotlib."""

import csv
import json
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS_DIRECTORY = Path(__file__).resolve().parent
WORKLOADS_DIRECTORY = RESULTS_DIRECTORY.parents[1] / "testing/workloads"


def read_results(name):
    with open(RESULTS_DIRECTORY / f"{name}.csv", newline="") as results_file:
        return list(csv.DictReader(results_file))


def plot_ladder(axes, name, mode, color):
    summaries = [row for row in read_results(name) if row["mode"] == mode]
    for field, style in (("p50_ms", "o--"), ("p99_ms", "o-")):
        points = [(float(summary["per_second"]), float(summary[field])) for summary in summaries]
        axes.plot(*zip(*points), style, color=color, markersize=4, label=f"{mode}, {field[:3]}")
    axes.set(xscale="log", yscale="log", ylabel="latency (ms)")
    axes.grid(alpha=0.3, which="both")
    axes.legend(fontsize=8)


def plot_load():
    figure, (commit_axes, plan_axes) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    plot_ladder(commit_axes, "commit-ladder", "one server", "C0")
    plot_ladder(commit_axes, "commit-ladder", "one server to the ceiling", "C4")
    plot_ladder(commit_axes, "commit-ladder", "direct mode", "C1")
    commit_axes.set(xlabel="offered commits/s", title="Appends to one table")
    plot_ladder(plan_axes, "plan-ladder", "linearizable", "C0")
    plot_ladder(plan_axes, "plan-ladder", "staleness 1 s", "C2")
    plan_axes.set(xlabel="offered plans/s", title="One-partition plans on one server")
    figure.savefig(RESULTS_DIRECTORY / "latency-by-load.png", dpi=90)


def plot_failover():
    figure, axes = plt.subplots(figsize=(11, 3.6), layout="constrained")
    rows = read_results("failover")
    axes.plot([float(row["time_s"]) for row in rows], [float(row["max_ms"]) for row in rows])
    for fault in json.loads((WORKLOADS_DIRECTORY / "failover.json").read_text())["faults"]:
        axes.axvline(fault["start_s"], color="gray", linestyle=":")
        label = f" {fault['target']} {fault['action']}"
        axes.text(fault["start_s"], 0.95, label, fontsize=8, transform=axes.get_xaxis_transform())
    axes.set(xlabel="scheduled time (s)", ylabel="append latency (ms)", ylim=(0, 500))
    axes.set_title("Slowest append per half second, to 10 ms, at 300 commits/s")
    figure.savefig(RESULTS_DIRECTORY / "failover.png", dpi=90)


if __name__ == "__main__":
    plot_load()
    plot_failover()
