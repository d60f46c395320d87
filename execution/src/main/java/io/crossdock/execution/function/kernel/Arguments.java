package io.crossdock.execution.function.kernel;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VariableWidthVector;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;

/** A reusable cursor over the arguments of one row. Each index is an argument's position. */
public final class Arguments {
  /** A function holds a few copies of a string, or an array of its code points. */
  private static final int WORKING_BYTES_PER_STRING_BYTE = 5;

  private static final int WORKING_BYTES_PER_PATTERN_BYTE = 64;

  private final CallSite site;
  private final ZoneId zone;
  private FlatVector[] vectors = new FlatVector[0];
  private int row;

  public Arguments(CallSite site) {
    this.site = site;
    zone = site.getZone();
  }

  public Arguments moveTo(FlatVector[] newVectors, int newRow) {
    // A store of a reference has the collector's write barrier.
    if (vectors != newVectors) {
      vectors = newVectors;
    }
    row = newRow;
    return this;
  }

  public CallSite getSite() {
    return site;
  }

  public ZoneId getZone() {
    return zone;
  }

  public int getCount() {
    return vectors.length;
  }

  public int getRow() {
    return row;
  }

  public FlatVector getVector(int index) {
    return vectors[index];
  }

  public boolean isNull(int index) {
    return vectors[index].isNull(row);
  }

  public boolean getBoolean(int index) {
    return vectors[index].getBoolean(row);
  }

  public long getLong(int index) {
    return Decimals.getLow(vectors[index], row);
  }

  public long getLong(int index, long defaultValue) {
    return index < vectors.length ? getLong(index) : defaultValue;
  }

  public double getDouble(int index) {
    return Kernels.getDoubles(vectors[index])[row];
  }

  public BigDecimal getDecimal(int index) {
    return Decimals.toBigDecimal(vectors[index], row);
  }

  public String getString(int index) {
    checkWorkingMemory(index);
    return vectors[index].getString(row);
  }

  /** Returns {@code pattern} if the heap has room for an object or more per character. */
  public static String checkPattern(String pattern) {
    HeapGuard.checkAllocation((long) WORKING_BYTES_PER_PATTERN_BYTE * pattern.length());
    return pattern;
  }

  public String getString(int index, String defaultValue) {
    return index < vectors.length ? getString(index) : defaultValue;
  }

  private void checkWorkingMemory(int index) {
    HeapGuard.checkAllocation((long) WORKING_BYTES_PER_STRING_BYTE * getLength(index));
  }

  public byte[] getBytes(int index) {
    checkWorkingMemory(index);
    return ((BytesVector) vectors[index]).getBytes(row);
  }

  /** Returns the byte count of a string or the element count of an array. */
  public int getLength(int index) {
    return ((VariableWidthVector) vectors[index]).getLengths()[row];
  }

  /** Returns the offset of a string in its buffer, or of an array in its element vector. */
  public int getStart(int index) {
    return ((VariableWidthVector) vectors[index]).getStarts()[row];
  }

  public int getEnd(int index) {
    return getStart(index) + getLength(index);
  }

  public byte[] getData(int index) {
    return ((BytesVector) vectors[index]).getData();
  }

  public FlatVector getElementVector(int index) {
    return ((ArrayVector) vectors[index]).getElements();
  }

  public JsonValue getJson(int index) {
    return JsonValue.readRow((BytesVector) vectors[index], row);
  }

  public Interval getInterval(int index) {
    return Interval.readRow(vectors[index], row);
  }

  public ScalarValue getValue(int index) {
    return ScalarValue.readRow(vectors[index], row);
  }

  /** Returns the elements of an array, and none for NULL. */
  public List<ScalarValue> getElements(int index) {
    return getValue(index) instanceof ScalarValue.ListValue list ? list.values() : List.of();
  }

  /** Returns the text output of a non-NULL argument of any type. */
  public String formatValue(int index) {
    return ValueText.format(vectors[index], row, zone);
  }
}
