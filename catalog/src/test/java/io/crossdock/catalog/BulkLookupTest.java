package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkLookupTest {
  @ParameterizedTest
  @CsvSource({"100, 24, 1, 100", "100, 2, 50, 200", "1000, 1, 1, 1"})
  void listsTheParentsOfSmallDirectories(
      int dayCount, int hourCount, int filesPerHour, int expectedListingCount) {
    TreeSet<String> locations = new TreeSet<>();
    for (int index = 0; index < dayCount * hourCount * filesPerHour; index++) {
      locations.add(
          "s3://bucket/table/day=%d/hour=%d/%d.parquet"
              .formatted(index % dayCount, index / dayCount % hourCount, index));
    }
    AtomicInteger listingCount = new AtomicInteger();
    BlobStore blobStore =
        Reflection.newProxy(
            BlobStore.class,
            (_, _, arguments) -> {
              listingCount.incrementAndGet();
              String directory = (String) arguments[0];
              return locations.subSet(directory, directory + Character.MAX_VALUE).stream()
                  .limit((int) arguments[1])
                  .map(location -> new BlobInfo(location, 1, 1))
                  .toList();
            });
    assertThat(BulkLookup.listCoveringDirectories(blobStore, List.copyOf(locations)).keySet())
        .isEqualTo(locations);
    assertThat(listingCount).hasValue(expectedListingCount);
  }
}
