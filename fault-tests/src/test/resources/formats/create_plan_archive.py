"""Writes version-4-plans.tar.gz, a cluster directory with right and wrong stream plans, for ReplannedStreamTest.

Usage: create_plan_archive.py LAUNCHER, with bin/crossdock of a checkout of 5caccb41. The script requires psycopg and confluent-kafka.
"""

import fcntl
import json
import shutil
import subprocess
import sys
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic
from create_function_archive import RESOURCE_DIRECTORY, Cluster, wait_until

DIRECTORY = Path("/tmp/crossdock-format-4-plans")
RECENT = "ts > now() - INTERVAL '36500' DAY"
RETENTION = "WITH (retention = '3000 days')"
WINDOWS = "TABLE(TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '7' DAY)) GROUP BY 1"
# The test expects the upgrade to stop exactly the outputs whose names start with "wrong".
VIEW_QUERIES = {
    "wrong_clock": f"SELECT name, count(ts) FROM hubs h LEFT JOIN (SELECT * FROM scans WHERE {RECENT}) s USING (hub_id) "
    "JOIN (VALUES (0), (1)) v(hub_id) ON v.hub_id = h.hub_id GROUP BY 1",
    f"wrong_retention {RETENTION}": "SELECT h.name FROM hubs h JOIN hubs g USING (name) "
    "WHERE NOT EXISTS (SELECT FROM scans s WHERE s.hub_id = h.hub_id)",
    "wrong_exists": "SELECT name, EXISTS (SELECT FROM scans WHERE hub_id > 5) FROM hubs",
    "wrong_lookup": "SELECT code, (SELECT max(name) FROM hubs h WHERE h.hub_id <= s.hub_id) FROM scans s",
    "wrong_domain": "SELECT name, (SELECT count(*) FROM scans s WHERE s.hub_id <= h.hub_id) FROM hubs h",
    "wrong_revision": f"SELECT name FROM (SELECT * FROM scans WHERE {RECENT}) s JOIN hubs USING (hub_id)",
    f"wrong_windows {RETENTION}": f"SELECT window_start, percentile_disc(0.5) WITHIN GROUP (ORDER BY hub_id) FROM {WINDOWS}",
    "wrong_guard": "SELECT CASE WHEN code ~ '^[0-9]+$' THEN (SELECT name FROM hubs WHERE hub_id = code::int) END FROM scans",
    "wrong_erasure": "SELECT (SELECT count(*) FROM claims) AS claim_count, (SELECT count(*) FROM hubs) AS hub_count",
    "wrong_renamed": "SELECT code, (SELECT max(name) FROM depots d WHERE d.hub_id <= s.hub_id) FROM scans s",
    "right_guard": "SELECT code FROM scans s WHERE hub_id = 0 OR EXISTS (SELECT FROM hubs h WHERE h.hub_id = s.hub_id % 10 AND h.name = s.code || 'x')",
    "right_clock": f"SELECT name FROM scans JOIN hubs USING (hub_id) WHERE {RECENT}",
    "right_outer_join": f"SELECT name, code FROM hubs LEFT JOIN scans USING (hub_id) WHERE {RECENT}",
    "right_exists": "SELECT name, EXISTS (SELECT FROM scans s WHERE s.hub_id = h.hub_id) FROM hubs h",
    "right_lookup": "SELECT code, (SELECT max(name) FROM hubs h WHERE h.hub_id = s.hub_id) FROM scans s",
    "right_domain": "SELECT code, (SELECT count(*) FROM scans e WHERE e.hub_id <= s.hub_id) FROM scans s",
    f"right_retention {RETENTION}": "SELECT name, count(*) FROM scans JOIN hubs USING (hub_id) GROUP BY 1",
    f"right_windows {RETENTION}": f"SELECT window_start, count(*) FROM {WINDOWS}",
    "right_counts": "SELECT (SELECT count(*) FROM scans) AS scan_count, (SELECT count(*) FROM hubs) AS hub_count",
}


def create_objects(cluster: Cluster) -> None:
    bootstrap_servers = cluster.environment["KAFKA_BOOTSTRAP_SERVERS"]
    execute = cluster.connection.execute
    admin = AdminClient({"bootstrap.servers": bootstrap_servers})
    admin.create_topics([NewTopic("scans", 1, 1, config={"retention.ms": "-1"})])["scans"].result()
    cluster.run_command("send-events", "scans", input_text=json.dumps({"hub_id": 1, "code": "1", "ts": "2026-03-15 10:00:00"}) + "\n")
    execute(f"""CREATE SOURCE scans (hub_id INTEGER, code TEXT, ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH (connector = 'kafka', bootstrap_servers = '{bootstrap_servers}', topic = 'scans', checkpoint_interval = '500 milliseconds')""")
    execute("CREATE TABLE hubs AS SELECT i AS hub_id, 'hub ' || i AS name FROM generate_series(0, 2) t(i)")
    execute("CREATE TABLE depots AS TABLE hubs")
    execute("CREATE TABLE claims AS SELECT 1 AS id")
    execute("CREATE TABLE codes (code TEXT)")
    execute("""CREATE SINK wrong_sink INTO codes AS
        SELECT code FROM scans s WHERE code IN (SELECT name FROM hubs h WHERE h.hub_id <= s.hub_id UNION SELECT '1')""")
    for declaration, query in VIEW_QUERIES.items():
        execute(f"CREATE MATERIALIZED VIEW {declaration} AS {query}")
    for change in ("INSERT INTO hubs VALUES (3, 'hub 3')", "INSERT INTO hubs VALUES (4, 'hub 4')", "DELETE FROM claims",
                   "CALL system.expire_snapshots('wrong_erasure')"):
        execute("REFRESH MATERIALIZED VIEW wrong_erasure")
        execute(change)
    execute("REFRESH MATERIALIZED VIEW wrong_erasure")
    wait_until(lambda: execute("SELECT DISTINCT committed_offset FROM system.source_offsets").fetchall() == [(1,)])
    execute("ALTER TABLE depots RENAME TO former_depots")


def main(launcher: str) -> None:
    options = "--base-port 6000 --masters 1 --workers 1 --worker-cores 2 --worker-memory 2GB --brokers 1"
    # A test leaves its extracted archive there.
    shutil.rmtree(DIRECTORY, ignore_errors=True)
    cluster = Cluster(DIRECTORY, launcher, *options.split())
    try:
        create_objects(cluster)
    finally:
        cluster.run_command("stop")
    contents = ["cluster.json", "secrets", "state", "nodes", "blobs"]
    archive = RESOURCE_DIRECTORY / "version-4-plans.tar.gz"
    subprocess.run(["tar", "-czSf", archive, "--directory", DIRECTORY, "--exclude", "nodes/worker-*", *contents], check=True)
    shutil.rmtree(DIRECTORY)


if __name__ == "__main__":
    # The tests hold this lock while they use the archives' ports.
    with open("/tmp/crossdock-format-1.lock", "w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        main(*sys.argv[1:])
