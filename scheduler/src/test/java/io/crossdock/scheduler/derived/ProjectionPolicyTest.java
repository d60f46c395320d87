package io.crossdock.scheduler.derived;

import static io.crossdock.vector.WorkloadClass.BATCH;
import static io.crossdock.vector.WorkloadClass.INTERACTIVE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import io.crossdock.vector.DataType;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table of 100 files of a million rows, on four buckets: a part has about four files. */
final class ProjectionPolicyTest {
  private static final int BUCKET_COUNT = 4;
  private static final List<TableColumn> COLUMNS =
      IntStream.range(0, 12)
          .mapToObj(index -> TableColumn.of("c" + index, DataType.BIGINT))
          .toList();

  private final ProjectionPolicy policy = new ProjectionPolicy("table", COLUMNS.subList(0, 1));
  private final List<HeldPart> parts = new ArrayList<>();
  private final List<Split> splits =
      IntStream.range(0, 100)
          .mapToObj(ProjectionPolicyTest::createSplit)
          .collect(Collectors.toCollection(ArrayList::new));
  private final BuildSeries series =
      new BuildSeries((request, builtParts) -> chooseBuilds(request.scan(), builtParts));
  private long limitBytes = Long.MAX_VALUE;
  private long statementId;
  private boolean isDeclared;
  private double batchShuffleBytes;

  @Test
  void buildsOnlyFilesThatTwoStatementsRequest() {
    assertThat(runScan(0, 20, 0, 1)).isEmpty();
    statementId--;
    assertThat(runScan(0, 20, 0, 1)).as("a second scan of the same statement").isEmpty();
    assertThat(countFiles(runScan(10, 30, 0, 1))).isEqualTo(10);
    assertThat(runScan(10, 20, 0, 1)).isEmpty();
  }

  @Test
  void buildsAllFilesOfMostlyScannedTableIfTheyFit() {
    limitBytes = 1 << 20;
    runScan(0, 90, 0, 1);
    assertThat(runScan(5, 95, 0, 1)).isEmpty();
    limitBytes = Long.MAX_VALUE;
    List<StageProjection.Build> builds = runScan(5, 95, 0, 1);
    assertThat(countFiles(builds)).isEqualTo(100);
    assertThat(builds).allMatch(build -> build.part().rowCount() <= 5_000_000);
  }

  @Test
  void addsColumnsOfOtherScansUpToTwiceTheWidth() {
    runScan(0, 100, 0, 2);
    statementId--;
    runScan(0, 100, 0, 3, 4, 5, 6);
    assertThat(runScan(0, 100, 0, 1))
        .isNotEmpty()
        .allMatch(
            build -> Set.copyOf(build.part().columns()).equals(Set.copyOf(COLUMNS.subList(0, 3))));
    assertThat(runScan(0, 100, 0, 2)).isEmpty();
  }

  @Test
  void buildsNewColumnOnlyAtItsSecondRequestAndThenSupersedesParts() {
    runScan(0, 100, 0, 1);
    ProjectionPart first = runScan(0, 100, 0, 1).getFirst().part();
    assertThat(runScan(0, 100, 0, 2)).isEmpty();
    assertThat(ProjectionPolicy.isSuperseded(first, parts)).isFalse();
    assertThat(countFiles(runScan(0, 100, 0, 2))).isEqualTo(100);
    assertThat(ProjectionPolicy.isSuperseded(first, parts)).isTrue();
  }

  @Test
  void keepsNarrowPartsBesideWideOnesOfRecentFiles() {
    runScan(0, 100, 0, 1);
    List<StageProjection.Build> narrow = runScan(0, 100, 0, 1);
    runScan(94, 100, 0, 4, 5, 6, 7, 8);
    assertThat(countFiles(runScan(94, 100, 0, 4, 5, 6, 7, 8))).isEqualTo(6);
    assertThat(runScan(0, 100, 0, 1)).isEmpty();
    assertThat(narrow.subList(0, 18))
        .noneMatch(build -> ProjectionPolicy.isSuperseded(build.part(), parts));
  }

  @Test
  void rebuildsOnlyThePartOfChangedFile() {
    runScan(0, 100, 0, 1);
    ProjectionPart first = runScan(0, 100, 0, 1).getFirst().part();
    splits.set(
        0,
        new Split.File(
            FileSplit.ofFile(
                "file-0", 1, 999_999, new DeletionVectorLocation("deletes", 4, 40, 1))));
    assertThat(new SnapshotFiles(splits).hasFilesOf(first)).isFalse();
    assertThat(countFiles(runScan(0, 100, 0, 1))).isEqualTo(first.files().size());
  }

  @Test
  void buildsAppendedFilesInBatches() {
    runScan(0, 100, 0, 1);
    runScan(0, 100, 0, 1);
    int buildCount = 0;
    for (int file = 100; file < 130; file++) {
      splits.add(createSplit(file));
      buildCount += runScan(0, splits.size(), 0, 1).size();
    }
    assertThat(buildCount).isBetween(5, 10);
  }

  @Test
  void rebuildsOnlyBucketsWithoutReplica() {
    runScan(0, 4, 0, 1);
    ProjectionPart part = runScan(0, 4, 0, 1).getFirst().part();
    parts.set(
        0,
        new HeldPart(
            part, BitSet.valueOf(new long[] {0b0001}), BitSet.valueOf(new long[] {0b0101}), 0));
    assertThat(runScan(0, 4, 0, 1))
        .singleElement()
        .satisfies(build -> {
          assertThat(build.part()).isEqualTo(part);
          assertThat(build.buckets().streamShards()).containsExactly(1, 3);
        });
  }

  @Test
  void keepsBucketCountUntilClusterHasGrownEightfold() {
    runScan(0, 4, 0, 1);
    runScan(0, 4, 0, 1);
    assertThat(ProjectionPolicy.chooseBucketCount(parts, 8 * BUCKET_COUNT)).isEqualTo(BUCKET_COUNT);
    assertThat(ProjectionPolicy.chooseBucketCount(parts, 16 * BUCKET_COUNT))
        .isEqualTo(16 * BUCKET_COUNT);
  }

  @Test
  void declaredKeyGetsAllColumnsAtTheFirstRequestIfTheyFit() {
    isDeclared = true;
    assertThat(runScan(0, 10, 0, 1))
        .isNotEmpty()
        .allMatch(build -> build.part().columns().size() == COLUMNS.size());
    limitBytes = 1L << 30;
    assertThat(runScan(0, 100, IntStream.range(0, COLUMNS.size()).toArray())).isEmpty();
    List<StageProjection.Build> builds = runScan(0, 100, 0, 1);
    assertThat(countFiles(builds)).isEqualTo(90);
    assertThat(builds).allMatch(build -> build.part().columns().size() == 2);
  }

  @Test
  void evictsThePartsThatHaveRecentlySavedTheLeastPerByte() {
    AtomicLong clock = new AtomicLong();
    PartUsage usage = new PartUsage(clock::get);
    runScan(0, 16, 0, 1);
    List<HeldPart> held =
        runScan(0, 16, 0, 1).stream()
            .map(build -> new HeldPart(build.part(), new BitSet(), new BitSet(), 100))
            .toList();
    usage.recordUse(held.subList(0, 1), 10_000);
    clock.addAndGet(Duration.ofDays(7).toMillis());
    usage.recordUse(held.subList(1, 3), 400);
    usage.recordUse(held.subList(1, 2), 100);
    assertThat(usage.selectEvictedParts(held, 400, _ -> false)).isEmpty();
    assertThat(usage.selectEvictedParts(held, 150, _ -> false))
        .containsExactly(held.get(0), held.get(3), held.get(2));
    assertThat(usage.selectEvictedParts(held, 350, held.get(1)::equals))
        .containsExactly(held.get(1));
  }

  @ParameterizedTest
  @CsvSource({"70, 0", "95, 100"})
  void firstBatchJobBuildsOnlyIfItWouldShuffleTheWholeTable(
      int shuffledFileCount, int expectedFileCount) {
    batchShuffleBytes =
        shuffledFileCount * 1e6 * ProjectionPolicy.estimateRowBytes(COLUMNS.subList(0, 2));
    assertThat(countFiles(runScan(0, 100, 0, 1))).isEqualTo(expectedFileCount);
  }

  @Test
  void queryLetsBatchJobFinishThePartThatItNeeds() {
    runScan(0, 8, 0, 1);
    addRequest(BATCH, 8_000_000, 0, 8, 0, 1);
    BuildSeries.Step step = requireNonNull(series.startNextStep());
    assertThat(addRequest(INTERACTIVE, 8_000_000, 0, 8, 0, 1)).isNotDone();
    assertThat(step.preemption()).isNotDone();
    series.finishStep(step, true);
    assertThat(requireNonNull(series.startNextStep()).request().isBatch()).isFalse();
  }

  @Test
  void buildsNoPartThatCoversTooLittleOfTheScan() {
    runScan(94, 100, 0, 4, 5);
    assertThat(runScan(0, 100, 0, 1)).isEmpty();
  }

  @Test
  void prefersReplacementsToMixWithOldParts() {
    SnapshotFiles snapshot = new SnapshotFiles(splits.subList(0, 10));
    List<FileId> files = List.copyOf(snapshot.listAllFiles());
    int[][] ranges = {{0, 6}, {6, 10}, {0, 3}, {3, 8}, {8, 10}};
    for (int[] range : ranges) {
      addPart(
          new ProjectionPart(
              "part-" + parts.size(),
              parts.size(),
              "table",
              COLUMNS.subList(0, 1),
              COLUMNS.subList(0, 2),
              null,
              BUCKET_COUNT,
              files.subList(range[0], range[1]),
              0));
    }
    parts.set(1, new HeldPart(parts.get(1).part(), new BitSet(), new BitSet(), 0));
    assertThat(snapshot.selectParts(parts, BUCKET_COUNT, COLUMNS.subList(0, 2), Set.copyOf(files)))
        .containsExactlyInAnyOrderElementsOf(parts.subList(2, 5));
  }

  @Test
  void statementWaitsOnceTheShufflesBesideTheBuildsWouldMatter() {
    runScan(0, 100, 0, 1);
    assertThat(addRequest(INTERACTIVE, 4_000_000, 0, 100, 0, 1)).isDone();
    assertThat(addRequest(INTERACTIVE, 4_000_000, 0, 100, 0, 1)).isDone();
    assertThat(addRequest(INTERACTIVE, 4_000_000, 0, 100, 0, 1)).isNotDone();
    assertThat(addRequest(INTERACTIVE, 0, 0, 100, 0, 1)).isDone();
  }

  @Test
  void remainingBuildsGetTheColumnsOfLaterStatement() {
    runScan(0, 100, 0, 1);
    CompletableFuture<ProjectionDemand.Reply> first =
        addRequest(INTERACTIVE, 100_000_000, 0, 100, 0, 1);
    BuildSeries.Step step = requireNonNull(series.startNextStep());
    assertThat(step.build().part().columns()).hasSameElementsAs(COLUMNS.subList(0, 2));
    CompletableFuture<ProjectionDemand.Reply> second =
        addRequest(INTERACTIVE, 100_000_000, 0, 100, 0, 2);
    series.finishStep(step, true);
    assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);

    List<StageProjection.Build> builds = finishSeries();
    assertThat(countFiles(builds)).isEqualTo(100 - step.build().part().files().size());
    assertThat(builds).allMatch(build -> build.part().columns().containsAll(COLUMNS.subList(0, 3)));
    assertThat(first.resultNow().builtPartIds()).hasSize(builds.size() + 1);
    assertThat(second.resultNow().builtPartIds()).hasSize(builds.size());
  }

  @Test
  void queryPreemptsTheBuildOfBatchJob() {
    runScan(0, 100, 0, 1);
    addRequest(BATCH, 100_000_000, 94, 100, 0, 4, 5, 6, 7, 8);
    BuildSeries.Step step = requireNonNull(series.startNextStep());
    assertThat(step.request().isBatch()).isTrue();
    addRequest(INTERACTIVE, 100_000_000, 0, 100, 0, 1);
    assertThat(step.preemption()).isDone();
    series.finishStep(step, false);
    assertThat(requireNonNull(series.startNextStep()).request().isBatch()).isFalse();
  }

  @Test
  void overwrittenFileDoesNotHaveTheIdOfItsListing() {
    Split listed = new Split.File(new FileSplit("added", 1, -1, 0, 1, 1, null, null));
    Split overwritten = new Split.File(new FileSplit("added", 1, -2, 0, 1, 1, null, null));
    SnapshotFiles snapshot = new SnapshotFiles(List.of(listed));
    assertThat(snapshot.findFile(listed)).isNotNull();
    assertThat(snapshot.findFile(overwritten)).isNull();
  }

  private static Split createSplit(int index) {
    return new Split.File(FileSplit.ofFile("file-" + index, 1, 1_000_000, null));
  }

  private static int countFiles(List<StageProjection.Build> builds) {
    return builds.stream().mapToInt(build -> build.part().files().size()).sum();
  }

  private ProjectionPolicy.Scan recordScan(int firstFile, int endFile, int... columnIndexes) {
    SnapshotFiles snapshot = new SnapshotFiles(splits);
    ProjectionPolicy.Scan scan =
        ProjectionPolicy.Scan.of(
            statementId++,
            Arrays.stream(columnIndexes).mapToObj(COLUMNS::get).collect(Collectors.toSet()),
            snapshot.listFiles(splits.subList(firstFile, endFile)),
            List.of(),
            0.25,
            batchShuffleBytes,
            snapshot);
    policy.recordScan(scan, COLUMNS, isDeclared);
    return scan;
  }

  private List<StageProjection.Build> chooseBuilds(
      ProjectionPolicy.Scan scan, Collection<HeldPart> heldParts) {
    return policy.chooseBuilds(
        scan,
        new SnapshotFiles(splits),
        List.copyOf(heldParts),
        new ProjectionPolicy.Capacity(BUCKET_COUNT, _ -> true, 1, 4L << 30, limitBytes, 1));
  }

  /** Records the scan of a new statement, and completes the builds that it starts. */
  private List<StageProjection.Build> runScan(int firstFile, int endFile, int... columnIndexes) {
    ProjectionPolicy.Scan scan = recordScan(firstFile, endFile, columnIndexes);
    // The creation time of a part decides between equal ones.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
    List<StageProjection.Build> builds = chooseBuilds(scan, parts);
    builds.forEach(build -> addPart(build.part()));
    return builds;
  }

  private void addPart(ProjectionPart part) {
    BitSet allBuckets = new BitSet();
    allBuckets.set(0, BUCKET_COUNT);
    parts.add(new HeldPart(part, allBuckets, allBuckets, 0));
  }

  private CompletableFuture<ProjectionDemand.Reply> addRequest(
      WorkloadClass workloadClass,
      long shuffledRowCount,
      int firstFile,
      int endFile,
      int... columnIndexes) {
    ProjectionPolicy.Scan scan = recordScan(firstFile, endFile, columnIndexes);
    ScanSource source = new ScanSource.IcebergTable("table", "metadata");
    ProjectionDemand demand =
        new ProjectionDemand(
            scan.statementId(),
            PlanNode.TableScan.of(0, source, List.of()),
            COLUMNS.subList(0, 1),
            List.of(),
            0,
            shuffledRowCount * ProjectionPolicy.estimateRowBytes(scan.columns()),
            scan.minCoverage(),
            workloadClass,
            new EvaluationContext(0, 0, "UTC", "user"),
            1);
    CompletableFuture<ProjectionDemand.Reply> reply = new CompletableFuture<>();
    series.addRequest(
        new BuildSeries.Request(demand, scan, source, new SnapshotFiles(splits), reply));
    return reply;
  }

  private List<StageProjection.Build> finishSeries() {
    List<StageProjection.Build> builds = new ArrayList<>();
    for (BuildSeries.Step step; (step = series.startNextStep()) != null; ) {
      builds.add(step.build());
      series.finishStep(step, true);
    }
    return builds;
  }
}
