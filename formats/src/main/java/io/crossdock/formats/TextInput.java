package io.crossdock.formats;

import io.crossdock.storage.BlobChangedException;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * The characters of one file, without a byte order mark. An invalid byte sequence is read as NUL,
 * which no value may contain, so that the record's parser reports it with the line.
 */
public final class TextInput extends Reader {
  static final int SAMPLE_CHARS = 1 << 20;
  private static final int MAX_RECORD_CHARS = 16 << 20;

  private final String displayName;
  private final BufferedReader reader;
  private final String sample;
  private boolean isSampleComplete;
  private long recordLine = 1;
  private long recordCharCount;

  /** Opens the file and reads its sample. A name that ends in .gz selects gzip. Blocks. */
  public TextInput(BlobStore blobStore, BlobInfo file, String displayName, String encoding)
      throws IOException {
    this.displayName = displayName;
    InputStream bytes = new BufferedInputStream(new BlobInputStream(blobStore, file), 1 << 20);
    try {
      CharsetDecoder decoder =
          Charset.forName(encoding)
              .newDecoder()
              .onMalformedInput(CodingErrorAction.REPLACE)
              .onUnmappableCharacter(CodingErrorAction.REPLACE)
              .replaceWith("\0");
      reader =
          new BufferedReader(
              new InputStreamReader(
                  hasGzipSuffix(file.location()) ? decompressGzip(bytes) : bytes, decoder));
      reader.mark(1);
      if (reader.read() != '\uFEFF') {
        reader.reset();
      }
      sample = readSample();
    } catch (IOException | RuntimeException failure) {
      bytes.close();
      throw failure;
    }
  }

  public static boolean hasGzipSuffix(String location) {
    return location.toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  /** The JDK's stream takes a damaged header of a later member for the end of the file. */
  private static InputStream decompressGzip(InputStream bytes) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(bytes)
        .setDecompressConcatenated(true)
        .get();
  }

  private String readSample() throws IOException {
    reader.mark(SAMPLE_CHARS + 1);
    char[] chars = new char[SAMPLE_CHARS];
    int length = 0;
    while (length < chars.length) {
      int count = reader.read(chars, length, chars.length - length);
      if (count < 0) {
        break;
      }
      length += count;
    }
    reader.reset();
    isSampleComplete = length < SAMPLE_CHARS;
    String text = new String(chars, 0, length);
    int lineEnd = Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r'));
    return length < SAMPLE_CHARS || lineEnd < 0 ? text : text.substring(0, lineEnd + 1);
  }

  /** Returns the whole lines among the first 1,048,576 characters. */
  String getSample() {
    return sample;
  }

  /** Returns whether the sample is the whole file. */
  boolean isSampleComplete() {
    return isSampleComplete;
  }

  /** Notes the first line of the record that is read next. */
  void beginRecord(long line) {
    recordLine = line;
    recordCharCount = 0;
  }

  void checkCharacters(String text, long line) {
    if (text.indexOf('\0') >= 0) {
      throw createError(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          line,
          "NUL or an invalid byte sequence; set the option encoding, for example to 'WIN1252' or 'UTF-16'");
    }
  }

  public QueryException createError(SqlState sqlState, long line, String reason) {
    return new QueryException(sqlState, "%s, line %d: %s".formatted(displayName, line, reason));
  }

  /** Returns {@code failure} with the line and the column of the value that caused it. */
  public QueryException createValueError(long line, String columnName, QueryException failure) {
    return createError(
        failure.getSqlState(),
        line,
        "column \"%s\": %s".formatted(columnName, failure.getMessage()));
  }

  @Override
  public int read(char[] destination, int offset, int length) throws IOException {
    if (recordCharCount > MAX_RECORD_CHARS) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          recordLine,
          "the record exceeds %d characters; a closing quote may be missing"
              .formatted(MAX_RECORD_CHARS));
    }
    int count = reader.read(destination, offset, length);
    recordCharCount += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static final class BlobInputStream extends InputStream {
    private final BlobReader blob;
    private final BlobInfo file;
    private boolean isSizeVerified;
    private long position;

    BlobInputStream(BlobStore blobStore, BlobInfo file) throws IOException {
      this.file = file;
      blob = blobStore.openReader(file.location(), file.contentVersion());
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
      if (available() == 0) {
        return -1;
      }
      int count = Math.min(length, available());
      blob.readFully(position, destination, offset, count);
      position += count;
      return count;
    }

    @Override
    public int available() throws IOException {
      // A truncation changes the size of a local file before its ctime, which is its version.
      if (!isSizeVerified && blob.getSizeBytes() != file.sizeBytes()) {
        throw new BlobChangedException(file.location());
      }
      isSizeVerified = true;
      return (int) Math.min(Integer.MAX_VALUE, file.sizeBytes() - position);
    }

    @Override
    public void close() throws IOException {
      blob.close();
    }
  }
}
