package io.crossdock.scheduler.derived;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.FetchBuckets;
import io.crossdock.rpc.Connection;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.CopyInventory.HeldPart;
import io.crossdock.scheduler.stage.StubWorker;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Applies the policy's builds to simulated workers. A file has 7.5 million rows. */
final class CopyPolicyTest {
  private static final List<TableColumn> COLUMNS =
      IntStream.range(0, 10)
          .mapToObj(i -> new TableColumn(i, "c" + i, DataType.BIGINT, true, List.of()))
          .toList();

  private final List<LiveWorker> workers = new ArrayList<>();
  private final Map<String, HeldPart> partsById = new LinkedHashMap<>();
  private SnapshotFiles snapshot = createSnapshot(IntStream.range(0, 100));
  private final CopyPolicy policy = new CopyPolicy(COLUMNS.subList(0, 1), snapshot);
  private final Map<Connection, Set<Integer>> replicaBuckets = new HashMap<>();
  private final Multiset<String> fetchCountsByWorker = HashMultiset.create();
  private long limitBytes = Long.MAX_VALUE;

  @Test
  void copiesOnlyFilesThatTwoStatementsRequestAndThatFit() {
    addWorkers(4, 1);
    recordScan(1, 0, 8, 2);
    recordScan(1, 0, 8, 2);
    assertThat(runBuilds()).isEmpty();
    recordScan(2, 4, 12, 2);
    assertThat(countFiles(runBuilds())).isEqualTo(4);
    recordScan(3, 0, 60, 2);
    recordScan(4, 30, 90, 2);
    limitBytes = 1 << 30;
    assertThat(runBuilds()).isEmpty();
    limitBytes = 8L << 30;
    assertThat(countFiles(runBuilds())).isEqualTo(96);
  }

  @Test
  void newFilesAreCopiedBeforeAColumnIsAdded() {
    copyTable(4, 1);
    Set<FileId> oldFiles = snapshot.rowCountsByFile.keySet();
    snapshot = createSnapshot(IntStream.range(0, 108));
    recordScan(3, 0, 108, 3);
    recordScan(4, 0, 108, 3);
    assertThat(runBuilds().getFirst().part().files()).doesNotContainAnyElementsOf(oldFiles);
  }

  @Test
  void addsOnlyColumnsThatRepeat() {
    copyTable(4, 1);
    recordScan(3, 0, 100, 3);
    assertThat(runBuilds()).isEmpty();
    recordScan(6, 0, 100, 4);
    assertThat(countFiles(runBuilds())).isEqualTo(100);
    recordScan(4, 96, 100, 10);
    assertThat(runBuilds()).isEmpty();
    recordScan(5, 96, 100, 10);
    assertThat(countFiles(runBuilds())).isEqualTo(4);
  }

  @Test
  void aRemovedFileInvalidatesOnePartAndAppendsAreMerged() {
    copyTable(4, 1);
    snapshot = createSnapshot(IntStream.range(1, 100));
    recordScan(3, 0, 99, 2);
    assertThat(countFiles(runBuilds())).isEqualTo(3);
    for (int fileCount = 100; fileCount < 140; fileCount++) {
      snapshot = createSnapshot(IntStream.rangeClosed(1, fileCount));
      recordScan(fileCount, 0, fileCount, 2);
      assertThat(countFiles(runBuilds())).isLessThanOrEqualTo(4);
    }
    assertThat(snapshot.selectParts(partsById.values().stream(), workers)).hasSizeBetween(34, 40);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 100, 3", "200, 32, 20000, 32"})
  void aReplacementGetsOnlyTheLostBuckets(
      int workerCount, int coreCount, int fileCount, int expectedBucketCount) {
    snapshot = createSnapshot(IntStream.range(0, fileCount));
    int partCount = copyTable(workerCount, coreCount).size();
    addWorkers(1, coreCount);
    workers.remove(1);
    assertThat(runBuilds()).isEmpty();
    assertThat(fetchCountsByWorker)
        .hasSize(2 * partCount * expectedBucketCount)
        .containsOnly(workers.getLast().name());
  }

  @Test
  void aNewDeletionVectorInvalidatesThePartOfItsFile() {
    snapshot = createSnapshot(IntStream.of(0));
    copyTable(4, 1);
    assertThat(snapshot.selectParts(partsById.values().stream(), workers)).hasSize(1);
    FileSplit changed =
        FileSplit.ofFile("file-0", 1, 7_500_000, new DeletionVectorLocation("deletes", 4, 40, 1));
    assertThat(
            new SnapshotFiles(List.of(new Split.File(changed)))
                .selectParts(partsById.values().stream(), workers))
        .isEmpty();
  }

  @Test
  void anOverwrittenFileDoesNotHaveTheIdOfItsListing() {
    Split listed = new Split.File(new FileSplit("added", 1, -1, 0, 1, 1, null, null));
    Split overwritten = new Split.File(new FileSplit("added", 1, -2, 0, 1, 1, null, null));
    SnapshotFiles files = new SnapshotFiles(List.of(listed));
    assertThat(files.findFile(listed)).isNotNull();
    assertThat(files.findFile(overwritten)).isNull();
  }

  @Test
  void onlyABucketWithoutAHolderIsBuiltAgain() {
    int partCount = copyTable(4, 1).size();
    workers.subList(0, 2).clear();
    assertThat(runBuilds())
        .hasSize(partCount)
        .allMatch(build -> build.workerNamesByBucket().size() == 2);
  }

  @Test
  void anAddedWorkerGetsTheSameBucketsOfEveryPart() {
    int partCount = copyTable(3, 1).size();
    addWorkers(1, 1);
    assertThat(runBuilds()).isEmpty();
    assertThat(fetchCountsByWorker).hasSize(3 * partCount).containsOnly("worker-3");
    assertThat(
            partsById.values().stream()
                .map(held -> held.getBuckets(workers.getLast()).keySet())
                .distinct())
        .hasSize(1);
  }

  @Test
  void theCopyStaysWhenWorkersOutnumberItsBuckets() {
    copyTable(419, 1);
    addWorkers(1, 1);
    assertThat(runBuilds()).isEmpty();
  }

  private List<BucketedCopy.Build> copyTable(int workerCount, int coreCount) {
    addWorkers(workerCount, coreCount);
    recordScan(1, 0, snapshot.rowCountsByFile.size(), 2);
    recordScan(2, 0, snapshot.rowCountsByFile.size(), 2);
    return runBuilds();
  }

  private static SnapshotFiles createSnapshot(IntStream fileNumbers) {
    return new SnapshotFiles(
        fileNumbers
            .<Split>mapToObj(
                number -> new Split.File(FileSplit.ofFile("file-" + number, 1, 7_500_000, null)))
            .toList());
  }

  private void addWorkers(int workerCount, int coreCount) {
    for (int i = 0; i < workerCount; i++) {
      workers.add(StubWorker.createIdentity(workers.size(), coreCount, (4L << 30) * coreCount));
    }
  }

  private void recordScan(int statement, int firstFile, int endFile, int columnCount) {
    policy.updateTable(snapshot, COLUMNS, 0);
    policy.recordScan(
        statement,
        Set.copyOf(List.copyOf(snapshot.rowCountsByFile.keySet()).subList(firstFile, endFile)),
        Set.copyOf(COLUMNS.subList(0, columnCount)),
        List.of(),
        0);
  }

  private List<BucketedCopy.Build> runBuilds() {
    List<BucketedCopy.Build> builds = new ArrayList<>();
    while (true) {
      BucketedCopy.Build build =
          policy.chooseBuild(
              List.copyOf(partsById.values()), workers, limitBytes, 1, partsById.size());
      if (build == null) {
        runTransfers();
        return builds;
      }
      builds.add(build);
      assertThat(builds.size()).isLessThan(100);
      HeldPart held =
          partsById.computeIfAbsent(
              build.part().id(), _ -> new HeldPart(build.part(), new HashMap<>(), replicaBuckets));
      Map<String, Connection> connections =
          workers.stream().collect(Collectors.toMap(LiveWorker::name, LiveWorker::connection));
      build
          .workerNamesByBucket()
          .forEach((bucket, name) ->
              held.bucketsByHolder()
                  .computeIfAbsent(connections.get(name), _ -> new HashMap<>())
                  .put(bucket, 1000L));
    }
  }

  private void runTransfers() {
    fetchCountsByWorker.clear();
    for (int i = 0; i < 2 * partsById.size(); i++) {
      policy
          .chooseTransfers(List.copyOf(partsById.values()), workers)
          .forEach((worker, request) ->
              request
                  .sources()
                  .forEach(source ->
                      fetchBucket(
                          worker, requireNonNull(partsById.get(request.partId())), source)));
    }
    assertThat(policy.chooseTransfers(List.copyOf(partsById.values()), workers)).isEmpty();
  }

  private void fetchBucket(LiveWorker worker, HeldPart held, FetchBuckets.Source source) {
    if (held.bucketsByHolder()
            .computeIfAbsent(worker.connection(), _ -> new HashMap<>())
            .put(source.bucket(), 1000L)
        == null) {
      fetchCountsByWorker.add(worker.name());
    }
    Set<Integer> replicas =
        replicaBuckets.computeIfAbsent(worker.connection(), _ -> new HashSet<>());
    replicas.remove(source.bucket());
    if (source.isReplica()) {
      replicas.add(source.bucket());
    }
  }

  private static int countFiles(List<BucketedCopy.Build> builds) {
    return builds.stream().mapToInt(build -> build.part().files().size()).sum();
  }
}
