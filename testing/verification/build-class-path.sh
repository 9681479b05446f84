# shellcheck shell=bash
# Sourced by the scripts here: changes to the repository root, compiles, and sets class_path.
# SKIP_BUILD=1 uses the build of testing/run-tests.
cd "$(dirname "${BASH_SOURCE[0]}")/../.." || exit
module=${MODULE:-testing/verification}
if [[ -n ${SKIP_BUILD:-} ]]; then
  source testing/installed-modules.sh
else
  maven=(./mvnw -Pquick -am test-compile)
fi
"${maven[@]}" -B -q -pl "$module" dependency:build-classpath -Dmdep.outputFile=target/class-path.txt >&2
# shellcheck disable=SC2034 # The calling script uses it.
class_path="$PWD/$module/target/test-classes:$PWD/$module/target/classes:$(cat "$module/target/class-path.txt")"
