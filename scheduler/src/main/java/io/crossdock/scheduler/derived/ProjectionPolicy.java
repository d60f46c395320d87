package io.crossdock.scheduler.derived;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.crossdock.plan.Column;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides from the recent scans of one table by one key which parts to build. A file enters a part
 * when a second statement requests it, or at the first request if the table declares the key or a
 * batch job would shuffle all of it. Not thread-safe.
 */
final class ProjectionPolicy {
  private static final int MAX_SCAN_COUNT = 64;

  /**
   * Gives reads of about a megabyte per column, and about six parts at 170 million rows per core.
   */
  private static final long MAX_BUCKET_ROW_COUNT = 1 << 20;

  /** A part is one value of the log. */
  private static final int MAX_FILE_COUNT = 100_000;

  /**
   * A core's share of worker memory, divided by this, bounds the rows of a bucket that is built.
   */
  private static final int BUCKET_MEMORY_DIVISOR = 12;

  /** Each query shuffles the uncovered files, until they have this share of its rows. */
  private static final double MIN_PART_SHARE = 0.02;

  /**
   * A low estimate for both replicas, which rejects a projection that cannot fit before its first
   * build.
   */
  private static final double BYTES_PER_VALUE = 2.5;

  /** A first statement builds parts only if its own shuffle has this share of their bytes. */
  private static final double MIN_FIRST_SHUFFLE_SHARE = 0.8;

  /** A smaller shuffle stays in memory, and costs far less than a build. */
  private static final long MIN_FIRST_SHUFFLE_BYTES_PER_CORE = 256 << 20;

  /** Parts keep their bucket count until the cluster has this many shards for each bucket. */
  private static final int MAX_SHARDS_PER_BUCKET = 8;

  /** No bucket may have more than one core's share of the rows, or a twelfth on a small cluster. */
  private static final int MIN_SHARE_COUNT = 12;

  /** A bucket may exceed that share by one page of keys, which is never divided. */
  private static final long TOLERATED_ROW_COUNT = 4096;

  /**
   * One scan of a statement.
   *
   * @param pathHashes those of its files, in ascending order
   * @param runColumns the columns of few values that its filter compares with constants
   * @param minCoverage the statement reads no parts that have a smaller share of its rows
   * @param batchShuffleBytes what it shuffles without further parts if it is a batch job, or else 0
   */
  record Scan(
      long statementId,
      Set<TableColumn> columns,
      long[] pathHashes,
      List<TableColumn> runColumns,
      double minCoverage,
      double batchShuffleBytes,
      long epochMillis) {
    /**
     * The next scan of most of a table will differ in its edges, so such a scan requests all files.
     */
    static Scan of(
        long statementId,
        Set<TableColumn> columns,
        Set<FileId> files,
        List<TableColumn> runColumns,
        double minCoverage,
        double batchShuffleBytes,
        SnapshotFiles snapshot) {
      Set<FileId> requested =
          2 * snapshot.countRows(files) >= snapshot.rowCount ? snapshot.listAllFiles() : files;
      long[] pathHashes = requested.stream().mapToLong(FileId::pathHash).sorted().toArray();
      return new Scan(
          statementId,
          columns,
          pathHashes,
          runColumns,
          minCoverage,
          batchShuffleBytes,
          System.currentTimeMillis());
    }

    boolean hasFile(FileId file) {
      return Arrays.binarySearch(pathHashes, file.pathHash()) >= 0;
    }
  }

  /**
   * The cluster for which parts are built.
   *
   * @param hasLiveReplica whether a worker can store a bucket
   * @param coreBytes the least worker memory per core
   * @param limitBytes what all projections may take of the workers' stores
   */
  record Capacity(
      int bucketCount,
      IntPredicate hasLiveReplica,
      int coreCount,
      long coreBytes,
      long limitBytes,
      int sizeFactor) {}

  private final String relationId;
  private final List<TableColumn> keys;

  /** The newest first. */
  private final List<Scan> scans = new ArrayList<>();

  /** All columns of the table if it declares {@link #keys}, and otherwise none. */
  private List<TableColumn> declaredColumns = List.of();

  ProjectionPolicy(String relationId, List<TableColumn> keys) {
    this.relationId = relationId;
    this.keys = keys;
  }

  /** All parts share one count, so that any two can be joined. */
  static int chooseBucketCount(List<HeldPart> parts, int shardCount) {
    return parts.stream()
        .map(HeldPart::part)
        .max(Comparator.comparingLong(ProjectionPart::createdMillis))
        .map(ProjectionPart::bucketCount)
        .filter(count -> count * MAX_SHARDS_PER_BUCKET >= shardCount)
        .orElse(shardCount);
  }

  /** Returns whether newer parts have all files and columns of {@code part}. */
  static boolean isSuperseded(ProjectionPart part, List<HeldPart> parts) {
    Set<FileId> remainingFiles = new HashSet<>(part.files());
    for (HeldPart held : parts) {
      ProjectionPart other = held.part();
      if (other.createdMillis() > part.createdMillis()
          && other.keys().equals(part.keys())
          && other.columns().containsAll(part.columns())
          && held.findMissingBuckets().isEmpty()) {
        other.files().forEach(remainingFiles::remove);
      }
    }
    return remainingFiles.isEmpty();
  }

  /**
   * Keeps the last two scans of each set of columns, so that frequent ones displace no daily one.
   */
  void recordScan(Scan scan, List<TableColumn> tableColumns, boolean isDeclared) {
    declaredColumns = isDeclared ? tableColumns : List.of();
    scans.addFirst(scan);
    Multiset<Set<TableColumn>> counts = HashMultiset.create();
    Set<List<?>> statements = new HashSet<>();
    scans.removeIf(other ->
        scan.epochMillis() - other.epochMillis() > PartRegistry.IDLE_TIMEOUT.toMillis()
            || !tableColumns.containsAll(other.columns())
            || !statements.add(List.of(other.statementId(), other.columns()))
            || counts.add(other.columns(), 1) >= 2);
    if (scans.size() > MAX_SCAN_COUNT) {
      scans.removeLast();
    }
  }

  /**
   * Returns the builds after which the recorded {@code scan} shuffles almost none of its repeated
   * files: the missing buckets of its parts, and then new parts.
   *
   * @param parts those of all tables
   */
  List<StageProjection.Build> chooseBuilds(
      Scan scan, SnapshotFiles snapshot, List<HeldPart> parts, Capacity capacity) {
    List<FileId> files = snapshot.listAllFiles().stream().filter(scan::hasFile).toList();
    List<HeldPart> keyParts =
        parts.stream()
            .filter(held ->
                held.part().relationId().equals(relationId) && held.part().keys().equals(keys))
            .toList();
    List<HeldPart> usedParts =
        snapshot.selectParts(keyParts, capacity.bucketCount(), scan.columns(), Set.copyOf(files));
    List<StageProjection.Build> builds = new ArrayList<>();
    for (HeldPart held : usedParts) {
      BitSet missingBuckets = held.findMissingBuckets();
      if (missingBuckets.stream().anyMatch(capacity.hasLiveReplica())) {
        builds.add(createBuild(held.part(), missingBuckets.stream(), snapshot, capacity));
      }
    }
    Set<FileId> coveredFiles = listFiles(usedParts);
    Set<FileId> projectedFiles = listFiles(keyParts);
    boolean buildsAtOnce =
        !declaredColumns.isEmpty() || shufflesWholeTable(scan, snapshot, capacity);
    List<FileId> dueFiles =
        files.stream()
            .filter(file ->
                !coveredFiles.contains(file)
                    && (buildsAtOnce || isDue(scan, file, projectedFiles.contains(file))))
            .collect(Collectors.toCollection(ArrayList::new));
    long dueRowCount = snapshot.countRows(dueFiles);
    if (dueFiles.isEmpty()
        || dueRowCount < MIN_PART_SHARE * snapshot.countRows(files)
        || dueRowCount + snapshot.countRows(files.stream().filter(coveredFiles::contains).toList())
            <= scan.minCoverage() * snapshot.countRows(files)
        || !fitsStores(snapshot.countRows(files), scan.columns(), capacity)) {
      return builds;
    }
    Set<TableColumn> columns =
        !declaredColumns.isEmpty() && fitsStores(snapshot.rowCount, declaredColumns, capacity)
            ? Set.copyOf(declaredColumns)
            : chooseColumns(scan, dueFiles, snapshot);
    double maxRowCount =
        Math.min(
                MAX_BUCKET_ROW_COUNT,
                capacity.coreBytes() / estimateRowBytes(columns) / BUCKET_MEMORY_DIVISOR)
            * capacity.bucketCount()
            / capacity.sizeFactor();
    mergeSmallParts(dueFiles, columns, usedParts, snapshot, maxRowCount);
    for (List<FileId> group : divideFiles(dueFiles, snapshot, maxRowCount)) {
      ProjectionPart part = createPart(group, columns, snapshot, capacity.bucketCount());
      builds.add(createBuild(part, IntStream.range(0, part.bucketCount()), snapshot, capacity));
    }
    return builds;
  }

  /** Such a shuffle moves the same rows to disk and to a peer as the build does. */
  private static boolean shufflesWholeTable(Scan scan, SnapshotFiles snapshot, Capacity capacity) {
    return scan.batchShuffleBytes()
        >= Math.max(
            MIN_FIRST_SHUFFLE_SHARE * snapshot.rowCount * estimateRowBytes(scan.columns()),
            (double) MIN_FIRST_SHUFFLE_BYTES_PER_CORE * capacity.coreCount());
  }

  private static boolean fitsStores(
      long rowCount, Collection<TableColumn> columns, Capacity capacity) {
    return BYTES_PER_VALUE * rowCount * columns.size() <= capacity.limitBytes();
  }

  private static Set<FileId> listFiles(List<HeldPart> parts) {
    return parts.stream().flatMap(held -> held.part().files().stream()).collect(Collectors.toSet());
  }

  /**
   * A file that has a part gets another only for columns that an earlier statement requested too.
   */
  private boolean isDue(Scan scan, FileId file, boolean hasPart) {
    Set<TableColumn> newColumns = new HashSet<>(scan.columns());
    for (Scan other : scans) {
      if (other.statementId() != scan.statementId() && other.hasFile(file)) {
        newColumns.removeAll(other.columns());
        if (!hasPart || newColumns.isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Adds the columns of other scans of most of these rows, while that at most doubles their count.
   */
  private Set<TableColumn> chooseColumns(Scan scan, List<FileId> files, SnapshotFiles snapshot) {
    Set<TableColumn> columns = new HashSet<>(scan.columns());
    for (Scan other : scans) {
      boolean isDeclaration = other.columns().size() == declaredColumns.size();
      if (!isDeclaration
          && Sets.union(columns, other.columns()).size() <= 2 * scan.columns().size()
          && 2 * snapshot.countRows(files.stream().filter(other::hasFile).toList())
              >= snapshot.countRows(files)) {
        columns.addAll(other.columns());
      }
    }
    return columns;
  }

  static double estimateRowBytes(Collection<TableColumn> columns) {
    return CardinalityEstimator.getRowBytes(
        columns.stream().map(column -> new Column(0, column.name(), column.type())).toList());
  }

  /** A row is merged again only if its part grows by half, so appends leave few parts. */
  private static void mergeSmallParts(
      List<FileId> files,
      Set<TableColumn> columns,
      List<HeldPart> parts,
      SnapshotFiles snapshot,
      double maxRowCount) {
    for (ProjectionPart part :
        parts.stream()
            .map(HeldPart::part)
            .sorted(Comparator.comparingLong(ProjectionPart::rowCount))
            .toList()) {
      long rowCount = snapshot.countRows(files);
      if (columns.containsAll(part.columns())
          && part.rowCount() <= 2 * rowCount
          && rowCount + part.rowCount() <= maxRowCount) {
        files.addAll(part.files());
      }
    }
  }

  /** Returns runs of consecutive files with about equal row counts. */
  private static List<List<FileId>> divideFiles(
      List<FileId> files, SnapshotFiles snapshot, double maxRowCount) {
    long totalRowCount = snapshot.countRows(files);
    double groupRowCount = totalRowCount / Math.ceil(totalRowCount / maxRowCount);
    List<List<FileId>> groups = new ArrayList<>();
    long rowCount = 0;
    for (FileId file : files) {
      if (groups.isEmpty()
          || rowCount >= groupRowCount
          || groups.getLast().size() == MAX_FILE_COUNT) {
        groups.add(new ArrayList<>());
        rowCount = 0;
      }
      groups.getLast().add(file);
      rowCount += snapshot.countRows(List.of(file));
    }
    return groups;
  }

  private ProjectionPart createPart(
      List<FileId> files, Set<TableColumn> columns, SnapshotFiles snapshot, int bucketCount) {
    Multiset<TableColumn> runColumnCounts = HashMultiset.create();
    scans.forEach(scan -> runColumnCounts.addAll(scan.runColumns()));
    List<TableColumn> sortedColumns =
        columns.stream().sorted(Comparator.comparingInt(TableColumn::fieldId)).toList();
    return new ProjectionPart(
        UUID.randomUUID().toString(),
        System.currentTimeMillis(),
        relationId,
        keys,
        sortedColumns,
        sortedColumns.stream()
            .filter(column -> runColumnCounts.contains(column) && !keys.contains(column))
            .max(Comparator.comparingInt(runColumnCounts::count))
            .orElse(null),
        bucketCount,
        List.copyOf(files),
        snapshot.countRows(files));
  }

  /** An ordinary shuffle can divide a hot key between cores, and a bucket cannot. */
  private static StageProjection.Build createBuild(
      ProjectionPart part, IntStream buckets, SnapshotFiles snapshot, Capacity capacity) {
    int shareCount =
        Math.min(
            Math.max(MIN_SHARE_COUNT, capacity.coreCount()), Math.max(1, part.bucketCount() / 2));
    return new StageProjection.Build(
        part,
        ShardSet.of(part.bucketCount(), buckets.filter(capacity.hasLiveReplica())),
        Math.max(part.rowCount(), snapshot.rowCount / MIN_SHARE_COUNT) / shareCount
            + TOLERATED_ROW_COUNT);
  }
}
