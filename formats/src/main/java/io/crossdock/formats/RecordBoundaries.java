package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.Utf8;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Moves the offsets at which a file is divided to the starts of records. The result depends only on
 * the file and the offset, so the readers of adjacent parts agree. It is exact for a valid file; in
 * any other, the first part with a wrong end fails. See journal/parallel-text-files.md.
 */
final class RecordBoundaries {
  private static final int FIRST_BLOCK_BYTES = 1 << 16;
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  /** A quote is classified by this many bytes on each side. */
  private static final int CONTEXT_BYTES = 16;

  private interface Finder {
    /**
     * Returns the boundary that belongs to {@code offset}, or the file's size if that is certain to
     * be the boundary of {@code limit} too.
     */
    long findRecordStart(long offset, long limit) throws IOException;
  }

  /**
   * The quotes that decide whether an offset is within a quoted value.
   *
   * @param fieldStart an earlier offset at which a field is known to start or end
   * @param lastQuote the last quote after it that can open or close a value, or -1
   */
  private record QuoteRange(long fieldStart, long lastQuote) {}

  private final TextInput input;
  private final long maxHeaderBytes;

  /**
   * The title and the header, in which any quoting is accepted, end before {@code maxHeaderBytes}.
   */
  RecordBoundaries(TextInput input, long maxHeaderBytes) {
    this.input = input;
    this.maxHeaderBytes = maxHeaderBytes;
  }

  /** Restricts the input to the records that start in {@code part}. */
  void selectDelimitedPart(FilePart part, TextFormat format, String delimiter) throws IOException {
    selectPart(
        part,
        (offset, limit) -> {
          long lineStart = findLineStart(offset, limit);
          return format.kind() == TextFormat.Kind.TEXT || lineStart >= limit
              ? lineStart
              : skipQuotedLines(lineStart, format, delimiter);
        });
  }

  /** Like {@link #selectDelimitedPart}. The first part has all objects of an array. */
  void selectJsonPart(FilePart part) throws IOException {
    selectPart(part, this::findObjectStart);
  }

  private void selectPart(FilePart part, Finder finder) throws IOException {
    long fileSize = input.getFileSize();
    if (part.startOffset() == 0 && part.endOffset() >= fileSize) {
      return;
    }
    long limit = Math.min(part.endOffset(), fileSize);
    long start = part.startOffset() == 0 ? 0 : finder.findRecordStart(part.startOffset(), limit);
    long end =
        start == fileSize || limit == fileSize ? fileSize : finder.findRecordStart(limit, fileSize);
    input.selectRange(start, Math.max(start, end));
    if (end < start) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT, 1, "an earlier line has invalid quoting");
    }
  }

  private long findLineStart(long offset, long limit) throws IOException {
    try (InputStream bytes =
        new BufferedInputStream(input.openBytes(offset - 1, limit - 1), FIRST_BLOCK_BYTES)) {
      for (long next = offset; next < limit; next++) {
        if (bytes.read() == '\n') {
          return next;
        }
      }
      return input.getFileSize();
    }
  }

  /**
   * Finds a closing and an opening brace with only white space and a line break between them. No
   * string has a line break, and within an object or array a comma would separate them.
   */
  private long findObjectStart(long offset, long limit) throws IOException {
    byte[] block = new byte[MAX_BLOCK_BYTES];
    long position = offset;
    boolean followsObject = false;
    long lineStart = -1;
    try (InputStream bytes = input.openBytes(offset, input.getFileSize())) {
      for (int count = bytes.read(block, 0, FIRST_BLOCK_BYTES);
          count > 0;
          count = bytes.read(block)) {
        for (int i = 0; i < count; i++, position++) {
          byte value = block[i];
          if (value == '\n') {
            lineStart = position + 1;
          } else if (value == '{' && followsObject && lineStart >= 0) {
            return lineStart;
          } else if (value != ' ' && value != '\t' && value != '\r') {
            if (position >= limit) {
              return input.getFileSize();
            }
            followsObject = value == '}';
            lineStart = -1;
          }
        }
      }
    }
    return input.getFileSize();
  }

  /** Returns the first line start from {@code lineStart} on that is not within quotes. */
  private long skipQuotedLines(long lineStart, TextFormat format, String delimiter)
      throws IOException {
    QuoteRange quotes = findQuotes(lineStart, format, delimiter.charAt(0));
    if (quotes.lastQuote() < 0) {
      return lineStart;
    }
    input.selectRange(quotes.fieldStart(), input.getFileSize());
    RecordParser parser = RecordParser.createParser(input, format, delimiter, false);
    try {
      do {
        input.beginRecord(parser.getNextLine());
      } while (parser.readRecord() != null
          && (input.getOffset() <= quotes.lastQuote()
              || parser.hasBufferedInput()
              || !input.isAtLineStart()));
      return Math.max(lineStart, input.getOffset());
    } catch (RecordParser.InvalidRecordException _) {
      // The part that has the record reports it.
      return lineStart;
    }
  }

  /**
   * Searches backwards from {@code lineStart} for a quote that can only open a value, or only end a
   * field. The search also ends after more characters without a quote than a record can have.
   */
  private QuoteRange findQuotes(long lineStart, TextFormat format, char delimiter)
      throws IOException {
    char quote = format.quote().charAt(0);
    long lastQuote = -1;
    long charCount = 0;
    byte[] block = new byte[0];
    for (long blockEnd = lineStart; blockEnd > 0; ) {
      if (lastQuote < 0 && charCount > TextInput.MAX_RECORD_CHARS + FIRST_BLOCK_BYTES / 2) {
        break;
      }
      int blockBytes =
          (int) Math.min(blockEnd, blockEnd == lineStart ? FIRST_BLOCK_BYTES : MAX_BLOCK_BYTES);
      long readStart = Math.max(0, blockEnd - blockBytes - CONTEXT_BYTES);
      if (block.length < blockBytes + 3 * CONTEXT_BYTES) {
        block = new byte[blockBytes + 3 * CONTEXT_BYTES];
      }
      try (InputStream bytes =
          input.openBytes(readStart, Math.min(lineStart, blockEnd + CONTEXT_BYTES))) {
        var _ = bytes.readNBytes(block, 0, block.length);
      }
      int end = (int) (blockEnd - readStart);
      int start = end - blockBytes;
      charCount +=
          Utf8.isAscii(block, start, end) ? blockBytes : Utf8.countCodePoints(block, start, end);
      for (int i = findLastByte(block, start, end, quote);
          i >= 0;
          i = findLastByte(block, start, i, quote)) {
        if (i > start && block[i - 1] == quote && (i == 1 || block[i - 2] != '\\')) {
          // A doubled quote and an empty value leave the state as it was.
          i--;
          continue;
        }
        lastQuote = Math.max(lastQuote, readStart + i);
        if (readStart + i < maxHeaderBytes) {
          continue;
        } else if (isOpeningQuote(block, i, delimiter)) {
          return new QuoteRange(readStart + i, lastQuote);
        }
        int fieldEnd = findFieldEnd(block, i, end, delimiter);
        if (fieldEnd >= 0) {
          return new QuoteRange(readStart + fieldEnd, lastQuote);
        }
      }
      blockEnd -= blockBytes;
    }
    return new QuoteRange(0, lastQuote);
  }

  /** Returns -1 if the range lacks {@code value}. */
  private static int findLastByte(byte[] block, int start, int end, char value) {
    int position = end;
    for (; position - Long.BYTES >= start; position -= Long.BYTES) {
      long word = Utf8.readWord(block, position - Long.BYTES) ^ (value * Utf8.LOW_BITS);
      if (((word - Utf8.LOW_BITS) & ~word & Utf8.HIGH_BITS) != 0) {
        break;
      }
    }
    do {
      position--;
    } while (position >= start && block[position] != value);
    return position >= start ? position : -1;
  }

  /**
   * Returns the index of the separator that follows an odd number of quotes from {@code index}, or
   * -1. After ordinary text, such quotes close a value or are literal, so the separator is
   * unquoted.
   */
  private static int findFieldEnd(byte[] block, int index, int end, char delimiter) {
    byte quote = block[index];
    int previous = index > 0 ? block[index - 1] : 0;
    int next = index;
    while (next < end && block[next] == quote) {
      next++;
    }
    boolean followsText =
        previous > ' ' && previous != delimiter && previous != quote && previous != '\\';
    return followsText
            && (next - index) % 2 == 1
            && next < end
            && (block[next] == delimiter || block[next] == '\n' || block[next] == '\r')
        ? next
        : -1;
  }

  /** After a separator a quote is neither literal nor escaped, and before text it cannot close. */
  private static boolean isOpeningQuote(byte[] block, int index, char delimiter) {
    char next = new String(block, index + 1, Integer.BYTES, UTF_8).charAt(0);
    if (next == delimiter || next == block[index] || Character.isWhitespace(next)) {
      return false;
    }
    int previous = index - 1;
    while (previous >= 0 && block[previous] == ' ' && delimiter != ' ') {
      previous--;
    }
    return previous >= 0 && (block[previous] == delimiter || block[previous] == '\n');
  }
}
