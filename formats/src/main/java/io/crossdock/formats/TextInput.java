package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextEncodings;
import io.crossdock.storage.BlobChangedException;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * The text of one file, without a byte order mark. It can be consumed as UTF-8 bytes from a buffer,
 * or as characters. An invalid byte sequence is read as the character NUL, which no value may
 * contain, so that the record's parser reports it with the line.
 */
public final class TextInput extends Reader {
  static final int SAMPLE_CHARS = 1 << 20;
  static final int MAX_RECORD_CHARS = 16 << 20;

  /** Exceeds the UTF-8 bytes of any sample. */
  static final int MAX_SAMPLE_BYTES = 3 * SAMPLE_CHARS + 8;

  private static final int MIN_BUFFERED_BYTES = 1 << 16;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final BlobStore blobStore;
  private final BlobInfo file;
  private final String displayName;
  private final CharsetDecoder decoder = createDecoder(UTF_8);
  private final String sample;
  private InputStream bytes;

  /** The unread bytes are those from {@code position} to {@code limit}, where a NUL follows. */
  private byte[] buffer = new byte[1];

  private int position;
  private int limit;
  private boolean isAtEnd;
  private boolean isAtLineStart = true;
  private boolean isSampleComplete;
  private long rangeStart;
  private long rangeEnd;
  private long filledByteCount;
  private long recordLine = 1;
  private long recordCharCount;

  /** Opens the file and reads its sample. A name that ends in .gz selects gzip. Blocks. */
  public TextInput(BlobStore blobStore, BlobInfo file, String displayName, String encoding)
      throws IOException {
    this.blobStore = blobStore;
    this.file = file;
    this.displayName = displayName;
    rangeEnd = file.sizeBytes();
    bytes = new BlobInputStream(blobStore, file, 0, rangeEnd);
    try {
      if (!isSeekable(file.location(), encoding)) {
        bytes = new BufferedInputStream(bytes, 1 << 20);
        bytes = hasGzipSuffix(file.location()) ? decompressGzip(bytes) : bytes;
        bytes = convertToUtf8(bytes, Charset.forName(encoding));
      }
      skipByteOrderMark();
      sample = readSample();
    } catch (IOException | RuntimeException failure) {
      bytes.close();
      throw failure;
    }
  }

  /** Returns whether such a file supports {@link #selectRange}. */
  public static boolean isSeekable(String location, String encoding) {
    return !hasGzipSuffix(location) && Charset.forName(encoding).equals(UTF_8);
  }

  private static CharsetDecoder createDecoder(Charset charset) {
    return charset
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .onUnmappableCharacter(CodingErrorAction.REPLACE)
        .replaceWith("\0");
  }

  private static InputStream convertToUtf8(InputStream bytes, Charset charset) throws IOException {
    return charset.equals(UTF_8)
        ? bytes
        : ReaderInputStream.builder()
            .setReader(
                new InputStreamReader(bytes, createDecoder(charset)) {
                  @Override
                  public int read(char[] destination, int offset, int length) throws IOException {
                    int count = super.read(destination, offset, length);
                    TextEncodings.replaceCharacters(charset, destination, offset, count);
                    return count;
                  }
                })
            .setCharset(UTF_8)
            .get();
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

  private void skipByteOrderMark() throws IOException {
    fillBuffer(BYTE_ORDER_MARK.length);
    int length = Math.min(limit, BYTE_ORDER_MARK.length);
    position =
        Arrays.equals(buffer, 0, length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? length : 0;
  }

  /** Buffers at least {@code minByteCount} unread bytes, or all that remain. */
  private void fillBuffer(int minByteCount) throws IOException {
    while (limit - position < minByteCount && !isAtEnd) {
      System.arraycopy(buffer, position, buffer, 0, limit - position);
      limit -= position;
      position = 0;
      if (limit == buffer.length - 1) {
        int initialCapacity = Math.clamp(rangeEnd - rangeStart + 1, 1, SAMPLE_CHARS);
        buffer = Arrays.copyOf(buffer, Math.max(initialCapacity, limit + limit / 2 + 1) + 1);
      }
      int count = bytes.readNBytes(buffer, limit, buffer.length - 1 - limit);
      limit += count;
      filledByteCount += count;
      buffer[limit] = 0;
      isAtEnd = limit < buffer.length - 1;
    }
  }

  private String readSample() throws IOException {
    fillBuffer(SAMPLE_CHARS);
    CharBuffer chars = CharBuffer.allocate(Math.min(limit - position, SAMPLE_CHARS));
    for (int decodedCount = 0; ; fillBuffer(limit - position + 1)) {
      ByteBuffer source = ByteBuffer.wrap(buffer, 0, limit).position(position + decodedCount);
      boolean isFull =
          decoder.reset().decode(source, chars, isAtEnd).isOverflow()
              || chars.position() == SAMPLE_CHARS;
      decodedCount = source.position() - position;
      if (isFull || isAtEnd) {
        isSampleComplete = !isFull;
        break;
      }
    }
    String text = chars.flip().toString();
    int lineEnd = Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r'));
    return isSampleComplete || lineEnd < 0 ? text : text.substring(0, lineEnd + 1);
  }

  /** Returns the whole lines among the first 1,048,576 characters. */
  String getSample() {
    return sample;
  }

  /** Returns whether the sample is the whole file. */
  boolean isSampleComplete() {
    return isSampleComplete;
  }

  long getFileSize() {
    return file.sizeBytes();
  }

  /**
   * Opens the stored bytes from {@code startOffset} to {@code endOffset}, apart from this input.
   */
  InputStream openBytes(long startOffset, long endOffset) throws IOException {
    return new BlobInputStream(blobStore, file, startOffset, endOffset);
  }

  /**
   * Restarts the input as the bytes from {@code startOffset} to {@code endOffset}, where lines
   * count from 1 again. The sample stays that of the file. Requires {@link #isSeekable}.
   */
  void selectRange(long startOffset, long endOffset) throws IOException {
    bytes.close();
    bytes = openBytes(startOffset, endOffset);
    rangeStart = startOffset;
    rangeEnd = endOffset;
    position = 0;
    limit = 0;
    filledByteCount = 0;
    isAtEnd = false;
    isAtLineStart = true;
    beginRecord(1);
    if (startOffset == 0) {
      skipByteOrderMark();
    }
  }

  boolean hasFileStart() {
    return rangeStart == 0;
  }

  boolean hasFileEnd() {
    return rangeEnd == file.sizeBytes();
  }

  /** Returns the file offset of the first unread byte. Requires {@link #isSeekable}. */
  long getOffset() {
    return rangeStart + filledByteCount - (limit - position);
  }

  /** Returns whether nothing was consumed, or a line feed last. */
  boolean isAtLineStart() {
    return isAtLineStart;
  }

  /** Returns an array with the next bytes from {@link #getPosition} on, followed by NUL. */
  byte[] peekBytes() throws IOException {
    fillBuffer(MIN_BUFFERED_BYTES);
    return buffer;
  }

  /** Returns whether {@link #peekBytes} would not block. */
  public boolean hasBufferedBytes() {
    return isAtEnd || limit - position >= MIN_BUFFERED_BYTES;
  }

  /** Blocks until {@link #hasBufferedBytes}. */
  public void prefetchBytes() throws IOException {
    fillBuffer(MIN_BUFFERED_BYTES);
  }

  int getPosition() {
    return position;
  }

  /** Consumes the peeked bytes before {@code lineStart}, which follows a line feed. */
  void skipToLine(int lineStart) {
    position = lineStart;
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

  /** {@code line} counts from the start of the range. Reads the text before the range. */
  public QueryException createError(SqlState sqlState, long line, String reason) {
    return new QueryException(
        sqlState, "%s, line %d: %s".formatted(displayName, countLinesBeforeRange() + line, reason));
  }

  private long countLinesBeforeRange() {
    if (hasFileStart()) {
      return 0;
    }
    long lineCount = 0;
    byte[] block = new byte[1 << 20];
    byte previous = 0;
    try (InputStream prefix = openBytes(0, rangeStart)) {
      for (int count = prefix.read(block); count > 0; count = prefix.read(block)) {
        for (int i = 0; i < count; i++) {
          lineCount += block[i] == '\r' || (block[i] == '\n' && previous != '\r') ? 1 : 0;
          previous = block[i];
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return lineCount;
  }

  /** Returns {@code failure} with the line and the column of the value that caused it. */
  public QueryException createValueError(long line, String columnName, QueryException failure) {
    return createError(
        failure.getSqlState(),
        line,
        "column \"%s\": %s".formatted(columnName, failure.getMessage()));
  }

  /** Reads no character after a line feed. Requires a {@code length} of at least 2. */
  @Override
  public int read(char[] destination, int offset, int length) throws IOException {
    if (recordCharCount > MAX_RECORD_CHARS) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          recordLine,
          "the record exceeds %d characters; a closing quote may be missing"
              .formatted(MAX_RECORD_CHARS));
    }
    fillBuffer(MIN_BUFFERED_BYTES);
    if (position == limit) {
      return -1;
    }
    // The further bytes complete a sequence.
    int maxEnd = (int) Math.min(limit, position + 3L + length);
    int end = position + 1;
    while (end < maxEnd && buffer[end - 1] != '\n') {
      end++;
    }
    ByteBuffer source = ByteBuffer.wrap(buffer, position, end - position);
    CharBuffer chars = CharBuffer.wrap(destination, offset, length);
    decoder.reset().decode(source, chars, buffer[end - 1] == '\n' || (isAtEnd && end == limit));
    position = source.position();
    isAtLineStart = buffer[position - 1] == '\n';
    int count = chars.position() - offset;
    recordCharCount += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }

  private static final class BlobInputStream extends InputStream {
    private final BlobReader blob;
    private final BlobInfo file;
    private final long endOffset;
    private boolean isSizeVerified;
    private long position;

    BlobInputStream(BlobStore blobStore, BlobInfo file, long startOffset, long endOffset)
        throws IOException {
      this.file = file;
      this.endOffset = endOffset;
      position = startOffset;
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
      return (int) Math.min(Integer.MAX_VALUE, endOffset - position);
    }

    @Override
    public void close() throws IOException {
      blob.close();
    }
  }
}
