package io.crossdock.plan.stream;

import java.math.BigInteger;

/**
 * Maps slices to windows. Both are numbered from the Unix epoch, so that the keys of a hash table
 * are dense. A slice is an interval that contains no window bound, so an event is aggregated once
 * however many windows contain it.
 *
 * @param slicesPerSlide the distance between the first slices of consecutive windows
 */
public record WindowLayout(
    long slideMicros, long sizeMicros, long slicesPerSlide, long slicesPerWindow) {
  /**
   * The layout of a view without windows. Its slices and windows are hash buckets of the keys,
   * which never end.
   */
  public static final WindowLayout UNBOUNDED = ofWholeWindows(1, Long.MAX_VALUE / 2);

  /**
   * Returns the layout whose slices are as long as the greatest common divisor of slide and size.
   */
  public static WindowLayout ofSlices(long slideMicros, long sizeMicros) {
    long sliceMicros =
        BigInteger.valueOf(slideMicros).gcd(BigInteger.valueOf(sizeMicros)).longValueExact();
    return new WindowLayout(
        slideMicros, sizeMicros, slideMicros / sliceMicros, sizeMicros / sliceMicros);
  }

  /**
   * Returns the layout for an input that has one row per window, so that each slice is a window.
   */
  public static WindowLayout ofWholeWindows(long slideMicros, long sizeMicros) {
    return new WindowLayout(slideMicros, sizeMicros, 1, 1);
  }

  /** Returns the distance between the starts of consecutive slices. */
  public long getSliceMicros() {
    return slideMicros / slicesPerSlide;
  }

  /**
   * Returns the earliest window of {@code slice}. It exceeds the last one if the slice is in a gap
   * between windows.
   */
  public long getFirstWindow(long slice) {
    return getLastWindow(slice - slicesPerWindow) + 1;
  }

  public long getLastWindow(long slice) {
    return slicesPerSlide == 1 ? slice : Math.floorDiv(slice, slicesPerSlide);
  }

  public long getFirstSlice(long window) {
    return window * slicesPerSlide;
  }

  public long getLastSlice(long window) {
    return getFirstSlice(window) + slicesPerWindow - 1;
  }

  public long getEndMicros(long window) {
    return window * slideMicros + sizeMicros;
  }

  /** Returns the earliest window that ends after {@code timeMicros}. */
  public long getFirstWindowEndingAfter(long timeMicros) {
    return Math.floorDiv(timeMicros - sizeMicros, slideMicros) + 1;
  }
}
