package io.crossdock.master;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.FeatureFlag;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Derived data beside limits, transactions, damaged files and feature flags. */
final class DerivedDataTest extends DerivedDataFixture {
  @BeforeEach
  void addScans() {
    createScans();
  }

  @Test
  void aScanThatEndsAtItsLimitRequestsNoCopy() {
    for (int i = 1; i <= 20; i++) {
      assertThat(
              runSql(derived, "SELECT * FROM scans WHERE depot = 'depot-%d' LIMIT 5".formatted(i)))
          .hasSize(5);
    }
    // Requests for sorted copies would have reached the workers before those for these indexes.
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    assertThat(compareAndCount(FREQUENT_FILTER.formatted(1), COPY_COUNTER)).isZero();
  }

  @Test
  void transactionsAndRewritesSeeTheirOwnRows() {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    runSql(derived, "BEGIN; DELETE FROM parcels WHERE owner = 'owner-4242'");
    assertThat(runSql(derived, LOOKUP)).isEmpty();
    assertThat(runSql(derived, JOIN)).isNotEqualTo(runSql(reference, JOIN));
    runSql(derived, "ROLLBACK");
    runSql(reference, "INSERT OVERWRITE parcels SELECT * FROM parcels");
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareResults(LOOKUP);
  }

  @Test
  void damagedEntriesAreReplaced() throws IOException {
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    List<Path> damagedFiles = listEntryFiles();
    for (Path file : damagedFiles) {
      byte[] bytes = Files.readAllBytes(file);
      for (int i = 0; i < bytes.length; i += 1000) {
        bytes[i] ^= 1;
      }
      Files.write(file, bytes, StandardOpenOption.WRITE);
      if (damagedFiles.indexOf(file) % 2 == 0) {
        Files.write(file, new byte[0]);
      }
    }
    waitUntil(() -> {
      compareResults(JOIN);
      compareResults(LOOKUP);
      return !damagedFiles.stream().allMatch(Files::exists);
    });
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
  }

  @Test
  void featureFlagsEndTheUseOfDerivedData() throws IOException {
    compareUntilUsed(JOIN, BUCKET_COUNTER);
    compareUntilUsed(LOOKUP, INDEX_COUNTER);
    compareFrequentFilters();
    try (Closeable _ = FeatureFlag.BUCKETED_COPIES.disableTemporarily();
        Closeable _ = FeatureFlag.KEY_INDEXES.disableTemporarily();
        Closeable _ = FeatureFlag.SORTED_COPIES.disableTemporarily()) {
      assertThat(compareAndCount(JOIN, BUCKET_COUNTER)).isZero();
      assertThat(compareAndCount(LOOKUP, INDEX_COUNTER)).isZero();
      assertThat(compareAndCount(FREQUENT_FILTER.formatted(96), COPY_COUNTER)).isZero();
    }
  }
}
