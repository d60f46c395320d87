package io.crossdock.bench.cluster;

import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.BenchmarkException;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the heaps and the files of a local cluster whose blob store is a directory. */
public final class ResourceSampler {
  private static final double BYTES_PER_MEGABYTE = 1 << 20;
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");

  /** A node's resource is that of the node of its role that uses the most. */
  public enum Resource {
    /** Live objects, without the column cache, which grows by design until memory is short. */
    WORKER_HEAP_MB,
    MASTER_HEAP_MB,
    WORKER_DISK_MB,
    /** The Raft log and its snapshots. */
    MASTER_DISK_MB,
    BROKER_DISK_MB,
    TABLE_METADATA_MB,
    /** All files of the blob store, including those that await deletion. */
    BLOB_FILE_COUNT,
    BLOB_MB
  }

  private final LocalCluster cluster;
  private final List<ClusterNode> nodes;

  public ResourceSampler(LocalCluster cluster) {
    this.cluster = cluster;
    nodes = cluster.listNodes();
  }

  /** Causes a full collection in each master and worker. */
  public Map<Resource, Double> sampleResources(SqlClient client) throws IOException, SQLException {
    Map<Resource, Double> values = new EnumMap<>(Resource.class);
    Map<String, Long> cacheBytes = new HashMap<>();
    client.readRows(
        "SELECT name, cache_bytes FROM system.nodes",
        row -> cacheBytes.put(row.getString(1), row.getLong(2)));
    for (ClusterNode node : nodes) {
      switch (node.role()) {
        case "worker" -> {
          long heapBytes = measureLiveHeapBytes(node) - cacheBytes.getOrDefault(node.name(), 0L);
          recordMaximum(values, Resource.WORKER_HEAP_MB, heapBytes);
          recordMaximum(values, Resource.WORKER_DISK_MB, measureDiskBytes(node));
        }
        case "master" -> {
          recordMaximum(values, Resource.MASTER_HEAP_MB, measureLiveHeapBytes(node));
          recordMaximum(values, Resource.MASTER_DISK_MB, measureDiskBytes(node));
        }
        case "broker" -> recordMaximum(values, Resource.BROKER_DISK_MB, measureDiskBytes(node));
        default -> {}
      }
    }
    visitFiles(
        cluster.getDirectory().resolve("blobs"),
        (file, sizeBytes) -> {
          values.merge(Resource.BLOB_FILE_COUNT, 1.0, Double::sum);
          values.merge(Resource.BLOB_MB, sizeBytes / BYTES_PER_MEGABYTE, Double::sum);
          if (file.resolve("..").normalize().endsWith("metadata")) {
            values.merge(Resource.TABLE_METADATA_MB, sizeBytes / BYTES_PER_MEGABYTE, Double::sum);
          }
        });
    return values;
  }

  private static void recordMaximum(Map<Resource, Double> values, Resource resource, long bytes) {
    values.merge(resource, bytes / BYTES_PER_MEGABYTE, Math::max);
  }

  /** Leaves the node's latest class histogram beside its log, to find the cause of any growth. */
  private static long measureLiveHeapBytes(ClusterNode node) throws IOException {
    String histogram =
        CommandResult.readOutput(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                String.valueOf(node.pid()),
                "GC.class_histogram"));
    Files.writeString(Path.of(node.logFile() + ".histogram"), histogram);
    Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new BenchmarkException("the class histogram of " + node.name() + " has no total");
    }
    return Long.parseLong(total.group(1));
  }

  private static long measureDiskBytes(ClusterNode node) throws IOException {
    long[] totalBytes = {0};
    visitFiles(Path.of(node.dataDirectory()), (_, sizeBytes) -> totalBytes[0] += sizeBytes);
    return totalBytes[0];
  }

  /** Passes each file and its size to {@code visitor}, and skips those that are being deleted. */
  private static void visitFiles(Path directory, ObjLongConsumer<Path> visitor) throws IOException {
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            visitor.accept(file, attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
  }
}
