#!/usr/bin/env python3
"""Shows when the workers of a local cluster finish each stage, and what their cores do meanwhile.

Usage: scripts/profile-stages.py record CLUSTER_DIRECTORY SECONDS >samples.jsonl
       scripts/profile-stages.py report SQL_PATTERN <samples.jsonl

`record` samples system.tasks and /proc on Linux, and needs the variables of `cluster env`, the package psycopg and workers with
pinned CPUs. `report` prints medians over the jobs whose SQL matches the regular expression.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from math import ceil
from pathlib import Path
from statistics import median
from typing import Any

import psycopg
from psycopg.rows import dict_row

Row = dict[str, Any]
LAUNCHER = Path(__file__).resolve().parent.parent / "bin" / "crossdock"
SAMPLE_INTERVAL_SECONDS = 0.05
NODE_INTERVAL_SECONDS = 5
THREAD_GROUPS = {"tasks": r"cpu-", "network": r"rpc|.*kafka", "files": r"io-|ForkJoinPool", "jvm": r"C[12] |G1 |GC |VM "}
# The fields of a CPU's line in /proc/stat.
CPU_FIELD_INDEXES = {"idle": 4, "disk_wait": 5, "steal": 8}


def read_thread_seconds(process_id: int) -> dict[tuple[str, str], float]:
    """Returns the CPU time by thread group and thread id, without the threads that end meanwhile."""
    seconds = {}
    try:
        thread_ids = os.listdir(f"/proc/{process_id}/task")
    except OSError:
        return {}
    for thread_id in thread_ids:
        try:
            with open(f"/proc/{process_id}/task/{thread_id}/comm", "rb", 0) as name_file:
                name = name_file.read(32).decode()
            with open(f"/proc/{process_id}/task/{thread_id}/schedstat", "rb", 0) as time_file:
                nanoseconds = int(time_file.read(64).split()[0])
        except OSError:
            continue
        group = next((group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name)), "other")
        seconds[group, thread_id] = nanoseconds / 1e9
    return seconds


def list_workers(directory: str) -> dict[str, tuple[int, set[int]]]:
    """Returns the process id and the CPUs of each running worker."""
    nodes = json.loads(subprocess.check_output([LAUNCHER, "cluster", "status", "--json", "--directory", directory]))
    return {node["name"]: (node["pid"], os.sched_getaffinity(node["pid"]))
            for node in nodes if node["role"] == "worker" and node["state"] == "running"}


def record_samples(directory: str, duration_seconds: float) -> None:
    """Prints one line per sample, with each worker's seconds since the previous one, and the ended jobs and stages at intervals."""
    connection = psycopg.connect(autocommit=True, row_factory=dict_row)
    workers, previous_seconds, printed_job_ids = list_workers(directory), {}, set()
    end_time, node_time = time.time() + duration_seconds, time.time()
    while (start_time := time.time()) < end_time:
        tasks = connection.execute("SELECT * FROM system.tasks WHERE job_id NOT LIKE 'stream%'").fetchall()
        sample: Row = {"time": time.time(), "tasks": tasks, "workers": {}}
        cpu_lines = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
        for name, (process_id, cpus) in workers.items():
            seconds = read_thread_seconds(process_id)
            if not seconds:
                continue
            for group, index in CPU_FIELD_INDEXES.items():
                seconds[group, name] = sum(int(cpu_lines[f"cpu{cpu}"][index]) for cpu in cpus) / os.sysconf("SC_CLK_TCK")
            increases: Counter[str] = Counter()
            for key, value in seconds.items():
                increases[key[0]] += value - previous_seconds.get(key, value)
            previous_seconds |= seconds
            sample["workers"][name] = {"core_count": len(cpus), "seconds": increases}
        if start_time >= node_time + NODE_INTERVAL_SECONDS:
            node_time = start_time
            jobs = connection.execute("SELECT * FROM system.jobs WHERE state = 'succeeded'").fetchall()
            sample["jobs"] = [job | {"submitted_at": job["submitted_at"].timestamp()} for job in jobs if job["job_id"] not in printed_job_ids]
            job_ids = {job["job_id"] for job in sample["jobs"]}
            stages = connection.execute("SELECT * FROM system.finished_stages").fetchall()
            sample["stages"] = [stage for stage in stages if stage["job_id"] in job_ids]
            printed_job_ids |= job_ids
        if {task["worker_name"] for task in tasks} - sample["workers"].keys():
            workers = list_workers(directory)
        print(json.dumps(sample), flush=True)
        time.sleep(max(0.0, start_time + SAMPLE_INTERVAL_SECONDS - time.time()))


@dataclass
class StageRun:
    """The samples of one stage of one job."""

    start_time: float
    end_times: dict[str, float]
    # The last sample of each driver, by worker name.
    drivers: dict[str, dict[tuple[int, int, int], Row]]


def collect_stage_runs(samples: list[Row]) -> dict[tuple[str, int], StageRun]:
    runs: dict[tuple[str, int], StageRun] = {}
    for sample in samples:
        driver_counts: Counter[tuple[str, int, int, int]] = Counter()
        for task in sample["tasks"]:
            run = runs.setdefault((task["job_id"], task["stage_id"]), StageRun(sample["time"], {}, defaultdict(dict)))
            attempt = (task["job_id"], task["stage_id"], task["task_index"], task["attempt_number"])
            driver_counts[attempt] += 1
            run.end_times[task["worker_name"]] = sample["time"]
            run.drivers[task["worker_name"]][task["task_index"], task["attempt_number"], driver_counts[attempt]] = task
    return runs


def sum_core_seconds(samples: list[Row], start_time: float, end_time: float, worker_name: str | None = None) -> Counter[str]:
    """Divides the workers' core time among the thread groups and other processes, and idle time by whether the worker had a task."""
    totals: Counter[str] = Counter()
    for previous, sample in pairwise(samples):
        if start_time < sample["time"] <= end_time:
            active_names = {task["worker_name"] for task in sample["tasks"]}
            for name, worker in sample["workers"].items():
                if worker_name in (None, name):
                    seconds = dict(worker["seconds"])
                    seconds["other_processes"] = (sample["time"] - previous["time"]) * worker["core_count"] - sum(seconds.values())
                    seconds["idle_with_task" if name in active_names else "idle_without_task"] = seconds.pop("idle")
                    totals.update(seconds)
    return totals


def format_shares(seconds: Counter[str]) -> str:
    return ", ".join(f"{group} {value / seconds.total():.0%}" for group, value in seconds.most_common()) if seconds.total() else "-"


def print_stage(samples: list[Row], runs: list[tuple[Row, Row, StageRun]]) -> None:
    """`runs` has the job, the stage and its samples for each execution of one stage."""
    figures: dict[str, list[float]] = defaultdict(list)
    main_seconds: Counter[str] = Counter()
    tail_seconds: Counter[str] = Counter()
    last_names: Counter[str] = Counter()
    for job, stage, run in runs:
        names = sorted(run.end_times, key=run.end_times.__getitem__)
        end_times = {percent: run.end_times[names[ceil(len(names) * percent / 100) - 1]] for percent in (50, 90, 100)}
        for label, end_time in ({"start": run.start_time} | {f"{percent}%": value for percent, value in end_times.items()}).items():
            figures[label].append(end_time - job["submitted_at"])
        figures["workers"].append(len(names))
        for column in ("task_count", "input_row_count", "output_bytes", "cpu_ms", "blocked_ms"):
            figures[column].append(stage[column])
        for column in ("input_row_count", "busy_ms", "backpressured_ms"):
            totals = [sum(driver[column] for driver in run.drivers[name].values()) for name in names]
            if median(totals):
                figures[f"last worker's {column} / median"].append(totals[-1] / median(totals))
        main_seconds.update(sum_core_seconds(samples, run.start_time, end_times[90]))
        tail_seconds.update(sum_core_seconds(samples, end_times[50], end_times[100], names[-1]))
        last_names[names[-1]] += 1
    stage = runs[-1][1]
    print(f"\nStage {stage['stage_id']} ({len(runs)} runs): {stage['operators']}; {stage['table_names']}\n  {stage['operator_times']}")
    print("  " + "; ".join(f"{label} {median(values):,.2f}" for label, values in figures.items()))
    print(f"  All cores until 90%: {format_shares(main_seconds)}\n  The last worker after 50%: {format_shares(tail_seconds)}")
    print(f"  Most often last: {last_names.most_common(4)}")


def print_report(sql_pattern: str) -> None:
    samples = [json.loads(line) for line in sys.stdin]
    jobs = {job["job_id"]: job for sample in samples for job in sample.get("jobs", [])
            if job["submitted_at"] >= samples[0]["time"] and re.search(sql_pattern, job["sql"] or "")}
    stage_runs = collect_stage_runs(samples)
    print(f"{len(samples)} samples in {samples[-1]['time'] - samples[0]['time']:.0f} s")
    print(f"All cores: {format_shares(sum_core_seconds(samples, samples[0]['time'], samples[-1]['time']))}")
    print(f"{len(jobs)} jobs: " + "; ".join(f"{column} {median(job[column] for job in jobs.values()):,.0f}"
                                            for column in ("elapsed_ms", "queue_ms", "cpu_ms", "shuffled_bytes")))
    runs_by_stage = defaultdict(list)
    for stage in (stage for sample in samples for stage in sample.get("stages", [])):
        if stage["job_id"] in jobs and (run := stage_runs.get((stage["job_id"], stage["stage_id"]))):
            runs_by_stage[stage["stage_id"], stage["operators"]].append((jobs[stage["job_id"]], stage, run))
    for _, runs in sorted(runs_by_stage.items()):
        print_stage(samples, runs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record_parser = commands.add_parser("record")
    record_parser.add_argument("directory")
    record_parser.add_argument("seconds", type=float)
    commands.add_parser("report").add_argument("sql_pattern")
    options = parser.parse_args()
    if options.command == "record":
        record_samples(options.directory, options.seconds)
    else:
        print_report(options.sql_pattern)


if __name__ == "__main__":
    main()
