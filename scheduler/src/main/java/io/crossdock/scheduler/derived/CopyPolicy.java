package io.crossdock.scheduler.derived;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Column;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.FetchBuckets;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.storage.FeatureFlag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the parts that one table should have for one key from the recent demand. A file is copied
 * once two statements have requested it. Not thread-safe.
 */
final class CopyPolicy {
  /** Keeps the columns of a daily job. */
  static final Duration HISTORY_TIMEOUT = Duration.ofHours(25);

  private static final int MAX_COLUMN_SET_COUNT = 32;

  /**
   * A bucket of this size has partitions of about ten blocks, which are sorted in the CPU cache.
   */
  private static final long MAX_BUCKET_ROW_COUNT = 2_600_000;

  /**
   * A core's share of worker memory, divided by this, bounds the rows of a bucket that is built.
   */
  private static final int BUCKET_MEMORY_DIVISOR = 12;

  /** Each query shuffles the uncovered files, until they have this share of the requested rows. */
  private static final double MIN_PART_SHARE = 0.02;

  /** A low estimate, which rejects a copy that cannot fit before its first build. */
  private static final double BYTES_PER_VALUE = 1.5;

  /** The requests for one set of columns. */
  private static final class ColumnDemand {
    final Map<FileId, Long> requestMillisByFile = new HashMap<>();
    int requestCount;
  }

  /** Files that should become one part. */
  private record FileGroup(Set<TableColumn> columns, List<FileId> files) {}

  private final List<TableColumn> keys;
  private final LinkedHashMap<Set<TableColumn>, ColumnDemand> demands = new LinkedHashMap<>();
  private final Multiset<TableColumn> runColumnCounts = HashMultiset.create();

  /** The statement that first requested each file that no other has requested. */
  private final Map<FileId, Object> firstStatements = new HashMap<>();

  private final Set<FileId> repeatedFiles = new HashSet<>();
  private SnapshotFiles snapshot;

  CopyPolicy(List<TableColumn> keys, SnapshotFiles snapshot) {
    this.keys = keys;
    this.snapshot = snapshot;
  }

  long getTableRowCount() {
    return snapshot.rowCount;
  }

  /** Forgets the requests that are too old, or are for files or columns that no longer exist. */
  void updateTable(SnapshotFiles newSnapshot, List<TableColumn> tableColumns, long nowMillis) {
    snapshot = newSnapshot;
    Set<FileId> files = snapshot.rowCountsByFile.keySet();
    firstStatements.keySet().retainAll(files);
    repeatedFiles.retainAll(files);
    for (ColumnDemand demand : demands.values()) {
      demand.requestMillisByFile.keySet().retainAll(files);
      demand
          .requestMillisByFile
          .values()
          .removeIf(millis -> nowMillis - millis > HISTORY_TIMEOUT.toMillis());
    }
    demands
        .entrySet()
        .removeIf(entry ->
            entry.getValue().requestMillisByFile.isEmpty()
                || !tableColumns.containsAll(entry.getKey()));
  }

  /**
   * Records one scan.
   *
   * @param statement equal for the scans of one statement
   * @param runColumns the columns of few values that the scan's filter compares with constants
   */
  void recordScan(
      Object statement,
      Set<FileId> files,
      Set<TableColumn> columns,
      List<TableColumn> runColumns,
      long nowMillis) {
    ColumnDemand demand = Objects.requireNonNullElseGet(demands.get(columns), ColumnDemand::new);
    demands.putLast(columns, demand);
    if (demands.size() > MAX_COLUMN_SET_COUNT) {
      demands.pollFirstEntry();
    }
    demand.requestCount++;
    runColumnCounts.addAll(runColumns);
    // The next scan of most of a table will differ in its edges.
    for (FileId file :
        2 * snapshot.countRows(files) >= snapshot.rowCount
            ? snapshot.rowCountsByFile.keySet()
            : files) {
      demand.requestMillisByFile.put(file, nowMillis);
      if (!repeatedFiles.contains(file)
          && !firstStatements.computeIfAbsent(file, _ -> statement).equals(statement)) {
        firstStatements.remove(file);
        repeatedFiles.add(file);
      }
    }
  }

  /** Includes the columns of a single request only if they at most double the copy's width. */
  private Set<TableColumn> chooseColumns(FileId file) {
    Set<TableColumn> columns = new HashSet<>();
    demands.entrySet().stream()
        .filter(entry -> entry.getValue().requestMillisByFile.containsKey(file))
        .sorted(
            Comparator.comparingInt(
                entry -> entry.getValue().requestCount > 1 ? 0 : entry.getKey().size()))
        .forEachOrdered(entry -> {
          if (entry.getValue().requestCount > 1
              || columns.isEmpty()
              || Sets.difference(entry.getKey(), columns).size() <= columns.size()) {
            columns.addAll(entry.getKey());
          }
        });
    return columns;
  }

  /**
   * Returns whether two scans of {@code file} have requested the same column that {@code part}
   * lacks.
   */
  private boolean lacksRepeatedColumn(CopyPart part, FileId file) {
    Multiset<TableColumn> requestCounts = HashMultiset.create();
    demands.forEach((columns, demand) -> {
      if (demand.requestMillisByFile.containsKey(file)) {
        columns.forEach(column -> requestCounts.add(column, Math.min(2, demand.requestCount)));
      }
    });
    return requestCounts.entrySet().stream()
        .anyMatch(entry -> entry.getCount() > 1 && !part.columns().contains(entry.getElement()));
  }

  /**
   * Returns the next build, or null if the copy is complete, is skewed or cannot fit.
   *
   * @param parts those of all tables
   * @param limitBytes the sum of the workers' budgets
   */
  BucketedCopy.@Nullable Build chooseBuild(
      List<HeldPart> parts,
      List<LiveWorker> workers,
      long limitBytes,
      int sizeFactor,
      long nowMillis) {
    int bucketCount = BucketPlacement.chooseBucketCount(parts, workers);
    List<HeldPart> valid = selectParts(parts, bucketCount, workers);
    // An earlier leader has seen the requests for these.
    valid.forEach(held -> repeatedFiles.addAll(held.part().files()));
    Map<FileId, Set<TableColumn>> columnsByFile = new LinkedHashMap<>();
    snapshot.rowCountsByFile.keySet().stream()
        .filter(repeatedFiles::contains)
        .forEachOrdered(file -> columnsByFile.put(file, chooseColumns(file)));
    columnsByFile.values().removeIf(Set::isEmpty);
    double valueCount =
        columnsByFile.entrySet().stream()
            .mapToDouble(entry ->
                (double) snapshot.countRows(List.of(entry.getKey())) * entry.getValue().size())
            .sum();
    if (valueCount * BYTES_PER_VALUE > limitBytes || SnapshotFiles.isSkewed(valid, workers)) {
      return null;
    }
    double minRowCount = MIN_PART_SHARE * snapshot.countRows(columnsByFile.keySet());
    List<LiveWorker> owners = BucketPlacement.assignOwners(bucketCount, parts, workers);
    List<CopyPart> keptParts = new ArrayList<>();
    Set<FileId> copiedFiles = new HashSet<>();
    for (HeldPart held : valid) {
      CopyPart part = held.part();
      copiedFiles.addAll(part.files());
      List<FileId> requested = part.files().stream().filter(columnsByFile::containsKey).toList();
      if (!requested.isEmpty()
          && requested.stream()
              .noneMatch(file ->
                  !part.columns().containsAll(columnsByFile.getOrDefault(file, Set.of()))
                      && lacksRepeatedColumn(part, file))) {
        BucketedCopy.Build repair =
            listMissingBuckets(held.part(), held.listBuckets(workers).keySet(), owners);
        if (!repair.workerNamesByBucket().isEmpty()) {
          return repair;
        }
        keptParts.add(part);
        part.files().forEach(columnsByFile::remove);
      }
    }
    // Files without any part come first, so that new columns do not keep the copy incomplete.
    List.copyOf(columnsByFile.keySet()).stream()
        .filter(copiedFiles::contains)
        .forEachOrdered(
            file -> columnsByFile.put(file, Objects.requireNonNull(columnsByFile.remove(file))));
    long coreBytes =
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow();
    for (Set<TableColumn> columns : new LinkedHashSet<>(columnsByFile.values())) {
      double rowBytes =
          CardinalityEstimator.getRowBytes(
              columns.stream().map(column -> new Column(0, column.name(), column.type())).toList());
      double maxRowCount =
          Math.min(MAX_BUCKET_ROW_COUNT, coreBytes / rowBytes / BUCKET_MEMORY_DIVISOR)
              * bucketCount
              / sizeFactor;
      List<FileId> files =
          takeFiles(Maps.filterValues(columnsByFile, columns::equals).keySet(), maxRowCount);
      if (snapshot.countRows(files) >= Math.min(minRowCount, maxRowCount / 2)) {
        FileGroup group = new FileGroup(columns, files);
        mergeSmallParts(group, keptParts, maxRowCount);
        return listMissingBuckets(createPart(group, bucketCount, nowMillis), Set.of(), owners);
      }
    }
    return null;
  }

  private List<HeldPart> selectParts(
      List<HeldPart> parts, int bucketCount, List<LiveWorker> workers) {
    return snapshot.selectParts(
        parts.stream()
            .filter(held ->
                held.part().bucketCount() == bucketCount && held.part().keys().equals(keys)),
        workers);
  }

  /**
   * Returns the requests that bring the buckets of one part to their owners or, once all parts are
   * there, to their replica holders.
   */
  Map<LiveWorker, FetchBuckets> chooseTransfers(List<HeldPart> parts, List<LiveWorker> workers) {
    int bucketCount = BucketPlacement.chooseBucketCount(parts, workers);
    List<HeldPart> valid = selectParts(parts, bucketCount, workers);
    List<LiveWorker> owners = BucketPlacement.assignOwners(bucketCount, parts, workers);
    if (SnapshotFiles.isSkewed(valid, workers)) {
      return Map.of();
    }
    Map<LiveWorker, FetchBuckets> requests = findMissingBuckets(valid, owners, owners, workers);
    return requests.isEmpty() && FeatureFlag.BUCKET_REPLICAS.isEnabled()
        ? findMissingBuckets(
            valid, BucketPlacement.assignReplicas(owners, parts, workers), owners, workers)
        : requests;
  }

  /** Returns the requests for the first part that has a bucket which its target lacks. */
  private static Map<LiveWorker, FetchBuckets> findMissingBuckets(
      List<HeldPart> parts,
      List<LiveWorker> targets,
      List<LiveWorker> owners,
      List<LiveWorker> workers) {
    Map<LiveWorker, FetchBuckets> requests = new HashMap<>();
    for (HeldPart held : parts) {
      Map<Integer, LiveWorker> sources = new TreeMap<>();
      workers.forEach(worker ->
          held.getBuckets(worker).keySet().forEach(bucket -> sources.put(bucket, worker)));
      sources.forEach((bucket, source) -> {
        LiveWorker target = targets.get(bucket);
        boolean isReplica = !target.equals(owners.get(bucket));
        if (!held.hasBucket(target, bucket, isReplica)) {
          requests
              .computeIfAbsent(target, _ -> new FetchBuckets(held.part().id(), new ArrayList<>()))
              .sources()
              .add(new FetchBuckets.Source(bucket, source.address(), isReplica));
        }
      });
      if (!requests.isEmpty()) {
        break;
      }
    }
    return requests;
  }

  private List<FileId> takeFiles(Collection<FileId> candidates, double maxRowCount) {
    List<FileId> files = new ArrayList<>();
    long rowCount = 0;
    for (FileId file : candidates) {
      long fileRowCount = snapshot.countRows(List.of(file));
      if (rowCount < maxRowCount / 2 || rowCount + fileRowCount <= maxRowCount) {
        files.add(file);
        rowCount += fileRowCount;
      }
    }
    return files;
  }

  /** A row is merged again only if its part grows by half, so appends leave few parts. */
  private void mergeSmallParts(FileGroup group, List<CopyPart> parts, double maxRowCount) {
    for (CopyPart part :
        parts.stream().sorted(Comparator.comparingLong(CopyPart::rowCount)).toList()) {
      long rowCount = snapshot.countRows(group.files());
      if (group.columns().containsAll(part.columns())
          && part.rowCount() <= 2 * rowCount
          && rowCount + part.rowCount() <= maxRowCount) {
        group.files().addAll(part.files());
      }
    }
  }

  private CopyPart createPart(FileGroup group, int bucketCount, long nowMillis) {
    List<TableColumn> columns =
        group.columns().stream().sorted(Comparator.comparingInt(TableColumn::fieldId)).toList();
    return new CopyPart(
        UUID.randomUUID().toString(),
        nowMillis,
        keys,
        columns,
        columns.stream()
            .filter(column -> runColumnCounts.contains(column) && !keys.contains(column))
            .max(Comparator.comparingInt(runColumnCounts::count))
            .orElse(null),
        bucketCount,
        List.copyOf(group.files()),
        snapshot.hashDirectories(group.files()),
        snapshot.countRows(group.files()));
  }

  private static BucketedCopy.Build listMissingBuckets(
      CopyPart part, Set<Integer> heldBuckets, List<LiveWorker> owners) {
    return new BucketedCopy.Build(
        part,
        IntStream.range(0, owners.size())
            .filter(bucket -> !heldBuckets.contains(bucket))
            .boxed()
            .collect(Collectors.toMap(bucket -> bucket, bucket -> owners.get(bucket).name())));
  }
}
