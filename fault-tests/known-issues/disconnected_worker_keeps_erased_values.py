"""docs/caches.md: "When a file is deleted, so is everything made from it".

Trigger: a worker with a bucketed copy of a table is paused during DELETE and expire_snapshots, and the master restarts before it resumes.
Expected: 40 s after the worker is back, none of its files has the erased value. Observed: its derived data has.
--control does not restart the master.
"""
import signal
import threading

from harness import IS_CONTROL, Cluster, check_promise, run_main, wait_until
from privacy_support import find_files

ROW_COUNT = 600_000
ERASED_EMAIL = "zoe.Kq7@example.com"
JOIN = "SELECT max(email), count(weight) FROM shipments FULL JOIN parcels USING (id)"


def main() -> None:
    # With 2 cores, the join would use key ranges instead of a shuffle.
    with Cluster("--masters", "1", "--workers", "2", "--brokers", "0", "--worker-cores", "4") as cluster:
        cluster.run_sql(f"CREATE TABLE shipments WITH (compression = 'uncompressed') AS SELECT i * 7919 % {ROW_COUNT} AS id,"
                        f" CASE i WHEN 42 THEN '{ERASED_EMAIL}' ELSE 'a' END AS email FROM generate_series(1::bigint, {ROW_COUNT}) t(i)")
        cluster.run_sql(f"CREATE TABLE parcels AS SELECT i * 7907 % {ROW_COUNT} AS id, i AS weight FROM generate_series(1::bigint, {ROW_COUNT}) t(i)")

        def find_derived_files() -> list[str]:
            return [path for path in find_files(cluster.directory / "nodes", ERASED_EMAIL) if "/derived/" in path]

        assert wait_until(lambda: cluster.run_sql(JOIN) and find_derived_files(), 60), "no bucketed copy has the value"
        worker_name = find_derived_files()[0].split("/")[0]
        cluster.signal_node(worker_name, signal.SIGSTOP)
        assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM system.nodes WHERE state = 'lost'") == [(1,)], 30)
        cluster.run_sql("DELETE FROM shipments WHERE email <> 'a'")
        cluster.run_sql("CALL system.expire_snapshots('shipments')")
        assert wait_until(lambda: all("_history" in path for path in find_files(cluster.directory / "blobs", ERASED_EMAIL)), 60), "the warehouse has the value"
        if not IS_CONTROL:
            cluster.signal_node("master-1", signal.SIGKILL)
            assert wait_until(lambda: cluster.get_node("master-1")["state"] == "stopped", 30)
            # start-node returns only when every running worker has registered.
            threading.Timer(10, cluster.signal_node, (worker_name, signal.SIGCONT)).start()
            cluster.run_command("start-node", "master-1")
        cluster.signal_node(worker_name, signal.SIGCONT)
        assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM system.nodes WHERE state = 'running'") == [(3,)], 60)
        wait_until(lambda: not find_derived_files(), 40)
        check_promise(not find_derived_files(), f"{ERASED_EMAIL} is still in {find_derived_files()}")


run_main(main)
