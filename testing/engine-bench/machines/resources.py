"""Records what a Linux machine and the threads of its role spend their time on."""

import collections
import json
import re
import time
from pathlib import Path

INTERVAL_SECONDS = 1
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_thread_ticks(pid):
    """Returns the processor time of the live threads of process `pid`, by id and name."""
    ticks = {}
    for stat_file in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            name, _, fields = stat_file.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        ticks[stat_file.parent.name, re.sub(r"\d+", "", name)] = sum(map(int, fields.split()[11:13]))
    return ticks


def read_network_bytes():
    """Returns the received and the sent bytes of each interface."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: [int(row[1]), int(row[9])] for row in rows if row[0] != "lo"}


def record_resources(output_file, get_pid):
    """Appends a line of JSON each second. Thread ticks are differences, and the rest is cumulative."""
    previous_ticks = {}
    with open(output_file, "w", buffering=1) as output:
        while True:
            ticks = read_thread_ticks(get_pid())
            used_ticks = collections.Counter()
            for thread, count in ticks.items():
                used_ticks[thread[1]] += count - previous_ticks.get(thread, 0)
            previous_ticks = ticks
            cpu = map(int, Path("/proc/stat").read_text().split()[1:])
            line = {"time": time.time(), "cpu": dict(zip(CPU_FIELDS, cpu)), "network": read_network_bytes(),
                    "threads": dict(used_ticks.most_common(8))}
            print(json.dumps(line), file=output)
            time.sleep(INTERVAL_SECONDS)
