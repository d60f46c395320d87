#!/usr/bin/env python3
"""Times inserts, lookups, loads and exports through pgbench and psql, beside DuckDB.

Usage: eval "$(bin/crossdock cluster env)"; taskset -c CPUS scripts/benchmark-clients.py DIRECTORY [TEST...]

CPUS are those of the local cluster. DIRECTORY keeps the generated files. Needs the package duckdb.
"""

import argparse
import os
import random
import re
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

ROW_COUNT = 5_000_000
COLUMNS = (
    "(id bigint, customer_id integer, status text, note text, amount numeric(10, 2),"
    " weight double precision, due_date date, created_at timestamp)"
)
ROWS = f"""
    SELECT i, hash(i) % 200000, ['open', 'paid', 'shipped', 'returned'][1 + i % 4],
           CASE WHEN i % 50 = 0 THEN e'gate 4, "rear"\\nring twice' WHEN i % 3 > 0 THEN 'ref-' || hash(i + 1) % 9999999 END,
           hash(i + 2) % 100000 / 100, hash(i + 3) % 500000 / 1000, DATE '2025-01-01' + (hash(i + 4) % 365)::int,
           TIMESTAMP '2025-01-01' + to_seconds(i * 3)
    FROM range({ROW_COUNT}) t(i)"""
CHECKSUM = (
    "SELECT count(*), sum(id), sum(customer_id), sum(length(status)), sum(length(note)), sum(amount),"
    " sum(round(weight * 1000)::bigint), max(due_date), max(created_at) FROM "
)


def run_psql(*commands: str) -> str:
    arguments = [argument for command in commands for argument in ("-c", command)]
    return subprocess.check_output(
        ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *arguments], text=True
    ).strip()


def measure_seconds(execute: Callable[[str], object], sql: str) -> float:
    start_time = time.perf_counter()
    execute(sql)
    return time.perf_counter() - start_time


class Benchmark:
    def __init__(self, directory: Path, duration_seconds: int) -> None:
        self.directory = directory
        self.duration_seconds = duration_seconds
        self.peer = duckdb.connect(
            directory / "peer.duckdb", config={"threads": len(os.sched_getaffinity(0))}
        )
        if not (directory / "orders.json").exists():
            self.peer.execute(
                f"CREATE OR REPLACE TABLE orders {COLUMNS}; INSERT INTO orders {ROWS}"
            )
            self.peer.execute(
                f"COPY orders TO '{directory}/orders.csv'; COPY orders TO '{directory}/orders.json'"
            )
        run_psql(f"CREATE TABLE IF NOT EXISTS bench_orders {COLUMNS}")
        if run_psql("SELECT count(*) FROM bench_orders") == "0":
            run_psql(
                f"COPY bench_orders FROM '{directory}/orders.csv' (FORMAT csv, HEADER)"
            )

    def run_pgbench(
        self, script: str, client_count: int, mode: str
    ) -> tuple[int, float]:
        """Returns the number of transactions and their rate."""
        command = [
            "pgbench",
            "-nf-",
            f"-c{client_count}",
            f"-T{self.duration_seconds}",
            f"-M{mode}",
        ]
        output = subprocess.check_output(command, input=script, text=True)
        return int(re.findall(r"processed: (\d+)", output)[0]), float(
            re.findall(r"tps = ([\d.]+)", output)[0]
        )

    def time_inserts(self) -> None:
        script = "\\set id random(1, 1000000000)\nINSERT INTO bench_inserts VALUES (:id, :client_id, 'open', now())"
        for mode in ("simple", "prepared"):
            run_psql("DROP TABLE IF EXISTS bench_inserts")
            run_psql(
                "CREATE TABLE bench_inserts (id bigint, client_id int, status text, created_at timestamptz)"
            )
            count, rate = self.run_pgbench(script, 100, mode)
            assert run_psql("SELECT count(*) FROM bench_inserts") == str(count)
            print(f"inserts, {mode}: {rate:.0f}/s")

    def count_peer_lookups(self, deadline: float) -> int:
        connection = self.peer.cursor()
        count = 0
        while time.perf_counter() < deadline:
            count += len(
                connection.execute(
                    "FROM orders WHERE id = ?", [random.randrange(ROW_COUNT)]
                ).fetchall()
            )
        return count

    def time_lookups(self) -> None:
        # \gset fails unless the query returns exactly one row.
        script = f"\\set key random(0, {ROW_COUNT - 1})\nSELECT * FROM bench_orders WHERE id = :key \\gset"
        for mode in ("simple", "prepared"):
            print(f"lookups, {mode}: {self.run_pgbench(script, 32, mode)[1]:.0f}/s")
        with ThreadPoolExecutor(32) as pool:
            counts = pool.map(
                self.count_peer_lookups,
                [time.perf_counter() + self.duration_seconds] * 32,
            )
            print(f"lookups, DuckDB: {sum(counts) / self.duration_seconds:.0f}/s")

    def time_loads(self) -> None:
        expected = "|".join(
            map(str, self.peer.execute(CHECKSUM + "orders").fetchall()[0])
        )
        csv_source = (
            f"bench_loaded FROM '{self.directory}/orders.csv' (FORMAT csv, HEADER)"
        )
        json_source = f"bench_loaded FROM '{self.directory}/orders.json' (FORMAT json)"
        for name, command, source in (
            ("CSV", "COPY", csv_source),
            ("STDIN", "\\copy", csv_source),
            ("JSON", "COPY", json_source),
        ):
            for execute in (run_psql, self.peer.execute):
                execute(
                    f"DROP TABLE IF EXISTS bench_loaded; CREATE TABLE bench_loaded {COLUMNS}"
                )
            seconds = measure_seconds(run_psql, f"{command} {source}")
            assert run_psql(CHECKSUM + "bench_loaded") == expected
            print(
                f"load, {name}: {seconds:.2f} s; DuckDB {measure_seconds(self.peer.execute, 'COPY ' + source):.2f} s"
            )

    def time_exports(self) -> None:
        output_path = self.directory / "export.csv"
        target = f"TO '{output_path}' (FORMAT csv)"
        for name, command in (("file", "COPY"), ("STDOUT", "\\copy")):
            seconds = measure_seconds(run_psql, f"{command} bench_orders {target}")
            output_path.unlink()
            peer_seconds = measure_seconds(self.peer.execute, f"COPY orders {target}")
            output_path.unlink()
            print(f"export, {name}: {seconds:.2f} s; DuckDB {peer_seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "tests", nargs="*", default=["inserts", "lookups", "loads", "exports"]
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    benchmark = Benchmark(arguments.directory.resolve(), arguments.seconds)
    for test in arguments.tests:
        for _ in range(arguments.rounds):
            getattr(benchmark, "time_" + test)()


if __name__ == "__main__":
    main()
