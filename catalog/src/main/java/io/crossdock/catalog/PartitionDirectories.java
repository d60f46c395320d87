package io.crossdock.catalog;

import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The column values in directory names such as {@code day=2026-03-15}, which Hive and Spark write.
 */
public final class PartitionDirectories {
  private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  private PartitionDirectories() {}

  /** Returns, by column name in lower case, the values below the directory of {@code pattern}. */
  private static Map<String, String> parsePath(String pattern, String location) {
    String relativePath =
        location.equals(pattern)
            ? ""
            : location.substring(ParquetFileFinder.getDirectory(pattern).length());
    Map<String, String> values = new LinkedHashMap<>();
    for (MatchResult directory : DIRECTORY.matcher(relativePath).results().toList()) {
      String name = decodeEscapes(directory.group(1)).toLowerCase(Locale.ROOT);
      if (values.put(name, decodeEscapes(directory.group(2))) != null) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "the path %s has two directories for the column \"%s\"".formatted(relativePath, name));
      }
    }
    return values;
  }

  /** Unlike in a URL, a plus sign and a percent sign without two digits are literal. */
  private static String decodeEscapes(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(escapes -> {
          byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes.group());
          Utf8.checkEncoding(bytes, 0, bytes.length);
          return Matcher.quoteReplacement(new String(bytes, StandardCharsets.UTF_8));
        });
  }

  /** Returns the columns that the directories of {@code files} add to {@code storedColumns}. */
  public static List<TableColumn> inferColumns(
      String pattern, List<BlobInfo> files, List<TableColumn> storedColumns) {
    Map<String, List<String>> values = new LinkedHashMap<>();
    for (BlobInfo file : files) {
      parsePath(pattern, file.location())
          .forEach(
              (name, value) -> values.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
    }
    storedColumns.forEach(column -> values.remove(column.name().toLowerCase(Locale.ROOT)));
    return values.entrySet().stream()
        .map(entry -> TableColumn.of(entry.getKey(), inferType(entry.getValue())))
        .toList();
  }

  /** Returns, by name, the values of those {@code columns} that a directory of the file names. */
  public static Map<String, ScalarValue> getValues(
      String pattern, String location, Collection<TableColumn> columns) {
    Map<String, String> texts = parsePath(pattern, location);
    Map<String, ScalarValue> values = new LinkedHashMap<>();
    for (TableColumn column : columns) {
      String text = texts.get(column.name().toLowerCase(Locale.ROOT));
      if (text != null) {
        values.put(column.name(), parseValue(text, column, location));
      }
    }
    return values;
  }

  /**
   * Returns a type that holds all of {@code texts} without a change. Codes such as 007 stay text.
   */
  private static DataType inferType(List<String> texts) {
    List<String> values = texts.stream().filter(text -> !text.equals(NULL_TEXT)).toList();
    if (values.isEmpty()) {
      return DataType.TEXT;
    } else if (values.stream().allMatch(INTEGER.asMatchPredicate())) {
      return DataType.BIGINT;
    }
    return values.stream().allMatch(DATE.asMatchPredicate()) ? DataType.DATE : DataType.TEXT;
  }

  private static ScalarValue parseValue(String text, TableColumn column, String location) {
    if (text.equals(NULL_TEXT)) {
      return ScalarValue.ofNull();
    } else if (column.type().isNested()
        || column.type().kind() == TypeKind.TIMESTAMPTZ
        || column.type().kind() == TypeKind.INTERVAL) {
      // A directory has an instant as a local time in a zone that the writer does not record.
      throw QueryException.createUnsupported(
          "partition directories for the column \"%s\" of type %s"
              .formatted(column.name(), column.type()));
    }
    try {
      return ValueText.parse(column.type(), text, ZoneOffset.UTC);
    } catch (QueryException failure) {
      throw ParquetFormatException.describeFailure(location, failure);
    }
  }
}
