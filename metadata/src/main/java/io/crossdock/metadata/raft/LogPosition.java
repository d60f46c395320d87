package io.crossdock.metadata.raft;

/** A replica's current term, and the term and index of its last entry (0 and -1 if it has none). */
public record LogPosition(long currentTerm, long lastEntryTerm, long lastEntryIndex) {
  static final LogPosition EMPTY = new LogPosition(0, 0, -1);

  boolean isEmpty() {
    return lastEntryTerm <= 0;
  }

  /** Returns whether this term and this log are at least those of {@code other}. */
  boolean coversPosition(LogPosition other) {
    return currentTerm >= other.currentTerm
        && (other.isEmpty() || other.isCoveredBy(lastEntryTerm, lastEntryIndex));
  }

  /** Returns the higher term with the more up-to-date log. */
  LogPosition mergeWith(LogPosition other) {
    LogPosition longest = isCoveredBy(other.lastEntryTerm, other.lastEntryIndex) ? other : this;
    return new LogPosition(
        Math.max(currentTerm, other.currentTerm), longest.lastEntryTerm, longest.lastEntryIndex);
  }

  /** Applies Raft's "at least as up to date" order. */
  boolean isCoveredBy(long term, long index) {
    return term > lastEntryTerm || (term == lastEntryTerm && index >= lastEntryIndex);
  }
}
