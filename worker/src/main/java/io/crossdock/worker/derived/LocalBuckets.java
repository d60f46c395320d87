package io.crossdock.worker.derived;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.crossdock.connectors.bucket.BucketFile;
import io.crossdock.connectors.bucket.BucketStore;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileId;
import io.crossdock.protocol.derived.CopyReport;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.worker.derived.StoredEntry.BucketEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The buckets among the entries of an {@link EntryStore}. Thread-safe. */
public final class LocalBuckets implements BucketStore {
  /** The holders of this many buckets of a part send its description. */
  private static final int DESCRIBED_BUCKET_COUNT = 16;

  /** Each bucket is a memory mapping, of which Linux allows a process 65,530 by default. */
  private static final int MAX_BUCKET_COUNT = 20_000;

  private static final int MAX_DELETED_FILE_COUNT = 1 << 17;

  private final EntryStore store;

  /** A build can have read a file before its deletion, and end after it. */
  private final Map<Long, Boolean> deletedPathHashes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_DELETED_FILE_COUNT)
          .expireAfterWrite(Duration.ofHours(1))
          .<Long, Boolean>build()
          .asMap();

  /** The buckets whose files are replicas, in every part. */
  private final Set<Integer> replicaBuckets = ConcurrentHashMap.newKeySet();

  private final Interner<CopyPart> partInterner = Interners.newWeakInterner();

  public LocalBuckets(EntryStore store) {
    this.store = store;
  }

  @Override
  public Path createPath() throws IOException {
    return store.createPath();
  }

  @Override
  public void addBucket(BucketFile file) throws IOException {
    addBucket(file, false);
  }

  synchronized void addBucket(BucketFile file, boolean isReplica) throws IOException {
    CopyPart part = internPart(file.getPart());
    try {
      if (hasAnyFile(part, deletedPathHashes.keySet())) {
        throw new QueryException(
            SqlState.UNDEFINED_FILE,
            "a file of the copy part %s has been deleted".formatted(part.id()));
      }
      requireSpace(file.getSizeBytes(), isReplica);
    } catch (QueryException failure) {
      file.deleteFile();
      throw failure;
    }
    Set<Long> pathHashes = part.files().stream().map(FileId::pathHash).collect(Collectors.toSet());
    for (BucketEntry entry : store.listEntries(BucketEntry.class)) {
      CopyPart other = entry.file().getPart();
      if ((entry.file().getBucket() == file.getBucket()
              || other.bucketCount() != part.bucketCount())
          && other.keys().equals(part.keys())
          && hasAnyFile(other, pathHashes)) {
        store.markReplaced(entry);
      }
    }
    store.addEntry(new BucketEntry(file, replicaBuckets));
    trySetRole(part.id(), file.getBucket(), isReplica);
  }

  /** A replica displaces only replaced entries. Blocks. */
  void requireSpace(long sizeBytes, boolean isReplica) {
    if (store.listEntries(BucketEntry.class).size() >= MAX_BUCKET_COUNT
        || !store.freeSpace(sizeBytes, isReplica ? -1 : BucketEntry.GAIN_RATIO)) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the disk budget has no room for %d bytes".formatted(sizeBytes));
    }
  }

  /** Returns false, and changes nothing, if the worker lacks the bucket. */
  synchronized boolean trySetRole(String partId, int bucket, boolean isReplica) {
    if (!store.hasEntry(BucketEntry.formatId(partId, bucket))) {
      return false;
    }
    if (isReplica ? replicaBuckets.add(bucket) : replicaBuckets.remove(bucket)) {
      store.incrementVersion();
    }
    return true;
  }

  /** Lets the buckets of a part share its list of files. */
  CopyPart internPart(CopyPart part) {
    return partInterner.intern(part);
  }

  private static boolean hasAnyFile(CopyPart part, Set<Long> pathHashes) {
    return part.files().stream().anyMatch(file -> pathHashes.contains(file.pathHash()))
        || part.directoryHashes().stream().anyMatch(pathHashes::contains);
  }

  @Override
  public @Nullable BucketFile acquireBucket(String partId, int bucket) {
    return store.useEntry(BucketEntry.formatId(partId, bucket))
                instanceof BucketEntry(BucketFile file, _)
            && file.tryRetain()
        ? file
        : null;
  }

  @Override
  public void discardBucket(BucketFile file) {
    store.markReplaced(new BucketEntry(file, replicaBuckets));
  }

  /** Deletes the buckets that have rows of the files at or below {@code paths}. Blocks. */
  synchronized void evictFiles(Set<String> paths) {
    Set<Long> pathHashes = paths.stream().map(FileId::hashPath).collect(Collectors.toSet());
    pathHashes.forEach(hash -> deletedPathHashes.put(hash, true));
    Map<String, Boolean> matchesByPartId = new HashMap<>();
    store.deleteEntries(entry ->
        entry instanceof BucketEntry(BucketFile file, _)
            && matchesByPartId.computeIfAbsent(
                file.getPart().id(), _ -> hasAnyFile(file.getPart(), pathHashes)));
  }

  /**
   * Returns the changes since the reports that have filled {@code reported}, and adds them to it.
   */
  CopyReport createReport(Map<String, Map<Integer, Long>> reported) {
    List<BucketFile> files =
        store.listEntries(BucketEntry.class).stream().map(BucketEntry::file).toList();
    Map<String, Map<Integer, Long>> changes = new HashMap<>();
    reported.keySet().forEach(partId -> changes.put(partId, new HashMap<>()));
    for (BucketFile file : files) {
      changes
          .computeIfAbsent(file.getPart().id(), _ -> new HashMap<>())
          .put(file.getBucket(), file.getRowCount());
    }
    changes.entrySet().removeIf(change -> change.getValue().equals(reported.get(change.getKey())));
    reported.putAll(changes);
    reported.values().removeIf(Map::isEmpty);
    Map<String, CopyPart> parts = new HashMap<>();
    for (BucketFile file : files) {
      CopyPart part = file.getPart();
      if (changes.containsKey(part.id())
          && file.getBucket() % Math.ceilDiv(part.bucketCount(), DESCRIBED_BUCKET_COUNT) == 0) {
        parts.put(part.id(), part);
      }
    }
    return new CopyReport(
        changes, List.copyOf(parts.values()), Set.copyOf(replicaBuckets), store.limitBytes);
  }
}
