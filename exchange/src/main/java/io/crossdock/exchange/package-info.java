/**
 * Segments, replication and channels.
 *
 * <h2>Formats</h2>
 *
 * <p>Numbers are little-endian. A row can be decoded without its neighbours.
 *
 * <ul>
 *   <li>Segment: Frames in the order of writing, in chunks padded to 4 KiB; the index; {@code
 *       frameCount:int crc32c:int version:int magic:int}.
 *   <li>Index entry: {@code position:long length:int partition:int}, ordered by partition.
 *   <li>Frame: {@code crc32c:int length:int partition:int}, then one block.
 *   <li>Block: {@code version:byte rowCount:int}, then each column; at most 4,096 rows.
 *   <li>Column: {@code byteLength:int rowCount:int flags:byte}, a bitmap if any row is NULL, then
 *       the values.
 *   <li>Integers, doubles, offsets: {@code width:byte base:long}, then each value minus {@code
 *       base} in 0 to 8 bytes.
 *   <li>Strings: Offsets and bytes; or, for at most 1,024 repeating values, indexes and a
 *       dictionary column.
 * </ul>
 *
 * <p>In a cluster of several hosts, shuffle and spill blocks of up to 4 MiB are compressed. On one
 * host only strings are, while segments exceed 1/8 of the memory pool.
 *
 * <p>Integers become bit-packed differences or multiples of a common divisor. Short strings of one
 * length keep only their differing bits, and others use Zstandard.
 *
 * <h2>Disk priority</h2>
 *
 * <p>Checkpoints go first, then queries, batch jobs and replicas. Batch jobs may occupy half of the
 * I/O threads and replicas an eighth, or 1/32 each during a checkpoint's I/O. An idle class always
 * gets a thread.
 *
 * <p>Segments use the page cache up to 1/64 of the machine's memory (at most 1 GiB) for queries,
 * and 32 MiB for other classes. The rest uses direct I/O, so that a checkpoint's fsync does not
 * wait for a spill. Batch jobs and replicas queue at most two writes of 1 MiB, each after up to 250
 * ms of waiting for snapshots. A background replica pauses for up to 500 ms if the peer's disk is
 * slow.
 */
package io.crossdock.exchange;
