"""DROP SINK fails within seconds for a Kafka sink that is not behind, as long as its source receives events.

Promise: docs/kafka-sinks.md, DROP SINK "waits up to a minute for the publication". The same row advises to pause first.
Trigger: 5 events per second, with default settings and a healthy broker.
Expected: one of three attempts drops the sink.
Observed: each attempt is 55000 after two checkpoints.
--control runs PAUSE JOB first.
"""
import threading
import time

import psycopg
from confluent_kafka import Producer
from harness import IS_CONTROL, Cluster, check_promise, run_main, wait_until


def send_events(servers: str) -> None:
    producer = Producer({"bootstrap.servers": servers, "log_level": 0})
    while True:
        producer.produce("events", b'{"id": 1}')
        time.sleep(0.2)


def main() -> None:
    with Cluster("--masters", "1", "--workers", "1", "--brokers", "1") as cluster:
        servers = cluster.environment["KAFKA_BOOTSTRAP_SERVERS"]
        options = f"connector = 'kafka', bootstrap_servers = '{servers}'"
        for topic in ("events", "messages"):
            cluster.send_events(topic, ['{"id": 0}'])
            cluster.run_sql(f"CREATE SOURCE {topic} (id INTEGER) WITH ({options}, topic = '{topic}')")
        threading.Thread(target=send_events, args=(servers,), daemon=True).start()
        cluster.run_sql(f"CREATE SINK publisher WITH ({options}, topic = 'messages') AS SELECT id FROM events")
        assert wait_until(lambda: len(cluster.run_sql("SELECT id FROM messages")) > 10, 60)
        if IS_CONTROL:
            cluster.run_sql("PAUSE JOB publisher")
        durations: list[str] = []
        for _ in range(3):
            start = time.monotonic()
            try:
                cluster.run_sql("DROP SINK publisher")
                return
            except psycopg.errors.ObjectNotInPrerequisiteState:
                durations.append(f"{time.monotonic() - start:.1f} s")
        check_promise(False, f"DROP SINK failed with 55000 after {durations}")


run_main(main)
