#!/usr/bin/env python3
"""Measures the Iceberg export while `tablelog bench` runs export-workload.json.

Usage: measure_export.py OUTPUT_DIRECTORY [BENCH_OPTION...]

The first 50 s of the run have no Iceberg load, and are the control. Then one client loads the table
from each server, and after that 200 loads a second arrive at the committer until the run ends.
"""

import csv
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

DIRECTORY = Path(__file__).resolve().parent
TABLELOG = os.environ.get("TABLELOG", str(DIRECTORY.parent / "tablelog"))
FIRST_LOAD_S, STEADY_END_S, LAST_LOAD_S = 50, 155, 178
LOADS_PER_SECOND = 200


@dataclass
class Load:
    due_s: float
    latency_s: float
    metadata: dict | None


def fetch_bytes(url):
    with urllib.request.urlopen(url, timeout=300) as response:
        return response.read()


def wait_for_committer(cluster_directory, bench):
    """Returns the cluster's description, the server that commits first, and the table's name."""
    command = [TABLELOG, "cluster", "status", "--json", "--directory", cluster_directory]
    while bench.poll() is None:
        cluster = json.loads(
            subprocess.run(command, capture_output=True, check=False).stdout or "{}"
        )
        servers = [node for node in cluster.get("nodes", []) if node["name"].startswith("server")]
        while servers and all(node["running"] for node in servers) and bench.poll() is None:
            for server in servers:
                try:
                    metrics = fetch_bytes(server["http_endpoint"] + "/metrics").decode()
                except OSError:
                    continue
                if match := re.search(r'tablelog_commits_total\{.*table="(bench[^"]*)"', metrics):
                    return cluster, server, match[1]
            time.sleep(0.2)
        time.sleep(2)
    sys.exit("The benchmark ended before its first commit")


def read_cpu_seconds(server):
    fields = Path(f"/proc/{server['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def list_object_sizes(cluster, location):
    """Returns the size of each object in the directory of the S3 URI `location`."""
    bucket, prefix = location.removeprefix("s3://").rsplit("/", 1)[0].split("/", 1)
    storage = next(node for node in cluster["nodes"] if node["name"].startswith("storage"))
    sizes = {}
    while True:
        query = f"list-type=2&prefix={prefix}/&start-after={max(sizes, default='')}"
        page = ElementTree.fromstring(fetch_bytes(f"{storage['endpoint']}/{bucket}?{query}"))
        for entry in page.findall("{*}Contents"):
            sizes[entry.findtext("{*}Key")] = int(entry.findtext("{*}Size"))
        if page.findtext("{*}IsTruncated") != "true":
            return sizes


def summarize_loads(loads):
    latencies_ms = sorted(round(1000 * load.latency_s) for load in loads)
    return {
        "load_count": len(loads),
        "failed_count": sum(load.metadata is None for load in loads),
        "export_count": len(
            {load.metadata["metadata-location"] for load in loads if load.metadata}
        ),
        "p50_ms": latencies_ms[len(loads) // 2],
        "p99_ms": latencies_ms[len(loads) * 99 // 100],
        "max_ms": latencies_ms[-1],
    }


def measure_loads(cluster, committer, table):
    """Returns the results of each phase, with its interval in seconds since the first commit."""
    origin = time.monotonic()
    standby = next(
        node for node in cluster["nodes"] if node["role"] == "server" and node != committer
    )

    def sleep_until(due_s):
        time.sleep(max(0, origin + due_s - time.monotonic()))

    def load_table(server, due_s):
        url = f"{server['http_endpoint']}/iceberg/v1/namespaces/default/tables/{table}"
        try:
            metadata = json.loads(fetch_bytes(url))
        except OSError:
            metadata = None
        return Load(due_s, time.monotonic() - origin - due_s, metadata)

    def run_phase(server, end_s, loads_per_second):
        start_s, start_cpu_s = time.monotonic() - origin, read_cpu_seconds(server)
        with ThreadPoolExecutor(1000) as threads:
            pending = []
            for index in range(max(1, int((end_s - start_s) * loads_per_second))):
                due_s = start_s + index / loads_per_second
                sleep_until(due_s)
                pending.append(threads.submit(load_table, server, due_s))
        loads = [future.result() for future in pending]
        result = summarize_loads(loads) | {
            "interval_s": [round(start_s), round(time.monotonic() - origin)],
            "server_cpu_s": round(read_cpu_seconds(server) - start_cpu_s, 1),
        }
        location = next(load.metadata["metadata-location"] for load in loads if load.metadata)
        sizes = list_object_sizes(cluster, location)
        new_sizes = [size for key, size in sizes.items() if key not in known_keys]
        known_keys.update(sizes)
        return result | {"object_count": len(new_sizes), "byte_count": sum(new_sizes)}

    known_keys = set()
    sleep_until(20)
    start_cpu_s = read_cpu_seconds(committer)
    sleep_until(FIRST_LOAD_S)
    control_cpu_s = round(read_cpu_seconds(committer) - start_cpu_s, 1)
    return {
        "control": {"interval_s": [20, FIRST_LOAD_S], "server_cpu_s": control_cpu_s},
        "first_export_on_standby": run_phase(standby, 0, 1),
        "first_export": run_phase(committer, 0, 1),
        "streams": run_phase(committer, STEADY_END_S, LOADS_PER_SECOND),
        "streams_and_merge": run_phase(committer, LAST_LOAD_S, LOADS_PER_SECOND),
    }


def summarize_appends(series_file, interval_s):
    """Combines the benchmark's half-second summaries within `interval_s`."""
    with open(series_file) as lines:
        rows = [
            row
            for row in csv.DictReader(lines)
            if row["kind"] == "append" and interval_s[0] <= float(row["time_s"]) < interval_s[1]
        ]
    return {
        "append_median_p50_ms": round(statistics.median(float(row["p50_ms"]) for row in rows)),
        "append_max_ms": round(max(float(row["max_ms"]) for row in rows)),
    }


def main():
    output = Path(sys.argv[1])
    output.mkdir(parents=True)
    bench = subprocess.Popen(
        [TABLELOG, "bench", DIRECTORY / "export-workload.json", "--no-cold-start"]
        + ["--directory", output / "cluster", "--report", output / "report.json"]
        + ["--time-series", output / "series.csv", *sys.argv[2:]],
        stdout=sys.stderr,
    )
    try:
        phases = measure_loads(*wait_for_committer(output / "cluster", bench))
    finally:
        bench.wait()
        for disk in (output / "cluster").glob("storage-*"):
            shutil.rmtree(disk, ignore_errors=True)
    for phase in phases.values():
        phase.update(summarize_appends(output / "series.csv", phase["interval_s"]))
    print(json.dumps(phases, indent=2))
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
