# Sourced by each script. `play OPTION=VALUE... <<STEPS` starts a cluster, plays the steps and gives the verdict.
# It needs seven cores, and root where a step sets a CPU quota.
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
: "${RF:?}" "${JDK:?}" "${WORK:?}" "${PORT:?}"

# Prints its arguments as a step, unless this is the control.
trigger() { [[ -n ${CONTROL:-} ]] || echo "$*"; }

play() {
  local lib c
  lib=$(dirname "$RF")/../cli/target/lib; [ -d $lib ] || lib=$(dirname "$RF")/../lib
  read -ra c < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
  ((${#c[@]} >= 7)) || { echo "cannot tell: it needs seven cores"; exit 2; }
  "$RF" cluster --help >/dev/null && mkdir -p "$WORK/classes" || exit 2
  "$JDK/bin/javac" -proc:none -nowarn -cp "$lib/*" -d "$WORK/classes" "$HERE/Overload.java" || exit 2
  "$JDK/bin/java" -Xmx4g -XX:+UseZGC -XX:ActiveProcessorCount=3 --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djava.io.tmpdir="$WORK" \
    -cp "$(echo "$lib"/rangefence-launcher-*.jar):$lib/rangefence.jar:$WORK/classes" Overload dir="$WORK" port="$PORT" \
    cores-storage="${c[0]}" cores-controller="${c[1]}" cores-cache="${c[2]},${c[3]},${c[4]}" cores-client="${c[5]},${c[6]}" "$@"
  local code=$?
  rm -rf "$WORK"/cluster/*/{data,tmp}
  exit $((code > 2 ? 2 : code))
}
