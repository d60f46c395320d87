"""Writes version-VERSION-state.tar.gz, a cluster directory and a backup with each kind of stream state, for UpgradedStateTest.

Usage: create_state_archive.py VERSION LAUNCHER BASE_PORT, with bin/crossdock of a checkout of 5caccb41 (version 4) or 75268793 (5).
The script requires psycopg and confluent-kafka, and that no test uses the ports from BASE_PORT.
"""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from create_function_archive import RESOURCE_DIRECTORY, Cluster, wait_until

# The test sends the events with the following indexes.
EVENT_COUNT = 20
LATENESS = "WITH (allowed_lateness = '1 hour')"
VIEW_QUERIES = {
    "scanned_orders": "SELECT id, hub_id FROM orders JOIN scans ON id = order_id",
    "order_hubs": "SELECT id, hub_id FROM orders LEFT JOIN scans ON id = order_id",
    "unscanned_orders": "SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM scans WHERE order_id = id)",
    f"early_scans {LATENESS}": """SELECT id, hub_id FROM orders o JOIN scans s
        ON id = order_id AND s.ts BETWEEN o.ts AND o.ts + INTERVAL '10' MINUTE""",
    f"scan_rates {LATENESS}": """SELECT window_start, count(*) FROM
        TABLE(HOP(TABLE scans, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '15' MINUTE)) GROUP BY 1""",
    "top_orders": "SELECT id, amount FROM orders ORDER BY amount DESC, id LIMIT 4",
    "latest_orders": "SELECT DISTINCT ON (customer_id) customer_id, id FROM orders ORDER BY customer_id, ts DESC",
    "order_ranks": "SELECT id, rank() OVER (PARTITION BY customer_id ORDER BY amount) FROM orders",
    "median_amounts": "SELECT customer_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY id), max_by(id, ts) FROM orders GROUP BY 1",
    "hub_visits": """SELECT hub_id, window_start, window_end, count(*) FROM
        TABLE(SESSION(TABLE scans PARTITION BY hub_id, DESCRIPTOR(ts), INTERVAL '5' MINUTE)) GROUP BY 1, 2, 3""",
    "region_sizes": "SELECT region, count(*), max(id) FROM customers GROUP BY 1",
    "region_amounts": "SELECT region, sum(amount) FROM orders JOIN customers c ON c.id = customer_id GROUP BY 1",
    "hub_totals": "SELECT hub_id, count(*) AS scan_count FROM scans GROUP BY 1",
    "hub_sizes": "SELECT scan_count, count(*) FROM hub_totals GROUP BY 1",
    "named_scans": "SELECT order_id, name FROM scans LEFT JOIN hubs USING (hub_id)",
    "hub_count": "SELECT count(*) FROM hubs",
    "old_orders": "SELECT id FROM orders WHERE ts < localtimestamp - INTERVAL '1' DAY",
    "gross_amounts": "SELECT sum(gross) FROM large_orders",
    "paused_view": "SELECT count(DISTINCT customer_id), count(*) AS order_count FROM orders",
}


def create_topics(bootstrap_servers: str) -> None:
    configs = {name: {"retention.ms": "-1"} for name in ("orders", "scans", "customers", "published_orders", "published_totals")}
    # Kafka accepts the transaction markers of this topic but no message, so its sink keeps them unpublished.
    configs["published_orders"]["max.message.bytes"] = "100"
    admin = AdminClient({"bootstrap.servers": bootstrap_servers})
    for result in admin.create_topics([NewTopic(name, 1, 1, config=config) for name, config in configs.items()]).values():
        result.result()


def send_events(bootstrap_servers: str) -> None:
    producer = Producer({"bootstrap.servers": bootstrap_servers})
    for index in range(EVENT_COUNT):
        time = f"2026-03-15 10:{index:02}:00"
        producer.produce("orders", json.dumps({"id": index, "customer_id": index % 7, "amount": index * 37 % 100, "ts": time}))
        producer.produce("scans", json.dumps({"order_id": index * 7 % 31, "hub_id": index % 4, "ts": time}))
        customer = None if index % 5 == 4 else json.dumps({"id": index % 7, "region": f"r{index % 3}"})
        producer.produce("customers", customer, key=str(index % 7))
    assert producer.flush(60) == 0


def create_objects(cluster: Cluster) -> None:
    bootstrap_servers = cluster.environment["KAFKA_BOOTSTRAP_SERVERS"]
    execute = cluster.connection.execute
    create_topics(bootstrap_servers)
    script = re.sub("^--.*", "", (RESOURCE_DIRECTORY / "state-archive.sql").read_text(), flags=re.MULTILINE)
    for statement in script.replace("KAFKA", f"connector = 'kafka', bootstrap_servers = '{bootstrap_servers}'").split(";\n")[:-1]:
        execute(statement)
    for declaration, query in VIEW_QUERIES.items():
        execute(f"CREATE MATERIALIZED VIEW {declaration} AS {query}")
        execute("INSERT INTO view_queries VALUES (%s, %s)", (declaration.split()[0], query))
    send_events(bootstrap_servers)
    offsets = "SELECT DISTINCT committed_offset FROM system.source_offsets"
    wait_until(lambda: execute(offsets).fetchall() == [(EVENT_COUNT,)])
    states = "SELECT name, state, unpublished_checkpoints > 0 FROM system.streams WHERE name LIKE 'publish%' ORDER BY 1"
    wait_until(lambda: execute(states).fetchall() == [("publish_orders", "failed", True), ("publish_totals", "running", False)])
    for statement in ("PAUSE JOB paused_view", "DROP SINK dropped_sink", f"BACKUP TO '{cluster.directory}/backup'"):
        execute(statement)


def main(version: str, launcher: str, base_port: str) -> None:
    directory = Path(f"/tmp/crossdock-format-{version}-state")
    options = f"--base-port {base_port} --masters 1 --workers 1 --worker-cores 2 --worker-memory 2GB --brokers 1"
    cluster = Cluster(directory, launcher, *options.split())
    try:
        create_objects(cluster)
    finally:
        cluster.run_command("stop")
    archive = RESOURCE_DIRECTORY / f"version-{version}-state.tar.gz"
    contents = ["cluster.json", "secrets", "state", "nodes", "blobs", "backup"]
    subprocess.run(["tar", "-czSf", archive, "--directory", directory, "--exclude", "nodes/worker-*", *contents], check=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main(*sys.argv[1:])
