# shellcheck shell=bash
# Sourced by the scripts here: changes to the repository root, compiles, and sets class_path.
cd "$(dirname "${BASH_SOURCE[0]}")/../.." || exit
module=${MODULE:-testing/verification}
./mvnw -B -q -Pquick -pl "$module" -am test-compile dependency:build-classpath \
  -Dmdep.outputFile=target/class-path.txt >&2
# shellcheck disable=SC2034 # The calling script uses it.
class_path="$PWD/$module/target/test-classes:$PWD/$module/target/classes:$(cat "$module/target/class-path.txt")"
