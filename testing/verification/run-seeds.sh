#!/usr/bin/env bash
# Runs simulation seeds on all cores. Usage: run-seeds.sh FIRST_SEED SEED_COUNT
# JAVA_OPTIONS=-Dsimulation.trace=true prints the events; use it with one seed.
set -euo pipefail
source "$(dirname "$0")/build-class-path.sh"
# shellcheck disable=SC2086 # JAVA_OPTIONS holds several words.
exec java -XX:+UseParallelGC -Xmx4g ${JAVA_OPTIONS:-} -cp "$class_path" \
  io.tablelog.verification.SimulationRunner "$@"
