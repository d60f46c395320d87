#!/usr/bin/env python3
"""Runs the scripts of open bugs, each on its own cluster. Each is expected to fail. The working directory is the checkout."""
import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PORTS_PER_SCRIPT = 200
TIMEOUT_SECONDS = 1200


def run_script(path: Path, base_port: int) -> bool:
    """Returns whether the script has shown its bug."""
    environment = os.environ | {"BASE_PORT": str(base_port), "PYTHONDONTWRITEBYTECODE": "1"}
    # At SIGTERM, the harness stops its cluster.
    command = ["timeout", str(TIMEOUT_SECONDS), sys.executable, str(path)]
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 1 and "VIOLATION: " in result.stdout:
        print(f"expected failure: {path.name}", flush=True)
        return True
    advice = "passes; move its test to the suite, and remove the known issue" if result.returncode == 0 else "could not decide"
    print(f"UNEXPECTED: {path.name} {advice}\n{result.stdout}", flush=True)
    return False


def main() -> None:
    scripts = [path for path in sorted(Path(__file__).parent.glob("*.py")) if path.read_text().endswith("run_main(main)\n")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=scripts)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=21000, help=f"each script uses {PORTS_PER_SCRIPT} ports")
    options = parser.parse_args()
    base_ports = [options.base_port + PORTS_PER_SCRIPT * index for index in range(len(options.paths))]
    with ThreadPoolExecutor(options.jobs) as executor:
        sys.exit(not all(list(executor.map(run_script, options.paths, base_ports))))


if __name__ == "__main__":
    main()
