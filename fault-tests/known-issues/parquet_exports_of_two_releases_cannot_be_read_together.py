"""docs/upgrades.md: what worked before an upgrade works after it, except for the changelog's incompatible changes.

Trigger: the last release (PREVIOUS_LAUNCHER) and this build each export a JSONB column into one directory.
Expected: read_parquet returns both rows.
--control writes both files with the last release.
"""
import os
import tempfile

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_main

OPTIONS = ("--masters", "1", "--workers", "1", "--brokers", "0")


def export_row(cluster: Cluster, directory: str, row_id: int) -> None:
    cluster.run_sql(f"COPY (SELECT {row_id} AS id, '[1]'::jsonb AS payload) TO '{directory}/{row_id}.parquet' (FORMAT parquet)")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(*OPTIONS, launcher=os.environ["PREVIOUS_LAUNCHER"]) as released:
            for row_id in (1, 2) if IS_CONTROL else (1,):
                export_row(released, directory, row_id)
        with Cluster(*OPTIONS) as cluster:
            if not IS_CONTROL:
                export_row(cluster, directory, 2)
            try:
                outcome: object = cluster.run_sql(f"SELECT id FROM read_parquet('{directory}') ORDER BY id")
            except psycopg.errors.DatatypeMismatch as error:
                outcome = error
            check_promise(outcome == [(1,), (2,)], f"read_parquet gave {outcome}")


run_main(main)
