#!/usr/bin/env bash
# Starts a loopback store and table servers, runs one experiment, and stops all of its processes.
# Usage: run.sh RELEASE_DIRECTORY design=today|accept-today|sync|accept|overlay [option=value ...]
# README.md lists the options. BASE_PORT, PROFILE, SERVER_COUNT and WORK_DIRECTORY override defaults.
set -euo pipefail
release_directory=$(cd "$1" && pwd)
shift
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d "${WORK_DIRECTORY:-${TMPDIR:-/tmp}}/rowpath.XXXXXX")
base_port=${BASE_PORT:-22700}
process_ids=()
stop_processes() {
  for process_id in "${process_ids[@]}"; do kill -KILL "$process_id" 2>/dev/null || true; done
  wait 2>/dev/null || true
  if [[ -n ${LOG_DIRECTORY:-} ]]; then mkdir -p "$LOG_DIRECTORY" && cp "$work_directory"/*.log "$LOG_DIRECTORY"; fi
  rm -rf "$work_directory"
}
trap stop_processes EXIT

export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ENDPOINT_URL=http://127.0.0.1:$base_port TABLELOG_S3_CREDENTIAL_SOURCES=keys
export TABLELOG_WAREHOUSE=s3://tablelog/warehouse TABLELOG_SEQUENCER_TOKEN=local-experiment-token-0123456789
export TABLELOG_SERVERS=127.0.0.1:$((base_port + 10))
[[ ${SERVER_COUNT:-1} == 2 ]] && TABLELOG_SERVERS+=,127.0.0.1:$((base_port + 20))
unset JAVA_TOOL_OPTIONS
class_path="$release_directory/lib/*"
java_command=(java "-Djava.io.tmpdir=$work_directory" -XX:+UseTransparentHugePages -XX:-UseDynamicNumberOfCompilerThreads)

mkdir "$work_directory/classes" "$work_directory/timers"
javac -J-Xmx512m -proc:none -nowarn -cp "${BUILD_RELEASE:-$release_directory}/lib/*" -d "$work_directory/classes" "$source_directory"/src/*.java

start_process() {
  local role=$1
  shift
  "${java_command[@]}" "$@" >"$work_directory/$role.log" 2>&1 &
  process_ids+=($!)
  measured_processes+="$role:$!,"
}
wait_until_ready() {
  for _ in $(seq 300); do curl -sf -o /dev/null --noproxy '*' "$1" && return; sleep 0.2; done
  echo "error: $1 did not respond within 60 s" >&2
  exit 1
}

measured_processes=
start_process store -Xmx2g -cp "$class_path" io.tablelog.cli.Main storage-node --bucket tablelog \
  --endpoints "$AWS_ENDPOINT_URL" --data-directory "$work_directory/store" --profile "${PROFILE:-s3-standard}"
wait_until_ready "$AWS_ENDPOINT_URL/_admin/ready"
uses_sequencer=false
[[ " $* " == *" design=today "* || " $* " == *" design=accept-today "* ]] && uses_sequencer=true
for index in $(seq "${SERVER_COUNT:-1}"); do
  port=$((base_port + 10 * index))
  start_process "server$index" -Xmx2g -XX:MaxGCPauseMillis=50 -XX:MaxInlineLevel=5 -XX:FreqInlineSize=70 \
    -XX:InlineSmallCode=500 ${SERVER_OPTIONS:-} -cp "$class_path" io.tablelog.cli.Main server --port "$port" --http-port $((port + 1)) \
    --no-maintenance --no-cleanup --sequencer "127.0.0.1:$((port + 2))"
  if $uses_sequencer; then
    # TIMER_CLASSES names the classes that timers/build.sh compiles.
    start_process "sequencer$index" "-Xmx${SEQUENCER_HEAP:-6g}" ${SEQUENCER_OPTIONS:-} \
      "-Dphase.file=$work_directory/phases$index" -cp "${TIMER_CLASSES:+$TIMER_CLASSES:}$class_path" \
      io.tablelog.cli.Main sequencer --port $((port + 2))
  fi
done
for index in $(seq "${SERVER_COUNT:-1}"); do wait_until_ready "http://127.0.0.1:$((base_port + 10 * index + 1))/metrics"; done
if $uses_sequencer && [[ " $* " != *" compaction=false "* ]]; then
  start_process compaction -Xmx2g -cp "$class_path" io.tablelog.cli.Main maintain --no-cleanup \
    --temporary-directory "$work_directory"
fi
timeout "${TIMEOUT_SECONDS:-400}" "${java_command[@]}" "-Xmx${DRIVER_HEAP:-3g}" "-Dphase.file=$work_directory/phases1" \
  -cp "$work_directory/classes:$class_path" Experiment "processes=$measured_processes" "$@" &
process_ids+=($!)
wait $!
