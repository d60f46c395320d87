package io.crossdock.catalog;

import io.crossdock.storage.BlobInfo;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Selects the files of a directory. Hive and Athena write data files without a suffix, so a file is
 * read unless its suffix declares another format.
 */
public enum InputFormat {
  PARQUET("csv|tsv|txt|json|jsonl|ndjson"),
  DELIMITED("parquet|parq|json|jsonl|ndjson"),
  JSON("parquet|parq|csv|tsv");

  private final Pattern otherSuffix;

  InputFormat(String otherSuffixes) {
    otherSuffix = Pattern.compile("(?i)\\.(?:" + otherSuffixes + "|md|crc)(?:\\.gz)?$");
  }

  /** An empty file is a marker or an empty Hive bucket, unless it is a truncated Parquet file. */
  boolean acceptsFile(BlobInfo file) {
    return !otherSuffix.matcher(file.location()).find()
        && (this != PARQUET
            || file.sizeBytes() > 0
            || file.location().toLowerCase(Locale.ROOT).endsWith(".parquet"));
  }
}
