#!/usr/bin/env bash
# Fails unless the serial equivalence check detects each of the planner's seeded bugs.
# Usage: run-mutations.sh [NAME...], where rows/planner/mutations/NAME.patch exists.
MODULE=rows/planner SEED_RUNNER=io.tablelog.planner.SeedRunner \
  exec "$(dirname "$0")/../../testing/verification/run-mutations.sh" "$@"
