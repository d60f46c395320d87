#!/usr/bin/env bash
# Writes cli.jsa and broker.jsa to the directory $1: class data sharing archives of the classes that a short run of a cluster loads.
# They save about a quarter of the CPU time of a node's start. Their clusters need `--build $1/build`.
# Further arguments are options of `cluster start`.
set -euo pipefail
output_directory=$(realpath -m "$1")
cd "$(dirname "$0")/.."
cluster_directory=$output_directory/cluster
CROSSDOCK_LIB=$(bin/crossdock build)
export CROSSDOCK_LIB
rm -rf "$output_directory"
# An archive is valid only for the same files. A cluster copies the jars of its build, but keeps symbolic links.
for program in cli broker; do
  mkdir -p "$output_directory/build/$program"
  ln -s "$CROSSDOCK_LIB/$program"/* "$output_directory/build/$program"
done
trap 'bin/crossdock cluster stop --directory "$cluster_directory"; rm -rf "$cluster_directory"' EXIT

bin/crossdock cluster start --directory "$cluster_directory" --masters=1 --workers=1 --brokers=1 --worker-cores=2 --worker-memory=768MB "${@:2}" \
  "--jvm-option=-XX:DumpLoadedClassList=$output_directory/cli-%p.classes" \
  "--jvm-option=broker:-XX:DumpLoadedClassList=$output_directory/broker-%p.classes"
eval "$(bin/crossdock cluster env --directory "$cluster_directory")"
echo '{"id": 7}' | bin/crossdock cluster send-events scans --directory "$cluster_directory"
bin/crossdock sql <<SQL
CREATE TABLE events AS SELECT i % 10 AS id, i AS charge FROM generate_series(1, 1000) t(i);
UPDATE events SET charge = 0 WHERE id = 3;
CREATE SOURCE scans (id INTEGER) WITH (connector = 'kafka', bootstrap_servers = '$KAFKA_BOOTSTRAP_SERVERS', topic = 'scans', format = 'json');
CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) FROM scans GROUP BY id;
SQL
for _ in {1..10}; do
  bin/crossdock sql -c 'SELECT id, sum(charge) FROM counts JOIN events USING (id) GROUP BY 1 ORDER BY 2' | grep 7 && break
done
bin/crossdock cluster stop --directory "$cluster_directory"

# The module options must equal those of the nodes. The ids of a class list are unique only within its file.
for program in cli broker; do
  options=(--enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -Xlog:all=error)
  [[ $program == broker ]] || options+=(--add-modules=jdk.incubator.vector)
  sed -E '/ source: /d; s/ id: [0-9]+$//' "$output_directory/$program"-*.classes | awk '!seen[$0]++' >"$output_directory/$program.classes"
  "$(bin/crossdock java-home)/bin/java" "${options[@]}" -Xshare:dump "-XX:SharedClassListFile=$output_directory/$program.classes" \
    "-XX:SharedArchiveFile=$output_directory/incomplete.jsa" -cp "$output_directory/build/$program/*"
  mv "$output_directory/incomplete.jsa" "$output_directory/$program.jsa"
done
