package io.crossdock.execution.function.string;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Arrays;

/** The Levenshtein distance, in code points. */
public final class EditDistance {
  /** Bounds the time of one row, which is the product of the lengths. */
  private static final long MAX_LENGTH_PRODUCT = 10_000_000;

  private EditDistance() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "levenshtein, levenshtein_distance",
            "The number of insertions, deletions and replacements of characters between two texts. The product of their lengths is at most 10 million.")
        .add(
            "text, text -> integer",
            Kernels.mapToInteger(
                row -> computeDistance(readCodePoints(row, 0), readCodePoints(row, 1))));
  }

  private static int[] readCodePoints(Arguments row, int index) {
    String text = row.getString(index);
    int[] codePoints = new int[text.codePointCount(0, text.length())];
    for (int i = 0, offset = 0;
        i < codePoints.length;
        offset += Character.charCount(codePoints[i++])) {
      codePoints[i] = text.codePointAt(offset);
    }
    return codePoints;
  }

  private static int computeDistance(int[] source, int[] target) {
    if ((long) source.length * target.length > MAX_LENGTH_PRODUCT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the product of the lengths of the arguments of levenshtein exceeds "
              + MAX_LENGTH_PRODUCT);
    }
    CancellationCheck.throwIfCancelled();
    // The distances from a prefix of source to each prefix of target.
    int[] distances = new int[target.length + 1];
    Arrays.setAll(distances, length -> length);
    for (int codePoint : source) {
      int diagonal = distances[0]++;
      for (int j = 0; j < target.length; j++) {
        int replacement = diagonal + (codePoint == target[j] ? 0 : 1);
        diagonal = distances[j + 1];
        distances[j + 1] = Math.min(replacement, Math.min(diagonal, distances[j]) + 1);
      }
    }
    return distances[target.length];
  }
}
