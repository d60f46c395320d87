package io.crossdock.execution.function.array;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes an array of arrays behave as PostgreSQL's array of several dimensions. */
public final class ArrayDimensions {
  private static final Set<String> ELEMENT_FUNCTIONS =
      Set.of("cardinality", "array_to_string", "@>", "<@", "&&");

  private ArrayDimensions() {}

  /**
   * Returns true if the function reads the elements of its array arguments whatever their
   * dimensions.
   */
  public static boolean ignoresDimensions(String name) {
    return ELEMENT_FUNCTIONS.contains(name) || name.endsWith(" any") || name.endsWith(" all");
  }

  public static boolean isMultidimensional(DataType type) {
    return type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.ARRAY;
  }

  /** Returns {@code target} with the dimensions of {@code source}, which a cast keeps. */
  public static DataType addDimensions(DataType target, DataType source) {
    return isMultidimensional(source)
            && target.kind() == TypeKind.ARRAY
            && !isMultidimensional(target)
        ? DataType.ofArray(addDimensions(target, source.getElementType()))
        : target;
  }

  /** Returns true if a conversion would make elements of inner arrays, at any depth. */
  public static boolean losesDimensions(DataType source, DataType target) {
    return !addDimensions(target, source).equals(target)
        || IntStream.range(0, Math.min(source.fields().size(), target.fields().size()))
            .anyMatch(
                i -> losesDimensions(source.fields().get(i).type(), target.fields().get(i).type()));
  }

  static void defineFunctions(FunctionTable table) {
    table
        .define("flatten_array", "The elements of all dimensions, as an array of one dimension.")
        .add(
            "anyarray -> anyarray",
            (types, _) -> flattenType(types.getFirst()),
            Kernels.mapRows(
                row -> listElements(row.getValue(0), row.getVector(0).getType()).toList()),
            Trait.INFALLIBLE);
    table
        .define(
            "array_slice",
            "`array[from:to]`, with one pair of bounds for each of the first dimensions.")
        .addRowFunction(
            "anyarray, bigint, bigint... -> anyarray",
            row -> sliceArray(row.getValue(0), row.getVector(0).getType(), row, 1),
            Trait.INFALLIBLE);
  }

  private static DataType flattenType(DataType type) {
    return isMultidimensional(type) ? flattenType(type.getElementType()) : type;
  }

  private static Stream<ScalarValue> listElements(ScalarValue value, DataType type) {
    if (type.kind() != TypeKind.ARRAY) {
      return Stream.of(value);
    }
    return value instanceof ScalarValue.ListValue list
        ? list.values().stream().flatMap(element -> listElements(element, type.getElementType()))
        : Stream.empty();
  }

  /**
   * Applies the bounds in the arguments from {@code boundIndex}. One empty dimension empties the
   * array.
   */
  private static ScalarValue sliceArray(
      ScalarValue array, DataType type, Arguments row, int boundIndex) {
    if (boundIndex + 1 >= row.getCount()) {
      return array;
    }
    ScalarValue empty = new ScalarValue.ListValue(List.of());
    if (type.kind() != TypeKind.ARRAY
        || !(array instanceof ScalarValue.ListValue(List<ScalarValue> elements))) {
      return empty;
    }
    int end = Math.clamp(row.getLong(boundIndex + 1), 0, elements.size());
    List<ScalarValue> slice =
        elements.subList(Math.clamp(row.getLong(boundIndex), 1, end + 1) - 1, end).stream()
            .map(element -> sliceArray(element, type.getElementType(), row, boundIndex + 2))
            .toList();
    return boundIndex + 3 < row.getCount() && slice.stream().allMatch(empty::equals)
        ? empty
        : new ScalarValue.ListValue(slice);
  }
}
