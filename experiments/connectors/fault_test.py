#!/usr/bin/env python3
"""Runs two Spark streams, two Flink jobs, a merge of their keys and compaction on one table, while
their processes and the cluster's are killed and paused. Exits 0 only if the rows are exact.

Usage: fault_test.py EMPTY_DIRECTORY [SEED], with spark-submit on PATH and the connector jars built.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import DIRECTORY, FLINK_JAR, REPOSITORY, SPARK_JAR
from harness import resolve_classpath, run_tablelog, start_cluster

ROW_COUNT = 30_000
SPARK_BATCH_COUNT = 200
FLINK_ROWS_PER_SECOND = 150
SPARK_WRITERS = ["spark-0", "spark-1"]
FLINK_WRITERS = ["flink-0", "flink-1"]
WRITERS = SPARK_WRITERS + FLINK_WRITERS
# Longer than the heartbeat timeouts below, so that a paused process is replaced and then resumes.
PAUSE_SECONDS = 15
FAULT_INTERVAL_SECONDS = 8
JOB_MANAGER_FAULT_INTERVAL_SECONDS = 70
TIMEOUT_SECONDS = 1200

work_directory = Path(sys.argv[1]).resolve()
generator = random.Random(int(sys.argv[2]) if len(sys.argv) > 2 else 0)
processes = []


def send_signal(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def start_process(name, command):
    """Starts a process in its own group, which is killed when the test ends."""
    with (work_directory / f"{name}.log").open("a") as log:
        arguments = list(map(str, command))
        process = subprocess.Popen(
            arguments, stdout=log, stderr=log, cwd=work_directory, start_new_session=True
        )
    processes.append(process)
    return process


class Service:
    """A process that a scheduler would restart until it exits with status 0."""

    def __init__(self, name, command):
        self.name, self.command = name, command
        self.process = start_process(name, command)

    def start_copy(self):
        self.process = start_process(self.name, self.command)

    def restart_if_failed(self):
        if self.process.poll() not in (None, 0):
            send_signal(-self.process.pid, signal.SIGKILL)
            self.start_copy()

    def is_finished(self):
        return self.process.poll() == 0

    def find_executors(self):
        listing = ["pgrep", "-P", str(self.process.pid), "-f", "CoarseGrainedExecutorBackend"]
        return list(map(int, subprocess.run(listing, stdout=subprocess.PIPE).stdout.split()))


def build_spark_command(*arguments):
    settings = {
        "spark.sql.catalog.lake": "io.tablelog.spark.TablelogCatalog",
        "spark.sql.catalog.lake.warehouse": os.environ["TABLELOG_WAREHOUSE"],
        "spark.sql.catalog.lake.lease-timeout": "30s",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.shuffle.partitions": 2,
        "spark.ui.enabled": "false",
        "spark.executor.heartbeatInterval": "2s",
        "spark.network.timeout": "10s",
        "spark.network.timeoutInterval": "2s",
        "spark.speculation": "true",
        "spark.local.dir": work_directory,
    }
    options = [f"--conf={key}={value}" for key, value in settings.items()]
    master = ["--master", "local-cluster[2,1,1024]", "--jars", SPARK_JAR]
    return ["spark-submit", *master, *options, DIRECTORY / "spark_jobs.py", *arguments]


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def start_flink():
    """Returns the job manager, the task managers, and for each job a client that exits with it."""
    zookeeper_port = find_free_port()
    sizes = "task.heap framework.heap task.off-heap framework.off-heap managed jvm-metaspace"
    ranges = "network.min network.max jvm-overhead.min jvm-overhead.max"
    addresses = "jobmanager.rpc.address jobmanager.bind-host rest.address rest.bind-address"
    settings = {
        **{f"taskmanager.memory.{name}.size": "256m" for name in sizes.split()},
        **{f"taskmanager.memory.{name}": "64m" for name in ranges.split()},
        **{name: "127.0.0.1" for name in addresses.split()},
        "taskmanager.host": "127.0.0.1",
        "taskmanager.bind-host": "127.0.0.1",
        "taskmanager.cpu.cores": 2,
        "taskmanager.numberOfTaskSlots": 2,
        "rest.bind-port": 0,
        "rest.retry.max-attempts": 1000,
        "rest.await-leader-timeout": f"{TIMEOUT_SECONDS}s",
        "high-availability.type": "zookeeper",
        "high-availability.storageDir": (work_directory / "flink-recovery").as_uri(),
        "high-availability.zookeeper.quorum": f"127.0.0.1:{zookeeper_port}",
        "high-availability.zookeeper.client.session-timeout": "8s",
        "io.tmp.dirs": str(work_directory),
        "parallelism.default": 2,
        "heartbeat.interval": 1000,
        "heartbeat.timeout": 8000,
        "execution.checkpointing.interval": "1s",
        "execution.checkpointing.dir": (work_directory / "flink-checkpoints").as_uri(),
        "restart-strategy.type": "fixed-delay",
        "restart-strategy.fixed-delay.attempts": 1000,
    }
    (work_directory / "config.yaml").write_text(json.dumps(settings))
    os.environ["FLINK_CONF_DIR"] = str(work_directory)
    libraries = ":".join(resolve_classpath("flink-classpath"))
    classpath = ["-cp", f"{libraries}:{FLINK_JAR}"]
    classes, job_jar = work_directory / "classes", work_directory / "job.jar"
    subprocess.run(["javac", *classpath, "-d", classes, DIRECTORY / "FlinkStream.java"], check=True)
    subprocess.run(["jar", "cfe", job_jar, "FlinkStream", "-C", classes, "."], check=True)

    def build_command(main_class, *arguments):
        options = ["-Xmx1g", "--add-opens=java.base/java.util=ALL-UNNAMED", *classpath]
        return ["java", *options, f"org.apache.flink.{main_class}", *arguments]

    configuration = ["--configDir", work_directory]
    (work_directory / "zoo.cfg").write_text(
        f"clientPortAddress=127.0.0.1\nclientPort={zookeeper_port}\ntickTime=1000\n"
        f"dataDir={work_directory}/zookeeper\nadmin.enableServer=false\n"
    )
    zookeeper = "shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain"
    start_process("zookeeper", build_command(zookeeper, work_directory / "zoo.cfg"))
    job_manager = build_command("runtime.entrypoint.StandaloneSessionClusterEntrypoint", *configuration)
    task_manager = build_command("runtime.taskexecutor.TaskManagerRunner", *configuration)
    submit = build_command("client.cli.CliFrontend", "run", job_jar)
    return (
        Service("job-manager", job_manager),
        [Service(f"task-manager-{index}", task_manager) for index in range(3)],
        [start_process(name, [*submit, name, ROW_COUNT, FLINK_ROWS_PER_SECOND]) for name in FLINK_WRITERS],
    )


def inject_fault(target, action, drivers, task_managers):
    """Returns whether the target had a running process."""
    cluster_option = ["--directory", work_directory / "cluster"]
    running = [driver for driver in drivers if not driver.is_finished()]
    target_job = None
    if target in ("server", "storage"):
        nodes = run_tablelog("cluster", "status", *cluster_option)["nodes"]
        node = generator.choice([node for node in nodes if node["role"] == target and node["pid"]])
        pids = [node["pid"]]
    elif target == "task manager":
        pids = [generator.choice(task_managers).process.pid]
    else:
        candidates = [d for d in running if (d.name == "merge") == target.startswith("merge")]
        target_job = generator.choice(candidates) if candidates else None
        if not target_job or not target_job.find_executors():
            return False
        pids = target_job.find_executors() if target.endswith("executor") else [target_job.process.pid]
    pid = generator.choice(pids)
    print(f"{time.strftime('%X')} {action} {target}", flush=True)
    if action == "kill":
        send_signal(pid, signal.SIGKILL)
        if target in ("server", "storage"):
            time.sleep(2)
            run_tablelog("cluster", "start-node", node["name"], *cluster_option)
    else:
        send_signal(pid, signal.SIGSTOP)
        if target.endswith("driver"):
            target_job.start_copy()
        time.sleep(PAUSE_SECONDS)
        send_signal(pid, signal.SIGCONT)
    return True


def count_checkpointed_jobs():
    return len({path.parent.parent for path in work_directory.glob("flink-checkpoints/*/chk-*/_metadata")})


def inject_job_manager_fault(action, job_manager):
    """A paused job manager loses its leadership to a replacement, and then resumes beside it."""
    pid = job_manager.process.pid
    print(f"{time.strftime('%X')} {action} job manager", flush=True)
    if action == "pause":
        send_signal(pid, signal.SIGSTOP)
        job_manager.start_copy()
        time.sleep(PAUSE_SECONDS)
        send_signal(pid, signal.SIGCONT)
        time.sleep(PAUSE_SECONDS)
    # No standby remains, so the next fault hits the leader.
    send_signal(pid, signal.SIGKILL)
    return True


def query_rows(*options):
    rows = run_tablelog("query", "SELECT writer, id, p, state FROM events", *options)
    return collections.Counter(tuple(row.values()) for row in rows)


def check_rows(merge_results):
    """Compares the table with a serial execution: appends, the merge, and the other appends."""
    versions = {result["version"] for result in merge_results}
    assert len(versions) == 1, f"The merge committed more than once: {merge_results}"
    before_merge = query_rows("--version", versions.pop() - 1)
    expected = collections.Counter()
    for writer in WRITERS:
        matches = [(writer, id, id % 3, "appended") in before_merge for id in range(0, ROW_COUNT, 2)]
        print(f"{writer}: {sum(matches)} of {len(matches)} merged keys were appended before the merge")
        for id in range(ROW_COUNT):
            appended = (writer, id, id % 3, "appended")
            if id % 2 == 0:
                expected[writer, id, id % 3, "merged"] = 1
            if id % 2 == 1 or appended not in before_merge:
                expected[appended] = 1
    actual = query_rows()
    assert actual == expected, f"{(expected - actual).total()} rows lost, {(actual - expected).total()} extra"
    assert 0 < before_merge.total() < ROW_COUNT * len(WRITERS), "The merge did not overlap the streams"
    run_tablelog("verify", "events")
    print(f"All {actual.total()} rows are exact. Merge runs: {merge_results}")


def run_test():
    schema = "writer string, id bigint, p int, state string"
    run_tablelog("create", "events", "--schema", schema, "--partition-by", "p")
    assert start_process("input", build_spark_command("create_input", ROW_COUNT, SPARK_BATCH_COUNT)).wait() == 0
    job_manager, task_managers, flink_jobs = start_flink()
    drivers = [Service(name, build_spark_command("run_stream", name, work_directory / name)) for name in SPARK_WRITERS]
    compactor = Service("compactor", [REPOSITORY / "tablelog", "compact", "events", "--continuous", "--interval", "10s"])
    results_path = work_directory / "merge-results.jsonl"
    merge_command = build_spark_command("run_merge", ",".join(WRITERS), ROW_COUNT, results_path)

    targets = ["stream driver", "stream executor", "task manager", "server", "storage"]
    faults = [(target, action) for target in targets for action in ("kill", "pause")]
    merge_faults = [(f"merge {role}", action) for action in ("pause", "kill") for role in ("executor", "driver")]
    schedule, injections = [], []
    start_time = time.monotonic()
    next_fault_time = start_time + 20
    job_manager_actions = itertools.cycle(["kill", "pause"])
    next_job_manager_fault_time = next_fault_time + 20
    with ThreadPoolExecutor(8) as pool:
        while not all(driver.is_finished() for driver in drivers) or any(job.poll() is None for job in flink_jobs):
            now = time.monotonic()
            assert now - start_time < TIMEOUT_SECONDS, "The jobs did not finish"
            assert not any(job.poll() for job in flink_jobs), "A Flink job failed"
            if len(drivers) == len(SPARK_WRITERS) and now - start_time > 30:
                drivers.append(Service("merge", merge_command))
            if now > next_fault_time:
                next_fault_time = now + FAULT_INTERVAL_SECONDS
                schedule = schedule or generator.sample(faults, len(faults))
                merge_is_due = merge_faults and drivers[-1].name == "merge" and drivers[-1].find_executors()
                for fault in [schedule.pop(), *([merge_faults.pop(0)] if merge_is_due else [])]:
                    injections.append((fault, pool.submit(inject_fault, *fault, drivers, task_managers)))
            # Both jobs have a checkpoint from their first until one of them ends.
            if now > next_job_manager_fault_time and count_checkpointed_jobs() == len(FLINK_WRITERS):
                if all(job.poll() is None for job in flink_jobs):
                    next_job_manager_fault_time = now + JOB_MANAGER_FAULT_INTERVAL_SECONDS
                    action = next(job_manager_actions)
                    injections.append((("job manager", action), pool.submit(inject_job_manager_fault, action, job_manager)))
            for service in [*drivers, job_manager, *task_managers, compactor]:
                service.restart_if_failed()
            time.sleep(0.2)

    assert [job.returncode for job in flink_jobs] == [0] * len(flink_jobs), "A Flink job failed"
    assert start_process("merge", merge_command).wait() == 0, "The blind rerun of the merge failed"
    counts = collections.Counter(" ".join(fault) for fault, injected in injections if injected.result())
    print(f"Faults in {time.monotonic() - start_time:.0f} s: {dict(sorted(counts.items()))}")
    assert counts["job manager kill"] and counts["job manager pause"], "The Flink jobs ended too early"
    check_rows([json.loads(line) for line in results_path.read_text().splitlines()])


if __name__ == "__main__":
    work_directory.mkdir(parents=True, exist_ok=True)
    os.environ["SPARK_SCALA_VERSION"] = "2.13"
    with start_cluster(work_directory / "cluster", server_count=2):
        try:
            run_test()
        finally:
            for started in processes:
                send_signal(-started.pid, signal.SIGKILL)
