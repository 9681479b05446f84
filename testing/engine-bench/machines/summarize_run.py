#!/usr/bin/env python3
"""Prints where the time of one run went, as Markdown. The arguments are the machines' output directories."""

import collections
import json
import re
import sys
from pathlib import Path

TICKS_PER_SECOND = 100
SHARES = {"Computing": ("user", "nice", "system"), "Network": ("irq", "softirq"), "Disk": ("iowait",), "Withheld": ("steal",), "Idle": ("idle",)}


def print_table(header, rows):
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def format_times(summary, names=("p50_ms", "p90_ms", "p99_ms", "max_ms")):
    if not summary or not summary["count"]:
        return ""
    return " / ".join("unfinished" if summary[name] is None else f"{summary[name] / 1000:.{2 if summary[name] < 10_000 else 0}f}" for name in names)


def format_means(times_ms):
    return ", ".join(f"{name} {time_ms / 1000:.2f}" for name, time_ms in times_ms.items())


def find_window(report):
    """Returns the Unix times from the end of the warm-up until 90% of the merges, or the load, had ended."""
    start = (report["start_time_ms"] + report["warm_up_ms"]) / 1000
    merge_ms = report["groups"].get("merge", {}).get("p90_ms")
    return start, start + merge_ms / 1000 if merge_ms else (report["start_time_ms"] + report["duration_ms"]) / 1000


def measure_machine(directory, start, end):
    lines = [json.loads(line) for line in (directory / "resources.jsonl").read_text().splitlines() if line.endswith("}")]
    lines = [line for line in lines if start - 1 <= line["time"] <= end + 1]
    first, last = lines[0], lines[-1]
    seconds = last["time"] - first["time"]
    threads = sum((collections.Counter(line["threads"]) for line in lines[1:]), collections.Counter())
    return {
        **json.loads((directory / "machine.json").read_text()),
        "ticks": collections.Counter({name: last["cpu"][name] - count for name, count in first["cpu"].items()}),
        # A tunnel's bytes appear on two interfaces.
        "megabyte_rates": [max((last["network"][name][index] - counts[index] for name, counts in first["network"].items()), default=0) / seconds / 1e6 for index in (0, 1)],
        "thread_cores": {name: count / seconds / TICKS_PER_SECOND for name, count in threads.most_common(3)},
    }


def compute_share(ticks, name):
    return round(100 * sum(ticks[field] for field in SHARES[name]) / sum(ticks.values()))


def summarize_role(role, machines):
    ticks = sum((machine["ticks"] for machine in machines), collections.Counter())
    busiest = max(machines, key=lambda machine: compute_share(machine["ticks"], "Computing"))
    threads = "" if role == "client" else ", ".join(f"`{name}` {cores:.2f}" for name, cores in busiest["thread_cores"].items())
    return [role, f"{len(machines)} of {busiest['core_count']}", " / ".join(str(compute_share(ticks, name)) for name in SHARES),
            compute_share(busiest["ticks"], "Computing"), max(compute_share(machine["ticks"], "Withheld") for machine in machines),
            " / ".join(f"{sum(machine['megabyte_rates'][index] for machine in machines):.0f}" for index in (0, 1)), threads]


def read_metric_changes(directories):
    """Returns how much the servers' counters of commits, batches and holds grew during the run."""
    changes = collections.Counter()
    pattern = re.compile(r"^tablelog_((?:commits_total|sequencer_batches_total|\w*(?:hold|lock)\w*_(?:sum|count|total))\S*) (\S+)$", re.MULTILINE)
    for directory in directories:
        for file_name, sign in (("metrics-before.txt", -1), ("metrics-after.txt", 1)):
            for metrics_file in directory.glob(file_name):
                for name, value in pattern.findall(metrics_file.read_text()):
                    changes[name] += sign * float(value)
    return {name: change for name, change in sorted(changes.items()) if change > 0}


def main(directories):
    reports = [report for directory in directories for report in directory.glob("report.json")]
    if len(reports) != 1:
        sys.exit(f"The directories have report_count={len(reports)}, and must have 1")
    report = json.loads(reports[0].read_text())
    print(f"valid={report['valid']}", *report["violations"][:5], *(f"{group}: {error}" for group, error in report["errors"].items()), sep="\n")

    print_table(["Calls", "Count", "Half / 90% / 99% / last, s", "Beside the merges", "In the warm-up"],
                [[group, summary["count"], *(format_times(report[field].get(group)) for field in ("groups", "beside_merges", "warm_up"))]
                 for group, summary in report["groups"].items()])
    merges = report["merges"]
    print_table(["Phase", "Half / 90% / last, s"],
                [[name, format_times(summary, ("p50_ms", "p90_ms", "max_ms"))]
                 for name, summary in (*report["phases"].items(), ("A merge's first round", merges["first_round"]), ("The rest of a merge", merges["after_first_round"]))])
    print(f"\nRounds of the merges: {merges['round_counts']}")

    start, end = find_window(report)
    roles = collections.defaultdict(list)
    for directory in directories:
        machine = measure_machine(directory, start, end)
        roles[machine["role"]].append(machine)
    print(f"\nThe machines in the {end - start:.0f} s after the warm-up:")
    print_table(["Role", "Machines, cores", " / ".join(SHARES) + ", %", "Most computing, %", "Most withheld, %", "MB/s in / out", "Busiest threads, cores"],
                [summarize_role(role, machines) for role, machines in sorted(roles.items())])

    print_table(["Calls", "Mean steps, s", "Those of the slowest 1%", "Mean time of the calling thread, s"],
                [[group, *(format_means(waits[field]) for field in ("steps", "slowest_steps", "locations"))] for group, waits in report["waits"].items()])
    if report["faults"]:
        print_table(["Fault", "At, s", "Appends", "Upserts"],
                    [[effect["outage"]["fault"], effect["outage"]["start_offset_ms"] // 1000, format_times(effect["append"]), format_times(effect["upsert"])] for effect in report["faults"]])
    print_table(["Server metric", "Change"], [[f"`{name}`", round(change, 1)] for name, change in read_metric_changes(directories).items()])


if __name__ == "__main__":
    main([Path(argument) for argument in sys.argv[1:]])
