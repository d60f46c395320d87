package io.crossdock.execution.state;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.VectorHasher;
import java.util.stream.IntStream;

/**
 * The equality by which a retraction finds its row. Unlike SQL's, it tells -0 from 0, and never
 * parses JSON.
 */
final class RowIdentity {
  private RowIdentity() {}

  /**
   * Reduces a value to the word that {@link VectorHasher#combineHash} takes. Stored state is sorted
   * by it, so it must never change.
   */
  static long computeWord(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return 0;
    }
    return switch (vector) {
      case BytesVector bytes ->
          VectorHasher.computeBytesWord(
              bytes.getData(), bytes.getStarts()[row], bytes.getLengths()[row]);
      case ArrayVector arrays ->
          IntStream.range(0, arrays.getLengths()[row])
              .mapToLong(i -> computeWord(arrays.getElements(), arrays.getStarts()[row] + i))
              .reduce(0, VectorHasher::combineHash);
      case RowVector rows ->
          rows.getFields().stream()
              .mapToLong(field -> computeWord(field, row))
              .reduce(0, VectorHasher::combineHash);
      default -> VectorHasher.computeWord(vector, row);
    };
  }

  static boolean areIdentical(FlatVector left, int i, FlatVector right, int j) {
    if (left.isNull(i) || right.isNull(j)) {
      return left.isNull(i) == right.isNull(j);
    }
    return switch (left) {
      case LongVector longs -> longs.getLong(i) == right.getLong(j);
      case BytesVector bytes -> ValueOrder.compareBytes(bytes, i, (BytesVector) right, j) == 0;
      case ArrayVector arrays -> {
        ArrayVector others = (ArrayVector) right;
        yield arrays.getLengths()[i] == others.getLengths()[j]
            && IntStream.range(0, arrays.getLengths()[i])
                .allMatch(k ->
                    areIdentical(
                        arrays.getElements(),
                        arrays.getStarts()[i] + k,
                        others.getElements(),
                        others.getStarts()[j] + k));
      }
      case RowVector rows ->
          IntStream.range(0, rows.getFields().size())
              .allMatch(k ->
                  areIdentical(
                      rows.getFields().get(k), i, ((RowVector) right).getFields().get(k), j));
      default ->
          ValueOrder.compareRows(left, i, right, j) == 0
              && ValueOrder.compareRepresentations(left, i, right, j) == 0;
    };
  }
}
