#!/usr/bin/env python3
"""Summarizes the runs in DIRECTORY, which has one subdirectory with each machine's output."""

import csv
import json
import pathlib
import statistics
import sys

BUCKET_S = 0.5
# A half second has normal latency if the p99 of the calls that were due in it is below this.
NORMAL_P99_MS = 500


def find_slow_end(rows, start_s, end_s):
    """Returns the end of the last half second without normal latency, or start_s."""
    return max(
        (
            float(row["time_s"]) + BUCKET_S
            for row in rows
            if start_s <= float(row["time_s"]) < end_s and float(row["p99_ms"] or "inf") >= NORMAL_P99_MS
        ),
        default=start_s,
    )


def format_summary(summary):
    return "{p50_ms}/{p99_ms}/{max_ms}".format(**summary)


def print_run(root, directory):
    print("==", directory.name)
    events = [row for file in root.glob(f"*/{directory.name}/events.csv") for row in csv.reader(file.open())]
    start_time = float((directory / "start.txt").read_text())
    events = sorted((float(unix_time) - start_time, name) for name, unix_time in events)
    print("  events:", *(f"{name}@{time_s:.2f}" for time_s, name in events if time_s > 0))
    if not (directory / "series.csv").exists():
        print("  no time series")
        return
    rows = list(csv.DictReader((directory / "series.csv").open()))
    appends = [row for row in rows if row["kind"] == "append"]
    plans = [row for row in rows if row["kind"] == "partition_plan"]
    rates = [int(row["finished_count"]) / BUCKET_S for row in appends]
    print("  appends/s by 5 s:", *(round(statistics.mean(rates[i : i + 10])) for i in range(0, len(rates), 10)))
    unfinished_count, count = (sum(int(row[field]) for row in appends) for field in ("failed_count", "count"))
    print(f"  unfinished: {unfinished_count} of {count}; slow until {find_slow_end(appends, 0, float('inf'))} s")
    if not (directory / "report.json").exists():
        print("  the history was not checked")
        return
    report = json.loads((directory / "report.json").read_text())
    fields = ("append", "storage_put", "plan", "generator_lag")
    print("  p50/p99/max ms:", *(f"{field} {format_summary(report[field])}" for field in fields))
    for group in report["groups"]:
        print("   ", json.dumps(group))
    print(" ", *(f"{field}={report[field]}" for field in ("violation_count", "clock_error_ms", "errors")))
    ends_s = [fault["start_s"] - 1 for fault in report["faults"][1:]] + [float("inf")]
    for fault, end_s in zip(report["faults"], ends_s):
        print(
            "  {action} {target} at {start_s} s:".format(**fault),
            *(
                f"{kind} max {fault[kind]['max_ms']} ms, slow until {find_slow_end(series, fault['start_s'], end_s)} s;"
                for kind, series in (("append", appends), ("plan", plans))
            ),
        )


if __name__ == "__main__":
    output_root = pathlib.Path(sys.argv[1])
    for marker in sorted(output_root.glob("*/*/start.txt"), key=lambda file: file.parent.name):
        print_run(output_root, marker.parent)
