# A master is not ready on a full warehouse

**Who found it.** An independent model-run test of a warehouse on a full tmpfs.

**How it showed.** The only master was restarted while the file system had no free block. It refused connections, so no query could run, and no
`DROP TABLE` could free space. It became ready by itself once there was space, and no data was lost.

**Cause.** A starting master writes its claim before it serves or deletes anything, as the documentation of warehouse ownership states.

**Fix.** A master whose stored claim still identifies its directory writes an empty generation file instead, which refuses older copies of the log too.
After a reboot or a restore it needs a new claim, for which it deletes files of a reserve.

A later trial restarted a master from a copied directory on a full tmpfs. Without free blocks, it became ready, and `DROP TABLE` freed space. Without free inodes, even
an ordinary restart hung: the master rewrote the empty marker file, and wrote its takeover file without the reserve. It now skips an existing marker, and uses the
reserve for all three writes. A full XFS of 310 MB refused even an empty file until 192 KB were free, twice the whole reserve, so that is now six files of 128 KB.

Where even empty files are refused, `DROP TABLE` could not be confirmed, and its commit pinned the dropped files during that wait. It took 33 s on the XFS, and had not
returned after 90 s without inodes. `SqlTransaction.commit` now releases its own pin, that of `REPEATABLE READ` and that of a job's statement before `confirmCommit`.
No pin protects against a displaced master: the collector's own `prepareDeletion` does, which needs a valid lease.

**Test.** `WarehouseOwnershipTest.restartsOnAFullWarehouseAndStillRefusesAnOlderLog` and `startsOnAWarehouseThatRefusesEmptyFilesToo`, and `FullWarehouseTest`.
