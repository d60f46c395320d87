# A paused master lost the files of its running read

**Who found it.** A model-run test of faults after 39e6f95.

**How it showed.** A master was paused for 22 s during a query, while another replaced the table without retention. After the
pause the query failed with a missing file.

**Cause.** The garbage collector ignored the pins of a master from its fencing on, which takes 5 s of silence, but fencing does
not end a read.

**Fix.** The pins that a fenced master last reported apply for 5 more minutes, unless its host refuses the probes. A silent master
therefore delays all deletions, erasure included, by up to that time, and a killed one by 2 s. Logging the pins of each query was
rejected, because it would add a log entry to every read.

A query still failed with 58P01 after a pause of 330 s, and would after a shorter one if a firewall rejects connections or the leader has restarted. Keeping the files
for ever would let a dead machine block every erasure, and a rejecting firewall looks exactly like an ended process. The session therefore handles the loss. If a file is missing and
the master has been fenced since the statement's snapshot, a `READ COMMITTED` query that has returned nothing restarts once. Any other statement needs its snapshot, and gets 40001,
which clients retry, instead of an error that suggests lost data.

**Test.** `GarbageCollectorTest.keepsTheFilesThatAFencedMasterStillPins`, `PinRetentionTest` and `SnapshotLossTest`.
