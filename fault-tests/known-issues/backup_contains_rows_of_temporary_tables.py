"""docs/backup.md: a backup does not include temporary tables.

Trigger: a session has a temporary table during BACKUP TO.
Expected: no file of the backup has its rows.
Observed: the backup has its Parquet file. Nothing is ever deleted from a backup location.
--control drops the table before the backup.
"""
import pyarrow.parquet
from harness import IS_CONTROL, check_promise, run_main
from operations_support import SMALL_NODES, OperatedCluster

VALUE = "row of a temporary table"


def main() -> None:
    with OperatedCluster("--masters", "1", "--workers", "1", "--brokers", "0", *SMALL_NODES) as cluster, cluster.connect() as session:
        location = cluster.scratch_directory / "backup"
        session.execute(f"CREATE TEMPORARY TABLE draft AS SELECT '{VALUE}' AS note")
        if IS_CONTROL:
            session.execute("DROP TABLE draft")
        cluster.write_backup(location)
        files = [str(file.relative_to(location)) for file in location.rglob("*.parquet")
                 if VALUE in str(pyarrow.parquet.read_table(file).to_pylist())]
        check_promise(not files, f"the backup has the temporary table's row in {files}")


run_main(main)
