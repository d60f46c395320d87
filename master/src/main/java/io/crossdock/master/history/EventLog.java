package io.crossdock.master.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Rows that outlive the masters, as gzipped JSON lines in {@code WAREHOUSE/_history/NAME}. Each
 * master adds rows to one file at a time, which it rewrites in the background. Thread-safe.
 */
public final class EventLog<R extends Record> {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLog.class);
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();
  private static final Pattern FILE_NAME = Pattern.compile("/(\\d{13})-[^/]*\\.jsonl\\.gz$");
  private static final Duration MAX_FILE_AGE = Duration.ofHours(1);
  private static final int MAX_FILE_BYTES = 256 << 10;

  /**
   * Exceeds the JSON of a row with truncated texts. Earlier releases wrote errors of any length.
   */
  private static final int MAX_ROW_BYTES = 64 << 10;

  private static final int MAX_PENDING_ROW_COUNT = 20_000;

  /** The master materializes a system table on its heap. */
  private static final long MAX_READ_CHARACTERS = Runtime.getRuntime().maxMemory() / 128;

  private final Class<R> rowType;
  private final BlobStore blobStore;
  private final String directory;
  private final Duration retention;
  private final InstantSource clock;
  private final String writerName;
  private final UnaryOperator<R> redaction;
  private final BlockingQueue<R> pendingRows = new LinkedBlockingQueue<>(MAX_PENDING_ROW_COUNT);
  private final AtomicLong droppedRowCount = new AtomicLong();
  private final ByteArrayOutputStream fileContent = new ByteArrayOutputStream();
  private String fileLocation = "";
  private long fileStartMillis;
  private volatile boolean isFileChanged;

  /**
   * A {@code retention} of zero records nothing. {@code redaction} applies to each row that is
   * written or read.
   */
  EventLog(
      Class<R> rowType,
      BlobStore blobStore,
      String directory,
      Duration retention,
      InstantSource clock,
      String writerName,
      UnaryOperator<R> redaction) {
    this.writerName = writerName;
    this.redaction = redaction;
    this.rowType = rowType;
    this.blobStore = blobStore;
    this.directory = directory;
    this.retention = retention;
    this.clock = clock;
  }

  /** Does not block. */
  public void addRow(R row) {
    if (isEnabled() && !pendingRows.offer(row)) {
      droppedRowCount.incrementAndGet();
    }
  }

  boolean hasUnwrittenRows() {
    return !pendingRows.isEmpty() || isFileChanged;
  }

  /** Makes all earlier rows durable. After a failure, they remain pending. */
  synchronized void flushRows() throws IOException {
    long droppedCount = droppedRowCount.getAndSet(0);
    if (droppedCount > 0) {
      LOGGER.error("{} lacks {} rows, which could not be written in time", directory, droppedCount);
    }
    for (int count = pendingRows.size(); count > 0; count--) {
      appendRow(pendingRows.element());
      pendingRows.remove();
    }
    writeFile();
  }

  /** Adds a row to the current file, unless it throws. {@link #flushRows} makes it durable. */
  synchronized void appendRow(R row) throws IOException {
    if (fileLocation.isEmpty()
        || fileContent.size() >= MAX_FILE_BYTES
        || clock.millis() - fileStartMillis >= MAX_FILE_AGE.toMillis()) {
      writeFile();
      fileContent.reset();
      fileStartMillis = Math.max(clock.millis(), fileStartMillis + 1);
      fileLocation =
          directory + "/" + fileStartMillis + "-" + UUID.randomUUID() + buildFileSuffix(writerName);
    }
    isFileChanged = true;
    fileContent.writeBytes(encodeRow(redaction.apply(row)));
  }

  private static byte[] encodeRow(Record row) {
    return (JSON.writeValueAsString(row) + "\n").getBytes(UTF_8);
  }

  private static String buildFileSuffix(String writerName) {
    return "-" + Hashing.murmur3_32_fixed().hashString(writerName, UTF_8) + ".jsonl.gz";
  }

  /**
   * Applies the redaction to the written rows. {@code isSelected} gets a test for the name of a
   * file's writer, because only that writer knows whether it still adds rows.
   */
  void redactFiles(Predicate<Predicate<String>> isSelected) throws IOException {
    closeFile();
    for (BlobInfo file : blobStore.list(directory)) {
      String location = file.location();
      if (FILE_NAME.matcher(location).find()
          && isSelected.test(name -> location.endsWith(buildFileSuffix(name)))
          && !isOpenFile(location)) {
        List<R> rows = readUndamagedFile(location);
        List<R> redacted = rows.stream().map(redaction).toList();
        if (!redacted.equals(rows)) {
          ByteArrayOutputStream content = new ByteArrayOutputStream();
          redacted.forEach(row -> content.writeBytes(encodeRow(row)));
          replaceFile(location, content);
          blobStore.deleteOldVersions(location);
        }
      }
    }
  }

  /** Returns no rows for a damaged file, which must not stop the work on the others. */
  private List<R> readUndamagedFile(String location) {
    try {
      return readText(location).lines().map(line -> JSON.readValue(line, rowType)).toList();
    } catch (QueryException e) {
      if (!(e.getCause() instanceof ZipException || e.getCause() instanceof EOFException)) {
        throw e;
      }
      LOGGER.warn("Skipping a damaged file of the history: {}", e.getMessage());
      return List.of();
    }
  }

  private synchronized void closeFile() throws IOException {
    writeFile();
    fileLocation = "";
  }

  /** A listing can spell the directory in another way. */
  private synchronized boolean isOpenFile(String location) {
    return fileLocation.endsWith(location.substring(location.lastIndexOf('/')));
  }

  boolean isEnabled() {
    return retention.isPositive();
  }

  private void writeFile() throws IOException {
    if (isFileChanged) {
      replaceFile(fileLocation, fileContent);
      isFileChanged = false;
    }
  }

  private void replaceFile(String location, ByteArrayOutputStream content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      content.writeTo(output);
    }
    blobStore.replaceAll(location, compressed.toByteArray());
  }

  void deleteExpiredFiles(Instant now) throws IOException {
    blobStore.deleteAll(
        blobStore.list(directory).stream()
            .map(BlobInfo::location)
            .filter(location -> isExpired(location, now))
            .toList());
  }

  private boolean isExpired(String location, Instant now) {
    Matcher name = FILE_NAME.matcher(location);
    return name.find()
        && now.toEpochMilli() - Long.parseLong(name.group(1))
            > retention.plus(MAX_FILE_AGE).toMillis();
  }

  /** Returns the rows of the newest files, up to {@link #MAX_READ_CHARACTERS}. */
  List<R> readRows() throws IOException {
    List<String> locations =
        blobStore.list(directory).stream()
            .map(BlobInfo::location)
            .filter(location ->
                FILE_NAME.matcher(location).find() && !isExpired(location, clock.instant()))
            .toList();
    List<R> rows = new ArrayList<>();
    long characterCount = 0;
    for (List<String> batch : Lists.partition(locations.reversed(), 16)) {
      for (String text : ConcurrentCalls.mapAll(batch, EventLog.this::readText)) {
        characterCount += text.length();
        if (characterCount > MAX_READ_CHARACTERS) {
          return rows.reversed();
        }
        text.lines()
            .toList()
            .reversed()
            .forEach(line -> rows.add(redaction.apply(JSON.readValue(line, rowType))));
      }
    }
    return rows.reversed();
  }

  /** Omits an oversized row, which is always the last of its file. */
  private String readText(String location) {
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(blobStore.readAll(location)))) {
      String text = new String(input.readNBytes(MAX_FILE_BYTES + MAX_ROW_BYTES), UTF_8);
      return text.substring(0, text.lastIndexOf('\n') + 1);
    } catch (NoSuchFileException _) {
      // It has expired since the listing.
      return "";
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not read %s: %s".formatted(location, e), e);
    }
  }
}
