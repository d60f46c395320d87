#!/usr/bin/env bash
# Runs the format check, static analysis and all tests, then lists the skipped tests. Arguments are passed to Maven.
# With CI=true, a skipped test fails the run.
set -euo pipefail
cd "$(dirname "$0")/.."
JAVA_HOME=$(bin/crossdock java-home)
export JAVA_HOME

# Prints "class: reason" lines. Surefire's reports have every kind of skip: assumptions, conditions and @Disabled.
list_skipped_tests() {
  find . -maxdepth 4 -path './*/target/surefire-reports/TEST-*.xml' -exec grep --text --with-filename '^ *<skipped' {} + |
    sed -E 's/^[^:]*\.([^.:]+)\.xml: *<skipped/  \1:/; s/ type=.*Assumption failed://; s/ message="([^"]*)".*/ \1/' | sort -u
}

if command -v ruff >/dev/null || [[ ${CI:-} == true ]]; then
  ruff check --no-cache .
else
  echo "The Python files are not checked, because ruff is not installed." >&2
fi

rm -rf ./*/target/surefire-reports
exit_code=0
./mvnw --batch-mode --no-transfer-progress --threads 0.25C spotless:check verify "$@" || exit_code=$?

skipped_tests=$(list_skipped_tests || true)
if [[ -n $skipped_tests ]]; then
  printf '\nClasses with skipped tests:\n%s\n' "$skipped_tests"
  if [[ ${CI:-} == true ]]; then
    echo "The run fails, because CI=true permits no skipped test." >&2
    exit_code=1
  fi
fi
exit $exit_code
