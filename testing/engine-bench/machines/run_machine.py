#!/usr/bin/env python3
"""Runs one machine's role in one run of the engine benchmark, and exits when that run has ended.

Run the same command on every machine, and change only --host. Arguments after -- go to the benchmark.
"""

import argparse
import contextlib
import gzip
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import NamedTuple

import resources

ROLES = ("storage", "server", "sequencer", "worker", "client")
POLL_SECONDS = 1
# The other machines read the end of the run from the store.
STORAGE_EXIT_DELAY_SECONDS = 8
LOG_BYTE_COUNT = 200_000


class Outage(NamedTuple):
    action: str
    start_seconds: int
    length_seconds: int
    hosts: list


def split_list(text):
    return text.split(",")


def parse_outage(text):
    action, start, length, *hosts = text.split(":", 3)
    if action not in ("kill", "pause"):
        raise ValueError(action)
    return Outage(action, int(start), int(length), split_list(hosts[0]) if hosts else [])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine, as one of the lists names it")
    for role in ROLES:
        parser.add_argument(f"--{role}-hosts", type=split_list, default=[], required=role not in ("sequencer", "worker"))
    parser.add_argument("--name", required=True, help="a new bucket name for each run")
    parser.add_argument("--package", type=Path, required=True, help="the output directory of the script `package`")
    parser.add_argument("--archive", type=Path, help="an unpacked release (default: that of the package)")
    parser.add_argument("--data", type=Path, required=True, help="holds a temporary directory during the run")
    parser.add_argument("--output", type=Path, required=True, help="gets the logs and the measurements")
    parser.add_argument("--bind-address", help="default: --host")
    parser.add_argument("--port", type=int, default=7400, help="the first of four consecutive ports")
    parser.add_argument("--profile", default="s3-standard", help="the latency profile of the store")
    parser.add_argument("--outage", type=parse_outage, action="append", default=[], metavar="kill|pause:START:SECONDS[:HOST,...]",
                        help="affects these hosts START seconds after the load begins; repeatable, in the order of START")
    parser.add_argument("--timeout", type=int, default=3600, help="the seconds after which the run is abandoned")
    parser.add_argument("benchmark_options", nargs="*")
    arguments = parser.parse_args()
    hosts = [host for role in ROLES for host in getattr(arguments, f"{role}_hosts")]
    if len(set(hosts)) < len(hosts):
        parser.error("a host must have only one role")
    for host in [arguments.host] + [host for outage in arguments.outage for host in outage.hosts]:
        if host not in hosts:
            parser.error(f"host={host} has no role")
    if len(arguments.sequencer_hosts) not in (0, len(arguments.server_hosts)):
        parser.error("--sequencer-hosts must name one host for each server")
    return arguments


def send_request(url, method="GET"):
    """Returns the response's body, or None after any failure."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, method=method), timeout=5) as response:
            return response.read()
    except OSError:
        return None


def read_excerpt(log_file, byte_count):
    """Returns the file, without its middle if it exceeds `byte_count`."""
    text = log_file.read_bytes()
    return text if len(text) <= byte_count else text[:byte_count // 2] + b"\n...\n" + text[-byte_count // 2:]


class Machine:
    def __init__(self, arguments, directory):
        self.arguments = arguments
        self.directory = directory
        self.role = next(role for role in ROLES if arguments.host in getattr(arguments, f"{role}_hosts"))
        self.index = getattr(arguments, f"{self.role}_hosts").index(arguments.host)
        self.deadline = time.time() + arguments.timeout
        self.process = None
        self.package = arguments.package.resolve()
        self.archive = (arguments.archive or self.package / "archive").resolve()
        self.storage_urls = [f"http://{host}:{arguments.port + 3}" for host in arguments.storage_hosts]
        self.server_urls = [f"http://{host}:{arguments.port + 1}" for host in arguments.server_hosts]
        self.marker_url = f"{self.storage_urls[0]}/{arguments.name}/peers/machines"
        self.variables = {
            "AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": self.storage_urls[0],
            "AWS_ACCESS_KEY_ID": "simulator", "AWS_SECRET_ACCESS_KEY": "simulator",
            "TABLELOG_WAREHOUSE": f"s3://{arguments.name}/warehouse", "TABLELOG_S3_ENDPOINTS": ",".join(self.storage_urls),
            "TABLELOG_SERVERS": ",".join(f"{host}:{arguments.port}" for host in arguments.server_hosts),
        }

    def create_command(self):
        arguments = self.arguments
        tablelog = self.archive / "bin/tablelog"
        bind_address = arguments.bind_address or arguments.host
        if self.role == "storage":
            return [tablelog, "storage-node", f"--node-index={self.index}", f"--endpoints={','.join(self.storage_urls)}",
                    f"--bind-address={bind_address}", f"--data-directory={self.directory}/store", f"--bucket={arguments.name}",
                    f"--profile={arguments.profile}"]
        if self.role == "server":
            command = [tablelog, "server", f"--bind={bind_address}", "--insecure", f"--port={arguments.port}",
                       f"--http-port={arguments.port + 1}", f"--advertised-address={arguments.host}:{arguments.port}"]
            if arguments.sequencer_hosts:
                command.append(f"--sequencer={arguments.sequencer_hosts[self.index]}:{arguments.port + 2}")
            return command + (["--no-maintenance"] if arguments.worker_hosts else [])
        if self.role == "sequencer":
            return [tablelog, "sequencer", f"--bind={bind_address}", "--insecure", f"--port={arguments.port + 2}"]
        if self.role == "worker":
            return [tablelog, "maintain", "--no-cleanup"]
        return self.create_client_command()

    def create_client_command(self):
        clients = self.arguments.client_hosts
        nodes = [{"role": role, "http_endpoint": url} for role, urls in (("storage", self.storage_urls), ("server", self.server_urls)) for url in urls]
        cluster_file = self.directory / "cluster.json"
        cluster_file.write_text(json.dumps({"environment": self.variables, "bucket": self.arguments.name, "nodes": nodes,
                                            "iceberg_rest_endpoint": self.server_urls[0] + "/iceberg"}))
        outage_options = []
        for outage in self.arguments.outage:
            indexes = ",".join(str(clients.index(host)) for host in outage.hosts if host in clients)
            outage_options.append(f"--outage={outage.action}:{outage.start_seconds}:{outage.length_seconds}:{indexes}".rstrip(":"))
        class_paths = [":".join(map(str, sorted((self.package / engine).iterdir()))) for engine in ("spark", "flink")]
        return [self.package / "benchmark/launch", self.archive, self.package / "benchmark/classes", *class_paths,
                f"--cluster={cluster_file}", f"--machine-count={len(clients)}", f"--machine-index={self.index}", "--keep-files",
                *outage_options, *self.arguments.benchmark_options]

    def start_process(self):
        environment = {**os.environ, **self.variables, "TMPDIR": str(self.directory),
                       "TABLELOG_SEQUENCER_TOKEN": "token-of-a-benchmark-on-a-trusted-network"}
        with open(self.directory / "stdout", "a") as stdout, open(self.directory / "stderr", "a") as stderr:
            self.process = subprocess.Popen(self.create_command(), env=environment, stdout=stdout, stderr=stderr, start_new_session=True)

    def send_signal(self, number):
        """Signals the role's process and its children."""
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def wait_until(self, get_result, description):
        while (result := get_result()) is None:
            if time.time() > self.deadline:
                sys.exit(f"timeout={self.arguments.timeout} s ended before {description}")
            time.sleep(POLL_SECONDS)
        return result

    def wait_for_dependencies(self):
        urls = []
        if self.role != "storage":
            # The store of the previous run may still be up, and has another bucket.
            urls += [(url + path, method) for url in self.storage_urls for path, method in ((f"/{self.arguments.name}", "HEAD"), ("/_admin/ready", "GET"))]
        if self.role not in ("storage", "server"):
            urls += [(url + "/readyz", "GET") for url in self.server_urls]
        for url, method in urls:
            self.wait_until(lambda: send_request(url, method), f"{url} answered")

    def has_ended(self):
        return send_request(f"{self.marker_url}/ended") is not None

    def wait_for_load(self):
        """Returns the Unix time at which the load starts, or None if the run ends without one."""
        start_ms = self.wait_until(lambda: send_request(f"{self.marker_url}/start-0.json") or (b"" if self.has_ended() else None), "the load started")
        return int(start_ms) / 1000 if start_ms else None

    def inject_outages(self, start_time):
        for outage in self.arguments.outage:
            if self.arguments.host in outage.hosts:
                time.sleep(max(0, start_time + outage.start_seconds - time.time()))
                self.send_signal(signal.SIGKILL if outage.action == "kill" else signal.SIGSTOP)
                time.sleep(outage.length_seconds)
                if outage.action == "kill":
                    self.process.wait()
                    self.start_process()
                else:
                    self.send_signal(signal.SIGCONT)

    def save_metrics(self, file_name):
        if self.role == "server":
            (self.arguments.output / file_name).write_bytes(send_request(self.server_urls[self.index] + "/metrics") or b"")

    def run_service(self):
        if start_time := self.wait_for_load():
            self.save_metrics("metrics-before.txt")
            self.inject_outages(start_time)
        self.wait_until(lambda: self.has_ended() or None, "the run ended")
        self.save_metrics("metrics-after.txt")
        time.sleep(STORAGE_EXIT_DELAY_SECONDS if self.role == "storage" else 0)
        return 0

    def run_client(self):
        """Ends the run on all machines if this is the first client, or if it has failed."""
        self.wait_until(lambda: 1 if self.process.poll() is None and self.has_ended() else self.process.poll(), "the benchmark exited")
        exit_code = 1 if self.process.poll() is None else self.process.returncode
        if self.index == 0:
            self.save_report()
        if self.index == 0 or exit_code != 0:
            send_request(f"{self.marker_url}/ended", "PUT")
        return exit_code

    def save_report(self):
        lines = (self.directory / "stdout").read_text().splitlines()
        for line in lines:
            if line.startswith("{"):
                (self.arguments.output / "report.json").write_text(line)
            else:
                print(line)
        history = subprocess.run([self.archive / "bin/tablelog", "history", "user_tags", "--json", "--limit=5000"],
                                 env={**os.environ, **self.variables}, stdout=subprocess.PIPE, check=False)
        (self.arguments.output / "history.json.gz").write_bytes(gzip.compress(history.stdout))

    def save_logs(self):
        for log_file in self.directory.glob("stderr"):
            (self.arguments.output / "role.log").write_bytes(read_excerpt(log_file, LOG_BYTE_COUNT))
        for log_file in self.directory.glob("engine-bench*/*/worker.log"):
            (self.arguments.output / f"{log_file.parent.name}.log").write_bytes(read_excerpt(log_file, LOG_BYTE_COUNT // 4))

    def run_role(self):
        output = self.arguments.output
        (output / "machine.json").write_text(json.dumps({"host": self.arguments.host, "role": self.role, "core_count": os.cpu_count()}))
        try:
            # The launcher's first call creates its class data archive, which all machines can do at once.
            subprocess.run([self.archive / "bin/tablelog", "--version"], stdout=subprocess.DEVNULL, check=True)
            self.wait_for_dependencies()
            self.start_process()
            threading.Thread(target=resources.record_resources, args=(output / "resources.jsonl", lambda: self.process.pid), daemon=True).start()
            return self.run_client() if self.role == "client" else self.run_service()
        finally:
            self.send_signal(signal.SIGKILL)
            if self.process:
                self.process.wait()
            self.save_logs()


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(1))
    arguments.data.mkdir(parents=True, exist_ok=True)
    arguments.output.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(dir=arguments.data)).resolve()
    try:
        return Machine(arguments, directory).run_role()
    finally:
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
