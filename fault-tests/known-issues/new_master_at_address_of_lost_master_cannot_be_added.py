"""docs/deployment.md, "Replacing a master": start the new master with an empty directory and an unused name, then ADD MASTER.

Trigger: m1 is lost, and its replacement m4 starts at the same address before DROP MASTER m1, which that address requires before the addition.
Expected: m4 waits, and ALTER CLUSTER ADD MASTER m4 succeeds.
Observed: m4 accepts the Raft calls that are addressed to m1. After the drop it stops, and the addition fails with 55000.
Its registration stays live and is never fenced, so the cluster deletes no more files.
--control drops m1 before m4 starts.
"""
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
from harness import BASE_PORT, IS_CONTROL, LAUNCHER, check_promise, run_main, wait_until

PASSWORD = "test-password"


def try_sql(statement: str) -> str:
    """Runs `statement` on m2, and returns its error or an empty string."""
    try:
        with psycopg.connect(host="127.0.0.1", port=BASE_PORT + 2, user="admin", password=PASSWORD, dbname="crossdock",
                             autocommit=True, connect_timeout=15) as connection:
            connection.execute(statement)
        return ""
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def main() -> None:
    directory = Path(tempfile.mkdtemp(prefix="crossdock-bug-"))
    (directory / "secret").write_text(os.urandom(32).hex())
    (directory / "password").write_text(PASSWORD)
    processes: dict[str, subprocess.Popen] = {}

    def start_master(name: str, port_offsets: dict[str, int], *options: str) -> None:
        masters = ",".join(f"{key}=127.0.0.1:{BASE_PORT + 20 + offset}" for key, offset in port_offsets.items())
        with (directory / f"{name}.log").open("a") as log:
            processes[name] = subprocess.Popen(
                [LAUNCHER, "master", "--name", name, "--masters", masters, "--data-directory", directory / name,
                 "--node-secret-file", directory / "secret", "--admin-password-file", directory / "password",
                 "--warehouse", directory / "warehouse", "--sql-port", str(BASE_PORT + port_offsets[name]),
                 "--http-port", str(BASE_PORT + 10 + port_offsets[name]), *options],
                stdout=log, stderr=log, env=os.environ | {"CROSSDOCK_JAVA_OPTS": "-Xmx512m"})

    try:
        original_offsets = {"m1": 1, "m2": 2, "m3": 3}
        for name in original_offsets:
            start_master(name, original_offsets, "--startup-mode", "create_cluster")
        assert wait_until(lambda: not try_sql("CREATE TABLE IF NOT EXISTS orders (id int)"), 90)
        processes["m1"].kill()
        time.sleep(4)
        if IS_CONTROL:
            assert not try_sql("ALTER CLUSTER DROP MASTER m1")
        start_master("m4", {"m4": 1, "m2": 2, "m3": 3})
        assert wait_until(lambda: "listens on" in (directory / "m4.log").read_text(), 60)
        time.sleep(8)
        assert not try_sql("ALTER CLUSTER DROP MASTER m1")
        time.sleep(5)
        error = try_sql(f"ALTER CLUSTER ADD MASTER m4 AT '127.0.0.1:{BASE_PORT + 21}'")
        exit_code = processes["m4"].poll()
        assert not try_sql("DROP TABLE orders")
        is_deleted = wait_until(lambda: not list(directory.glob("warehouse/*/metadata/*")), 25)
        check_promise(not error and is_deleted, f"a dropped table's files were deleted: {is_deleted}; the exit code of m4 is {exit_code}; "
                                                f"the addition returned {error or 'success'}")
    finally:
        for process in processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(directory, ignore_errors=True)


run_main(main)
