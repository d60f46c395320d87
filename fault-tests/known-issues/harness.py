"""A disposable local cluster for the reproduction scripts. docs/testing.md has their conventions."""
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

import psycopg

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
LAUNCHER = os.path.abspath(os.environ.get("CROSSDOCK_LAUNCHER", "bin/crossdock"))
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))  # A script uses at most 200 ports from here.
IS_CONTROL = "--control" in sys.argv  # The same steps without the trigger.


class PromiseViolation(Exception):
    """The product broke a promise. Any other exception is an error of the script."""


class Cluster:
    """Context manager that runs `cluster start` with the given options, and stops and deletes the cluster at exit."""

    def __init__(self, *options: str, base_port: int = BASE_PORT, launcher: str = LAUNCHER) -> None:
        self.options, self.base_port, self.launcher = options, base_port, launcher
        self.scratch_directory = Path(tempfile.mkdtemp(prefix="crossdock-bug-"))
        self.directory = self.scratch_directory / "cluster"
        self.environment: dict[str, str] = {}

    def __enter__(self) -> "Cluster":
        try:
            self.run_command("start", "--base-port", str(self.base_port), *self.options)
        except BaseException:
            self.__exit__()
            raise
        exports = (shlex.split(line) for line in self.run_command("env").splitlines())
        self.environment = dict(words[1].split("=", 1) for words in exports if words[:1] == ["export"])
        return self

    def __exit__(self, *_: object) -> None:
        if (self.directory / "cluster.json").exists():
            for node in self.list_nodes():
                if node["state"] == "running":
                    try:
                        os.kill(node["pid"], signal.SIGKILL)
                    except ProcessLookupError:
                        pass
            self.run_command("stop", check=False)
        if os.environ.get("KEEP_CLUSTER"):
            print(f"kept {self.scratch_directory}")
        else:
            shutil.rmtree(self.scratch_directory, ignore_errors=True)

    def run_command(self, *arguments: str, input_text: str = "", check: bool = True) -> str:
        """Runs `crossdock cluster ARGUMENTS` on this cluster and returns its standard output."""
        command = [self.launcher, "cluster", *arguments, "--directory", str(self.directory)]
        result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=600)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def connect(self, master_index: int | None = None, **parameters: object) -> psycopg.Connection:
        """Returns an autocommit connection of the admin, to any master or to `master_index` (0 is master-1)."""
        defaults = {"host": self.environment["PGHOST"], "port": self.environment["PGPORT"], "user": self.environment["PGUSER"],
                    "password": self.environment["PGPASSWORD"], "dbname": self.environment["PGDATABASE"],
                    "autocommit": True, "connect_timeout": 20}
        if master_index is not None:
            defaults |= {"host": "127.0.0.1", "port": self.environment["PGPORT"].split(",")[master_index]}
        return psycopg.connect(**(defaults | parameters))

    def run_sql(self, statement: str) -> list[tuple]:
        with self.connect() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def list_nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.run_command("status", "--json"))

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def signal_node(self, name: str, signal_number: int) -> None:
        os.kill(self.get_node(name)["pid"], signal_number)

    def send_events(self, topic: str, lines: Iterable[str]) -> None:
        self.run_command("send-events", topic, "--partitions", "1", input_text="\n".join(lines) + "\n")


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def check_promise(condition: object, violation: str) -> None:
    if not condition:
        raise PromiseViolation(violation)


def run_main(main: Callable[[], None]) -> NoReturn:
    """Exits with 0 if the promise holds, 1 if it is broken, and 2 if the script could not decide."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        main()
    except PromiseViolation as violation:
        print(f"VIOLATION: {violation}")
        sys.exit(1)
    except Exception as error:
        traceback.print_exc()
        print(f"SCRIPT ERROR: {error!r}"[:300])
        sys.exit(2)
    print("OK")
    sys.exit(0)
