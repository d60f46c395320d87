"""Makes the topics of an archived cluster keep their events, which Kafka would otherwise delete when they are 7 days old.

Usage: disable_retention.py BOOTSTRAP_SERVERS TOPIC. The script requires confluent-kafka.
"""

import sys

from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
)


def disable_retention(bootstrap_servers: str, topic: str) -> None:
    admin = AdminClient({"bootstrap.servers": bootstrap_servers})
    entry = ConfigEntry("retention.ms", "-1", incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic, incremental_configs=[entry])
    admin.incremental_alter_configs([resource])[resource].result()


if __name__ == "__main__":
    disable_retention(*sys.argv[1:])
