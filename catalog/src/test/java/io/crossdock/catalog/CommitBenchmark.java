package io.crossdock.catalog;

import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue.LongValue;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the time of a view's commits as its file count grows. Each adds 20 files, removes 10 and
 * writes 10 deletion vectors; every tenth is followed by an expiry.
 */
public final class CommitBenchmark {
  private static final int COMMIT_COUNT = 600;
  private static final int REPORT_INTERVAL = 100;
  private static final int COLUMN_COUNT = 8;

  private CommitBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    String directory = Files.createTempDirectory("commit-benchmark").toString();
    BlobStore blobStore = BlobStores.create(null);
    TableStore store = new TableStore(blobStore);
    String location =
        store.createTable(
            directory,
            IntStream.range(0, COLUMN_COUNT)
                .mapToObj(i -> TableColumn.of("c" + i, DataType.BIGINT))
                .toList(),
            Map.of());
    List<String> paths = new ArrayList<>();
    List<Long> commitNanos = new ArrayList<>();
    List<Long> reloadNanos = new ArrayList<>();
    List<Long> expiryNanos = new ArrayList<>();
    for (int commit = 1; commit <= COMMIT_COUNT; commit++) {
      TableChange change = createChange(directory, paths, commit);
      long startNanos = System.nanoTime();
      location = store.prepareCommit(location, change);
      commitNanos.add(System.nanoTime() - startNanos);
      startNanos = System.nanoTime();
      store.loadTable(location).getStatistics();
      reloadNanos.add(System.nanoTime() - startNanos);
      if (commit % 10 == 0) {
        startNanos = System.nanoTime();
        TableStore.PreparedVersion expiry =
            store.prepareCommitAndExpire(location, TableChange.ofAppend(List.of()), 3);
        expiryNanos.add(System.nanoTime() - startNanos);
        location = expiry.metadataLocation();
        for (String path : expiry.unreferencedFiles()) {
          blobStore.delete(path);
        }
      }
      if (commit % REPORT_INTERVAL == 0) {
        System.out.printf(
            "%d files, median / maximum ms: commit %s, reload %s, expiry %s%n",
            paths.size(),
            drainTimes(commitNanos),
            drainTimes(reloadNanos),
            drainTimes(expiryNanos));
      }
    }
    blobStore.deleteDirectory(directory);
  }

  /** Changes the newest of {@code paths}, as a view does, and updates the list. */
  private static TableChange createChange(String directory, List<String> paths, int commit) {
    List<String> removedPaths =
        Stream.generate(paths::removeLast).limit(Math.min(10, paths.size())).toList();
    String vectorPath = directory + "/data/" + UUID.randomUUID() + ".puffin";
    List<WrittenDeletionVector> vectors =
        IntStream.range(0, Math.min(10, paths.size() / 2))
            .mapToObj(i ->
                new WrittenDeletionVector(
                    paths.get(paths.size() - 1 - 2 * i),
                    new DeletionVectorLocation(vectorPath, 4 + 40L * i, 40, 5),
                    1000))
            .toList();
    var metrics =
        IntStream.rangeClosed(1, COLUMN_COUNT)
            .mapToObj(id ->
                new WrittenFile.ColumnMetrics(
                    id, 800, 0, 0, new LongValue(commit), new LongValue(commit + 1), new byte[512]))
            .toList();
    List<WrittenFile> files =
        Stream.generate(() ->
                new WrittenFile(
                    directory + "/data/" + UUID.randomUUID() + ".parquet",
                    10_000,
                    100,
                    List.of(),
                    List.of(4L),
                    metrics))
            .limit(20)
            .toList();
    files.forEach(file -> paths.add(file.path()));
    return new TableChange(files, removedPaths, vectors, false);
  }

  private static String drainTimes(List<Long> nanos) {
    Collections.sort(nanos);
    String summary =
        String.format(
            Locale.ROOT, "%.1f / %.1f", nanos.get(nanos.size() / 2) / 1e6, nanos.getLast() / 1e6);
    nanos.clear();
    return summary;
  }
}
