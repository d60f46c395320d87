package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erased rows and columns leave every kind of derived data. */
final class DerivedDataErasureTest extends DerivedDataFixture {
  @BeforeEach
  void addScans() {
    createScans();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM parcels WHERE id = 4242", "ALTER TABLE parcels DROP COLUMN owner"})
  void noEntryHoldsAnErasedValue(String change) {
    String secret = "Zq8#vK2@xW9!";
    // An UPDATE would write a file of one row, which is too small for an entry.
    runSql(
        reference,
        createParcelInsert(2, 20_000)
            .replace(
                "'owner-' || k",
                "CASE k WHEN 4242 THEN '%s' ELSE 'owner-' || k END".formatted(secret)));
    waitUntil(() -> {
      compareResults(JOIN);
      return isStoredInEntry(secret);
    });
    runSql(reference, change);
    runSql(reference, "CALL system.expire_snapshots('parcels')");
    waitUntil(() -> !isStoredInEntry(secret));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM %1$s; CALL system.expire_snapshots('%1$s')",
        "CREATE OR REPLACE TABLE %1$s AS SELECT 1 AS amount; CALL system.expire_snapshots('%1$s')",
        "DROP TABLE %s"
      })
  void erasingAllRowsDeletesEntriesOfEveryKind(String script) {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareFrequentFilters();
    for (String table : List.of("parcels", "scans")) {
      Splitter.on(';').split(script.formatted(table)).forEach(sql -> runSql(reference, sql));
    }
    waitUntil(() -> listEntryFiles().isEmpty());
  }

  private boolean isStoredInEntry(String value) {
    for (Path file : listEntryFiles()) {
      try {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(value)) {
          return true;
        }
      } catch (IOException _) {
        assertThat(file).doesNotExist();
      }
    }
    return false;
  }
}
