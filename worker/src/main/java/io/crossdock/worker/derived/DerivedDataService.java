package io.crossdock.worker.derived;

import com.google.common.collect.Sets;
import io.crossdock.protocol.EvictFiles;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.storage.Counter;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.worker.context.Connectors;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Connects a worker's derived data to the masters and to other workers. Thread-safe. */
public final class DerivedDataService implements AutoCloseable {

  private static final Counter SEARCH_COUNT = Counter.forName("key_index_search_count");

  /** What one master has been sent. */
  private static final class ReportedState {
    Set<String> entryIds = Set.of();
    long storeVersion = -1;
  }

  private final IoScheduler ioScheduler;
  private final CopyReaders readers;
  private final Connectors connectors;
  private final EntryStore store;
  private final BuildQueue builds;
  private final Map<Connection, ReportedState> statesByMaster = new HashMap<>();
  private CompletableFuture<?> cleanup = CompletableFuture.allOf();

  public DerivedDataService(WorkerContext worker, CopyReaders readers) {
    this.readers = readers;
    ioScheduler = worker.ioScheduler();
    store = readers.store;
    connectors = worker.connectors();
    builds = new BuildQueue(worker, store);
    readers.setFilteredCopies(new FilteredCopies(store, builds, worker.transport()));
    worker.transport().registerHandler(DerivedMessage.class, this::handleMessage);
  }

  /** Returns whether {@code jobId} names the spills of builds, which no master knows. */
  public static boolean isBuildJob(String jobId) {
    return EntryBuilder.isBuildJob(jobId);
  }

  private void handleMessage(DerivedMessage message, MessageContext origin) {
    switch (message) {
      case DerivedMessage.BuildEntry request -> builds.addRequest(request);
      case DerivedMessage.ReadEntry request ->
          runRequest(origin, () -> origin.reply(request, readers.readLocalRange(request)));
      case DerivedMessage.SearchIndexes request ->
          runRequest(origin, () -> origin.reply(searchIndexes(request)));
    }
  }

  private void runRequest(MessageContext origin, IoScheduler.IoAction action) {
    ioScheduler
        .run(IoClass.QUERY, action)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            origin.replyFailure(failure);
          }
        });
  }

  private DerivedMessage.IndexMatches searchIndexes(DerivedMessage.SearchIndexes request) {
    Map<String, DerivedMessage.FileMatches> matches = new HashMap<>();
    Set<String> failedIds = new HashSet<>();
    for (String id : request.ids()) {
      try {
        StoredEntry.FileEntry entry = readers.useEntry(id);
        matches.put(
            id, Objects.requireNonNull(entry.index()).findMatches(entry.file(), request.hashes()));
      } catch (IOException _) {
        failedIds.add(id);
        store.deleteEntries(entry -> entry.getId().equals(id));
      }
    }
    SEARCH_COUNT.add(matches.size());
    matches.values().removeIf(file -> file.rowGroupOffsets().isEmpty());
    return new DerivedMessage.IndexMatches(matches, failedIds);
  }

  /** Sends each master the changes that it does not know, and starts a cleanup. Never blocks. */
  public synchronized void reportEntries(List<Connection> masters, Duration oldestJobAge) {
    statesByMaster.keySet().retainAll(masters);
    long version = store.getVersion();
    for (Connection master : masters) {
      ReportedState state = statesByMaster.computeIfAbsent(master, _ -> new ReportedState());
      if (state.storeVersion != version) {
        state.storeVersion = version;
        master.send(Lane.CONTROL, createEntryReport(state));
      }
    }
    if (cleanup.isDone() && !store.isEmpty()) {
      cleanup = ioScheduler.run(IoClass.BATCH, () -> store.deleteObsoleteEntries(oldestJobAge));
    }
  }

  private EntryReport createEntryReport(ReportedState state) {
    List<EntryReport.Entry> entries =
        store.listEntries(StoredEntry.FileEntry.class).stream()
            .filter(entry -> !entry.isFilteredCopy())
            .map(StoredEntry.FileEntry::description)
            .toList();
    Set<String> knownIds = state.entryIds;
    state.entryIds = entries.stream().map(EntryReport.Entry::id).collect(Collectors.toSet());
    return new EntryReport(
        entries.stream().filter(entry -> !knownIds.contains(entry.id())).toList(),
        List.copyOf(Sets.difference(knownIds, state.entryIds)));
  }

  /** Deletes everything that was derived from the files of {@code message}. Never blocks. */
  public void evictFiles(EvictFiles message) {
    Set<String> locations = Set.copyOf(message.locations());
    Predicate<String> isDeleted = new DeletedFiles(locations, message.isIncomplete())::coversPath;
    builds.cancelBuilds(spec -> isDeleted.test(spec.source().path()));
    ioScheduler.run(
        IoClass.BATCH,
        () -> {
          if (message.isIncomplete()) {
            store.deleteEntries(_ -> true);
          }
          locations.forEach(store::deleteEntriesOfFiles);
          List<String> copies = readers.listReadCopies(isDeleted);
          if (!copies.isEmpty()) {
            connectors.evictFiles(new DeletedFiles(Set.copyOf(copies), false));
          }
        });
  }

  @Override
  public void close() {
    builds.cancelBuilds(_ -> true);
    store.deleteEntries(_ -> true);
  }
}
