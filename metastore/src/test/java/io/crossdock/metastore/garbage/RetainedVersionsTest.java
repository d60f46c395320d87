package io.crossdock.metastore.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetainedVersionsTest {
  private static final String WAREHOUSE = "s3://bucket/warehouse/";

  private final MetadataLog log = new InMemoryMetadataLog();
  private final Set<String> lockedLocations = new HashSet<>();
  private final List<String> requests = new ArrayList<>();
  private final BlobStore blobStore =
      Reflection.newProxy(
          BlobStore.class,
          (_, method, arguments) -> {
            if (method.getName().startsWith("delete")) {
              requests.add((String) arguments[0]);
              if (lockedLocations.contains((String) arguments[0])) {
                throw new IOException("locked");
              }
            }
            return null;
          });
  private RetainedVersions versions = startLeader();

  private RetainedVersions startLeader() {
    return new RetainedVersions(log, blobStore, "s3a://bucket/warehouse", Runnable::run);
  }

  @BeforeEach
  void raiseVersion() {
    log.update(ClusterVersion::raiseVersion);
  }

  @Test
  void theNextLeaderDeletesTheVersionsBesideALockedOne() {
    List.of(WAREHOUSE + "a", WAREHOUSE + "b", "s3://bucket/export")
        .forEach(location -> versions.addRefusal(location, "denied"));
    versions.logRefusals();
    lockedLocations.add(WAREHOUSE + "a");

    versions = startLeader();
    runRounds(300);
    assertThat(log.readSnapshot().list(RetainedVersions.KEYSPACE))
        .containsOnlyKeys(WAREHOUSE + "a");
    assertThat(requests).hasSizeLessThan(20);
    assertThat(findRefusal()).contains("denied");

    lockedLocations.clear();
    runRounds(62);
    assertThat(findRefusal()).isEmpty();
  }

  @Test
  void manyRefusalsBecomeOneEntryThatOutlastsAnEarlierAttempt() {
    for (int index = 0; index < 3 * RetainedVersions.MAX_ENTRY_COUNT; index++) {
      versions.addRefusal(WAREHOUSE + index, "denied");
    }
    runRounds(1);
    versions.addRefusal(WAREHOUSE + "later", "denied");
    runRounds(3);
    assertThat(requests).containsExactly(WAREHOUSE, WAREHOUSE);
    assertThat(findRefusal()).isEmpty();
  }

  @Test
  void findsARefusalBeforeTheFirstDeletion() {
    lockedLocations.add(WAREHOUSE + "table/deletion-probe");
    assertThat(findRefusal()).contains("locked");
  }

  private Optional<String> findRefusal() {
    return RetainedVersions.findRefusal(log.readSnapshot(), blobStore, WAREHOUSE + "table");
  }

  private void runRounds(int count) {
    IntStream.range(0, count)
        .forEach(_ -> {
          versions.logRefusals();
          versions.retryDeletions();
        });
  }
}
