#!/usr/bin/env python3
"""Measures Iceberg loads and plans on the standby, while `tablelog bench` runs export-workload.json.

Usage: measure_export.py ARCHIVE OUTPUT_DIRECTORY COLUMN_COUNT [BENCH_OPTION...]

ARCHIVE is an unpacked release. Its own benchmark and servers run, so any release can be measured.
"""

import csv
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import EqualTo
from pyiceberg.expressions.visitors import manifest_evaluator

DIRECTORY = Path(__file__).resolve().parent
DEFAULT_COLUMN_COUNT = 4
STREAMED_PARTITION_COUNT = 400
SERVER_PLANS_PER_SECOND = 10
FIRST_LOAD_S = 20

# The name, end time and loads per second of each phase. The times follow the workload, which
# appends the files of 54 minutes during "burst", and commits a merge in each of the two phases
# after "after_burst".
PHASES = [
    ("warmup", 45, 200),
    ("streams", 68, 200),
    ("burst", 108, 200),
    ("after_burst", 130, 200),
    ("large_merge", 145, 200),
    ("scattered_removal", 170, 200),
    ("peak_loads", 185, 2000),
    ("restart", 210, 200),
]


def fetch_bytes(url):
    with urllib.request.urlopen(url, timeout=300) as response:
        return response.read()


def read_cpu_seconds(server):
    fields = Path(f"/proc/{server['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Cluster:
    """The cluster that a running benchmark has started."""

    def __init__(self, launcher, directory):
        self.launcher, self.directory = launcher, directory

    def run_command(self, *arguments):
        command = [self.launcher, "cluster", *arguments, "--json", "--directory", self.directory]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")

    def list_servers(self):
        nodes = self.run_command("status").get("nodes", [])
        return [node for node in nodes if node["role"] == "server" and node["running"]]

    def wait_for_first_commit(self, bench):
        """Returns the standby and the table's name."""
        while bench.poll() is None and len(servers := self.list_servers()) < 2:
            time.sleep(2)
        while bench.poll() is None:
            for committer, standby in (servers, servers[::-1]):
                try:
                    metrics = fetch_bytes(committer["http_endpoint"] + "/metrics").decode()
                except OSError:
                    continue
                if match := re.search(r'tablelog_commits_total\{.*table="(bench[^"]*)"', metrics):
                    return standby, match[1]
            time.sleep(0.2)
        sys.exit("The benchmark ended before its first commit")

    def restart_server(self, server):
        os.kill(server["pid"], signal.SIGKILL)
        time.sleep(1)
        self.run_command("start-node", server["name"])
        return next(node for node in self.list_servers() if node["name"] == server["name"])


def plan_from_manifests(catalog, name):
    """Returns pyiceberg's time to load and plan a streamed partition, and the manifests it read."""
    start = time.monotonic()
    table = catalog.load_table(("default", name))
    condition = EqualTo(table.spec().fields[0].name, random.randrange(STREAMED_PARTITION_COUNT))
    assert table.scan(condition).plan_files()
    latency_ms = round(1000 * (time.monotonic() - start))
    may_match = manifest_evaluator(table.spec(), table.schema(), condition)
    return latency_ms, sum(map(may_match, table.current_snapshot().manifests(table.io)))


def summarize_latencies(latencies_ms):
    ordered = sorted(latencies_ms)
    quantiles = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1} if ordered else {}
    return {"count": len(ordered)} | {
        name: ordered[round(quantile * (len(ordered) - 1))] for name, quantile in quantiles.items()
    }


def run_phases(cluster, server, table, probe):
    """Returns the results of each phase, with its interval in epoch seconds."""
    origin = time.time()
    environment = cluster.run_command("status")["environment"]
    os.environ.update(environment)
    uri = server["http_endpoint"] + "/iceberg"
    store = {"s3.endpoint": environment["AWS_ENDPOINT_URL"], "s3.region": environment["AWS_REGION"]}
    catalog = RestCatalog("probe", uri=uri, **store)
    time.sleep(origin + FIRST_LOAD_S - time.time())
    start, start_cpu_s = time.time(), read_cpu_seconds(server)
    catalog.load_table(("default", table))

    def describe_phase(**results):
        cores = (read_cpu_seconds(server) - start_cpu_s) / (time.time() - start)
        interval_s = [round(start - origin, 2), round(time.time() - origin, 2)]
        return {"interval_s": interval_s, "server_cores": round(cores, 2)} | results

    phases = {"first_load": describe_phase()}
    for name, end_s, loads_per_second in PHASES:
        if name == "restart":
            print(0, 0, file=probe.stdin, flush=True)
            time.sleep(2)
            server = cluster.restart_server(server)
        print(loads_per_second, SERVER_PLANS_PER_SECOND, file=probe.stdin, flush=True)
        start, start_cpu_s = time.time(), read_cpu_seconds(server)
        plans = [plan_from_manifests(catalog, table)]
        while time.time() < origin + end_s:
            plans.append(plan_from_manifests(catalog, table))
        phases[name] = describe_phase(
            manifest_plan=summarize_latencies(latency_ms for latency_ms, _ in plans),
            max_manifest_count=max(count for _, count in plans),
        )
    print(0, 0, file=probe.stdin, flush=True)
    return origin, phases


def add_calls(phase, calls, origin):
    """Summarizes the probe's calls that started in `phase`."""
    start_ms, end_ms = (1000 * (origin + seconds) for seconds in phase["interval_s"])
    for kind in ("load", "server_plan"):
        rows = [row for row in calls if row[0] == kind and start_ms <= int(row[1]) < end_ms]
        phase[kind] = summarize_latencies(int(row[2]) for row in rows if row[3] == "true")
        phase[kind]["failed_count"] = sum(row[3] != "true" for row in rows)


def add_appends(phase, series):
    """Combines the benchmark's half-second summaries within `phase`."""
    start_s, end_s = phase["interval_s"]
    rows = [row for row in series if start_s - 0.5 <= float(row["time_s"]) < end_s]
    if rows:
        phase["append"] = {
            "p50_ms": round(statistics.median(float(row["p50_ms"]) for row in rows)),
            "max_ms": round(max(float(row["max_ms"]) for row in rows)),
        }


def start_bench(launcher, output, column_count, options):
    workload = json.loads((DIRECTORY / "export-workload.json").read_text())
    if column_count != DEFAULT_COLUMN_COUNT:
        workload["tables"][0]["column_count"] = column_count
    (output / "workload.json").write_text(json.dumps(workload))
    return subprocess.Popen(
        [launcher, "bench", output / "workload.json", "--no-cold-start", "--storage-nodes=1"]
        + ["--directory", output / "cluster", "--report", output / "report.json"]
        + ["--time-series", output / "series.csv", *options],
        stdout=sys.stderr,
    )


def main():
    archive, output = Path(sys.argv[1]), Path(sys.argv[2])
    output.mkdir(parents=True)
    cluster = Cluster(archive / "bin/tablelog", output / "cluster")
    with start_bench(cluster.launcher, output, int(sys.argv[3]), sys.argv[4:]) as bench:
        server, table = cluster.wait_for_first_commit(bench)
        command = ["java", "-Xmx1g", "-cp", archive / "lib/*", DIRECTORY / "CatalogProbe.java"]
        command += [server["http_endpoint"] + "/iceberg", table]
        with (
            open(output / "calls.csv", "w") as log,
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, text=True) as probe,
        ):
            origin, phases = run_phases(cluster, server, table, probe)
            bench.wait()
    shutil.rmtree(output / "cluster/storage-0", ignore_errors=True)
    with open(output / "calls.csv") as call_lines, open(output / "series.csv") as series_lines:
        calls = list(csv.reader(call_lines))
        appends = [row for row in csv.DictReader(series_lines) if row["kind"] == "append"]
    for name, phase in phases.items():
        add_calls(phase, calls, origin)
        add_appends(phase, appends)
        print(json.dumps({"phase": name} | phase))
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
