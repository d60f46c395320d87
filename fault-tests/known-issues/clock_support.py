"""Steps the wall clock of a master with libfaketime. FAKETIME_LIBRARY is the path of libfaketimeMT.so.1."""
import os
import subprocess
import time

from operations_support import OperatedCluster


class MasterClock:
    """Restarts `master_name` under libfaketime with an offset of 0. Its monotonic clock is not changed."""

    def __init__(self, cluster: OperatedCluster, master_name: str) -> None:
        library = os.environ["FAKETIME_LIBRARY"]
        assert os.path.exists(library), f"FAKETIME_LIBRARY {library} does not exist"
        self.offset_file = cluster.scratch_directory / f"{master_name}.offset"
        self.set_offset("+0")
        cluster.stop_nodes(master_name)
        variables = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(self.offset_file), "NO_FAKE_STAT": "1",
                     "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        subprocess.run([cluster.launcher, "cluster", "start-node", master_name, "--directory", str(cluster.directory)],
                       env=os.environ | variables, capture_output=True, timeout=240, check=True)

    def set_offset(self, offset: str) -> None:
        self.offset_file.with_suffix(".new").write_text(offset + "\n")
        self.offset_file.with_suffix(".new").replace(self.offset_file)
        time.sleep(2.5)
