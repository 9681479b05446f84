#!/usr/bin/env bash
# Runs a store, one server, Writers and Dashboards on loopback, and stops them.
# Usage: run.sh RELEASE_0_2_1_DIRECTORY SERVER_DIRECTORY upserts|appends SCENARIO...
# The clients are those of release 0.2.1, so both servers get the same table. Dashboards.java describes a scenario.
set -euo pipefail
release_directory=$1 server_directory=$2 workload=$3
shift 3
work_directory=$(mktemp -d)
port=${BASE_PORT:-24100}
process_ids=()
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null; wait 2>/dev/null || true; grep -h -m 3 "WARN\|ERROR\|Exception" "$work_directory"/*.log || true; rm -rf "$work_directory"' EXIT

export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ENDPOINT_URL=http://127.0.0.1:$port TABLELOG_WAREHOUSE=s3://tablelog/warehouse TABLELOG_SERVERS=127.0.0.1:$((port + 10))
server_url=http://127.0.0.1:$((port + 11))
class_path="$work_directory:$release_directory/lib/*"
javac -proc:none -nowarn -cp "$class_path" -d "$work_directory" "$(dirname "$0")"/*.java

start_process() {
  java "${@:2}" >"$work_directory/$1.log" 2>&1 &
  process_ids+=($!)
}
wait_until() {
  for _ in $(seq 600); do "$@" && return; sleep 0.2; done
  echo "error: '$*' did not succeed within 120 s" >&2
  exit 1
}

start_process store -Xmx2g -cp "$class_path" io.tablelog.cli.Main storage-node --bucket tablelog \
  --endpoints "$AWS_ENDPOINT_URL" --data-directory "$work_directory/store" --profile s3-standard
wait_until curl -sf -o /dev/null "$AWS_ENDPOINT_URL/_admin/ready"
# The flags are those of bin/tablelog for a server.
start_process server -Xmx3g -XX:MaxGCPauseMillis=50 -XX:MaxInlineLevel=5 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500 ${SERVER_OPTIONS:-} \
  -cp "$server_directory/lib/*" io.tablelog.cli.Main server --port $((port + 10)) --http-port $((port + 11)) --no-maintenance --no-cleanup
server_id=$!
wait_until curl -sf -o /dev/null "$server_url/readyz"
start_process writers -Xmx1g -XX:+UseSerialGC -cp "$class_path" Writers "$workload"
wait_until grep -q ready "$work_directory/writers.log"
java -Xmx2g -XX:+UseParallelGC -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp "$class_path" Dashboards "$server_url" "$server_id" "$@" 2>"$work_directory/dashboards.log"
