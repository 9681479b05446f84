"""Draws the plots of docs/performance.md from the reports in docs/results. Needs matplotlib."""

import csv
import json
from pathlib import Path

import matplotlib.pyplot as plt

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"
RESULTS_DIRECTORY = DOCS_DIRECTORY / "results"
WARMUP_S = 20


def plot_ladder(axes, report_name, group_kind, label, color):
    """Plots latency against rate for the client groups whose calls all finished."""
    report = json.loads((RESULTS_DIRECTORY / f"{report_name}.json").read_text())
    summaries = [group["latency"] for group in report["groups"] if group["kind"] == group_kind]
    summaries = [summary for summary in summaries if summary["failed_count"] == 0]
    plot_latencies(axes, summaries, label, color)


def plot_plan_ladder(axes, mode, color):
    with open(RESULTS_DIRECTORY / "plan-ladder.csv", newline="") as ladder_file:
        rows = [row for row in csv.DictReader(ladder_file) if row["mode"] == mode]
    plot_latencies(axes, rows, mode, color)


def plot_latencies(axes, summaries, label, color):
    for field, style in (("p50_ms", "o--"), ("p99_ms", "o-")):
        points = [(float(summary["per_second"]), float(summary[field])) for summary in summaries]
        axes.plot(*zip(*points), style, color=color, markersize=4, label=f"{label}, {field[:3]}")
    axes.set(xscale="log", yscale="log", ylabel="latency (ms)")
    axes.grid(alpha=0.3, which="both")
    axes.legend(fontsize=8)


def plot_load():
    figure, (commit_axes, plan_axes) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    plot_ladder(commit_axes, "commit-ladder", "writer", "one server", "C0")
    plot_ladder(commit_axes, "direct-ladder", "writer", "direct mode", "C1")
    commit_axes.set(xlabel="commits/s", title="Appends to one table")
    plot_plan_ladder(plan_axes, "linearizable", "C0")
    plot_plan_ladder(plan_axes, "staleness 1 s", "C2")
    plan_axes.set(xlabel="offered plans/s", title="One-partition plans on one server")
    figure.savefig(DOCS_DIRECTORY / "latency-by-load.png", dpi=90)


def plot_failover():
    figure, axes = plt.subplots(figsize=(11, 3.6), layout="constrained")
    with open(RESULTS_DIRECTORY / "failover.csv", newline="") as series_file:
        rows = [row for row in csv.DictReader(series_file) if float(row["time_s"]) >= WARMUP_S]
    for field in ("max_ms", "p50_ms"):
        times = [float(row["time_s"]) for row in rows]
        axes.plot(times, [float(row[field] or "nan") for row in rows], label=field[:3])
    for fault in json.loads((RESULTS_DIRECTORY / "failover.json").read_text())["faults"]:
        axes.axvline(fault["start_s"], color="gray", linestyle=":")
        label = f" {fault['target']} {fault['action']}"
        axes.text(fault["start_s"], 0.95, label, fontsize=8, transform=axes.get_xaxis_transform())
    axes.set(xlabel="scheduled time (s)", ylabel="append latency (ms)", ylim=(0, None))
    axes.set_title("Appends at 300/s through node faults, per half second")
    axes.legend(loc="center right")
    figure.savefig(DOCS_DIRECTORY / "failover.png", dpi=90)


if __name__ == "__main__":
    plot_load()
    plot_failover()
