package io.crossdock.execution.function.array;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import java.util.stream.IntStream;

/** The array functions of Trino and Spark. An inner array is one element. */
public final class ElementFunctions {
  private ElementFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    String signature = "anyarray -> anyarray";
    table
        .define("array_sort", "The elements in ascending order, with NULL last.")
        .add(
            signature,
            _ -> ElementIndexes.createKernel(ElementIndexes::sortByValue),
            Trait.INFALLIBLE);
    table
        .define("array_distinct", "The first occurrence of each element, NULL included.")
        .add(
            signature,
            _ -> ElementIndexes.createKernel(ElementIndexes::removeDuplicates),
            Trait.INFALLIBLE);
    table
        .define("array_reverse", "The elements in reverse order.")
        .add(
            signature,
            _ -> ElementIndexes.createKernel((indexes, _) -> indexes.reverseOrder()),
            Trait.INFALLIBLE);
    table
        .define("array_min", "The least element other than NULL.")
        .add("anyarray -> anyelement", _ -> createExtremeKernel(-1), Trait.INFALLIBLE);
    table
        .define("array_max", "The greatest element other than NULL.")
        .add("anyarray -> anyelement", _ -> createExtremeKernel(1), Trait.INFALLIBLE);
    table
        .define(
            "zip",
            "Rows of the elements at equal indexes of the arrays. Shorter arrays are padded with NULL.")
        .add(
            "any, any... -> anyarray",
            (types, _) ->
                DataType.ofArray(
                    DataType.ofRow(
                        IntStream.range(0, types.size())
                            .mapToObj(i ->
                                new DataType.Field(
                                    "f" + (i + 1), getElementType("zip", types.get(i))))
                            .toList())),
            _ -> ElementFunctions::zipArrays,
            Trait.INFALLIBLE);
  }

  /** Throws 42883 unless {@code type}, of an argument of {@code functionName}, is an array type. */
  public static DataType getElementType(String functionName, DataType type) {
    if (type.kind() != TypeKind.ARRAY) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s requires an array, not type %s".formatted(functionName, type));
    }
    return type.getElementType();
  }

  static void zipArrays(FlatVector[] arguments, int rowCount, FlatVector result) {
    ArrayVector output = (ArrayVector) result;
    RowVector tuples = (RowVector) output.getElements();
    int tupleCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int maxLength = 0;
      for (FlatVector argument : arguments) {
        maxLength = Math.max(maxLength, ((ArrayVector) argument).getLengths()[row]);
      }
      for (int i = 0; i < arguments.length; i++) {
        ArrayVector input = (ArrayVector) arguments[i];
        int length = input.getLengths()[row];
        tuples.getFields().get(i).appendRange(input.getElements(), input.getStarts()[row], length);
        if (length < maxLength) {
          tuples.getFields().get(i).appendNulls(maxLength - length);
        }
      }
      output.appendView(tupleCount, maxLength);
      tupleCount += maxLength;
    }
    tuples.resize(tupleCount);
  }

  /** {@code sign} is 1 for the maximum and -1 for the minimum. */
  private static Kernel createExtremeKernel(int sign) {
    return (arguments, rowCount, result) -> {
      ArrayVector arrays = (ArrayVector) arguments[0];
      FlatVector elements = arrays.getElements();
      for (int row = 0; row < rowCount; row++) {
        int extremeIndex = -1;
        for (int index = arrays.getStarts()[row], end = index + arrays.getLengths()[row];
            index < end;
            index++) {
          if (!elements.isNull(index)
              && (extremeIndex < 0
                  || sign
                          * Integer.signum(
                              ValueOrder.compareRows(elements, index, elements, extremeIndex))
                      > 0)) {
            extremeIndex = index;
          }
        }
        if (extremeIndex < 0) {
          result.appendNull();
        } else {
          result.appendRow(elements, extremeIndex);
        }
      }
    };
  }
}
