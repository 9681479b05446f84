#!/usr/bin/env bash
# Applies each seeded bug to a copy of the sources, and fails unless the simulation detects it.
# Usage: run-mutations.sh [NAME...], where testing/verification/mutations/NAME.patch exists.
# A patch named overload-* runs against the overload simulation, one named liveness-* against the
# liveness simulation, and one named group-* against the simulation with sequencers.
# One with a line "Scenario: Class#method" runs against that scripted
# scenario, because few random seeds reach it.
set -euo pipefail
source "$(dirname "$0")/build-class-path.sh"
max_seed_count=20000
# Most seeded bugs fail within a few hundred seeds, before one JVM could use many processors.
processors_per_job=4
job_count=$((($(nproc) + processors_per_job - 1) / processors_per_job))
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Takes a directory of overriding classes, a first seed and a seed count. Succeeds only if a seed
# fails, and then prints the lowest one with its violation.
find_failing_seed() {
  # shellcheck disable=SC2086 # JAVA_OPTIONS holds several words.
  { java -XX:+UseParallelGC -Xmx2g -XX:ActiveProcessorCount=$processors_per_job ${JAVA_OPTIONS:-} \
    -Dsimulation.stopAtFailure=true -Dsimulation.overload="$is_overload" -Dsimulation.groups="$has_groups" \
    -Dsimulation.liveness="$checks_liveness" \
    -cp "$1:$class_path" "${SEED_RUNNER:-io.tablelog.verification.SimulationRunner}" "$2" "$3" || true; } \
    > "$copy/output" 2> /dev/null
  grep -m 1 '^seed ' "$copy/output"
}

# Takes a directory of overriding classes. Succeeds only if the patch's scenario, or else one of the
# seeds in the other arguments, fails.
find_violation() {
  if [[ -z $scenario ]]; then
    find_failing_seed "$@"
  else
    java -cp "$1:$class_path" io.tablelog.verification.ScenarioRunner "$scenario" 2> /dev/null | grep '^scenario '
  fi
}

# Takes the name of a seeded bug, and creates NAME.detected if only the patched code fails.
check_mutation() {
  local name=$1 patch_file="$PWD/$module/mutations/$1.patch" copy="$work_directory/$1"
  local is_overload checks_liveness has_groups scenario violation seed
  [[ $name == overload-* ]] && is_overload=true || is_overload=false
  [[ $name == liveness-* ]] && checks_liveness=true || checks_liveness=false
  [[ $name == group-* ]] && has_groups=true || has_groups=false
  scenario=$(sed -n 's/^Scenario: //p' "$patch_file")
  mkdir -p "$copy/classes"
  sed -n 's|^--- a/||p' "$patch_file" | tar -cf - -T - | tar -xf - -C "$copy"
  patch --silent --strip=1 --directory="$copy" < "$patch_file"
  find "$copy" -name '*.java' -exec javac -proc:none -nowarn -cp "$class_path" -d "$copy/classes" {} +
  if ! violation=$(find_violation "$copy/classes" 0 "$max_seed_count"); then
    echo "MISSED   $name: all of $max_seed_count seeds passed"
    return
  fi
  seed=${violation#seed }
  if find_violation "$work_directory" "${seed%%:*}" 1; then
    echo "That run also fails without $name" >&2
    return
  fi
  echo "detected $name: ${violation:0:160}"
  touch "$copy.detected"
}

names=("$@")
if ((${#names[@]} == 0)); then
  for patch_file in "$module"/mutations/*.patch; do
    names+=("$(basename "$patch_file" .patch)")
  done
fi

for name in "${names[@]}"; do
  while (($(jobs -pr | wc -l) >= job_count)); do wait -n || true; done
  check_mutation "$name" &
done
wait

failed_names=()
for name in "${names[@]}"; do
  [[ -e $work_directory/$name.detected ]] || failed_names+=("$name")
done
if ((${#failed_names[@]} > 0)); then
  echo "Not detected: ${failed_names[*]}" >&2
  exit 1
fi
