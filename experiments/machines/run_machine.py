#!/usr/bin/env python3
"""Runs one machine's part of benchmark scenarios on separate machines; see README.md."""

import argparse
import dataclasses
import datetime
import functools
import http.server
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request

from refusing_proxy import RefusingProxy

STORAGE_PORT = 9000
PROXY_PORT = 9100
COORDINATOR_PORT = 7500
PROGRESS_PORT = 7501
POLL_INTERVAL_S = 0.2
# Every run preloads its tables, and a longer history would take minutes.
MAX_LOG_ENTRY_COUNT = 100_000
SERVER_URL = "http://127.0.0.1:7401"


def format_fixed_heap(size):
    return f"-Xms{size} -Xmx{size} -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"


# Dozens of JVMs must not each size their heap and their thread pools for the whole machine.
SMALL_WORKER_OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
# The compiler and page faults would otherwise saturate the clients' machines.
LARGE_WORKER_OPTIONS = format_fixed_heap("4g") + " -XX:MaxInlineLevel=5 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500"
# The heap that a server chooses on a machine with 4 GiB.
SMALL_SERVER_OPTIONS = format_fixed_heap("2880m")


@dataclasses.dataclass(frozen=True)
class Scenario:
    """The processes of a workload."""

    server_count: int = 2
    # The --kinds of each worker on one client machine. Without workers, that machine runs everything.
    worker_kinds: tuple = ("writer",) * 38 + ("merge,dashboard",) * 2
    has_small_server: bool = False


OVERLOAD = Scenario(server_count=1, worker_kinds=("writer",) * 2, has_small_server=True)
ONE_MACHINE = Scenario(server_count=0, worker_kinds=())
SCENARIOS = {
    "steady": Scenario(),
    "restart": Scenario(),
    "server-faults": Scenario(),
    "restart-peak": Scenario(server_count=3, worker_kinds=("writer,dashboard",) * 4),
    "aligned-bursts": Scenario(worker_kinds=("writer", "writer", "dashboard")),
    "commit-ceiling": Scenario(server_count=1, worker_kinds=("writer",) * 2),
    "direct-writers": Scenario(server_count=0, worker_kinds=("writer",) * 4),
    "commit-overload-3x": OVERLOAD,
    "commit-overload-10x": OVERLOAD,
    "commit-overload-long": OVERLOAD,
    "burst-many-tables": ONE_MACHINE,
    "outage-backfill": ONE_MACHINE,
}


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def wait_until(get_value):
    """Returns the first true result of get_value."""
    while not (value := get_value()):
        time.sleep(POLL_INTERVAL_S)
    return value


def fetch_url(url):
    """Returns the response, or an empty string if the request fails."""
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            return response.read().decode()
    except OSError:
        return ""


def count_commits():
    lines = fetch_url(SERVER_URL + "/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("tablelog_commits_total{"))


class Run:
    """This machine's processes in one run of one installation."""

    def __init__(self, arguments, name, installation, run_name):
        self.host = arguments.host
        self.scenario = SCENARIOS[name]
        self.storage_hosts = arguments.storage_hosts if self.scenario.worker_kinds else []
        self.server_hosts = arguments.server_hosts[: self.scenario.server_count]
        self.client_hosts = arguments.client_hosts
        self.simulator_launcher = arguments.installations / arguments.simulator / "bin" / "tablelog"
        directory_name, _, variant = installation.partition("+")
        self.launcher = arguments.installations / directory_name / "bin" / "tablelog"
        self.server_options = os.environ["SERVER_OPTIONS_" + variant] if variant else ""
        self.workload = json.loads((arguments.workloads / f"{name}.json").read_text())
        for table in self.workload["tables"]:
            table["log_entry_count"] = min(table["log_entry_count"], MAX_LOG_ENTRY_COUNT)
        self.faults = self.workload.get("faults", [])
        self.timeout_s = arguments.timeout
        self.data_directory = arguments.data / "run"
        self.output_directory = arguments.output / run_name
        self.processes = []

    def run_processes(self):
        self.output_directory.mkdir(parents=True)
        try:
            if self.host in self.storage_hosts:
                self.run_storage_node()
            elif self.host in self.server_hosts:
                self.run_server()
            elif self.host in self.client_hosts:
                self.run_clients()
            self.fetch_time("end")
        finally:
            for process in self.processes:
                process.kill()
                process.wait()
            if not self.storage_hosts:
                self.start_process("down", ["cluster", "down", "--directory", self.data_directory]).wait()
            shutil.rmtree(self.data_directory, ignore_errors=True)

    def publish_time(self, stage, unix_time):
        (self.output_directory / f"{stage}.txt").write_text(str(unix_time))

    def fetch_time(self, stage):
        """Waits until the coordinator has published the Unix time of the run's "start" or "end"."""
        url = f"http://{self.client_hosts[0]}:{PROGRESS_PORT}/{self.output_directory.name}/{stage}.txt"
        return float(wait_until(lambda: fetch_url(url)))

    def format_endpoints(self):
        return ",".join(f"http://{host}:{STORAGE_PORT}" for host in self.storage_hosts)

    def start_process(self, name, arguments, command_prefix=(), **variables):
        environment = dict(os.environ, AWS_EC2_METADATA_DISABLED="true")
        if self.storage_hosts:
            environment.update(
                TABLELOG_WAREHOUSE="s3://tablelog/warehouse",
                TABLELOG_SERVERS=",".join(f"{host}:7400" for host in self.server_hosts),
                TABLELOG_S3_ENDPOINTS=self.format_endpoints(),
                AWS_ENDPOINT_URL=self.format_endpoints().split(",")[0],
                AWS_REGION="us-east-1",
                AWS_ACCESS_KEY_ID="simulator",
                AWS_SECRET_ACCESS_KEY="simulator",
            )
        with open(self.output_directory / f"{name}.log", "a") as log:
            launcher = self.simulator_launcher if name == "storage" else self.launcher
            command = [*command_prefix, launcher, *map(str, arguments)]
            process = subprocess.Popen(
                command, env=environment | variables, cwd=self.output_directory, stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def record_event(self, event):
        with open(self.output_directory / "events.csv", "a") as events:
            print(f"{event},{time.time():.2f}", file=events)

    def list_faults(self, target):
        return [fault for fault in self.faults if fault["target"] == target]

    def apply_fault(self, fault, start_node, proxy=None):
        """Applies the fault to the newest process, and returns when the fault has ended."""
        process = self.processes[-1]
        begin_fault, end_fault = {
            "kill": (process.kill, lambda: None),
            "restart": (process.kill, start_node),
            "pause": (lambda: process.send_signal(signal.SIGSTOP), lambda: process.send_signal(signal.SIGCONT)),
            "misconfigure": (lambda: proxy.refusing.set(), lambda: proxy.refusing.clear()),
        }[fault["action"]]
        sleep_until(self.fetch_time("start") + fault["start_s"])
        begin_fault()
        self.record_event(fault["action"])
        time.sleep(fault["duration_s"])
        end_fault()

    def run_storage_node(self):
        index = self.storage_hosts.index(self.host)
        arguments = ["storage-node", "--node-index", index, "--endpoints", self.format_endpoints()]
        arguments += ["--bind-address", "0.0.0.0", "--data-directory", self.data_directory]
        arguments += ["--bucket", "tablelog", "--profile", "s3-standard"]
        self.start_process("storage", arguments)
        if index == 0:
            for fault in self.list_faults("storage_node"):
                self.apply_fault(fault, lambda: self.start_process("storage", arguments))

    def run_server(self):
        proxy = None
        endpoints = self.format_endpoints()
        if any(fault["action"] == "misconfigure" for fault in self.faults):
            targets = {PROXY_PORT + index: (host, STORAGE_PORT) for index, host in enumerate(self.storage_hosts)}
            proxy = RefusingProxy(targets)
            endpoints = ",".join(f"http://127.0.0.1:{port}" for port in targets)
        self.start_server(endpoints)
        for fault in self.list_faults("service_node"):
            sleep_until(self.fetch_time("start") + fault["start_s"] - 2)
            previous_count = count_commits()
            time.sleep(1)
            is_committer = count_commits() > previous_count
            if is_committer or fault.get("count", 1) == len(self.server_hosts):
                self.apply_fault(fault, lambda: self.start_server(endpoints), proxy)
        if proxy:
            self.fetch_time("end")
            proxy.stop_proxy()

    def start_server(self, endpoints):
        is_small = self.scenario.has_small_server
        self.start_process(
            "server",
            ["server", "--bind", "0.0.0.0", "--insecure", "--advertised-address", f"{self.host}:7400", "--no-cleanup"],
            command_prefix=["taskset", "-c", "1"] if is_small else [],
            TABLELOG_S3_ENDPOINTS=endpoints,
            TABLELOG_JAVA_OPTS=(SMALL_SERVER_OPTIONS + " " if is_small else "") + self.server_options,
        )
        wait_until(lambda: fetch_url(SERVER_URL + "/readyz") or self.processes[-1].poll() is not None)
        self.record_event("ready")

    def run_clients(self):
        coordinator = f"{self.client_hosts[0]}:{COORDINATOR_PORT}"
        (self.output_directory / "workload.json").write_text(json.dumps(self.workload))
        arguments = ["bench", "workload.json", "--report", "report.json", "--time-series", "series.csv"]
        arguments += ["--no-cold-start"]
        if self.storage_hosts:
            arguments += ["--workers", len(self.scenario.worker_kinds) * len(self.client_hosts)]
            arguments += ["--listen", f"0.0.0.0:{COORDINATOR_PORT}"]
            arguments += ["--fault-command", "true"]
        else:
            arguments += ["--directory", self.data_directory]
        # The previous run's processes end first.
        time.sleep(2)
        for host in self.server_hosts:
            wait_until(lambda: fetch_url(f"http://{host}:7401/readyz"))
        for kinds in self.scenario.worker_kinds:
            is_small = self.scenario.worker_kinds.count(kinds) > 8
            self.start_process(
                "workers",
                ["bench-worker", "--coordinator", coordinator, "--kinds", kinds],
                TABLELOG_JAVA_OPTS=SMALL_WORKER_OPTIONS if is_small else LARGE_WORKER_OPTIONS,
            )
        if self.host == self.client_hosts[0]:
            self.run_coordinator(arguments)

    def run_coordinator(self, arguments):
        process = self.start_process("bench", arguments, command_prefix=["timeout", "-k", "5", str(self.timeout_s)])
        wait_until(lambda: self.find_load_start() or process.poll() is not None)
        self.publish_time("start", self.find_load_start() or 0)
        process.wait()
        self.publish_time("end", time.time())

    def find_load_start(self):
        match = re.search(r"the load runs for .* from (\S+\.\d{3})", (self.output_directory / "bench.log").read_text())
        return match and datetime.datetime.fromisoformat(match[1] + "+00:00").timestamp()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine")
    for role in ("storage", "server", "client"):
        parser.add_argument(f"--{role}-hosts", default=[], type=lambda text: text.split(","), help="with commas")
    parser.add_argument("--simulator", required=True, help="the installation that runs the storage nodes")
    parser.add_argument("--label", required=True, help="distinguishes this series in the output")
    parser.add_argument("--timeout", type=int, default=360, help="the limit for each run, in seconds")
    for name in ("installations", "workloads", "data", "output"):
        parser.add_argument("--" + name, required=True, type=lambda text: pathlib.Path(text).resolve())
    parser.add_argument("plans", nargs="+", metavar="WORKLOAD=INSTALLATION,...")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.host == arguments.client_hosts[0]:
        handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=arguments.output)
        progress_server = http.server.ThreadingHTTPServer(("", PROGRESS_PORT), handler)
        threading.Thread(target=progress_server.serve_forever, daemon=True).start()
    for plan in arguments.plans:
        name, installations = plan.split("=")
        for index, installation in enumerate(installations.split(",")):
            Run(arguments, name, installation, f"{name}.{arguments.label}.{index}.{installation}").run_processes()
    # The other machines must still fetch the last run's end.
    time.sleep(2)


if __name__ == "__main__":
    main()
