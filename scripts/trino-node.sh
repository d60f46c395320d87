#!/usr/bin/env bash
# Runs one Trino node in the foreground, as the peer of the cluster run; see docs/benchmarks.md.
# Usage: trino-node.sh TRINO_HOME NODE_DIRECTORY HOST COORDINATOR_HOST
# Needs JAVA_HOME and the variables of 'cluster env', whose Garage nodes hold the tables.
set -euo pipefail
trino_home=$(realpath "$1")
host=$3
coordinator_host=$4
mkdir -p "$2"/{etc/catalog,cache}
cd "$2"

[[ $host == "$coordinator_host" ]] && is_coordinator=true || is_coordinator=false
cat >etc/config.properties <<END
coordinator=$is_coordinator
node-scheduler.include-coordinator=false
node.environment=benchmark
node.id=$host
node.internal-address=$host
http-server.http.port=8081
http-server.log.enabled=false
discovery.uri=http://$coordinator_host:8081
plugin.dir=$trino_home/plugin
query.max-memory=1TB
query.max-memory-per-node=10GB
memory.heap-headroom-per-node=2GB
END
cat >etc/catalog/hive.properties <<END
connector.name=hive
hive.metastore=file
hive.metastore.catalog.dir=s3://crossdock/trino
hive.metastore-cache-ttl=1h
hive.file-status-cache-tables=*
hive.file-status-cache-expire-time=1h
hive.parquet.time-zone=UTC
fs.cache.enabled=true
fs.cache.directories=$PWD/cache
fs.cache.max-sizes=6GB
fs.native-s3.enabled=true
s3.endpoint=$(tr , '\n' <<<"$CROSSDOCK_S3_ENDPOINTS" | shuf -n 1)
s3.region=us-east-1
s3.path-style-access=true
s3.aws-access-key=\${ENV:S3_KEY_ID}
s3.aws-secret-key=\${ENV:S3_SECRET}
END

S3_KEY_ID=$(<"$CROSSDOCK_S3_ACCESS_KEY_ID_FILE") S3_SECRET=$(<"$CROSSDOCK_S3_SECRET_ACCESS_KEY_FILE") \
  exec "$JAVA_HOME/bin/java" -Xms12g -Xmx12g -XX:+UseG1GC -XX:G1HeapRegionSize=32M -XX:+UseTransparentHugePages \
  -XX:ReservedCodeCacheSize=512M -XX:PerMethodRecompilationCutoff=10000 -XX:PerBytecodeRecompilationCutoff=10000 \
  -XX:+EnableDynamicAgentLoading -Djdk.attach.allowAttachSelf=true --add-modules=jdk.incubator.vector \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Duser.timezone=UTC \
  -Dconfig="$PWD/etc/config.properties" -cp "$trino_home/lib/*" io.trino.server.TrinoServer
