package io.crossdock.execution.function.comparison;

import static io.crossdock.execution.function.kernel.Kernels.resetBooleans;
import static io.crossdock.vector.Decimals.getLow;

import com.google.common.cache.CacheBuilder;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.VectorHasher;
import io.crossdock.vector.memory.HeapGuard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests membership in a list of constants with an open-addressing hash set. */
final class InListKernel implements Kernel {
  private static final int MAX_INDEXED_RANGE = 1 << 15;

  /** From this many integers, the slots leave the first-level cache. */
  private static final int MIN_FILTERED_COUNT = 256;

  private static final int FILTER_BITS_PER_SLOT = 8;
  private static final int MAX_FILTER_BIT_COUNT = 1 << 26;

  private static final int MIN_SHARED_COUNT = 4096;
  private static final int MAX_SHARED_KERNEL_COUNT = 4;

  /** By the identity of their list. */
  private static final Map<List<ScalarValue>, InListKernel> SHARED_KERNELS =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakKeys()
          .softValues()
          .maximumSize(MAX_SHARED_KERNEL_COUNT)
          .<List<ScalarValue>, InListKernel>build()
          .asMap();

  private final FlatVector values;
  private final boolean hasNull;
  // A slot holds an index into values plus 1, or 0 if it is empty.
  private final int[] slots;
  private final long[] slotWords;
  private final boolean isWordExact;

  /** For integers of a narrow range, whether each offset from {@link #minValue} is in the list. */
  private boolean @Nullable [] members;

  private long minValue;

  /** For a long list of other integers, one bit for the hash of each. */
  private long @Nullable [] filter;

  private int[] candidates = new int[0];

  /**
   * The scans of one stage, of which each split can have its own, share the tables of a long list.
   */
  static InListKernel ofList(DataType type, List<ScalarValue> list) {
    if (list.size() < MIN_SHARED_COUNT) {
      return new InListKernel(type, list);
    }
    InListKernel shared = SHARED_KERNELS.computeIfAbsent(list, _ -> new InListKernel(type, list));
    return shared.values.getType().equals(type)
        ? new InListKernel(shared)
        : new InListKernel(type, list);
  }

  private InListKernel(InListKernel shared) {
    values = shared.values;
    hasNull = shared.hasNull;
    slots = shared.slots;
    slotWords = shared.slotWords;
    isWordExact = shared.isWordExact;
    members = shared.members;
    minValue = shared.minValue;
    filter = shared.filter;
  }

  private InListKernel(DataType type, List<ScalarValue> list) {
    this(toVector(type, list), 0, list.size());
    if (isWordExact) {
      long[] sorted = new long[list.size()];
      int count = 0;
      for (int row = 0; row < sorted.length; row++) {
        if (!values.isNull(row)) {
          sorted[count++] = values.getLong(row);
        }
      }
      Arrays.sort(sorted, 0, count);
      indexMembers(Arrays.copyOf(sorted, count));
    }
  }

  /** The list is {@code count} rows of {@code values}, which must not change. */
  InListKernel(FlatVector values, int offset, int count) {
    this.values = values;
    hasNull =
        values.mayHaveNulls() && IntStream.range(offset, offset + count).anyMatch(values::isNull);
    isWordExact = values instanceof IntVector || values instanceof LongVector;
    // A sparse table makes the first probe of an absent value predictable.
    long slotCount = Math.max(256, Integer.highestOneBit(count) * 4L);
    HeapGuard.checkAllocation(slotCount * (Integer.BYTES + Long.BYTES));
    slots = new int[Math.toIntExact(slotCount)];
    slotWords = new long[slots.length];
    for (int row = offset; row < offset + count; row++) {
      if (!values.isNull(row)) {
        long word = computeWord(values, row);
        int slot = findSlot(word, values, row);
        slots[slot] = row + 1;
        slotWords[slot] = word;
      }
    }
  }

  private void indexMembers(long[] sorted) {
    long range = sorted.length == 0 ? -1 : sorted[sorted.length - 1] - sorted[0];
    if (range >= 0 && range < MAX_INDEXED_RANGE) {
      minValue = sorted[0];
      // The last entry stands for all values outside the range.
      members = new boolean[(int) range + 2];
      for (long value : sorted) {
        members[(int) (value - minValue)] = true;
      }
    } else if (sorted.length >= MIN_FILTERED_COUNT) {
      long bitCount = Math.min(MAX_FILTER_BIT_COUNT, (long) FILTER_BITS_PER_SLOT * slots.length);
      long[] words = new long[(int) (bitCount / Long.SIZE)];
      for (long value : sorted) {
        int bit = getFilterBit(value, words);
        words[bit >>> 6] |= 1L << bit;
      }
      filter = words;
      // A value that equals the word of any slot is then in the list.
      for (int slot = 0; slot < slots.length; slot++) {
        slotWords[slot] = slots[slot] == 0 ? sorted[0] : slotWords[slot];
      }
    }
  }

  private static int getFilterBit(long value, long[] words) {
    return (int) ((value * 0x9E3779B97F4A7C15L) >>> 38) & (words.length * Long.SIZE - 1);
  }

  /** Rejects most absent values without a branch or an access to the slots. */
  private void probeCandidates(long[] words, FlatVector input, int rowCount, boolean[] output) {
    if (candidates.length < rowCount) {
      candidates = new int[rowCount];
    }
    int[] rows = candidates;
    int candidateCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int bit = getFilterBit(getLow(input, i), words);
      rows[candidateCount] = i;
      candidateCount += (int) (words[bit >>> 6] >>> bit) & 1;
    }
    Arrays.fill(output, 0, rowCount, false);
    int missCount = matchHomeSlots(input, rows, candidateCount, output);
    for (int i = 0; i < missCount; i++) {
      output[rows[i]] = containsRow(input, rows[i]);
    }
  }

  /** Keeps the {@code rows} that differ from their first slot. The cache misses overlap. */
  private int matchHomeSlots(FlatVector input, int[] rows, int rowCount, boolean[] output) {
    long[] words = slotWords;
    int missCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int row = rows[i];
      long value = getLow(input, row);
      long difference = words[getHomeSlot(value)] ^ value;
      output[row] = true;
      rows[missCount] = row;
      missCount += (int) ((difference | -difference) >>> 63);
    }
    return missCount;
  }

  private int getHomeSlot(long word) {
    return (int) (VectorHasher.hashLong(word) >>> 32) & (slots.length - 1);
  }

  private void lookUpMembers(boolean[] table, FlatVector input, int rowCount, boolean[] output) {
    long lastIndex = table.length - 1L;
    for (int i = 0; i < rowCount; i++) {
      long offset = getLow(input, i) - minValue;
      long outsideMask = (offset | (lastIndex - offset)) >> 63;
      output[i] = table[(int) (offset ^ ((offset ^ lastIndex) & outsideMask))];
    }
  }

  private static FlatVector toVector(DataType type, List<ScalarValue> list) {
    FlatVector vector = FlatVector.create(type);
    list.forEach(value -> value.appendTo(vector));
    return vector;
  }

  boolean hasNull() {
    return hasNull;
  }

  /** Requires that the row is not NULL. */
  boolean containsRow(FlatVector input, int row) {
    return slots[findSlot(computeWord(input, row), input, row)] != 0;
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    FlatVector input = arguments[0];
    boolean[] output = resetBooleans(result, rowCount);
    if (members != null) {
      lookUpMembers(members, input, rowCount, output);
    } else if (filter != null) {
      probeCandidates(filter, input, rowCount, output);
    } else {
      for (int i = 0; i < rowCount; i++) {
        output[i] = containsRow(input, i);
      }
    }
    if (hasNull) {
      boolean[] nulls = result.getMutableNulls();
      for (int i = 0; i < rowCount; i++) {
        nulls[i] = !output[i];
      }
    }
  }

  private long computeWord(FlatVector vector, int row) {
    return isWordExact ? getLow(vector, row) : VectorHasher.computeWord(vector, row);
  }

  private int findSlot(long word, FlatVector vector, int row) {
    int mask = slots.length - 1;
    int slot = getHomeSlot(word);
    while (slots[slot] != 0
        && (slotWords[slot] != word
            || (!isWordExact
                && ValueOrder.compareRows(values, slots[slot] - 1, vector, row) != 0))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
