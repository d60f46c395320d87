package io.crossdock.metadata.raft;

import io.crossdock.metadata.MasterConfig;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A record in the warehouse that bounds what this master has acknowledged, so that it can restart
 * while a peer is down. A rollback of the master's disk does not affect it.
 *
 * <p>Invariant: while the latest file has a {@link Restriction}, this master exchanges Raft calls
 * only with its partners. An empty file revokes it. Each file has a new sequence number, so a
 * delayed duplicate request cannot revert a later one. Thread-safe.
 */
final class RecoveryWitness {
  private static final String SUFFIX = ".witness";

  /**
   * Every quorum of this master after {@code position} consists of itself and partners. A master
   * that has stopped has none.
   */
  record Restriction(LogPosition position, Set<String> partnerNames) {
    /** Returns whether a log at {@code local} can be the one that this record describes. */
    boolean matchesLog(LogPosition local) {
      return local.coversPosition(position)
          && (!partnerNames.isEmpty() || local.currentTerm() == position.currentTerm());
    }
  }

  private final BlobStore blobStore;
  private final String directory;
  private final String masterName;
  private final Pattern fileNamePattern;
  private long sequenceNumber;
  private boolean hasStopped;

  /** Null if no restriction can be in effect. */
  private volatile @Nullable Set<String> partnerNames;

  RecoveryWitness(MasterConfig config, BlobStore blobStore) {
    this.blobStore = blobStore;
    directory = config.resolveInWarehouse("_owner");
    masterName = config.name();
    fileNamePattern =
        Pattern.compile(
            "/" + Pattern.quote(masterName) + "\\.(\\d{1,18})" + Pattern.quote(SUFFIX) + "$");
  }

  /** Does not block. Call it before a Raft call, and again before its reply takes effect. */
  boolean allowsPeer(String peerName) {
    Set<String> names = partnerNames;
    return names == null || names.contains(peerName);
  }

  synchronized Optional<Restriction> readRestriction() throws IOException {
    Map.Entry<Long, BlobInfo> latest = listFiles().lastEntry();
    return latest == null || latest.getValue().sizeBytes() == 0
        ? Optional.empty()
        : Optional.of(
            RecordCodec.decode(blobStore.readAll(latest.getValue().location()), Restriction.class));
  }

  /**
   * Excludes all peers but {@code names}, which must be allowed at present. An empty set is final.
   */
  synchronized void restrictPeers(Set<String> names, Supplier<LogPosition> position)
      throws IOException {
    if (hasStopped) {
      return;
    }
    // In an outage of the warehouse this fails first, and no peer is excluded.
    Collection<BlobInfo> files = listFiles().values();
    hasStopped = names.isEmpty();
    partnerNames = Set.copyOf(names);
    writeNextFile(RecordCodec.encode(new Restriction(position.get(), Set.copyOf(names))));
    deleteFiles(files);
  }

  synchronized void revokeRestriction() throws IOException {
    if (hasStopped) {
      return;
    }
    NavigableMap<Long, BlobInfo> files = listFiles();
    if (partnerNames != null
        || (!files.isEmpty() && files.lastEntry().getValue().sizeBytes() > 0)) {
      writeNextFile(new byte[0]);
      partnerNames = null;
      deleteFiles(files.values());
    }
  }

  private void writeNextFile(byte[] bytes) throws IOException {
    blobStore.writeAll(directory + "/" + masterName + "." + ++sequenceNumber + SUFFIX, bytes);
  }

  private void deleteFiles(Collection<BlobInfo> files) throws IOException {
    blobStore.deleteAll(files.stream().map(BlobInfo::location).toList());
  }

  private NavigableMap<Long, BlobInfo> listFiles() throws IOException {
    NavigableMap<Long, BlobInfo> files = new TreeMap<>();
    for (BlobInfo file : blobStore.list(directory)) {
      Matcher name = fileNamePattern.matcher(file.location());
      if (name.find()) {
        files.put(Long.parseLong(name.group(1)), file);
        sequenceNumber = Math.max(sequenceNumber, files.lastKey());
      }
    }
    return files;
  }
}
