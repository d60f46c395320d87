"""docs/table-changes.md: DELETE and expire_snapshots erase rows from the warehouse, also those of a materialized view.

Trigger: a role that may read a view creates a reader of it, which does not even select the erased column, and pauses that reader.
Expected: no file of the warehouse has the erased value 40 s later, or expire_snapshots reports that it cannot erase it.
Observed: both calls succeed without a notice, and a data file of the view keeps the value.
--control does not pause the reader.
"""
import pyarrow.parquet
from harness import IS_CONTROL, Cluster, check_promise, run_main, wait_until
from privacy_support import SMALL_CLUSTER

ERASED_EMAIL = "zoe@example.com"


def find_files_with_email(cluster: Cluster) -> list[str]:
    paths = []
    for path in (cluster.directory / "blobs").rglob("*.parquet"):
        try:
            table = pyarrow.parquet.ParquetFile(path).read()
        except FileNotFoundError:
            continue
        if "email" in table.column_names and ERASED_EMAIL in table["email"].to_pylist():
            paths.append(str(path.relative_to(cluster.directory)))
    return paths


def main() -> None:
    with Cluster(*SMALL_CLUSTER, "--brokers", "0") as cluster, cluster.connect() as admin:
        for statement in ("CREATE TABLE customers (id int, email text)", f"INSERT INTO customers VALUES (1, '{ERASED_EMAIL}'), (2, 'b')",
                          "CREATE MATERIALIZED VIEW contacts AS SELECT * FROM customers", "REFRESH MATERIALIZED VIEW contacts",
                          "CREATE USER ana PASSWORD 'password-1'", "CREATE SCHEMA sandbox AUTHORIZATION ana", "GRANT SELECT ON contacts TO ana"):
            admin.execute(statement)
        with cluster.connect(user="ana", password="password-1") as analyst:
            analyst.execute("CREATE MATERIALIZED VIEW sandbox.totals AS SELECT count(*) FROM contacts")
            assert wait_until(lambda: analyst.execute("TABLE sandbox.totals").fetchall() == [(2,)], 60)
            if not IS_CONTROL:
                analyst.execute("PAUSE JOB sandbox.totals")
        assert len(find_files_with_email(cluster)) == 2
        admin.execute("DELETE FROM customers WHERE id = 1")
        admin.execute("REFRESH MATERIALIZED VIEW contacts")
        notices: list[str] = []
        admin.add_notice_handler(lambda notice: notices.append(str(notice.message_primary)))
        for _ in range(2):
            admin.execute("CALL system.expire_snapshots('customers')")
            admin.execute("CALL system.expire_snapshots('contacts')")
            if wait_until(lambda: not find_files_with_email(cluster), 20):
                return
        check_promise(any("totals" in notice for notice in notices),
                      f"{ERASED_EMAIL} is still in {find_files_with_email(cluster)}; notices: {notices}")


run_main(main)
