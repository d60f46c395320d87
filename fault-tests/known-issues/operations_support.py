"""Helpers of the scripts about backups, upgrades and masters."""
import os
import signal
import time
from pathlib import Path

import psycopg
from harness import Cluster

SMALL_NODES = ("--master-memory", "512MB", "--worker-memory", "512MB")


class OperatedCluster(Cluster):
    def write_backup(self, location: Path | str) -> str:
        """Returns the notice of BACKUP TO."""
        notices: list[str] = []
        with self.connect() as connection:
            connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            connection.execute(f"BACKUP TO '{location}'")
        return " ".join(notices)

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for node in self.list_nodes():
            if node["name"] in names and node["state"] == "running":
                os.kill(node["pid"], signal_number)
        while any(node["name"] in names and node["state"] == "running" for node in self.list_nodes()):
            time.sleep(0.2)

    def try_sql(self, statement: str) -> list[tuple] | str:
        """Returns the rows, or the SQLSTATE and message of the error."""
        try:
            return self.run_sql(statement)
        except psycopg.Error as error:
            return f"{error.sqlstate}: {str(error).splitlines()[0][:300]}"
