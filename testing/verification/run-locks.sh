#!/usr/bin/env bash
# Times statements and the appends beside them, in virtual time with the latencies of S3 Standard.
# Usage: run-locks.sh SEED SERVER_COUNT APPENDS_PER_SECOND ROUND_MILLISECONDS
set -euo pipefail
source "$(dirname "$0")/build-class-path.sh"
exec java -XX:+UseParallelGC -Xmx4g -cp "$class_path" io.tablelog.verification.LockBenchmark "$@"
