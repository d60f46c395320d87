package io.crossdock.protocol.derived;

import io.crossdock.plan.table.CopyPart;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The changes of a worker's buckets since its last report on this connection to a master. One-way.
 *
 * @param rowCountsByPartId all buckets of each changed part, with their row counts
 * @param parts a description lists thousands of files, so only the holders of some buckets send it
 * @param replicaBuckets all buckets that the worker holds only in case their owner is lost
 * @param limitBytes the worker's disk budget for derived data
 */
public record CopyReport(
    Map<String, Map<Integer, Long>> rowCountsByPartId,
    List<CopyPart> parts,
    Set<Integer> replicaBuckets,
    long limitBytes) {}
