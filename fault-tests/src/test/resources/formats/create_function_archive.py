"""Writes a cluster directory whose views call every function and aggregate of a release, for UpgradedStreamTest.

Each LAUNCHER is bin/crossdock in a checkout of the named commit. The script requires psycopg and confluent-kafka.

    create_function_archive.py 1-functions LAUNCHER_6420d16
    create_function_archive.py 2-functions LAUNCHER_39e6f95
    create_function_archive.py 3-functions LAUNCHER_20858241
    create_function_archive.py 1-to-2-functions LAUNCHER_6420d16 LAUNCHER_39e6f95
    create_function_archive.py 2-to-3-functions LAUNCHER_39e6f95 LAUNCHER_20858241

The calls come from the release's docs/functions.md, which FunctionReferenceTest generates from the registries. The script
fails if an overload has no call. A second launcher upgrades the cluster and sends it further events.
"""

import contextlib
import fcntl
import itertools
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
from disable_retention import disable_retention

RESOURCE_DIRECTORY = Path(__file__).resolve().parent
COLUMNS_PER_VIEW = 150
EVENT_COLUMNS = """id INTEGER, hub_id INTEGER, i2 SMALLINT, i4 INTEGER, i8 BIGINT, f4 REAL, f8 DOUBLE PRECISION, amount NUMERIC(12, 2),
  rate NUMERIC, wide NUMERIC(30, 6), flag BOOLEAN, label TEXT, bytes BYTEA, key UUID, day DATE, clock TIME, ts TIMESTAMP,
  tz TIMESTAMPTZ, duration INTERVAL, raw JSON, document JSONB, ids INTEGER[], labels TEXT[], rates NUMERIC[],
  sizes MAP(TEXT, INTEGER)"""

NUMERICS = ["amount", "rate", "wide", "1.19", "(i4 / 70.0)"]
ANY_VALUES = [
    "i2",
    "i4",
    "i8",
    "f4",
    "f8",
    "amount",
    "rate",
    "wide",
    "flag",
    "label",
    "bytes",
    "key",
    "day",
    "clock",
    "ts",
    "tz",
    "duration",
    "raw",
    "document",
    "ids",
]
# The arguments of each parameter type. A call is generated for each combination of NUMERIC ones, and otherwise by index.
ARGUMENTS = {
    "smallint": ["i2"],
    "integer": ["i4"],
    "bigint": ["i8", "1"],
    "real": ["f4"],
    "double": ["f8"],
    "numeric": NUMERICS,
    "boolean": ["flag"],
    "text": ["label"],
    "text[]": ["labels"],
    "bytea": ["bytes"],
    "date": ["day"],
    "time": ["clock"],
    "timestamp": ["ts"],
    "timestamptz": ["tz"],
    "interval": ["duration"],
    "json": ["document::jsonb", "raw", "(raw -> 'ab')"],
    "anyjson": ["document", "raw", "(raw -> 'ab')"],
    "jsonb": ["document"],
    "any": ANY_VALUES,
    "anynonarray": ANY_VALUES,
    "anymap": ["sizes"],
    "anyelement": ["i4", "label", "rate", "amount"],
    "anyarray": ["ids", "labels", "rates", "rates"],
}
# The arguments, by index, of the functions that accept only certain values.
FIXED_ARGUMENTS = {
    "extract date_part date_trunc": [{0: "'hour'", 2: "'UTC'"}, {0: "'epoch'"}, {0: "'second'", 2: "'UTC'"}],
    "subscript": [{1: "label"}],
    "date": [{0: "day::text"}],
    "nullif": [{1: "NULL"}],
    "timezone": [{0: "'Asia/Tokyo'"}],
    "make_timestamptz": [{6: "'Asia/Tokyo'"}],
    "encode decode": [{1: "'hex'"}],
    "convert_to convert_from": [{1: "'UTF8'"}],
    "to_date to_timestamp": [{0: "day::text", 1: "'YYYY-MM-DD'"}],
    "to_number": [{0: "amount::text", 1: "'9999.999'"}],
    "like ilike similar_to substring": [{2: "'#'"}],
    "check_length check_scale": [{1: "30"}],
    "check_row_count": [{1: "'LIMIT'"}],
    "width_bucket": [{1: "0", 2: "10"}],
    "check_replacement_row": [{0: "id >= 0"}],
    "iceberg_transform": [{1: "'BUCKET'", 2: "4"}],
    "jsonb_path_exists @? jsonb_path_items_array jsonb_path_query_array jsonb_path_query_first": [{1: "'$.ab[*]'"}],
    "jsonb_path_match @@": [{1: "'$.ab[0] > 2'"}],
}
# Streams refuse these, except for widen_for_comparison, which no stored plan contains.
EXCLUDED_FUNCTIONS = {
    "random",
    "sample_row",
    "gen_random_uuid",
    "now",
    "clock_timestamp",
    "statement_timestamp",
    "scheduled_time",
    "localtimestamp",
    "current_date",
    "localtime",
    "json_agg",
    "jsonb_agg",
    "json_object_agg",
    "jsonb_object_agg",
    "widen_for_comparison",
}
AGGREGATE_ARGUMENTS = [*ANY_VALUES, "f8, amount", "f8, 0.5", "ARRAY[raw]"]
DISTINCT_ARGUMENTS = ["DISTINCT i4", "DISTINCT amount", "DISTINCT label", "DISTINCT document", "DISTINCT f8, i4"]
EXCLUDED_AGGREGATES = {"array_agg", "string_agg", "mode", "percentile_cont", "percentile_disc", "single_value"}


class Cluster:
    def __init__(self, directory: Path, launcher: str, *options: str) -> None:
        self.directory = directory
        self.launcher = launcher
        self.run_command("start", *options)
        exports = [word.split("=", 1) for word in shlex.split(self.run_command("env")) if "=" in word]
        self.environment = {name: value for name, value in exports}
        self.connection = self.open_connection(self.environment["PGUSER"], self.environment["PGPASSWORD"])

    def run_command(self, *arguments: str, input_text: str = "") -> str:
        command = [self.launcher, "cluster", *arguments, "--directory", str(self.directory)]
        return subprocess.run(command, input=input_text, stdout=subprocess.PIPE, text=True, check=True).stdout

    def open_connection(self, user: str, password: str) -> psycopg.Connection:
        host, port, database = (self.environment[name] for name in ("PGHOST", "PGPORT", "PGDATABASE"))
        return psycopg.connect(host=host, port=port, dbname=database, user=user, password=password, autocommit=True)

    def send_events(self, topic: str, start: int, end: int | None) -> None:
        events = (RESOURCE_DIRECTORY / "function-events.jsonl").read_text().splitlines()[start:end]
        self.run_command("send-events", topic, input_text="\n".join(events) + "\n")

    def wait_for_offset(self, offset: int) -> None:
        query = f"""SELECT count(*) FROM system.jobs WHERE kind = 'stream' AND state <> 'failed' AND name NOT IN
          (SELECT view_name FROM system.source_offsets GROUP BY 1 HAVING sum(committed_offset) = {offset})"""
        wait_until(lambda: self.connection.execute(query).fetchone() == (0,))

    def is_valid_call(self, call: str) -> bool:
        """Returns whether `call` has a result for some event, and for every event one that a table can store."""
        try:
            values = [value for (value,) in self.connection.execute(f"SELECT ({call})::text FROM samples") if value is not None]
        except psycopg.Error:
            return False
        return bool(values) and not any(re.fullmatch(r"-?\d{19,}(\.\d+)?", value) for value in values)


def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.2)


def list_argument_lists(name: str, signature: str) -> Iterator[list[str]]:
    declared = [parameter.strip() for parameter in signature.split("->")[0].split(",") if parameter.strip()]
    required_count = sum("?" not in parameter for parameter in declared)
    types = [parameter.strip("?.") for parameter in declared + declared[-1:] * ("..." in signature)]
    for count in sorted({required_count, len(types)}):
        choices = [ARGUMENTS[type_name] for type_name in types[:count]]
        if types[:count] == ["numeric", "numeric"]:
            combinations = list(itertools.product(*choices))
        else:
            index_count = max(map(len, choices), default=1)
            combinations = [tuple(choice[index % len(choice)] for choice in choices) for index in range(index_count)]
        overrides = [fixed for names, options in FIXED_ARGUMENTS.items() if name in names.split() for fixed in options]
        if name == "to_char":
            overrides = [{1: "'9990.999'" if types[0] in ("numeric", "double", "real") else "'HH24:MI:SS'"}]
        for combination, fixed in itertools.product(combinations, [{}, *overrides]):
            yield [fixed.get(index, argument) for index, argument in enumerate(combination)]


def format_call(name: str, arguments: list[str]) -> str:
    return f"extract({' FROM '.join(arguments)})" if name == "extract" else f'"{name}"({", ".join(arguments)})'


def list_function_calls(cluster: Cluster, reference: str) -> list[str]:
    calls: list[str] = []
    missing_overloads: list[str] = []
    for name, signatures in re.findall(r"^\| `(.+?)`.*? \| (`[a-z?., \[\]]*-> .*?`) \| ", reference, re.MULTILINE):
        name = name.replace("\\|", "|")
        for signature in re.findall("`(.*?)`", signatures):
            if name in EXCLUDED_FUNCTIONS:
                continue
            candidates = dict.fromkeys(
                format_call(name, arguments) for arguments in list_argument_lists(name, signature) if (name, len(arguments)) != ("age", 1)
            )
            valid_calls = [call for call in candidates if cluster.is_valid_call(call)]
            calls += valid_calls
            missing_overloads += [] if valid_calls else [f"{name}({signature})"]
    assert not missing_overloads, f"no valid call of {missing_overloads}"
    return list(dict.fromkeys(calls))


def list_aggregate_calls(cluster: Cluster, reference: str) -> list[str]:
    calls: list[str] = []
    for name in re.findall(r"`(\w+)`", re.search(r"`any_value`,\n(`\w+`,?\n?)+", reference)[0]):
        if name not in EXCLUDED_AGGREGATES:
            candidates = [f"{name}({arguments})" for arguments in AGGREGATE_ARGUMENTS + DISTINCT_ARGUMENTS]
            valid_calls = [call for call in candidates if cluster.is_valid_call(call)]
            assert valid_calls, f"no valid call of {name}"
            calls += valid_calls
    return calls


def create_views(cluster: Cluster, prefix: str, template: str, calls: list[str]) -> None:
    """Creates views of `calls`, and lists their queries and calls in the table function_views."""
    print(f"{prefix}: {len(calls)} calls")
    for view_index, batch in enumerate(itertools.batched(calls, COLUMNS_PER_VIEW)):
        query = template.format(", ".join(f"{call} AS c{index}" for index, call in enumerate(batch)))
        cluster.connection.execute(f"CREATE MATERIALIZED VIEW {prefix}_{view_index} AS {query}")
        cluster.connection.execute("INSERT INTO function_views VALUES (%s, %s, %s)", (f"{prefix}_{view_index}", query, "\n".join(batch)))


def create_objects(cluster: Cluster) -> None:
    for topic, end in (("events", 8), ("all_events", None)):
        cluster.send_events(topic, 0, end)
        disable_retention(cluster.environment["KAFKA_BOOTSTRAP_SERVERS"], topic)
        cluster.connection.execute(
            f"""CREATE SOURCE {topic} ({EVENT_COLUMNS}) WITH (connector = 'kafka', topic = '{topic}',
              bootstrap_servers = '{cluster.environment["KAFKA_BOOTSTRAP_SERVERS"]}')"""
        )
    connections = {"admin": cluster.connection}
    script = (RESOURCE_DIRECTORY / "function-archive.sql").read_text()
    for user, statements in re.findall(r"^-- As (\w+)\n(.*?)(?=^-- As |\Z)", script, re.MULTILINE | re.DOTALL):
        if user not in connections:
            connections[user] = cluster.open_connection(user, user)
        for statement in statements.split(";\n")[:-1]:
            connections[user].execute(statement)
    reference = (Path(cluster.launcher).parent.parent / "docs/functions.md").read_text()
    function_calls, aggregate_calls = list_function_calls(cluster, reference), list_aggregate_calls(cluster, reference)
    # Only events that the test sends pass the filter, because no upgrade revises appended rows.
    create_views(cluster, "functions", "SELECT id, {} FROM events WHERE id >= 11", function_calls)
    create_views(cluster, "aggregates", "SELECT hub_id, {} FROM events GROUP BY hub_id", aggregate_calls)
    # Only 6420d16 accepts this view.
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        cluster.connection.execute("CREATE MATERIALIZED VIEW distinct_durations AS SELECT sum(DISTINCT duration) AS total FROM events")
    cluster.wait_for_offset(8)


def interrupt_run(cluster: Cluster) -> None:
    """Leaves a run with a stored plan."""
    worker_pids = [node["pid"] for node in json.loads(cluster.run_command("status", "--json")) if node["role"] == "worker"]
    for pid in worker_pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.connection.execute("CREATE JOB unfinished AS CREATE TABLE run_results AS SELECT * FROM run_query")
    wait_until(lambda: any(cluster.directory.glob("blobs/_plans/*/epoch-*")))
    time.sleep(1)
    for pid in worker_pids:
        os.kill(pid, signal.SIGKILL)


def main(version: str, launcher: str, upgraded_launcher: str | None = None) -> None:
    directory = Path(f"/tmp/crossdock-format-{version}")
    options = "--base-port 6000 --masters 1 --workers 1 --worker-cores 2 --worker-memory 2GB --brokers 1"
    cluster = Cluster(directory, launcher, *options.split())
    try:
        create_objects(cluster)
        if upgraded_launcher:
            cluster.run_command("stop")
            cluster = Cluster(directory, upgraded_launcher)
            cluster.send_events("events", 8, 11)
            cluster.wait_for_offset(11)
        interrupt_run(cluster)
    finally:
        cluster.run_command("stop")
    archive = RESOURCE_DIRECTORY / f"version-{version}.tar.gz"
    contents = ["cluster.json", "secrets", "state", "nodes", "blobs"]
    subprocess.run(["tar", "-czSf", archive, "--directory", directory, "--exclude", "nodes/worker-*", *contents], check=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    # The tests hold this lock while they use the archives' ports.
    with open("/tmp/crossdock-format-1.lock", "w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        main(*sys.argv[1:])
