#!/usr/bin/env bash
# Runs the format check, static analysis and all tests. Arguments are passed to Maven.
set -euo pipefail
cd "$(dirname "$0")/.."
JAVA_HOME=$(bin/crossdock java-home)
export JAVA_HOME
exec ./mvnw --batch-mode --no-transfer-progress --threads 0.25C spotless:check verify "$@"
