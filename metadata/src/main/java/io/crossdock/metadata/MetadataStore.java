package io.crossdock.metadata;

import static com.google.common.base.Preconditions.checkState;

import io.crossdock.metadata.MetadataCommand.Outcome;
import io.crossdock.rpc.VersionRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deterministic state machine behind the log. One thread applies commands; any thread reads.
 */
public final class MetadataStore {
  /** A command must reach the log within this many entries of the snapshot that it read. */
  static final int DEDUPLICATION_WINDOW = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataStore.class);

  /** The serializable form of the whole state. */
  public record Image(
      int formatVersion,
      long index,
      List<MetadataSnapshot.StoredKeyspace> keyspaces,
      Map<String, Long> commitIndexes) {}

  /** Log index by command id, oldest first. */
  private final Map<String, Long> commitIndexes = new LinkedHashMap<>();

  private final List<Consumer<MetadataSnapshot>> listeners = new CopyOnWriteArrayList<>();
  private volatile MetadataSnapshot snapshot = MetadataSnapshot.EMPTY;

  private volatile CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  public MetadataSnapshot getSnapshot() {
    return snapshot;
  }

  /** See {@link MetadataLog#addListener}. */
  public void addListener(Consumer<MetadataSnapshot> listener) {
    listeners.add(listener);
  }

  /** See {@link MetadataLog#watchChange}; {@code index} is that of a snapshot of this store. */
  public CompletableFuture<Boolean> watchChange(long index) {
    CompletableFuture<Boolean> change = nextChange.copy();
    return snapshot.getIndex() > index ? CompletableFuture.completedFuture(true) : change;
  }

  /** Applies the entry at {@code logIndex}. A repeated command has no further effect. */
  public synchronized Outcome applyCommand(long logIndex, MetadataCommand command) {
    checkFormatVersion("log entry", command.formatVersion());
    if (commitIndexes.containsKey(command.commandId())) {
      return Outcome.COMMITTED;
    }
    // Age is measured from the last write, because Raft's own entries also consume indexes.
    if (command.baseIndex() < snapshot.getIndex() - DEDUPLICATION_WINDOW) {
      return Outcome.EXPIRED;
    }
    List<MetadataCommand.Write> writes = new ArrayList<>(CommandParts.listRemovals(command));
    MetadataCommand assembled = CommandParts.assembleCommand(snapshot, command).orElse(null);
    if (assembled == null
        || assembled.conditions().stream()
            .anyMatch(condition ->
                snapshot.getVersion(condition.keyspace(), condition.key())
                    != condition.version())) {
      if (!writes.isEmpty()) {
        publishSnapshot(snapshot.applyWrites(logIndex, writes));
      }
      return Outcome.CONFLICT;
    }
    writes.addAll(assembled.writes());
    commitIndexes.put(command.commandId(), logIndex);
    Iterator<Long> oldestFirst = commitIndexes.values().iterator();
    while (oldestFirst.next() < logIndex - DEDUPLICATION_WINDOW) {
      oldestFirst.remove();
    }
    publishSnapshot(snapshot.applyWrites(logIndex, writes));
    return Outcome.COMMITTED;
  }

  /** The image shares its values with the store. */
  public synchronized Image createImage() {
    return new Image(
        ClusterVersion.getVersion(snapshot),
        snapshot.getIndex(),
        snapshot.exportKeyspaces(),
        new LinkedHashMap<>(commitIndexes));
  }

  public synchronized void importImage(Image image) {
    checkFormatVersion("snapshot", image.formatVersion());
    commitIndexes.clear();
    image.commitIndexes().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> commitIndexes.put(entry.getKey(), entry.getValue()));
    publishSnapshot(MetadataSnapshot.importKeyspaces(image.index(), image.keyspaces()));
  }

  private void publishSnapshot(MetadataSnapshot next) {
    snapshot = next;
    CompletableFuture<Boolean> change = nextChange;
    nextChange = new CompletableFuture<>();
    change.complete(true);
    for (Consumer<MetadataSnapshot> listener : listeners) {
      try {
        listener.accept(next);
      } catch (RuntimeException e) {
        LOGGER.error("Metadata listener failed at log index {}", next.getIndex(), e);
      }
    }
  }

  /** The releases without a {@link ClusterVersion} wrote version 1. */
  private static void checkFormatVersion(String subject, int version) {
    checkState(
        version >= 1 && version <= VersionRange.SUPPORTED.maxVersion(),
        "metadata %s has format version %s, but this master supports %s. Run the release that wrote it",
        subject,
        version,
        VersionRange.SUPPORTED);
  }
}
