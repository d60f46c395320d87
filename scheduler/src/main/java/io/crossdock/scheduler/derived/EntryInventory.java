package io.crossdock.scheduler.derived;

import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.rpc.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The entries that connected workers have reported. It is only a prediction. Thread-safe. */
final class EntryInventory {
  /** An entry and the connection of its worker. */
  record HeldEntry(Connection holder, EntryReport.Entry entry) {}

  private final Map<Connection, Map<String, HeldEntry>> entriesByHolder = new HashMap<>();
  private final Map<String, List<HeldEntry>> entriesByPath = new ConcurrentHashMap<>();

  synchronized void applyReport(Connection holder, EntryReport report) {
    boolean isNew = !entriesByHolder.containsKey(holder);
    Map<String, HeldEntry> entries = entriesByHolder.computeIfAbsent(holder, _ -> new HashMap<>());
    report.removedIds().stream()
        .map(entries::remove)
        .filter(Objects::nonNull)
        .forEach(this::removeEntry);
    for (EntryReport.Entry entry : report.addedEntries()) {
      HeldEntry held = new HeldEntry(holder, entry);
      entries.put(entry.id(), held);
      // The newest is first, so that a copy which it replaces becomes idle.
      entriesByPath.merge(
          entry.spec().source().path(),
          List.of(held),
          (older, newer) -> Stream.concat(newer.stream(), older.stream()).toList());
    }
    if (isNew) {
      holder.getCloseFuture().whenComplete((_, _) -> removeHolder(holder));
    }
  }

  private synchronized void removeHolder(Connection holder) {
    Map<String, HeldEntry> entries = entriesByHolder.remove(holder);
    if (entries != null) {
      entries.values().forEach(this::removeEntry);
    }
  }

  private void removeEntry(HeldEntry removed) {
    entriesByPath.computeIfPresent(
        removed.entry().spec().source().path(),
        (_, entries) ->
            entries.size() == 1
                ? null
                : entries.stream().filter(held -> !held.equals(removed)).toList());
  }

  List<HeldEntry> listEntries(String path) {
    return entriesByPath.getOrDefault(path, List.of());
  }
}
