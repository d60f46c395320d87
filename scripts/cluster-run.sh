#!/usr/bin/env bash
# The steps of the main job on separate Linux machines; see "The cluster run" in docs/benchmarks.md.
#
# In a checkout:
#   scripts/cluster-run.sh pack BUNDLE_DIRECTORY DATA_DIRECTORY OPTION...
#       Writes a bundle with the build, Garage, the expected results in DATA_DIRECTORY and the directory of 'cluster create OPTION...'.
# On a machine that has a JDK 25 and a copy of the bundle:
#   BUNDLE_DIRECTORY/cluster-run.sh WORK_DIRECTORY start HOST               Starts the nodes of HOST.
#   BUNDLE_DIRECTORY/cluster-run.sh WORK_DIRECTORY bench COMMAND OPTION...  Runs 'crossdock bench COMMAND' on the cluster.
#   BUNDLE_DIRECTORY/cluster-run.sh WORK_DIRECTORY sql OPTION...            Runs 'crossdock sql' on the cluster.
#   BUNDLE_DIRECTORY/cluster-run.sh WORK_DIRECTORY fail HOST INSTANT        Kills the nodes of HOST at INSTANT, deletes their data,
#                                                                           and starts them again 30 s later.
set -euo pipefail

replacement_seconds=30

fail() {
  printf 'cluster-run.sh: %s\n' "$1" >&2
  exit 1
}

# Copies Garage and the libraries that its conda package finds relative to it.
pack_garage() {
  local bundle_directory=$1 executable
  executable=$(compgen -G "${XDG_CACHE_HOME:-$HOME/.cache}/crossdock/garage-*/bin/garage" | tail -n 1) ||
    fail "Garage is not installed; start a local cluster with --blob-store garage once"
  mkdir -p "$bundle_directory"/garage/{bin,lib}
  cp "$executable" "$bundle_directory/garage/bin"
  ldd "$executable" | awk -v prefix="${executable%/bin/garage}" 'index($3, prefix) == 1 { print $3 }' |
    xargs -r cp -L -t "$bundle_directory/garage/lib"
}

pack_bundle() {
  local bundle_directory data_directory archive
  [[ ! -e $1 ]] || fail "BUNDLE_DIRECTORY $1 exists"
  bundle_directory=$(realpath -m "$1")
  data_directory=$(realpath -e "$2")
  shift 2
  archive=$("$(dirname "$0")/package.sh")
  mkdir -p "$bundle_directory/data"
  tar -xzf "$archive" -C "$bundle_directory" --strip-components 1 crossdock/bin crossdock/lib
  cp "$0" "$bundle_directory"
  pack_garage "$bundle_directory"
  (cd "$data_directory" && cp -r --parents ./freight-*/expected-results "$bundle_directory/data")
  "$bundle_directory/bin/crossdock" cluster create --directory "$bundle_directory/cluster" --allow-plaintext "$@"
}

sleep_until() {
  sleep "$(awk -v end="$1" -v now="$(date +%s.%N)" 'BEGIN { printf "%.3f", (end > now ? end - now : 0) }')"
}

start_nodes() {
  PATH=$bundle_directory/garage/bin:$PATH "$launcher" cluster start --directory "$cluster_directory" --host "$1"
}

# The pid files of a machine's cluster directory name only that machine's nodes.
fail_nodes() {
  local host=$1 fault_time pid_file
  fault_time=$(date -d "$2" +%s)
  sleep_until "$fault_time"
  for pid_file in "$cluster_directory"/run/*.pid; do
    kill -KILL "$(<"$pid_file")"
    # A zombie has an empty command line, and no thread that could write.
    while grep -qs . "/proc/$(<"$pid_file")/cmdline"; do sleep 0.1; done
    rm -rf "$cluster_directory/nodes/$(basename "$pid_file" .pid)"
  done
  sleep_until $((fault_time + replacement_seconds))
  start_nodes "$host"
}

run_benchmark() {
  local command=$1 data_options=()
  shift
  [[ $command == produce ]] || data_options=(--data-directory "$work_directory/data" --server-data-location s3://crossdock/bench)
  "$launcher" bench "$command" --cluster-directory "$cluster_directory" "${data_options[@]}" "$@"
}

if [[ ${1:-} == pack ]] && (($# > 3)); then
  pack_bundle "${@:2}"
  exit
fi
(($# > 2)) || fail "too few arguments; see the comment at the start of this script"
bundle_directory=$(cd "$(dirname "$0")" && pwd)
launcher=$bundle_directory/bin/crossdock
work_directory=$(realpath -m "$1")
cluster_directory=$work_directory/cluster
if [[ ! -d $cluster_directory ]]; then
  mkdir -p "$work_directory"
  cp -r "$bundle_directory"/{cluster,data} "$work_directory"
  # Garage refuses a secret that others can read, and a copy may have lost the modes.
  chmod -R go= "$cluster_directory"
fi
case $2 in
  start) start_nodes "$3" ;;
  bench) run_benchmark "${@:3}" ;;
  sql) eval "$("$launcher" cluster env --directory "$cluster_directory")" && "$launcher" sql "${@:3}" ;;
  fail) fail_nodes "$3" "${4:?fail needs HOST and INSTANT}" ;;
  *) fail "the command is '$2', but must be start, bench, sql or fail" ;;
esac
