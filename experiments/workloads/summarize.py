#!/usr/bin/env python3
"""Prints a line for each step in an output directory of `run`. Latencies are p50/p99/max in ms."""

import csv
import json
import sys
from pathlib import Path


def format_number(value):
    return "inf" if value is None else f"{value:.1f}" if value < 10 else f"{value:.0f}"


def format_summary(summary, fields=("p50_ms", "p99_ms", "max_ms")):
    latencies = "/".join(format_number(summary[field]) for field in fields)
    return latencies + (f"!{summary['failed_count']}" if summary["failed_count"] else "")


def format_group(group):
    text = f"{group['kind'][0]}{format_summary(group['latency'])}@{group['latency']['per_second']:g}"
    if group["refused_count"] or group["unfinished_count"]:
        text += f"(c{group['committed_count']},r{group['refused_count']},u{group['unfinished_count']})"
    return text


def format_report(report):
    percentiles = ("p50_ms", "p99_ms")
    fields = [f"V{report['violation_count']}", *map(format_group, report["groups"])]
    fields += [f"F{format_number(fault['append']['max_ms'])}" for fault in report["faults"]]
    for label, key in (("PUT", "storage_put"), ("GET", "storage_get"), ("lag", "generator_lag")):
        fields.append(label + format_summary(report[key], percentiles))
    fields.append(f"lw{report['log_writes_per_commit']}")
    if report["cleanup_deleted_ratio"] is not None:
        fields.append(f"del{report['cleanup_deleted_ratio']:.2f}")
    fields.append("cpu" + ",".join(f"{count:.1f}" for count in list(report["mean_core_counts"].values())[:2]))
    fields += [f"cold{value:.0f}" for key, value in report["cold_start"].items() if value and "classes" not in key]
    if report["errors"]:
        fields.append("E" + json.dumps(report["errors"])[:70])
    return " ".join(fields)


def format_series(series_path):
    """Returns the slowest append in each half second after the warm-up, in units of 10 ms."""
    with open(series_path, newline="") as series_file:
        rows = [row for row in csv.DictReader(series_file) if row["kind"] == "append" and float(row["time_s"]) >= 20]
    return ",".join(f"{float(row['max_ms'] or 'nan') / 10:.0f}" for row in rows)


if __name__ == "__main__":
    for status_path in sorted(Path(sys.argv[1]).glob("*.status")):
        report_path = status_path.with_suffix(".json")
        if report_path.exists():
            result = format_report(json.loads(report_path.read_text()))
        else:
            result = status_path.with_suffix(".log").read_text()[-160:]
        print(status_path.stem, status_path.read_text().strip(), result)
    for series_argument in sys.argv[2:]:
        print(format_series(series_argument))
