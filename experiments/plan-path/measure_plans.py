#!/usr/bin/env python3
"""Runs `tablelog bench` on Linux with each server on its own cores, and prints a short summary.

The servers' heaps are touched in advance, as on a machine of their own. Arguments that this
script does not know are passed to `bench`. `cores` is the servers' use, then the generator's.
"""

import argparse
import csv
import datetime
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

START_PATTERN = re.compile(r"the load runs for .* from (\S+\.\d{3})")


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
    parser.add_argument("--worker-count", type=int, default=4, help="client processes")
    parser.add_argument("--server-heap", default="4g")
    parser.add_argument("--timeout", type=float, default=60, help="seconds after the load ends")
    return parser.parse_known_args()


def list_children(process_id):
    tasks = Path(f"/proc/{process_id}/task").glob("*/children")
    return [int(child) for task in tasks for child in read_if_present(task).split()]


def find_children(process_id, argument):
    children = list_children(process_id)
    return [child for child in children if argument in read_if_present(f"/proc/{child}/cmdline").split("\0")]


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
        f"--workers={arguments.worker_count}",
        *bench_arguments,
    ]
    core_count = max(4, len(parse_cores(arguments.other_cores)) // arguments.worker_count)
    options = f"-XX:ActiveProcessorCount={core_count} -XX:+UseTransparentHugePages -XX:InitialRAMPercentage=3"
    options += " -XX:MaxInlineLevel=5 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500"
    environment = dict(os.environ, JAVA_TOOL_OPTIONS=options, AWS_EC2_METADATA_DISABLED="true")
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
    """Returns p50/p99 of appends and plans, and the plans that finished each second in `window`."""
    with open(directory / "series.csv", newline="") as series_file:
        finished_count = sum(
            int(row.get("finished_count", 0))
            for row in csv.DictReader(series_file)
            if row["kind"] == "partition_plan" and window[0] <= float(row["time_s"]) < window[1]
        )
    rate = f"plans/s={finished_count / (window[1] - window[0]):.0f}"
    if not (directory / "report.json").exists():
        return [rate, "unchecked"]
    report = json.loads((directory / "report.json").read_text())
    return [
        *(f"{field}={format_latency(report[field])}" for field in ("append", "plan")),
        rate,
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
        delay_s = datetime.datetime.fromisoformat(start[1] + "+00:00").timestamp() - time.time()
        start_time = time.monotonic() + delay_s
        server_ids = find_children(bench.pid, "server")
        worker_ids = find_children(bench.pid, "bench-worker")
        # During the warm-up, the JIT compiler may also use the generator's cores.
        other_cores = parse_cores(arguments.other_cores)
        pin_servers(server_ids, [cores + other_cores for cores in arguments.server_cores])
        pin_arguments = (server_ids, arguments.server_cores)
        pin_delay_s = delay_s + arguments.pin_after if arguments.pin_after else 0
        threading.Timer(pin_delay_s, pin_servers, pin_arguments).start()
        get_rate, *core_counts = measure_rates(
            directory / "cluster", server_ids + worker_ids, start_time, arguments.window
        )
        servers, workers = core_counts[: len(server_ids)], core_counts[len(server_ids) :]
        fields = [f"cores={sum(servers):.2f}+{sum(workers):.2f}", f"gets/s={get_rate:.0f}"]
        try:
            bench.wait(start_time + workload["duration_s"] + arguments.timeout - time.monotonic())
        except subprocess.TimeoutExpired:
            fields.append("timeout")
        if (directory / "series.csv").exists():
            fields += summarize_run(directory, arguments.window)
        print(directory.name, *fields)
    finally:
        if bench.poll() is None:
            for process_id in [*list_children(bench.pid), bench.pid]:
                os.kill(process_id, signal.SIGKILL)
        shutil.rmtree(directory / "cluster", ignore_errors=True)


if __name__ == "__main__":
    run_measurement(*parse_arguments())
