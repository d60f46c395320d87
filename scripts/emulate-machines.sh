#!/usr/bin/env bash
# Runs a command against a cluster on this machine whose nodes have separate, rate-limited links.
# Usage: emulate-machines.sh DIRECTORY WORKER_COUNT RATE COMMAND...
# RATE is in the syntax of tc, such as 400mbit. CLUSTER_OPTIONS has further options of 'cluster create'.
# The network exists in private namespaces, and every process ends with the command. Node N keeps its files in DIRECTORY-N.
set -euo pipefail
launcher=$(dirname "$0")/../bin/crossdock
CROSSDOCK_LIB=$("$launcher" build)
export CROSSDOCK_LIB
if (($$ != 1)); then
  exec unshare --map-root-user --net --mount --pid --mount-proc --fork --kill-child "$BASH" "$0" "$@"
fi
directory=$1
worker_count=$2
rate=$3
shift 3
subnet=192.0.2
last_host=$((9 + worker_count))

mount -t tmpfs run /run
ip link set lo up
ip link add switch address 02:00:00:00:00:01 type bridge
ip address add $subnet.1/24 dev switch
ip link set switch up

# shellcheck disable=SC2086 # CLUSTER_OPTIONS is a list of words.
"$launcher" cluster create --directory "$directory" --allow-plaintext ${CLUSTER_OPTIONS:-} \
  --hosts master=$subnet.5 --hosts broker=$subnet.6 --hosts "blob-store=$(seq -s, -f $subnet.%g 7 9)" \
  --hosts "worker=$(seq -s, -f $subnet.%g 10 $last_host)"

start_pids=()
for host in $(seq 5 $last_host); do
  ip netns add "host$host"
  ip link add "port$host" master switch up type veth peer name eth0 netns "host$host"
  ip -n "host$host" link set lo up
  ip -n "host$host" address add "$subnet.$host/24" dev eth0
  ip -n "host$host" link set eth0 up
  tc qdisc add dev "port$host" root tbf rate "$rate" burst 256kb latency 50ms
  tc -n "host$host" qdisc add dev eth0 root tbf rate "$rate" burst 256kb latency 50ms
  cp -a "$directory" "$directory-$host"
  ip netns exec "host$host" "$launcher" cluster start --directory "$directory-$host" --host "$subnet.$host" >/dev/null &
  start_pids+=($!)
done
for pid in "${start_pids[@]}"; do wait "$pid"; done
"$@"
