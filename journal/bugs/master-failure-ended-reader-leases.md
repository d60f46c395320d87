# A master's failure ended the leases of external readers

**Who found it.** The project's own record of known limits.

**How it showed.** After a pause or restart of the master that had served a table to Spark or PyIceberg, the replaced files of that
version were deleted within the 15 minutes of the lease.

**Cause.** A lease was a pin in that master's memory, and the leader considers only the pins of live masters.

**Fix.** A lease is an entry of the keyspace `reader_leases`. Any master removes it once it has seen it for its duration, so no
clocks are compared, and a restart of all masters only extends it. The cost is at most two log entries per master and sixteenth of the duration.

**Test.** `GarbageCollectorTest.keepsTheFilesOfALeaseWhoseMasterHasFailed`.
