package io.crossdock.execution.hash;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Selects the rows of a lookup by whether they have an id. An absent key has a negative id. */
public final class IdSelection {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  private static final IntVector LANE_INDEXES = IntVector.zero(SPECIES).addIndex(1);

  // Below 256 bits the JIT has no compress instruction, and the emulation is slower than a loop.
  private static final boolean USES_SIMD = SPECIES.vectorBitSize() >= 256;

  private IdSelection() {}

  /**
   * Writes the rows whose id is negative to {@code rows}, which can be {@code ids}, and returns
   * their count.
   */
  public static int selectNegativeRows(int[] ids, int count, int[] rows) {
    return hasNegativeId(ids, count) ? compressNegativeRows(ids, count, rows) : 0;
  }

  public static boolean hasNegativeId(int[] ids, int count) {
    IntVector union = IntVector.zero(SPECIES);
    int bound = SPECIES.loopBound(count);
    for (int row = 0; row < bound; row += SPECIES.length()) {
      union = union.or(IntVector.fromArray(SPECIES, ids, row));
    }
    int sign = union.reduceLanes(VectorOperators.OR);
    for (int row = bound; row < count; row++) {
      sign |= ids[row];
    }
    return sign < 0;
  }

  private static int compressNegativeRows(int[] ids, int count, int[] rows) {
    int absentCount = 0;
    int row = 0;
    for (int bound = USES_SIMD ? SPECIES.loopBound(count) : 0;
        row < bound;
        row += SPECIES.length()) {
      VectorMask<Integer> isAbsent = IntVector.fromArray(SPECIES, ids, row).lt(0);
      LANE_INDEXES.add(row).compress(isAbsent).intoArray(rows, absentCount);
      absentCount += isAbsent.trueCount();
    }
    for (; row < count; row++) {
      int id = ids[row];
      rows[absentCount] = row;
      absentCount += id >>> 31;
    }
    return absentCount;
  }

  /**
   * Writes the other rows to {@code rows} and their ids to {@code foundIds}, which can be {@code
   * ids}, and returns their count.
   */
  public static int selectFoundRows(int[] ids, int count, int[] rows, int[] foundIds) {
    int foundCount = 0;
    int row = 0;
    for (int bound = USES_SIMD ? SPECIES.loopBound(count) : 0;
        row < bound;
        row += SPECIES.length()) {
      IntVector lanes = IntVector.fromArray(SPECIES, ids, row);
      VectorMask<Integer> isFound = lanes.compare(VectorOperators.GE, 0);
      LANE_INDEXES.add(row).compress(isFound).intoArray(rows, foundCount);
      lanes.compress(isFound).intoArray(foundIds, foundCount);
      foundCount += isFound.trueCount();
    }
    for (; row < count; row++) {
      int id = ids[row];
      rows[foundCount] = row;
      foundIds[foundCount] = id;
      foundCount += ~id >>> 31;
    }
    return foundCount;
  }
}
