#!/usr/bin/env python3
"""Runs one machine's part of benchmark scenarios on separate machines; see README.md."""

import argparse
import dataclasses
import datetime
import json
import os
import pathlib
import shutil
import signal
import subprocess
import time
import urllib.request

from refusing_proxy import RefusingProxy

STORAGE_PORT = 9000
PROXY_PORT = 9100
COORDINATOR_PORT = 7500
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
    """The machines of a workload. Without storage machines, one client machine runs everything."""

    storage_count: int = 3
    server_count: int = 2
    client_count: int = 2
    # The --kinds of each worker on one client machine.
    worker_kinds: tuple = ("writer",) * 38 + ("merge,dashboard",) * 2
    has_small_server: bool = False
    preload_s: int = 85


OVERLOAD = Scenario(server_count=1, worker_kinds=("writer",) * 2, has_small_server=True, preload_s=50)
ONE_MACHINE = Scenario(storage_count=0, server_count=0, client_count=1, worker_kinds=())
SCENARIOS = {
    "restart": Scenario(),
    "server-faults": Scenario(),
    "restart-peak": Scenario(server_count=3, worker_kinds=("writer,dashboard",) * 4),
    "direct-writers": Scenario(server_count=0, worker_kinds=("writer",) * 4),
    "commit-overload-3x": OVERLOAD,
    "commit-overload-10x": OVERLOAD,
    "commit-overload-long": dataclasses.replace(OVERLOAD, client_count=1, worker_kinds=("writer",) * 4),
    "burst-many-tables": ONE_MACHINE,
    "outage-backfill": ONE_MACHINE,
}


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def fetch_server_path(path):
    """Returns the local server's response, or an empty string if it fails."""
    try:
        with urllib.request.urlopen(SERVER_URL + path, timeout=1) as response:
            return response.read().decode()
    except OSError:
        return ""


def count_commits():
    lines = fetch_server_path("/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("tablelog_commits_total{"))


class Run:
    """This machine's processes in one run of one installation."""

    def __init__(self, arguments, name, hosts, installation, slot_index):
        self.host = arguments.host
        self.scenario = SCENARIOS[name]
        self.storage_hosts, self.server_hosts, self.client_hosts = hosts
        directory_name, _, variant = installation.partition("+")
        self.launcher = arguments.installations / directory_name / "bin" / "tablelog"
        self.server_options = os.environ["SERVER_OPTIONS_" + variant] if variant else ""
        self.workload_file = arguments.workloads / f"{name}.json"
        self.faults = json.loads(self.workload_file.read_text()).get("faults", [])
        self.slot_start = arguments.start + slot_index * arguments.slot_seconds
        self.slot_end = self.slot_start + arguments.slot_seconds - 2
        self.load_start = self.slot_start + self.scenario.preload_s
        self.data_directory = arguments.data / "run"
        self.output_directory = arguments.output / f"{name}.{installation}.{self.slot_start}.{self.client_hosts[0]}"
        self.processes = []

    def run_processes(self):
        sleep_until(self.slot_start)
        self.output_directory.mkdir(parents=True)
        try:
            if self.host in self.storage_hosts:
                self.run_storage_node()
            elif self.host in self.server_hosts:
                self.run_server()
            else:
                self.run_clients()
            sleep_until(self.slot_end)
        finally:
            for process in self.processes:
                process.kill()
                process.wait()
            if not self.storage_hosts:
                self.start_process("down", ["cluster", "down", "--directory", self.data_directory]).wait()
            shutil.rmtree(self.data_directory, ignore_errors=True)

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
            command = [*command_prefix, self.launcher, *map(str, arguments)]
            process = subprocess.Popen(
                command, env=environment | variables, cwd=self.output_directory, stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def record_event(self, event):
        with open(self.output_directory / "events.csv", "a") as events:
            print(f"{event},{time.time() - self.load_start:.2f}", file=events)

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
        sleep_until(self.load_start + fault["start_s"])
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
        sleep_until(self.slot_start + 5)
        self.start_server(endpoints)
        for fault in self.list_faults("service_node"):
            sleep_until(self.load_start + fault["start_s"] - 2)
            previous_count = count_commits()
            time.sleep(1)
            is_committer = count_commits() > previous_count
            if is_committer or fault.get("count", 1) == len(self.server_hosts):
                self.apply_fault(fault, lambda: self.start_server(endpoints), proxy)
        if proxy:
            sleep_until(self.slot_end)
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
        while not fetch_server_path("/readyz") and time.time() < self.slot_end:
            time.sleep(0.05)
        self.record_event("ready")

    def run_clients(self):
        coordinator = f"{self.client_hosts[0]}:{COORDINATOR_PORT}"
        arguments = ["bench", self.workload_file, "--report", "report.json", "--time-series", "series.csv"]
        arguments += ["--no-cold-start"]
        if self.storage_hosts:
            start_time = datetime.datetime.fromtimestamp(self.load_start, datetime.timezone.utc)
            arguments += ["--workers", len(self.scenario.worker_kinds) * len(self.client_hosts)]
            arguments += ["--listen", f"0.0.0.0:{COORDINATOR_PORT}"]
            arguments += ["--fault-command", "true", "--start-at", start_time.isoformat()]
        else:
            arguments += ["--directory", self.data_directory]
        for kinds in self.scenario.worker_kinds:
            is_small = self.scenario.worker_kinds.count(kinds) > 8
            self.start_process(
                "workers",
                ["bench-worker", "--coordinator", coordinator, "--kinds", kinds],
                TABLELOG_JAVA_OPTS=SMALL_WORKER_OPTIONS if is_small else LARGE_WORKER_OPTIONS,
            )
        if self.host == self.client_hosts[0]:
            sleep_until(self.slot_start + 5)
            self.start_process("bench", arguments)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--node-hosts", required=True, help="the machines for storage and servers, with commas")
    parser.add_argument("--client-hosts", required=True, help="the machines for clients, with commas")
    parser.add_argument("--start", required=True, type=int, help="the Unix time of the first slot")
    parser.add_argument("--slot-seconds", type=int, default=270)
    for name in ("installations", "workloads", "data", "output"):
        parser.add_argument("--" + name, required=True, type=lambda text: pathlib.Path(text).resolve())
    parser.add_argument("plans", nargs="+", metavar="WORKLOAD=INSTALLATION,...")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    node_hosts = iter(arguments.node_hosts.split(","))
    client_hosts = iter(arguments.client_hosts.split(","))
    for plan in arguments.plans:
        name, installations = plan.split("=")
        scenario = SCENARIOS[name]
        hosts = (
            [next(node_hosts) for _ in range(scenario.storage_count)],
            [next(node_hosts) for _ in range(scenario.server_count)],
            [next(client_hosts) for _ in range(scenario.client_count)],
        )
        if any(arguments.host in group for group in hosts):
            for slot_index, installation in enumerate(filter(None, installations.split(","))):
                Run(arguments, name, hosts, installation, slot_index).run_processes()


if __name__ == "__main__":
    main()
