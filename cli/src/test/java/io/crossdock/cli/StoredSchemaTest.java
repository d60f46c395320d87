package io.crossdock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.crossdock.plan.Column;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.vector.DataType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At a release, copy {@code target/stored-schema.txt} to the resources and add its version. */
class StoredSchemaTest {
  /** OutputMigration, OutputUpgrade and JobPlan convert these components. */
  private static final Set<String> MIGRATED_LINES =
      Set.of(
          "EvaluationContext.functionVersion: int",
          "EvaluationContext.isStream: Boolean",
          "JobPlan.splitsByScanId: Map<Integer, List<Split>>",
          "StreamPlan.aggregation: AggregationPlan",
          "StreamPlan.input: PlanNode");

  /** The decoder ignores these components. Each has a test below. */
  private static final Set<String> IGNORED_LINES = Set.of("Stage.cacheLayout: String");

  /** Only the job that builds a projection has these components, and no release has stored one. */
  private static final Set<String> UNSTORED_LINES =
      Set.of(
          "Build.workerNamesByBucket: Map<Integer, String>",
          "ProjectionPart.directoryHashes: Set<Long>");

  private record CachedStage(
      int id,
      PlanNode root,
      List<Column> partitionKeys,
      int partitionCount,
      boolean isIndeterminate,
      boolean keepsPages,
      String cacheLayout) {}

  /** The third release, too, ran such a stage of a durable job without its cache. */
  @Test
  void aStageOfThePartitionCacheBecomesAnOrdinaryShuffle() {
    List<Column> keys = List.of(new Column(1, "id", DataType.BIGINT));
    PlanNode root = new PlanNode.ExchangeRead(0, keys, false);
    byte[] stored = RecordCodec.encode(new CachedStage(1, root, keys, 8, false, true, "layout"));
    assertThat(RecordCodec.decode(stored, Stage.class))
        .isEqualTo(new Stage(1, root, keys, 8, false, null, true, null));
  }

  private record SplitListPlan(
      Map<Integer, List<Split>> splitsByScanId,
      Map<Integer, List<KeyBounds>> keyBoundsByScanId,
      int sizeFactor) {}

  @Test
  void storedSplitListsBecomeScanInputs() {
    List<Split> splits = List.of(new Split.Series(0, 5), new Split.Series(5, 2));
    byte[] stored = RecordCodec.encode(new SplitListPlan(Map.of(3, splits), Map.of(), 1));
    JobPlan plan = RecordCodec.decode(stored, JobPlan.class);
    assertThat(plan.getSplits(3)).isEqualTo(splits);
    assertThat(RecordCodec.decode(RecordCodec.encode(plan), JobPlan.class)).isEqualTo(plan);
  }

  /** No sealed interface has these records, so their names are not stored. */
  private static String renameTypes(String line) {
    return line.replace("BucketedCopy", "StageProjection").replace("CopyPart", "ProjectionPart");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void keepsEveryNameAndTypeOfARelease(int version) throws Exception {
    Set<String> currentLines = StoredSchema.describeSchema();
    Files.write(Path.of("target/stored-schema.txt"), currentLines);

    assertThat(
            Files.readAllLines(
                Path.of("src/test/resources/stored-schema-%d.txt".formatted(version))))
        .isNotEmpty()
        .map(StoredSchemaTest::renameTypes)
        .filteredOn(line -> !currentLines.contains(line))
        .as("released names that need a @TypeTag or a migration")
        .isSubsetOf(Sets.union(MIGRATED_LINES, Sets.union(IGNORED_LINES, UNSTORED_LINES)));
    for (String ignored : IGNORED_LINES) {
      assertThat(currentLines)
          .as("a component with an ignored name would receive the stored values")
          .noneMatch(line -> line.startsWith(ignored.substring(0, ignored.indexOf(' '))));
    }
  }
}
