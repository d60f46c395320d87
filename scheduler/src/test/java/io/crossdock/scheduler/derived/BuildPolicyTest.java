package io.crossdock.scheduler.derived;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BuildPolicyTest {
  private static final TableColumn KEY = TableColumn.of("code", DataType.TEXT);

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {100, 60_000, 1_000_000})
  void eachFileOfAGrowingTableGetsOneIndexFromTheFourthLookupOn(int fileCount) {
    BuildPolicy policy = new BuildPolicy(Ticker.systemTicker());
    List<EntrySpec> specs = new ArrayList<>();
    while (specs.size() < fileCount) {
      specs.add(createSpec());
    }
    List<EntrySpec> initialSpecs = List.copyOf(specs);
    Set<String> indexedPaths = new HashSet<>();
    for (int lookup = 1; lookup <= 4 + fileCount / BuildPolicy.MAX_BUILD_COUNT; lookup++) {
      List<BuildPolicy.Build> builds =
          policy.recordScan(specs, 1.0 / 16, spec -> indexedPaths.contains(spec.source().path()));
      assertThat(builds.isEmpty()).isEqualTo(lookup < 4);
      assertThat(builds).allMatch(build -> indexedPaths.add(build.spec().source().path()));
      specs.addFirst(createSpec());
    }
    assertThat(
            initialSpecs.stream()
                .filter(spec -> !indexedPaths.contains(spec.source().path()))
                .count())
        .isZero();
  }

  private EntrySpec createSpec() {
    return EntrySpec.ofIndex(FileSplit.ofFile(random.nextLong() + ".parquet", 1, 1, null), KEY);
  }
}
