# A failed start removed workers that it had launched from the cluster

**Who found it.** An independent model-run test of the fixes to the commands.

**How it showed.** With the port of worker-4 in use, `cluster start --workers 4` on a running cluster of one worker launched and killed worker-2 and
worker-3. `cluster.json` then had one worker again, although the count must not decrease: workers store checkpoints. No lost checkpoint was observed.

**Cause.** A failed start restored every stored option.

**Fix.** A failed start that increases `--workers` keeps its options.

**Test.** `ClusterStartTest.keepsTheAddedWorkersAfterAFailedStart`.
