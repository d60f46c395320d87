package io.crossdock.protocol.derived;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.table.SplitHint;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A message to the worker that builds or holds entries. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface DerivedMessage {
  /**
   * Asks for an entry, which the worker builds if its budget allows. One-way.
   *
   * @param gainRatio the saving of one use, divided by the cost of the build
   */
  record BuildEntry(EntrySpec spec, long rowCount, double gainRatio, EvaluationContext context)
      implements DerivedMessage {}

  /** A request, answered by itself with the bytes as payload. It fails if the entry is missing. */
  record ReadEntry(String id, long position, int length) implements DerivedMessage {}

  /**
   * A request for the rows whose key has one of {@code hashes}, answered by {@link IndexMatches}.
   */
  record SearchIndexes(List<String> ids, long[] hashes) implements DerivedMessage {}

  /** Omits the indexes without a match. Those of {@code failedIds} could not be read. */
  record IndexMatches(Map<String, FileMatches> matchesById, Set<String> failedIds) {}

  /** The candidate rows of one file, and the start offsets of their row groups. */
  record FileMatches(SplitHint.CandidateRows rows, List<Long> rowGroupOffsets) {}
}
