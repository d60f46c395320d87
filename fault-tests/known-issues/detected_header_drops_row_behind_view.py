"""docs/import-export.md: where the names of a detected header stay hidden, one must be confirmed, or `header` given.

Trigger: a file without a header starts with the row Kiel,pending above rows with an integer.
Expected: each statement uses all three rows, or fails with 22P04.
--control adds header => false and declares the columns.
"""
import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_main


def main() -> None:
    with Cluster("--masters", "1", "--workers", "1", "--brokers", "0") as cluster:
        path = cluster.scratch_directory / "parcels.csv"
        path.write_text("Kiel,pending\nUlm,5\nJena,6\n")
        options = ", header => false, columns => 'hub text, parcels text'" if IS_CONTROL else ""
        source = f"read_csv('{path}'{options})"
        cluster.run_sql("CREATE TABLE parcels (hub text, parcels text)")
        row_counts: dict[str, int] = {}
        for name, statements in {
            "INSERT from a view": [f"CREATE VIEW input_rows AS SELECT * FROM {source}", "INSERT INTO parcels SELECT * FROM input_rows"],
            "COPY TO without a header": [f"COPY (SELECT * FROM {source}) TO '{path}.out' (FORMAT csv)"],
            "UNION ALL": [f"SELECT 'Bonn' AS hub, NULL AS parcels WHERE false UNION ALL SELECT * FROM {source}"],
        }.items():
            try:
                with cluster.connect() as connection:
                    row_counts[name] = [connection.execute(statement).rowcount for statement in statements][-1]
            except psycopg.errors.BadCopyFileFormat:
                pass
        check_promise(set(row_counts.values()) <= {3}, f"row counts instead of 3: {row_counts}")


run_main(main)
