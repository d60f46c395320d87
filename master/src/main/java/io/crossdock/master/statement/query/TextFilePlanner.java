package io.crossdock.master.statement.query;

import io.crossdock.catalog.PartitionDirectories;
import io.crossdock.formats.FilePart;
import io.crossdock.formats.InputSampler;
import io.crossdock.formats.TextInput;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.FileProjection;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Relation;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The columns, statistics and splits of CSV, COPY text and JSON files. Every method blocks. */
public final class TextFilePlanner {
  private static final int ASSUMED_FIELD_BYTES = 10;

  private TextFilePlanner() {}

  /** Resolves {@code read_csv} or {@code read_json}. */
  static Relation.Scan resolveFiles(
      TextFormat.Kind kind,
      String pattern,
      Map<String, String> arguments,
      boolean redactsErrors,
      StatementScope scope) {
    Map<String, String> options = new HashMap<>(arguments);
    String columnList = options.remove("columns");
    TextFormat format = TextFormat.parseOptions(options, kind, false);
    List<BlobInfo> files = scope.fileListings().findTextFiles(pattern, format);
    List<TableColumn> declaredColumns =
        columnList == null
            ? List.of()
            : SqlParser.parseColumns(columnList).stream()
                .map(column -> TableColumn.of(column.name(), column.type(), !column.isNotNull()))
                .toList();
    InputSampler sampler = sampleFiles(files, format, declaredColumns, scope);
    List<TableColumn> columns = sampler.getColumns();
    if (columns.isEmpty()) {
      throw new QueryException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "%s, line 1: found no column, because the input is empty or has invalid quoting; set the option columns"
              .formatted(pattern));
    }
    ScanSource.TextFiles source =
        new ScanSource.TextFiles(
            pattern,
            sampler.getFormat(),
            columns,
            false,
            PartitionDirectories.inferColumns(pattern, files, columns));
    return new Relation.Scan(
        redactsErrors ? source.withRedactedErrors() : source,
        Stream.concat(columns.stream(), source.partitionColumns().stream()).toList());
  }

  /** Returns the format with which COPY reads all files of {@code pattern} alike. */
  public static TextFormat resolveFormat(
      String pattern, TextFormat format, List<TableColumn> columns, StatementScope scope) {
    return sampleFiles(scope.fileListings().findTextFiles(pattern, format), format, columns, scope)
        .getFormat();
  }

  private static InputSampler sampleFiles(
      List<BlobInfo> files,
      TextFormat format,
      List<TableColumn> declaredColumns,
      StatementScope scope) {
    InputSampler sampler = new InputSampler(format, declaredColumns);
    if (files.size() == 1 && !declaredColumns.isEmpty()) {
      return sampler;
    }
    for (BlobInfo file : files) {
      if (!sampler.needsFile()) {
        break;
      } else if (file.sizeBytes() == 0) {
        continue;
      }
      String path = file.location();
      try (TextInput input =
          new TextInput(scope.services().context().blobStore(), file, path, format.encoding())) {
        sampler.addFile(input);
      } catch (IOException | UncheckedIOException failure) {
        throw new QueryException(
            SqlState.IO_ERROR, "could not read '%s': %s".formatted(path, failure), failure);
      }
    }
    sampler.checkHeader();
    return sampler;
  }

  /** Divides large files, so that each of {@code coreCount} cores has a part. */
  static List<FileSplit> planSplits(
      ScanSource.TextFiles source, FileListings listings, int coreCount) {
    List<TableColumn> directoryColumns = new ArrayList<>(source.partitionColumns());
    if (source.format().kind() == TextFormat.Kind.JSON && !source.format().isCopy()) {
      // The reader converts such a text only if an object lacks the value.
      source
          .columns()
          .forEach(column -> directoryColumns.add(TableColumn.of(column.name(), DataType.TEXT)));
    }
    List<BlobInfo> files = listings.findTextFiles(source.pattern(), source.format());
    long partBytes =
        Math.ceilDiv(files.stream().mapToLong(BlobInfo::sizeBytes).sum(), Math.max(1, coreCount));
    List<FileSplit> splits = new ArrayList<>();
    for (BlobInfo file : files) {
      Map<String, ScalarValue> directoryValues =
          PartitionDirectories.getValues(source.pattern(), file.location(), directoryColumns);
      // Whether the directory value of a JSON column is an error depends on all objects of the
      // file.
      boolean isDivisible =
          source.columns().stream()
              .allMatch(column ->
                  directoryValues.getOrDefault(column.name(), ScalarValue.ofNull()).isNull());
      int partIndex = 0;
      for (FilePart part :
          isDivisible
              ? FilePart.divideFile(file, source.format(), partBytes)
              : List.of(new FilePart(0, file.sizeBytes()))) {
        long byteCount = part.endOffset() - part.startOffset();
        splits.add(
            new FileSplit(
                    file.location(),
                    file.sizeBytes(),
                    file.contentVersion(),
                    part.startOffset(),
                    part.endOffset(),
                    1 + byteCount / ASSUMED_FIELD_BYTES / source.columns().size(),
                    null,
                    FileProjection.of(directoryValues, List.of()))
                .withRowGroupIndex(partIndex++));
      }
    }
    return splits;
  }
}
