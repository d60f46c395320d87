"""Starts the job unfinished_stages, and stops the workers once it has saved the layouts of a finished and a running stage.

Usage: interrupt_staged_run.py WORKER_PID..., with the cluster's PG* variables. The script requires psycopg.
"""

import os
import signal
import sys
import time

import psycopg

STAGE_QUERY = """SELECT stage_id, stages.state, stages.task_count FROM system.stages
  JOIN system.jobs ON stages.job_id = jobs.job_id || '.r1' WHERE name = 'unfinished_stages'"""


def interrupt_run(worker_pids: list[int]) -> None:
    with psycopg.connect(autocommit=True) as connection:
        connection.execute("CREATE JOB unfinished_stages AS CREATE TABLE staged_results AS SELECT * FROM staged_query")
        deadline = time.monotonic() + 30
        while not any(state == "succeeded" for _, state, _ in connection.execute(STAGE_QUERY)):
            assert time.monotonic() < deadline, "no stage of the run succeeded within 30 s"
            time.sleep(0.02)
        time.sleep(1)
        stages = connection.execute(STAGE_QUERY).fetchall()
        for pid in worker_pids:
            os.kill(pid, signal.SIGSTOP)
        print(stages)
        assert any(state == "running" for _, state, _ in stages), "the run ended before the workers stopped"


if __name__ == "__main__":
    interrupt_run([int(pid) for pid in sys.argv[1:]])
