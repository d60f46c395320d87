"""docs/caches.md: when a file is deleted, so is everything made from it.

Trigger: queries fill a worker's memory caches from a table. Its files are then deleted: by DROP TABLE after scans, or by
DELETE and expire_snapshots after joins.
Expected: within 20 s of the deletion, the worker's `memory_used_bytes` falls by at least half of what the queries added.
Observed: the cached columns of the dropped table stay, and so does the hash table of the erased rows.
--control uses DELETE and expire_snapshots after scans only.
"""
import time

import psycopg
from harness import IS_CONTROL, Cluster, check_promise, run_main, wait_until

SCAN = "SELECT count(DISTINCT address) FROM customers"
JOIN = "SELECT count(DISTINCT address) FROM generate_series(1::bigint, 3000000) t(i) JOIN customers ON id = i"
ERASURE = ["DELETE FROM customers", "CALL system.expire_snapshots('customers')"]
CASES = [(SCAN, ERASURE)] if IS_CONTROL else [(SCAN, ["DROP TABLE customers"]), (JOIN, ERASURE)]


def read_used_bytes(connection: psycopg.Connection) -> int:
    return int(connection.execute("SELECT memory_used_bytes FROM system.nodes WHERE role = 'worker'").fetchall()[0][0])


def main() -> None:
    violations = []
    for query, statements in CASES:
        # Without the column cache, a join retains only its hash table.
        options = ("--masters", "1", "--workers", "1", "--brokers", "0", "--column-cache", str(query == SCAN).lower())
        with Cluster(*options) as cluster, cluster.connect() as connection:
            connection.execute("CREATE TABLE customers AS SELECT i AS id, md5(i::text) || md5((-i)::text) AS address"
                               " FROM generate_series(1::bigint, 100000) t(i)")
            time.sleep(2)
            initial_bytes = read_used_bytes(connection)
            for _ in range(5):
                connection.execute(query, prepare=False)
            time.sleep(2)
            cached_bytes = read_used_bytes(connection) - initial_bytes
            if cached_bytes < 4 << 20:
                raise RuntimeError(f"the queries have cached only {cached_bytes} bytes")
            for statement in statements:
                connection.execute(statement)
            if not wait_until(lambda: not any((cluster.directory / "blobs").rglob("*.parquet")), 60):
                raise RuntimeError("the data files exist 60 s after their deletion")
            is_freed = wait_until(lambda limit=initial_bytes + cached_bytes / 2: read_used_bytes(connection) < limit, 20)
            remaining_bytes = read_used_bytes(connection) - initial_bytes
            print(f"{query}; {statements[0]}: {cached_bytes} bytes cached, {remaining_bytes} after the deletion")
            if not is_freed:
                violations.append(f"{remaining_bytes} of {cached_bytes} bytes after {statements[0]}")
    check_promise(not violations, f"the worker keeps {violations}")


run_main(main)
