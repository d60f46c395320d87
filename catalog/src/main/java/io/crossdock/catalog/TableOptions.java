package io.crossdock.catalog;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WriteTarget.Compression;
import io.crossdock.plan.table.WriteTarget.PartitionField;
import io.crossdock.plan.table.WriteTarget.SortField;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Converts the {@code WITH} options of a table to Iceberg metadata, and that to a write target. */
final class TableOptions {
  private static final String IDENTIFIER = "\"(?:[^\"]|\"\")++\"|[\\p{L}_][\\p{L}\\d_$]*+";
  private static final String RETENTION_OPTION = "snapshot_retention";
  private static final String UPDATE_MODE_OPTION = "update_mode";
  private static final String UPDATE_MODE_PROPERTY = "crossdock.update-mode";
  private static final String BUCKET_KEY_OPTION = "bucketed_by";

  /** Field ids, which a renamed column keeps. */
  private static final String BUCKET_KEY_PROPERTY = "crossdock.bucketed-by";

  private static final String MERGE_ON_READ = "merge-on-read";
  private static final List<String> UPDATE_MODES = List.of("auto", MERGE_ON_READ, "copy-on-write");

  /**
   * One row group. Rewriting it takes as long as writing a deletion vector, and leaves the table
   * readable and writable for engines without format version 3.
   */
  private static final long MAX_COPY_ON_WRITE_ROW_COUNT = 1 << 17;

  private static final String SEPARATOR = "\\s*(?:,|$)";
  private static final Pattern PARTITION_TERM =
      Pattern.compile(
          "\\G\\s*(?:(?<transform>\\w+)\\s*\\(\\s*(?:(?<before>\\d{1,9})\\s*,\\s*)?(?<argument>"
              + IDENTIFIER
              + ")\\s*(?:,\\s*(?<after>\\d{1,9})\\s*)?\\)|(?<column>"
              + IDENTIFIER
              + "))"
              + SEPARATOR);
  private static final Pattern SORT_TERM =
      Pattern.compile(
          "\\G\\s*(?<column>"
              + IDENTIFIER
              + ")(?:\\s+(?<direction>asc|desc))?(?:\\s+nulls\\s+(?<nulls>first|last))?"
              + SEPARATOR,
          Pattern.CASE_INSENSITIVE);
  private static final Pattern KEY_TERM =
      Pattern.compile("\\G\\s*(?<column>" + IDENTIFIER + ")" + SEPARATOR);
  static final Pattern TRANSFORM_NAME = Pattern.compile("([a-z]+)(?:\\[(\\d+)])?");
  private static final Map<String, Compression> CODECS =
      Map.of(
          "zstd",
          Compression.ZSTD,
          "lz4",
          Compression.LZ4,
          "snappy",
          Compression.SNAPPY,
          "gzip",
          Compression.GZIP,
          "uncompressed",
          Compression.NONE);

  /**
   * A row-level change rewrites the manifests of the files that it removes, so they are kept small.
   * At the default level, gzip takes most of the time of a large commit. Other engines must delete
   * no file: view state and retained versions are not reachable from the current metadata.
   */
  static final Map<String, String> MAINTENANCE_PROPERTIES =
      Map.of(
          TableProperties.GC_ENABLED,
          "false",
          TableProperties.MANIFEST_TARGET_SIZE_BYTES,
          Integer.toString(128 << 10),
          TableProperties.MANIFEST_MIN_MERGE_COUNT,
          "16",
          TableProperties.MANIFEST_COMPRESSION_LEVEL,
          "1",
          TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
          "1");

  /**
   * PyIceberg and Spark omit rows when they filter an identity partition of UUIDs. So many buckets
   * also give nearly every value a partition of its own.
   */
  private static final int UUID_BUCKET_COUNT = 1 << 30;

  private TableOptions() {}

  static TableMetadata createMetadata(
      String rootDirectory, List<TableColumn> columns, Map<String, String> options) {
    Map<String, String> properties = new HashMap<>(MAINTENANCE_PROPERTIES);
    properties.put(TableProperties.FORMAT_VERSION, "3");
    Schema schema = IcebergTypes.createSchema(columns, properties);
    Layout layout = parseOptions(schema, options);
    properties.putAll(layout.properties());
    return TableMetadata.newTableMetadata(
        schema,
        Objects.requireNonNullElse(layout.spec(), PartitionSpec.unpartitioned()),
        Objects.requireNonNullElse(layout.sortOrder(), SortOrder.unsorted()),
        rootDirectory,
        properties);
  }

  /** The parsed options. One that was not given is null or absent. */
  record Layout(
      @Nullable PartitionSpec spec,
      @Nullable SortOrder sortOrder,
      Map<String, String> properties) {}

  static Layout parseOptions(Schema schema, Map<String, String> options) {
    Map<String, String> properties = new HashMap<>();
    PartitionSpec spec = null;
    SortOrder sortOrder = null;
    for (Map.Entry<String, String> option : options.entrySet()) {
      String value = option.getValue().strip();
      try {
        switch (option.getKey().toLowerCase(Locale.ROOT)) {
          case "partitioning" -> spec = parsePartitioning(schema, value);
          case "sorted_by" -> sortOrder = parseSortOrder(schema, value);
          case BUCKET_KEY_OPTION ->
              properties.put(BUCKET_KEY_PROPERTY, parseBucketKey(schema, value));
          case "compression" ->
              properties.put(TableProperties.PARQUET_COMPRESSION, parseCodec(value));
          case "target_file_size_bytes" ->
              properties.put(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, parseSize(value));
          case RETENTION_OPTION ->
              properties.put(TableProperties.MAX_SNAPSHOT_AGE_MS, parseRetention(value));
          case UPDATE_MODE_OPTION -> properties.put(UPDATE_MODE_PROPERTY, parseUpdateMode(value));
          default ->
              throw new IllegalArgumentException(
                  "the table options are partitioning, sorted_by, bucketed_by, compression, target_file_size_bytes, snapshot_retention and update_mode");
        }
      } catch (IllegalArgumentException | ValidationException failure) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid table option %s = '%s': %s"
                .formatted(option.getKey(), value, failure.getMessage()),
            failure);
      }
    }
    return new Layout(spec, sortOrder, properties);
  }

  private static String parseBucketKey(Schema schema, String text) {
    Set<Integer> fieldIds = new LinkedHashSet<>();
    Matcher term = KEY_TERM.matcher(text);
    for (int position = 0; position < text.length(); position = term.end()) {
      if (!term.find()) {
        throw new IllegalArgumentException("expected a column at character " + (position + 1));
      }
      NestedField field = findColumn(schema, term.group("column"));
      if (!field.type().isPrimitiveType()) {
        throw new IllegalArgumentException(
            "column \"%s\" has a nested type".formatted(field.name()));
      } else if (!fieldIds.add(field.fieldId())) {
        throw new IllegalArgumentException("column \"%s\" is listed twice".formatted(field.name()));
      }
    }
    return Joiner.on(',').join(fieldIds);
  }

  /** Returns the field ids of {@code bucketed_by}, or none if one of them has been dropped. */
  static List<Integer> getBucketKeyIds(TableMetadata metadata) {
    List<Integer> fieldIds =
        Splitter.on(',')
            .splitToStream(metadata.property(BUCKET_KEY_PROPERTY, ""))
            .map(id -> Objects.requireNonNullElse(Ints.tryParse(id), -1))
            .toList();
    return fieldIds.stream().allMatch(id -> metadata.schema().asStruct().field(id) != null)
        ? fieldIds
        : List.of();
  }

  private static String parseUpdateMode(String value) {
    String mode = value.toLowerCase(Locale.ROOT);
    if (!UPDATE_MODES.contains(mode)) {
      throw new IllegalArgumentException("expected auto, merge-on-read or copy-on-write");
    }
    return mode;
  }

  static boolean isMergeOnRead(TableMetadata metadata, long storedRowCount) {
    String mode = getUpdateMode(metadata);
    return mode.isEmpty()
        ? storedRowCount > MAX_COPY_ON_WRITE_ROW_COUNT
        : mode.equals(MERGE_ON_READ);
  }

  /** Returns the empty string for the default. */
  private static String getUpdateMode(TableMetadata metadata) {
    String mode = metadata.property(UPDATE_MODE_PROPERTY, "");
    return mode.equals(UPDATE_MODES.getFirst()) ? "" : mode;
  }

  private static String parseRetention(String value) {
    long micros =
        Durations.toMicros(
            (ScalarValue.Int128Value) ValueText.parse(DataType.INTERVAL, value, ZoneOffset.UTC));
    if (micros < 0) {
      throw new IllegalArgumentException(
          "expected an interval that is not negative and has no months");
    }
    return Long.toString(micros / 1000);
  }

  /** The inverse of {@link #createMetadata}, without the options that are not set. */
  static Map<String, String> formatOptions(TableMetadata metadata) {
    Map<String, String> options = new HashMap<>();
    options.put(
        "partitioning",
        metadata.spec().fields().stream()
            .filter(field -> !field.transform().isVoid())
            .map(field ->
                formatPartitionTerm(
                    field.transform().toString(),
                    metadata.schema().findType(field.sourceId()),
                    quoteColumn(metadata, field.sourceId())))
            .collect(Collectors.joining(", ")));
    options.put(
        "sorted_by",
        metadata.sortOrder().fields().stream()
            .takeWhile(field -> field.transform().isIdentity())
            .map(field ->
                "%s %s %s"
                    .formatted(
                        quoteColumn(metadata, field.sourceId()),
                        field.direction(),
                        field.nullOrder()))
            .collect(Collectors.joining(", ")));
    options.put(
        BUCKET_KEY_OPTION,
        getBucketKeyIds(metadata).stream()
            .map(id -> quoteColumn(metadata, id))
            .collect(Collectors.joining(", ")));
    String codec = metadata.property(TableProperties.PARQUET_COMPRESSION, "zstd");
    options.put("compression", CODECS.containsKey(codec) && !codec.equals("zstd") ? codec : "");
    options.put(
        "target_file_size_bytes",
        metadata.property(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, ""));
    if (metadata.properties().containsKey(TableProperties.MAX_SNAPSHOT_AGE_MS)) {
      options.put(
          RETENTION_OPTION, new TableHistory(metadata).getRetention().toMillis() + " milliseconds");
    }
    options.put(UPDATE_MODE_OPTION, getUpdateMode(metadata));
    options.values().removeIf(String::isEmpty);
    return options;
  }

  /** Returns whether {@code transform} is the stored form of a partition by a UUID column. */
  static boolean isHashedIdentity(String transform, Type type) {
    return type.typeId() == Type.TypeID.UUID
        && transform.equals("bucket[" + UUID_BUCKET_COUNT + "]");
  }

  private static String formatPartitionTerm(String transform, Type type, String column) {
    if (isHashedIdentity(transform, type)) {
      return column;
    }
    Matcher name = TRANSFORM_NAME.matcher(transform);
    if (name.matches() && name.group(2) != null) {
      return "%s(%s, %s)".formatted(name.group(1), column, name.group(2));
    }
    return transform.equals("identity") ? column : "%s(%s)".formatted(transform, column);
  }

  private static String quoteColumn(TableMetadata metadata, int fieldId) {
    return '"' + metadata.schema().findColumnName(fieldId).replace("\"", "\"\"") + '"';
  }

  private static String parseCodec(String value) {
    String codec = value.toLowerCase(Locale.ROOT);
    if (!CODECS.containsKey(codec)) {
      throw new IllegalArgumentException("expected zstd, lz4, snappy, gzip or uncompressed");
    }
    return codec;
  }

  private static String parseSize(String value) {
    if (!value.matches("[1-9]\\d{0,17}")) {
      throw new IllegalArgumentException("expected a positive integer");
    }
    return value;
  }

  private static PartitionSpec parsePartitioning(Schema schema, String text) {
    PartitionSpec.Builder builder = PartitionSpec.builderFor(schema);
    Matcher term = PARTITION_TERM.matcher(text);
    for (int position = 0; position < text.length(); position = term.end()) {
      if (!term.find()) {
        throw new IllegalArgumentException(
            "expected a column or a transform such as day(column) at character " + (position + 1));
      }
      boolean isIdentity = term.group("column") != null;
      NestedField field = findColumn(schema, term.group(isIdentity ? "column" : "argument"));
      if (field.type().typeId() == Type.TypeID.FIXED) {
        throw QueryException.createUnsupported("partitioning by an interval");
      }
      String transform = isIdentity ? "identity" : term.group("transform").toLowerCase(Locale.ROOT);
      String parameter = term.group("before") != null ? term.group("before") : term.group("after");
      if ((transform.equals("bucket") || transform.equals("truncate")) != (parameter != null)) {
        throw new IllegalArgumentException(
            "bucket and truncate take a column and a number; the other transforms take only a column");
      }
      UnaryOperator<String> createName =
          suffix ->
              PartitionNames.findUnusedName(
                  field.name() + suffix, name -> schema.findField(name) != null);
      switch (transform) {
        case "identity" -> {
          if (field.type().typeId() == Type.TypeID.UUID) {
            builder.bucket(field.name(), UUID_BUCKET_COUNT, createName.apply("_hash"));
          } else {
            builder.identity(field.name());
          }
        }
        case "year", "years" -> builder.year(field.name(), createName.apply("_year"));
        case "month", "months" -> builder.month(field.name(), createName.apply("_month"));
        case "day", "days" -> builder.day(field.name(), createName.apply("_day"));
        case "hour", "hours" -> builder.hour(field.name(), createName.apply("_hour"));
        case "bucket" ->
            builder.bucket(field.name(), Integer.parseInt(parameter), createName.apply("_bucket"));
        case "truncate" ->
            builder.truncate(field.name(), Integer.parseInt(parameter), createName.apply("_trunc"));
        default ->
            throw new IllegalArgumentException(
                "the transforms are year, month, day, hour, bucket and truncate");
      }
    }
    return builder.build();
  }

  private static SortOrder parseSortOrder(Schema schema, String text) {
    SortOrder.Builder builder = SortOrder.builderFor(schema);
    Matcher term = SORT_TERM.matcher(text);
    for (int position = 0; position < text.length(); position = term.end()) {
      if (!term.find()) {
        throw new IllegalArgumentException(
            "expected column [ASC | DESC] [NULLS FIRST | LAST] at character " + (position + 1));
      }
      boolean isDescending = "desc".equalsIgnoreCase(term.group("direction"));
      boolean nullsFirst =
          term.group("nulls") == null
              ? isDescending
              : term.group("nulls").equalsIgnoreCase("first");
      builder.sortBy(
          findColumn(schema, term.group("column")).name(),
          isDescending ? SortDirection.DESC : SortDirection.ASC,
          nullsFirst ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST);
    }
    return builder.build();
  }

  private static NestedField findColumn(Schema schema, String identifier) {
    String name =
        identifier.startsWith("\"")
            ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
            : identifier.toLowerCase(Locale.ROOT);
    NestedField field = schema.asStruct().field(name);
    if (field == null) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" named in a table option does not exist".formatted(name));
    }
    return field;
  }

  static WriteTarget createWriteTarget(
      TableMetadata metadata, List<TableColumn> columns, String directory) {
    List<Integer> fieldIds = columns.stream().map(TableColumn::fieldId).toList();
    List<PartitionField> partitionFields = new ArrayList<>();
    for (var field : metadata.spec().fields()) {
      Matcher name = TRANSFORM_NAME.matcher(field.transform().toString());
      if (!name.matches() || !fieldIds.contains(field.sourceId())) {
        throw QueryException.createUnsupported(
            "writing to a table that is partitioned by " + field);
      }
      Transform transform = Transform.valueOf(name.group(1).toUpperCase(Locale.ROOT));
      partitionFields.add(
          new PartitionField(
              fieldIds.indexOf(field.sourceId()),
              transform,
              name.group(2) == null ? 0 : Integer.parseInt(name.group(2))));
    }
    List<SortField> sortFields =
        metadata.sortOrder().fields().stream()
            .takeWhile(
                field -> field.transform().isIdentity() && fieldIds.contains(field.sourceId()))
            .map(field ->
                new SortField(
                    fieldIds.indexOf(field.sourceId()),
                    field.direction() == SortDirection.DESC,
                    field.nullOrder() == NullOrder.NULLS_FIRST))
            .toList();
    Compression compression =
        CODECS.getOrDefault(
            metadata.property(TableProperties.PARQUET_COMPRESSION, "zstd"), Compression.ZSTD);
    long fileSizeBytes =
        metadata.propertyAsLong(
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, WriteTarget.DEFAULT_FILE_SIZE_BYTES);
    return new WriteTarget(
        directory,
        IcebergTypes.addFixedLengths(columns, metadata.schema()),
        List.copyOf(partitionFields),
        sortFields,
        compression,
        fileSizeBytes,
        SplitPlanner.getRowGroupsPerSplit(metadata),
        metadata.defaultSpecId());
  }
}
