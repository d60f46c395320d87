package io.crossdock.vector.encoding;

/** Learns where a {@link ColumnEncoder} has put integers and strings, in ascending positions. */
interface SectionListener {
  /** {@code count} {@link PackedIntegers} are at {@code start}. */
  void addIntegers(byte[] bytes, int start, int count);

  /** The data of {@code count} strings is in {@code bytes[start, end)}. */
  void addStrings(byte[] bytes, int start, int end, int count);
}
