#!/usr/bin/env bash
# Measures direct writers in virtual time.
# Usage: run-direct.sh SEED WRITER_COUNT INTERVAL_MS PHASE_SPREAD_MS SERVER_COMMITS_PER_SECOND
set -euo pipefail
source "$(dirname "$0")/build-class-path.sh"
exec java -XX:+UseParallelGC -Xmx4g -cp "$class_path" io.tablelog.verification.DirectBenchmark "$@"
