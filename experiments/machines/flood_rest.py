#!/usr/bin/env python3
"""Floods a loopback server with REST plans while another client is timed; see README.md."""

import asyncio
import collections
import json
import statistics
import sys
import time

FLOOD_ADDRESS = "127.0.0.1"
PROBE_ADDRESS = "127.0.0.2"
PROBE_TIMEOUT_S = 10
FLOOD_DURATION_S = 20

port = int(sys.argv[1])
table_path = f"/iceberg/v1/namespaces/default/tables/{sys.argv[2]}"


async def send_request(source_address, path, body=None, reads_response=True):
    """Returns the status and the first megabyte of the body."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(source_address, 0))
    try:
        text = json.dumps(body) if body else ""
        head = f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close"
        writer.write(f"{head}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        if not reads_response:
            await asyncio.Future()
        response = bytearray()
        while chunk := await reader.read(1 << 20):
            response += chunk[: (1 << 20) - len(response)]
        return response[9:12].decode(), response.partition(b"\r\n\r\n")[2]
    finally:
        writer.close()


async def repeat_plans(plan, reads_response, status_counts):
    while True:
        try:
            status, _ = await send_request(FLOOD_ADDRESS, table_path + "/plan", plan, reads_response)
        except OSError as error:
            status = type(error).__name__
        status_counts[status] += 1
        if status != "200":
            await asyncio.sleep(1)


async def time_requests(name, path, body, duration_s):
    latencies_ms = []
    end = time.monotonic() + duration_s
    while (start := time.monotonic()) < end:
        try:
            status, _ = await asyncio.wait_for(send_request(PROBE_ADDRESS, path, body), PROBE_TIMEOUT_S)
        except OSError:
            status = None
        latencies_ms.append(1000 * (time.monotonic() - start) if status == "200" else float("inf"))
        await asyncio.sleep(0.2)
    print(f"  {name}: median {statistics.median(latencies_ms):.0f} ms, slowest {max(latencies_ms):.0f} ms")


async def read_metric(name):
    _, body = await send_request(PROBE_ADDRESS, "/metrics")
    return sum(float(line.split()[-1]) for line in body.decode().splitlines() if line.startswith(name))


async def main():
    _, body = await send_request(PROBE_ADDRESS, table_path)
    full_plan = {"snapshot-id": json.loads(body)["metadata"]["current-snapshot-id"]}
    small_plan = full_plan | {"filter": {"type": "eq", "term": "part", "value": 7}}
    for connection_count, reads_response in ((0, True), (100, False), (2000, True)):
        print(f"{connection_count} connections, reads_response={reads_response}", flush=True)
        status_counts = collections.Counter()
        flood = [
            asyncio.create_task(repeat_plans(full_plan, reads_response, status_counts)) for _ in range(connection_count)
        ]
        await asyncio.gather(
            time_requests("config", "/iceberg/v1/config", None, FLOOD_DURATION_S),
            time_requests("one partition", table_path + "/plan", small_plan, FLOOD_DURATION_S),
            time_requests("first page of all files", table_path + "/plan", full_plan, FLOOD_DURATION_S),
        )
        for task in flood:
            task.cancel()
        await asyncio.sleep(1)
        previous_seconds = await read_metric("process_cpu_seconds_total")
        await asyncio.sleep(2)
        core_count = (await read_metric("process_cpu_seconds_total") - previous_seconds) / 2
        print(f"  flood: {dict(status_counts)}; cores in use 1 to 3 s after it: {core_count:.2f}", flush=True)


asyncio.run(main())
