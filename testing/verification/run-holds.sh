#!/usr/bin/env bash
# Compares the designs of a statement's last round.
# Usage: run-holds.sh SEED SERVER_COUNT APPENDS_PER_SECOND LAST_ROUND_WRITE_COUNT
set -euo pipefail
source "$(dirname "$0")/build-class-path.sh"
exec java -XX:+UseParallelGC -Xmx4g -cp "$class_path" io.tablelog.verification.HoldBenchmark "$@"
