# The records of files could fill a small master's heap

**Who found it.** A model-run review of all caches, after an independent model-run test had seen heaps grow for 30 minutes.

**How it showed.** The live heap of workers grew from 83–119 MB to 175–267 MB, and masters held ever more `GenericDataFile` objects. Neither was a leak. Dominator
trees of heap dumps after 8 to 12 minutes of the same load attribute the growth to caches that had not reached their bounds. No run lasted until they had.

| Holder | Measured | Its own estimate | Bound |
| --- | --- | --- | --- |
| Worker (1 GB heap, 548 MB pool): `FileCache` | 28 MB | 31 MB | 60% of the pool; evicted for operators |
| `JoinInputCache` | 40 MB | 40 MB | A quarter of the pool; evicted for operators |
| `SegmentMemory` | 33 MB | | A quarter of the pool; evicted for operators |
| Hashes of deleted files in `LocalBuckets` | 10 MB | | 131,072 entries, 15 MB, which the 30-minute run reached |
| `PackingBlobStore` | 5.4 MB | 5.3 MB | 8 MB |
| Deleted locations in `DiskCache` | 2.5 MB | | 10,000 entries, reached |
| Master (768 MB heap): `ManifestCache`, which has the `GenericDataFile` objects | 6.5 MB | 6.7 MB | 1/8 of the heap, and 30 idle minutes |
| `MetadataFiles` | 25.7 MB | 25.1 MB | 1/32 of the heap, reached |
| Ratis's log cache | 9 MB | | Segments of 16 MB |
| Analyzed queries and loaded tables | 16 MB | | Soft references |

**Cause.** Five holders on masters were bounded by a count that ignored the heap. Filled with paths of 133 characters, they take 354 MB on any heap:

| Holder | Entries | Bytes each | Total | Bound now |
| --- | --- | --- | --- | --- |
| File lists in `DerivedCatalog`, one per scanned snapshot | 524,288 | 361 | 189 MB | 1/8 of the heap |
| `DemandEstimator` | 524,288 | 136 | 71 MB | 1/32 |
| `DeletionBroadcaster`, which the 30-minute run filled | 131,072 | 265 | 34 MB | 1/32 |
| `BuildPolicy` | 50,000 | 605 | 30 MB | 1/32 |
| `AdoptedFileVersions` | 100,000 | 309 | 30 MB | 1/32 |

**Fix.** Each count now follows the heap. A master of 1 GB keeps 373,000 files in lists and 262,000 in the estimator, and the other three counts are unchanged from that size on.
Smaller masters list and verify files again sooner.

**Test.** `SmallHeapTest` fills three of them in a heap of 28 MB.
