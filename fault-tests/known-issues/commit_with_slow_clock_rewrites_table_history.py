"""docs/table-changes.md: FOR TIMESTAMP AS OF reads the snapshot that was current then, and replaced snapshots stay for 3 days.

Trigger: a master commits a DELETE while its clock is behind, by 2 minutes for one table and by 4 days for another.
Expected: with the clock right again, AS OF a time before each DELETE returns the deleted rows.
Observed: the first query returns the table without those rows, for good. The second table's earlier snapshot is expired at once.
--control omits the steps. FAKETIME_LIBRARY is the path of libfaketimeMT.so.1.
"""
import time

from clock_support import MasterClock
from harness import IS_CONTROL, check_promise, run_main
from operations_support import SMALL_NODES, OperatedCluster

OFFSETS = {"orders": "-2m", "routes": "-4d"}


def main() -> None:
    with OperatedCluster("--masters", "1", "--workers", "1", "--brokers", "0", *SMALL_NODES) as cluster:
        clock = MasterClock(cluster, "master-1")
        for name in OFFSETS:
            cluster.run_sql(f"CREATE TABLE {name} AS SELECT generate_series(1, 100) AS id")
        timestamp = cluster.run_sql("SELECT now()::text")[0][0]
        snapshot_id = cluster.run_sql('SELECT snapshot_id FROM "routes$snapshots"')[0][0]
        for name, offset in OFFSETS.items():
            clock.set_offset("+0" if IS_CONTROL else offset)
            cluster.run_sql(f"DELETE FROM {name} WHERE id > 10")
        clock.set_offset("+0")
        time.sleep(7)
        queries = [f"SELECT count(*) FROM orders FOR TIMESTAMP AS OF TIMESTAMPTZ '{timestamp}'",
                   f"SELECT count(*) FROM routes FOR VERSION AS OF {snapshot_id}"]
        results = [cluster.try_sql(query) for query in queries]
        check_promise(results == [[(100,)], [(100,)]], f"expected 100 rows for {queries}, but got {results}")


run_main(main)
