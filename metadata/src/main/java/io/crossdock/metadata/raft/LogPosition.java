package io.crossdock.metadata.raft;

/** A replica's current term, and the term and index of its last entry (0 and -1 if it has none). */
public record LogPosition(long currentTerm, long lastEntryTerm, long lastEntryIndex) {
  boolean isEmpty() {
    return lastEntryTerm <= 0;
  }

  /** Applies Raft's "at least as up to date" order. */
  boolean isCoveredBy(long term, long index) {
    return term > lastEntryTerm || (term == lastEntryTerm && index >= lastEntryIndex);
  }
}
