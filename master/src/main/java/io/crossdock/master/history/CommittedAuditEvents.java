package io.crossdock.master.history;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Moves the audit events that share a log entry with their change into the warehouse. A master
 * moves its own, and the leader those of lost masters. Thread-safe.
 */
final class CommittedAuditEvents {
  private static final int MAX_BATCH_EVENT_COUNT = 5000;

  private final MetadataLog log;
  private final String masterName;
  private final EventLog<AuditEvent> eventLog;

  /** Starts the keys of this process's events, which no earlier process can have written. */
  private final String keyPrefix = UUID.randomUUID() + "/";

  /** The keys of the events that {@link #eventLog} has, and that the log can still have. */
  private final Set<String> appendedKeys = new HashSet<>();

  CommittedAuditEvents(MetadataLog log, String masterName, EventLog<AuditEvent> eventLog) {
    this.log = log;
    this.masterName = masterName;
    this.eventLog = eventLog;
  }

  void stageEvent(MetadataTransaction attempt, AuditEvent event) {
    attempt.put(AuditEvent.KEYSPACE, keyPrefix + UUID.randomUUID(), event);
  }

  /** Returns the events that this master must move, oldest first. */
  List<Map.Entry<String, AuditEvent>> listEvents() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    return snapshot.list(AuditEvent.KEYSPACE).entrySet().stream()
        .filter(entry ->
            MasterRegistration.isResponsible(
                log, masterName, entry.getValue().masterName()::equals))
        .sorted(Comparator.comparing(entry -> entry.getValue().occurredAt()))
        .limit(MAX_BATCH_EVENT_COUNT)
        .toList();
  }

  /** Makes the rows of {@link #listEvents} durable in the warehouse. Blocks. */
  synchronized void writeEvents() throws IOException {
    List<Map.Entry<String, AuditEvent>> events =
        listEvents().stream().filter(entry -> !appendedKeys.contains(entry.getKey())).toList();
    // Another process can have ended between its write and the removal from the log.
    Set<AuditEvent> writtenEvents =
        events.stream().allMatch(entry -> entry.getKey().startsWith(keyPrefix))
            ? Set.of()
            : readWrittenEvents();
    for (Map.Entry<String, AuditEvent> entry : events) {
      if (!writtenEvents.contains(entry.getValue())) {
        eventLog.appendRow(entry.getValue());
      }
      appendedKeys.add(entry.getKey());
    }
    eventLog.flushRows();
  }

  /** An unreadable file must not stop the audit log, so its events can be written twice. */
  private Set<AuditEvent> readWrittenEvents() throws IOException {
    try {
      return Set.copyOf(eventLog.readRows());
    } catch (QueryException _) {
      return Set.of();
    }
  }

  /** Like {@link #writeEvents}, and then removes the events from the log. */
  void moveEvents() throws IOException {
    List<String> keys;
    synchronized (this) {
      writeEvents();
      keys = List.copyOf(appendedKeys);
    }
    log.update(transaction -> keys.forEach(key -> transaction.remove(AuditEvent.KEYSPACE, key)));
    synchronized (this) {
      keys.forEach(appendedKeys::remove);
    }
  }
}
