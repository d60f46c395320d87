package io.crossdock.master.statement;

import io.crossdock.catalog.InputFormat;
import io.crossdock.catalog.PartitionDirectories;
import io.crossdock.catalog.TableStore;
import io.crossdock.execution.text.ColumnInference;
import io.crossdock.execution.text.TextInput;
import io.crossdock.master.MasterContext;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The columns, statistics and splits of CSV, COPY text and JSON files. Every method blocks. */
final class TextFilePlanner {
  private static final int ASSUMED_FIELD_BYTES = 10;

  private TextFilePlanner() {}

  /** Resolves {@code read_csv} or {@code read_json}. The first file supplies the columns. */
  static ScanSource.TextFiles resolveFiles(
      TextFormat.Kind kind, String pattern, Map<String, String> arguments, MasterContext context) {
    Map<String, String> options = new HashMap<>(arguments);
    String columnList = options.remove("columns");
    TextFormat format = TextFormat.parseOptions(options, kind, false);
    List<BlobInfo> files = findFiles(pattern, format, context.tableStore());
    if (columnList != null) {
      return createSource(
          pattern,
          format,
          SqlParser.parseColumns(columnList).stream()
              .map(column -> TableColumn.of(column.name(), column.type(), !column.isNotNull()))
              .toList(),
          files);
    }
    BlobInfo sample =
        files.stream().filter(file -> file.sizeBytes() > 0).findFirst().orElse(files.getFirst());
    String path = sample.location();
    try (TextInput input =
        new TextInput(
            context.blobStore(), path, sample.contentVersion(), path, format.encoding())) {
      return createSource(
          pattern,
          format.header() == TextFormat.Header.FALSE && format.kind() != TextFormat.Kind.JSON
              ? format
              : format.withHeader(TextFormat.Header.MATCH),
          ColumnInference.inferColumns(input, format),
          files);
    } catch (IOException | UncheckedIOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not read '%s': %s".formatted(path, failure), failure);
    }
  }

  private static ScanSource.TextFiles createSource(
      String pattern, TextFormat format, List<TableColumn> columns, List<BlobInfo> files) {
    return new ScanSource.TextFiles(
        pattern,
        format,
        columns,
        false,
        PartitionDirectories.inferColumns(pattern, files, columns));
  }

  static List<FileSplit> planSplits(ScanSource.TextFiles source, TableStore store) {
    return findFiles(source.pattern(), source.format(), store).stream()
        .map(file ->
            new FileSplit(
                file.location(),
                file.sizeBytes(),
                file.contentVersion(),
                0,
                file.sizeBytes(),
                1 + file.sizeBytes() / ASSUMED_FIELD_BYTES / source.columns().size(),
                null,
                FileProjection.of(
                    PartitionDirectories.getValues(
                        source.pattern(), file.location(), source.partitionColumns()),
                    List.of())))
        .toList();
  }

  private static List<BlobInfo> findFiles(String pattern, TextFormat format, TableStore store) {
    return store.findFiles(
        pattern, format.kind() == TextFormat.Kind.JSON ? InputFormat.JSON : InputFormat.DELIMITED);
  }
}
