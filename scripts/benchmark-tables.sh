#!/usr/bin/env bash
# Times scans and encoding of the Parquet files that match a pattern, column by column, and then Iceberg commits.
set -euo pipefail
pattern=${1:?usage: benchmark-tables.sh '/absolute/path/*.parquet'}
cd "$(dirname "$0")/.."
JAVA_HOME=$(bin/crossdock java-home)
export JAVA_HOME
./mvnw --batch-mode --quiet -Dquick -pl connectors -am test-compile dependency:build-classpath \
  -Dmdep.outputFile=target/test.classpath >&2
classpath=connectors/target/classes:connectors/target/test-classes:catalog/target/test-classes
classpath+=:$(cat connectors/target/test.classpath)
java=("$JAVA_HOME/bin/java" --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED
  -Xms3g -Xmx3g -XX:+UseG1GC -XX:+AlwaysPreTouch -cp "$classpath")
"${java[@]}" io.crossdock.connectors.parquet.ParquetBenchmark "$pattern"
"${java[@]}" io.crossdock.catalog.CommitBenchmark
