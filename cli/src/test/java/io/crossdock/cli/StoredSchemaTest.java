package io.crossdock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** At a release, copy {@code target/stored-schema.txt} to the resources and add its test. */
class StoredSchemaTest {
  /** OutputMigration and OutputUpgrade convert these components. */
  private static final Set<String> MIGRATED_LINES =
      Set.of(
          "EvaluationContext.functionVersion: int",
          "EvaluationContext.isStream: Boolean",
          "Stage.cacheLayout: String",
          "StreamPlan.aggregation: AggregationPlan",
          "StreamPlan.input: PlanNode");

  @Test
  void keepsEveryNameAndTypeOfTheThirdRelease() throws Exception {
    Set<String> currentLines = StoredSchema.describeSchema();
    Files.write(Path.of("target/stored-schema.txt"), currentLines);

    assertThat(Files.readAllLines(Path.of("src/test/resources/stored-schema-3.txt")))
        .isNotEmpty()
        .filteredOn(line -> !currentLines.contains(line))
        .as("released names that need a @TypeTag or a migration")
        .isSubsetOf(MIGRATED_LINES);
  }
}
