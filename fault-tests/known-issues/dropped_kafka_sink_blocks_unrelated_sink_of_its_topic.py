"""After a Kafka sink is dropped, a new sink that repeats none of its messages is refused on the same topic.

Promise: docs/streams.md and the changelog refuse only a Kafka sink that would publish a dropped sink's events again.
Trigger: the sink of table orders is dropped. A sink of table refunds is then created on the same topic.
Expected: the sink is created, as it is while the first sink exists.
Observed: 55000, topic "changes" would get the events of sink "order_changes" again.
--control keeps the first sink.
"""
import psycopg
from confluent_kafka.admin import AdminClient, NewTopic
from harness import IS_CONTROL, Cluster, check_promise, run_main, wait_until


def main() -> None:
    with Cluster("--masters", "1", "--workers", "1", "--brokers", "1") as cluster:
        servers = cluster.environment["KAFKA_BOOTSTRAP_SERVERS"]
        admin = AdminClient({"bootstrap.servers": servers})
        admin.create_topics([NewTopic("changes", 1, 1)])["changes"].result()
        options = f"connector = 'kafka', bootstrap_servers = '{servers}', topic = 'changes'"
        upsert_options = f"{options}, envelope = 'upsert', key = 'id'"
        cluster.run_sql("CREATE TABLE orders AS SELECT 1 AS id")
        cluster.run_sql("CREATE TABLE refunds AS SELECT 2 AS id")
        cluster.run_sql(f"CREATE SOURCE messages (id INTEGER) WITH ({options})")
        cluster.run_sql(f"CREATE SINK order_changes WITH ({upsert_options}) AS SELECT id FROM orders")
        assert wait_until(lambda: cluster.run_sql("SELECT id FROM messages") == [(1,)], 60)
        if not IS_CONTROL:
            cluster.run_sql("DROP SINK order_changes")
        try:
            cluster.run_sql(f"CREATE SINK refund_changes WITH ({upsert_options}) AS SELECT id FROM refunds")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            check_promise(False, str(error))


run_main(main)
