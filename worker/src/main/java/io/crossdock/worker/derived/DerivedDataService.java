package io.crossdock.worker.derived;

import com.google.common.collect.Sets;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.worker.context.Connectors;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Connects a worker's derived data to the masters and to other workers. Thread-safe. */
public final class DerivedDataService implements AutoCloseable {
  /** Jobs that were planned with a copy can read it for this long after its last use. */
  private static final Duration REPLACED_COPY_TIMEOUT = Duration.ofSeconds(60);

  private static final Counter SEARCH_COUNT = Counter.forName("key_index_search_count");

  private final IoScheduler ioScheduler;
  private final CopyReaders readers;
  private final Connectors connectors;
  private final EntryStore store;
  private final BuildQueue builds;
  private final Map<Connection, Set<String>> reportedIds = new HashMap<>();
  private CompletableFuture<?> cleanup = CompletableFuture.allOf();

  public DerivedDataService(WorkerContext worker, CopyReaders readers) {
    this.readers = readers;
    ioScheduler = worker.ioScheduler();
    store = readers.store;
    connectors = worker.connectors();
    builds = new BuildQueue(worker, store);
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
    for (String id : request.ids()) {
      try {
        EntryStore.StoredEntry entry = store.useEntry(id);
        matches.put(
            id, Objects.requireNonNull(entry.index()).findMatches(entry.file(), request.hashes()));
      } catch (IOException _) {
        store.deleteEntries(entry -> entry.file().getId().equals(id));
      }
    }
    SEARCH_COUNT.add(matches.size());
    return new DerivedMessage.IndexMatches(matches);
  }

  /** Sends each master the changes that it does not know, and starts a cleanup. Never blocks. */
  public synchronized void reportEntries(List<Connection> masters) {
    Map<String, EntryReport.Entry> entries = new HashMap<>();
    store
        .listEntries()
        .forEach(entry -> entries.put(entry.description().id(), entry.description()));
    reportedIds.keySet().retainAll(masters);
    for (Connection master : masters) {
      Set<String> knownIds =
          Objects.requireNonNullElse(reportedIds.put(master, entries.keySet()), Set.of());
      if (!knownIds.equals(entries.keySet())) {
        master.send(
            Lane.CONTROL,
            new EntryReport(
                entries.values().stream().filter(entry -> !knownIds.contains(entry.id())).toList(),
                List.copyOf(Sets.difference(knownIds, entries.keySet()))));
      }
    }
    if (cleanup.isDone() && !entries.isEmpty()) {
      cleanup =
          ioScheduler.run(IoClass.BATCH, () -> store.deleteObsoleteEntries(REPLACED_COPY_TIMEOUT));
    }
  }

  /** Deletes everything that was derived from the files at {@code locations}. Never blocks. */
  public void evictFiles(List<String> locations) {
    Set<String> paths = Set.copyOf(locations);
    builds.cancelBuilds(spec -> paths.contains(spec.source().path()));
    ioScheduler.run(
        IoClass.BATCH,
        () -> {
          store.deleteEntries(entry -> paths.contains(entry.getSpec().source().path()));
          List<String> copies = readers.listReadCopies(paths);
          if (!copies.isEmpty()) {
            connectors.evictFiles(copies);
          }
        });
  }

  @Override
  public void close() {
    builds.cancelBuilds(_ -> true);
    store.deleteEntries(_ -> true);
  }
}
