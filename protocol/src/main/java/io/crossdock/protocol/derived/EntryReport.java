package io.crossdock.protocol.derived;

import java.util.List;

/**
 * The changes of a worker's entries since its last report on this connection to a master. One-way.
 */
public record EntryReport(List<Entry> addedEntries, List<String> removedIds) {
  /**
   * A complete entry.
   *
   * @param id random, so that no other build has it
   */
  public record Entry(String id, EntrySpec spec, long sizeBytes) {}
}
