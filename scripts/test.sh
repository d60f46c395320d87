#!/usr/bin/env bash
# Runs the format check, static analysis and tests, then lists the skipped tests.
#   scripts/test.sh            All tests.
#   scripts/test.sh --fast     The unit tests, the SQL tests on clusters inside the test JVMs, and the analysis of changed files.
#   scripts/test.sh ARGUMENTS  One Maven build with these arguments, such as: -pl sql-tests -am -Dtest=SqlFileTest
# With CI=true, a skipped test fails the run.
set -euo pipefail
cd "$(dirname "$0")/.."
JAVA_HOME=$(bin/crossdock java-home)
export JAVA_HOME
log_directory=target/test-logs
machine_core_count=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
core_count=$machine_core_count
uses_sessions=false

# Prints "class: reason" lines. Surefire's reports have every kind of skip: assumptions, conditions and @Disabled.
list_skipped_tests() {
  find . -maxdepth 4 -path './*/target/surefire-reports/TEST-*.xml' -exec grep --text --with-filename '^ *<skipped' {} + |
    sed -E 's/^[^:]*\.([^.:]+)\.xml: *<skipped/  \1:/; s/ type=.*Assumption failed://; s/ message="([^"]*)".*/ \1/' | sort -u
}

# Runs the command $3... on $2 cores, from the index $1 among the cores that this shell may use.
run_on_cores() (
  local first_index=$1 core_count=$2 process_id=$BASHPID cores range
  shift 2
  cores=$(for range in $(taskset --cpu-list --pid $process_id | sed 's/.*: //; s/,/ /g'); do seq "${range%-*}" "${range#*-}"; done)
  taskset --cpu-list --pid "$(sed -n "$((first_index + 1)),$((first_index + core_count))p" <<<"$cores" | paste -sd, -)" $process_id >/dev/null
  "$@"
)

# Prints the machine's used, idle and stolen CPU seconds. Nodes are not children of this script, so `times` would omit them.
read_machine_cpu_seconds() {
  awk '$1 == "cpu" { printf "%d %d %d\n", ($2 + $3 + $4 + $7 + $8) / 100, ($5 + $6) / 100, $9 / 100 }' /proc/stat 2>/dev/null || echo 0 0 0
}

# Runs the command $2..., and adds its times to $log_directory/phases. In this subshell, `wait` sees only the phase's jobs.
run_phase() (
  local name=$1 start_seconds=$SECONDS before after
  shift
  read -r -a before < <(read_machine_cpu_seconds)
  "$@"
  read -r -a after < <(read_machine_cpu_seconds)
  printf '%-18s from %4d s to %4d s; CPU seconds of the machine: %5d used, %5d idle, %5d stolen\n' "$name" $start_seconds $SECONDS \
    $((after[0] - before[0])) $((after[1] - before[1])) $((after[2] - before[2])) >>"$log_directory/phases"
)

# Linux divides the CPU time between sessions, and each node has its own. In one session, all test JVMs and clients
# together would get the share of one node; see journal/ci-cpu-time.md.
run_maven() (
  $uses_sessions || exec ./mvnw "$@"
  setsid --wait ./mvnw "$@" &
  trap "kill -- -$!" HUP INT TERM
  wait $!
)

# Runs Maven with the log $log_directory/$1.log. Prints the time of each test class, or the whole log after a failure.
run_step() {
  local name=$1 log_file=$log_directory/$1.log start_seconds=$SECONDS
  shift
  if run_maven --batch-mode --no-transfer-progress "$@" >"$log_file" 2>&1; then
    grep --text 'Tests run:.* in ' "$log_file" || true
    echo "PASSED: $name in $((SECONDS - start_seconds)) s"
  else
    cat "$log_file"
    # The run ends with these lines, so that a truncated output still names the cause.
    {
      echo "FAILED: $name; see $log_file"
      awk -f scripts/summarize-failures.awk "$log_file"
    } | tee -a "$log_directory/failures"
  fi
}

# Prints the source files of module $1 that match Surefire's default patterns.
list_test_files() {
  find "$1/src/test/java" -name '*Test.java' -o -name 'Test*.java' -o -name '*Tests.java' -o -name '*TestCase.java'
}

# Runs, as step $1, the classes of module $2 that match $3. Within one reactor, they would wait for all upstream tests.
run_test_classes() {
  local name=$1 module=$2 patterns=$3
  shift 3
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" run_step "$name" -Pprecompiled -pl "$module" -am test \
    "-Dtest=$patterns" "-DtempDir=surefire-$name" "$@"
}

# Runs the classes of module $1, except the comma-separated classes $2, longest first. Surefire records their durations in the statistics
# file; before the first run, the listed slow classes come first, and the others follow by the size of their source files.
run_module_tests() {
  local module=$1 statistics_file=$1/.surefire-durations patterns
  if [[ ! -s $statistics_file ]]; then
    list_test_files "$module" | xargs wc -c | sed -nE 's|^ *([0-9]+) .*/java/(.*)\.java$|1,\1,\2,all|p' | tr / . |
      awk -F , -v OFS=, 'NR == FNR { estimates[$0] = 1000000 - FNR; next } { name = $3; sub(/.*\./, "", name) } name in estimates { $2 = estimates[name] } 1' \
        scripts/slow-test-classes.txt - >"$statistics_file"
  fi
  patterns=$(list_test_files "$module" | sed 's|.*/java/||' | paste -sd, -)
  run_test_classes "$module" "$module" "$patterns${2:+,!${2//,/,!}}" \
    -Dsurefire.runOrder=balanced -Dsurefire.runOrder.statisticsFile.checksum=durations "${@:3}"
}

# Waits until fewer than $1 background jobs run. A limit below 1 counts as 1.
wait_for_job_slot() {
  while (($(jobs -pr | wc -l) >= ($1 > 1 ? $1 : 1))); do sleep 0.2; done
}

# Prints the modules with unit tests. Those with the highest forkCount take longest and come first.
list_unit_test_modules() {
  local pom_file
  for pom_file in $(grep forkCount -- */pom.xml | LC_ALL=C sort -t '>' -k 2 -nr | cut -d : -f 1) $(grep -L forkCount -- */pom.xml); do
    [[ $pom_file =~ ^(sql|fault|compatibility)-tests/ || ! -d ${pom_file%/*}/src/test/java ]] || echo "${pom_file%/*}"
  done
}

# The arguments are Maven options for the SQL tests.
run_unit_and_sql_tests() {
  local module
  run_module_tests sql-tests '' "$@" &
  for module in $(list_unit_test_modules); do
    wait_for_job_slot $(((core_count + 2) / 3))
    if [[ $module == master ]]; then
      # Its classes take longest and mostly wait, so a phase on fewer cores needs no fewer JVMs.
      run_module_tests master '' "-DforkCount=$(((machine_core_count + 3) / 4))" &
    else
      run_module_tests "$module" &
    fi
  done
  wait
}

# The arguments are Maven options for the static analysis.
check_sources() {
  run_step format --threads 0.25C spotless:check &
  run_step static-analysis --threads 0.25C -Dcrossdock.buildDirectory=target/analysis test-compile "$@"
  wait
}

compile_sources() {
  # An incremental build can leave the classes of deleted source files.
  rm -rf ./*/target/{classes,test-classes}
  run_step compile --threads 0.25C -Dquick test-compile
}

# The arguments are a prefix of the command. The archives only save time, so the tests also run without them.
prepare_class_archives() {
  local log_file=$log_directory/class-archives.log
  if CROSSDOCK_SKIP_COMPILE=true run_phase class-archives "$@" scripts/create-class-archives.sh target/class-archives >"$log_file" 2>&1 &&
    [[ -e target/class-archives/broker.jsa ]]; then
    export CROSSDOCK_TEST_CLASS_ARCHIVES=$PWD/target/class-archives
  else
    echo "The nodes start without class archives; see $log_file." >&2
  fi
}

# Most archives of earlier releases have the same fixed ports, so these classes would block the JVMs of other classes.
list_archive_tests() {
  grep -rl --include='*Test.java' checkArchive fault-tests/src/test/java | sed 's|.*/||; s|\.java$||' | paste -sd, -
}

run_fault_and_compatibility_tests() {
  run_module_tests fault-tests "FaultScenarioTest,$(list_archive_tests)" &
  wait_for_job_slot $((core_count / 8))
  run_module_tests compatibility-tests
  wait
}

# FaultScenarioTest starts one cluster per five cores and has latency limits, so it shares no core with another phase.
# The other fault tests mostly wait. The CPU-bound unit and SQL tests run beside them, on only half of the cores.
run_all_phases() {
  rm -rf ./*/target/analysis
  local checks=(run_phase checks check_sources)
  # On processes, the SQL tests also check that each worker stays within its heap.
  local unit_tests=(run_phase unit-and-sql run_unit_and_sql_tests -Dcrossdock.clusterOptions=--worker-memory=768MB)
  local scenarios=(run_phase fault-scenarios run_test_classes fault-scenarios fault-tests FaultScenarioTest)
  local archives=(run_phase archives run_test_classes archives fault-tests "$(list_archive_tests)" -DforkCount=2)
  local fault_tests=(run_phase fault-and-clients run_fault_and_compatibility_tests)
  if ((core_count < 16)) || ! command -v taskset >/dev/null; then
    prepare_class_archives
    "${checks[@]}"
    "${unit_tests[@]}"
    "${scenarios[@]}"
    "${archives[@]}"
    "${fault_tests[@]}"
    return
  fi
  local scenario_core_count=$(((core_count - 1) / 5 * 5))
  local other_cores=(run_on_cores $scenario_core_count $((core_count - scenario_core_count)))
  run_on_cores 0 $scenario_core_count "${scenarios[@]}" &
  local scenario_process_id=$!
  prepare_class_archives "${other_cores[@]}"
  "${other_cores[@]}" "${checks[@]}" &
  wait $scenario_process_id
  ! command -v setsid >/dev/null || uses_sessions=true
  run_on_cores 0 $((core_count / 2)) "${unit_tests[@]}" &
  "${archives[@]}" &
  "${fault_tests[@]}"
  wait
}

if command -v ruff >/dev/null || [[ ${CI:-} == true ]]; then
  ruff check --no-cache .
else
  echo "The Python files are not checked, because ruff is not installed." >&2
fi

rm -rf ./*/target/surefire-reports "$log_directory"
mkdir -p "$log_directory"
exit_code=0
if [[ $# -gt 0 && $* != --fast ]]; then
  ./mvnw --batch-mode --no-transfer-progress --threads 0.25C spotless:check verify "$@" || exit_code=$?
else
  if [[ $* == --fast ]]; then
    # Despite its name, this option compiles only the files that have changed since their last analysis.
    run_phase checks check_sources -Dmaven.compiler.useIncrementalCompilation=false &
  fi
  run_phase compile compile_sources
  if [[ -e $log_directory/failures ]]; then
    echo "No test runs, because the format check or the compilation has failed." >&2
  elif [[ $* == --fast ]]; then
    run_phase unit-and-sql run_unit_and_sql_tests
  else
    run_all_phases
  fi
  wait
  printf '\n%s\nTotal time: %d s\n' "$(cat "$log_directory/phases")" $SECONDS
  if [[ -e $log_directory/failures ]]; then
    cat "$log_directory/failures"
    exit_code=1
  fi
fi

skipped_tests=$(list_skipped_tests || true)
if [[ -n $skipped_tests ]]; then
  printf '\nClasses with skipped tests:\n%s\n' "$skipped_tests"
  if [[ ${CI:-} == true ]]; then
    echo "The run fails, because CI=true permits no skipped test." >&2
    exit_code=1
  fi
fi
exit $exit_code
