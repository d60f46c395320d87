package io.crossdock.master.statement.query;

import io.crossdock.catalog.InputFormat;
import io.crossdock.catalog.ParquetFileSet;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.statement.foreign.ForeignCatalogs;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.TextFormat;
import io.crossdock.storage.BlobInfo;
import io.crossdock.streaming.StreamService;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lists each file pattern of one statement once, so that all its scans, including the copies that
 * the optimizer makes, read the same files while other files arrive. So it does with the offset
 * ranges of each Kafka source, and with the versions of other systems' tables.
 */
public final class FileListings {
  private record TextPattern(String pattern, InputFormat format) {}

  private final TableStore store;
  private final Map<String, ParquetFileSet> parquetFiles = new ConcurrentHashMap<>();
  private final Map<TextPattern, List<BlobInfo>> textFiles = new ConcurrentHashMap<>();
  private final Map<SourceDefinition, List<Split>> sourceSplits = new ConcurrentHashMap<>();

  private final ForeignCatalogs foreignCatalogs;

  FileListings(TableStore store, ForeignCatalogs foreignCatalogs) {
    this.store = store;
    this.foreignCatalogs = foreignCatalogs;
  }

  ForeignCatalogs getForeignCatalogs() {
    return foreignCatalogs;
  }

  ParquetFileSet openParquetFiles(String pattern) {
    return parquetFiles.computeIfAbsent(pattern, store::openParquetFiles);
  }

  List<Split> planSourceSplits(SourceDefinition source, StreamService streams) {
    return sourceSplits.computeIfAbsent(source, streams::planSourceSplits);
  }

  void replaceSourceSplits(SourceDefinition source, List<Split> splits) {
    sourceSplits.put(source, splits);
  }

  List<BlobInfo> findTextFiles(String pattern, TextFormat format) {
    return textFiles.computeIfAbsent(
        new TextPattern(
            pattern,
            format.kind() == TextFormat.Kind.JSON ? InputFormat.JSON : InputFormat.DELIMITED),
        key -> store.findFiles(key.pattern(), key.format()));
  }
}
