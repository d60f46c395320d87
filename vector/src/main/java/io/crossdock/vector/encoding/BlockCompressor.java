package io.crossdock.vector.encoding;

import java.util.ArrayList;
import java.util.List;

/**
 * Compresses a block while a {@link BlockEncoder} writes it, with a method for each kind of
 * section. Not thread-safe.
 *
 * <p>A compressed block is {@link #FORMAT_VERSION}, then sections of {@code method:byte size:int
 * body}, then {@link Method#END}. The sections expand to the bytes of the original block.
 */
final class BlockCompressor implements SectionListener {
  static final int FORMAT_VERSION = 2;

  enum Method {
    END,
    /** {@code size} bytes. */
    PLAIN,
    /** {@code size} values in {@link IntegerCompression}. */
    INTEGERS,
    /** {@code length:int}, and {@code size} strings in {@link FixedLengthStrings}. */
    FIXED_LENGTH_STRINGS,
    /** {@code frameLength:int}, and a frame that expands to {@code size} bytes. */
    ZSTD
  }

  private static final int MIN_VALUE_COUNT = 32;
  private static final int MIN_STRING_BYTES = 512;
  private static final int MAX_FIXED_LENGTH = 64;

  /** Bounds the buffers that a writer and a reader hold in addition to the block. */
  private static final int MAX_BLOCK_BYTES = 4 << 20;

  private final boolean compressesIntegers;
  private final ByteSink sections = new ByteSink();
  private long[] values = new long[0];

  /** The end of the part of the original block that {@link #sections} covers. */
  private int coveredEnd;

  private int blockStart;

  /** The plain sections are copied last, because the encoder sets a column's length at its end. */
  private final List<PlainSection> plainSections = new ArrayList<>();

  private record PlainSection(int sourcePosition, int targetPosition, int length) {}

  BlockCompressor(boolean compressesIntegers) {
    this.compressesIntegers = compressesIntegers;
  }

  /** Starts a block at the end of {@code sink}. */
  void startBlock(ByteSink sink) {
    blockStart = sink.getSize();
    coveredEnd = blockStart;
    plainSections.clear();
    sections.clear();
    sections.write(FORMAT_VERSION);
  }

  /** Replaces the block at the end of {@code sink} by its compressed form, if that is smaller. */
  void finishBlock(ByteSink sink) {
    int blockBytes = sink.getSize() - blockStart;
    if (!startSection(sink.getSize(), sink.getSize())) {
      return;
    }
    sections.write(Method.END.ordinal());
    if (sections.getSize() < blockBytes) {
      for (PlainSection plain : plainSections) {
        System.arraycopy(
            sink.getBytes(),
            plain.sourcePosition(),
            sections.getBytes(),
            plain.targetPosition(),
            plain.length());
      }
      sink.setSize(blockStart);
      sink.write(sections.getBytes(), 0, sections.getSize());
    }
  }

  @Override
  public void addIntegers(byte[] bytes, int start, int count) {
    int bitWidth = Byte.SIZE * PackedIntegers.getWidth(bytes, start);
    int end = PackedIntegers.getEnd(bytes, start, count);
    if (compressesIntegers
        && count >= MIN_VALUE_COUNT
        && bitWidth > 0
        && bitWidth <= BitPacking.MAX_BIT_WIDTH
        && startSection(start, end)) {
      writeHeader(Method.INTEGERS, count);
      PackedIntegers.readLongs(bytes, start, null, count, reserveValues(count));
      IntegerCompression.compressValues(values, count, sections);
      coveredEnd = end;
    }
  }

  @Override
  public void addStrings(byte[] bytes, int start, int end, int count) {
    int byteCount = end - start;
    if (byteCount < MIN_STRING_BYTES || !startSection(start, end)) {
      return;
    }
    int sectionStart = sections.getSize();
    // Strings of unequal length that pass this test are restored as well, but do not shrink.
    if (count >= MIN_VALUE_COUNT
        && byteCount % count == 0
        && byteCount / count <= MAX_FIXED_LENGTH) {
      writeHeader(Method.FIXED_LENGTH_STRINGS, count);
      sections.writeInt(byteCount / count);
      FixedLengthStrings.compressStrings(
          bytes, start, byteCount / count, count, reserveValues(count), sections);
      if (keepSection(sectionStart, byteCount * 6 / 10, end)) {
        return;
      }
    }
    writeHeader(Method.ZSTD, byteCount);
    int lengthPosition = sections.allocate(Integer.BYTES);
    ZstdCodec.compressBytes(bytes, start, byteCount, sections);
    sections.setInt(lengthPosition, sections.getSize() - lengthPosition - Integer.BYTES);
    keepSection(sectionStart, byteCount * 9 / 10, end);
  }

  /** Keeps the last section if it has at most {@code maxBytes}, and otherwise removes it. */
  private boolean keepSection(int sectionStart, int maxBytes, int end) {
    if (sections.getSize() - sectionStart > maxBytes) {
      sections.setSize(sectionStart);
      return false;
    }
    coveredEnd = end;
    return true;
  }

  /** Covers the bytes before {@code start}. Returns false if the block is too large to compress. */
  private boolean startSection(int start, int end) {
    if (end - blockStart > MAX_BLOCK_BYTES) {
      return false;
    }
    int length = start - coveredEnd;
    if (length > 0) {
      writeHeader(Method.PLAIN, length);
      plainSections.add(new PlainSection(coveredEnd, sections.allocate(length), length));
      coveredEnd = start;
    }
    return true;
  }

  private void writeHeader(Method method, int size) {
    sections.write(method.ordinal());
    sections.writeInt(size);
  }

  private long[] reserveValues(int count) {
    if (values.length < count) {
      values = new long[Math.max(count, 2 * values.length)];
    }
    return values;
  }
}
