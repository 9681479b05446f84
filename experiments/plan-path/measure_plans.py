#!/usr/bin/env python3
"""Runs `tablelog bench` on Linux with each server on its own cores, and prints a short summary.

The heaps are touched in advance, so that the run does not measure page faults. Arguments that this
script does not know are passed to `bench`. `cores` is the servers' use, then the generator's.
"""

import argparse
import csv
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

START_PATTERN = re.compile(r"the clock starts in ([0-9.]+) s")


def parse_cores(text):
    bounds = [int(bound) for bound in text.split("-")]
    return list(range(bounds[0], bounds[-1] + 1))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("launcher")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--server-cores", type=parse_cores, nargs="+", required=True)
    parser.add_argument("--other-cores", required=True, help="for the generator and storage")
    parser.add_argument("--pin-after", type=float, default=0, help="seconds of shared cores")
    parser.add_argument("--window", type=float, nargs=2, required=True, help="seconds of the run")
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the plan rates")
    parser.add_argument("--generator-heap", default="8g")
    parser.add_argument("--generator-option", action="append", default=[], help="for its JVM")
    parser.add_argument("--server-heap", default="4g")
    parser.add_argument("--timeout", type=float, default=60, help="seconds after the load ends")
    return parser.parse_known_args()


def list_children(process_id):
    tasks = Path(f"/proc/{process_id}/task").glob("*/children")
    return [int(child) for task in tasks for child in read_if_present(task).split()]


def read_if_present(path):
    try:
        return Path(path).read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pin_servers(server_ids, core_lists):
    for server_id, cores in zip(server_ids, core_lists):
        command = ["taskset", "-apc", ",".join(map(str, cores)), str(server_id)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


def start_bench(arguments, bench_arguments, workload):
    directory = arguments.output_directory
    (directory / "workload.json").write_text(json.dumps(workload))
    server_options = [
        f"-XX:ActiveProcessorCount={len(arguments.server_cores[0])}",
        "-XX:CICompilerCount=4",
        f"-Xlog:gc:file={directory.resolve()}/gc-%p.log",
        f"-Xms{arguments.server_heap}",
        f"-Xmx{arguments.server_heap}",
        *"-XX:+UseG1GC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch".split(),
    ]
    server_count = len(arguments.server_cores)
    command = [
        *("taskset", "-c", arguments.other_cores, arguments.launcher),
        *("bench", directory / "workload.json", "--no-cold-start", "--storage-nodes=1"),
        *(f"--table-servers={server_count}", f"--read-servers={server_count}"),
        *(f"--report={directory}/report.json", f"--time-series={directory}/series.csv"),
        f"--directory={directory}/cluster",
        *(f"--server-jvm-option={option}" for option in server_options),
        *bench_arguments,
    ]
    heap = arguments.generator_heap
    options = [f"-Xms{heap}", f"-Xmx{heap}", "-XX:+AlwaysPreTouch", *arguments.generator_option]
    environment = dict(os.environ, TABLELOG_JAVA_OPTS=" ".join(options))
    with open(directory / "bench.log", "w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log, env=environment)


def count_gets(cluster_directory):
    port = json.loads((cluster_directory / "cluster.json").read_text())["nodes"][0]["port"]
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/_admin/status", timeout=30) as response:
        return json.load(response)["requestCounts"]["GET"]


def measure_rates(cluster_directory, process_ids, start_time, window):
    """Returns the GETs per second during `window`, then the cores that each process used."""
    samples = []
    for offset_s in window:
        time.sleep(max(0, start_time + offset_s - time.monotonic()))
        cpu_seconds = [read_cpu_seconds(process_id) for process_id in process_ids]
        samples.append([count_gets(cluster_directory), *cpu_seconds])
    return [(after - before) / (window[1] - window[0]) for before, after in zip(*samples)]


def format_latency(summary):
    return f"{summary['p50_ms']}/{summary['p99_ms']}"


def summarize_run(directory, window):
    """Returns p50/p99 by client group, and the plans that finished each second in `window`."""
    with open(directory / "series.csv", newline="") as series_file:
        finished_count = sum(
            int(row.get("finished_count", 0))
            for row in csv.DictReader(series_file)
            if row["kind"] == "partition_plan" and window[0] <= float(row["time_s"]) < window[1]
        )
    report = json.loads((directory / "report.json").read_text())
    return [
        *(f"{group['kind']}={format_latency(group['latency'])}" for group in report["groups"]),
        f"plans/s={finished_count / (window[1] - window[0]):.0f}",
        f"get={format_latency(report['storage_get'])}",
        f"violations={report['violation_count']}",
    ]


def run_measurement(arguments, bench_arguments):
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    workload = json.loads(arguments.workload.read_text())
    for group in workload["tables"][0]["dashboards"]:
        group["count"] = round(group["count"] * arguments.rate_factor)
    bench = start_bench(arguments, bench_arguments, workload)
    try:
        while not (start := START_PATTERN.search(log_text := (directory / "bench.log").read_text())):
            if bench.poll() is not None:
                raise SystemExit(f"bench ended before the load started: {log_text[-300:]}")
            time.sleep(0.1)
        delay_s = float(start[1])
        start_time = time.monotonic() + delay_s
        server_ids = [
            child
            for child in list_children(bench.pid)
            if "server" in read_if_present(f"/proc/{child}/cmdline").split("\0")
        ]
        # During the warm-up, the JIT compiler may also use the generator's cores.
        other_cores = parse_cores(arguments.other_cores)
        pin_servers(server_ids, [cores + other_cores for cores in arguments.server_cores])
        pin_arguments = (server_ids, arguments.server_cores)
        pin_delay_s = delay_s + arguments.pin_after if arguments.pin_after else 0
        threading.Timer(pin_delay_s, pin_servers, pin_arguments).start()
        get_rate, generator, *servers = measure_rates(
            directory / "cluster", [bench.pid, *server_ids], start_time, arguments.window
        )
        fields = [f"cores={sum(servers):.2f}+{generator:.2f}", f"gets/s={get_rate:.0f}"]
        try:
            bench.wait(start_time + workload["duration_s"] + arguments.timeout - time.monotonic())
            fields += summarize_run(directory, arguments.window)
        except (subprocess.TimeoutExpired, FileNotFoundError):
            fields.append("no report")
        print(directory.name, *fields)
    finally:
        if bench.poll() is None:
            for process_id in [*list_children(bench.pid), bench.pid]:
                os.kill(process_id, signal.SIGKILL)
        shutil.rmtree(directory / "cluster", ignore_errors=True)


if __name__ == "__main__":
    run_measurement(*parse_arguments())
