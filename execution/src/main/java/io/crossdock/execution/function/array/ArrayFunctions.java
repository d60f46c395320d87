package io.crossdock.execution.function.array;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.function.comparison.QuantifiedComparisonKernel;
import io.crossdock.execution.function.datetime.DateTimeArithmetic;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.NullPropagation;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of arrays, maps and rows. Arrays start at index 1. */
public final class ArrayFunctions {
  private static final int MAX_LINEAR_SEARCH_LENGTH = 32;

  private static final int MAX_GENERATED_LENGTH = 4 << 20;

  private ArrayFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define("array", "`ARRAY[a, b, ...]`.")
        .add(
            "anyelement?... -> anyarray",
            _ -> ArrayFunctions::constructArrays,
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("row", "`ROW(a, b, ...)`, with fields named `f1`, `f2` and so on.")
        .add(
            "any?... -> row",
            (types, _) ->
                DataType.ofRow(
                    IntStream.range(0, types.size())
                        .mapToObj(i -> new DataType.Field("f" + (i + 1), types.get(i)))
                        .toList()),
            _ -> ArrayFunctions::constructRows,
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("subscript", "`array[index]` or `map[key]`; NULL if there is no such element.")
        .add("anyarray, bigint -> anyelement", _ -> createElementKernel(false), INFALLIBLE)
        .add(
            "anymap, any -> any",
            (types, _) -> getEntryType(types, 1),
            ArrayFunctions::createMapLookupKernel);
    table
        .define("element_at", "Like `subscript`, but a negative index counts from the end.")
        .add("anyarray, bigint -> anyelement", _ -> createElementKernel(true), INFALLIBLE)
        .add(
            "anymap, any -> any",
            (types, _) -> getEntryType(types, 1),
            ArrayFunctions::createMapLookupKernel);

    table
        .define("cardinality", "Number of elements.")
        .add("anyarray -> integer", mapToInteger(row -> row.getLength(0)), INFALLIBLE)
        .add("anymap -> integer", mapToInteger(row -> row.getLength(0)), INFALLIBLE);
    table
        .define("array_length, array_upper", "Length of a dimension; NULL for an empty array.")
        .addRowFunction(
            "anyarray, bigint -> integer", ArrayFunctions::findDimensionLength, INFALLIBLE);
    table
        .define("array_lower", "1, or NULL for an empty array.")
        .addRowFunction(
            "anyarray, bigint -> integer",
            row -> findDimensionLength(row) == null ? null : 1,
            INFALLIBLE);
    table
        .define("trim_array", "Removes the last n elements.")
        .addRowFunction(
            "anyarray, bigint -> anyarray",
            row -> {
              if (row.getLong(1) < 0 || row.getLong(1) > row.getLength(0)) {
                throw new QueryException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR,
                    "number of elements to trim must be between 0 and " + row.getLength(0));
              }
              return row.getElements(0).subList(0, row.getLength(0) - (int) row.getLong(1));
            });
    ArrayDimensions.defineFunctions(table);
    defineConcatenation(table);
    defineSearch(table);
    defineQuantifiedComparisons(table);
    table
        .define(
            "array_to_string",
            "Joins the elements with a delimiter. NULL elements are omitted or replaced by the third argument.")
        .addRowFunction(
            "anyarray, text, text? -> text", ArrayFunctions::joinElements, ACCEPTS_NULL);
    table
        .define(
            "string_to_array",
            "Splits at a delimiter. Fields that equal the third argument become NULL.")
        .add("text, text, text? -> text[]", SplitKernel::new, ACCEPTS_NULL);
    table
        .define("map_keys", "The keys of a map.")
        .add(
            "anymap -> anyarray",
            (types, _) -> DataType.ofArray(getEntryType(types, 0)),
            mapEntryField(0),
            INFALLIBLE);
    table
        .define("map_values", "The values of a map.")
        .add(
            "anymap -> anyarray",
            (types, _) -> DataType.ofArray(getEntryType(types, 1)),
            mapEntryField(1),
            INFALLIBLE);
    table
        .define(
            "generate_series_array",
            "The values of `generate_series(start, stop [, step])` as an array of at most 4,194,304.")
        .addRowFunction("integer, integer, integer? -> integer[]", ArrayFunctions::generateNumbers)
        .addRowFunction("bigint, bigint, bigint? -> bigint[]", ArrayFunctions::generateNumbers)
        .add(
            "numeric, numeric, numeric? -> numeric[]",
            (types, _) -> DataType.ofArray(TypeCoercion.getScalePreservingType(types)),
            mapRows(ArrayFunctions::generateNumbers))
        .addRowFunction(
            "timestamptz, timestamptz, interval -> timestamptz[]",
            row -> generateTimes(row, row.getZone()))
        .addRowFunction(
            "timestamp, timestamp, interval -> timestamp[]",
            row -> generateTimes(row, ZoneOffset.UTC));
  }

  private static void defineConcatenation(FunctionTable table) {
    table
        .define("||, array_cat", "Concatenates arrays.")
        .addRowFunction(
            "anyarray, anyarray -> anyarray",
            row ->
                row.isNull(0) && row.isNull(1)
                    ? null
                    : concatenate(row.getElements(0), row.getElements(1)),
            ACCEPTS_NULL);
    table
        .define("||, array_append", "Appends an element.")
        .addRowFunction(
            "anyarray, anyelement -> anyarray",
            row -> concatenate(row.getElements(0), List.of(row.getValue(1))),
            ACCEPTS_NULL);
    table
        .define("||, array_prepend", "Prepends an element.")
        .addRowFunction(
            "anyelement, anyarray -> anyarray",
            row -> concatenate(List.of(row.getValue(0)), row.getElements(1)),
            ACCEPTS_NULL);
  }

  private static void defineSearch(FunctionTable table) {
    table
        .define(
            "array_position",
            "Index of the first occurrence, from an optional start index, or NULL.")
        .addRowFunction(
            "anyarray, anyelement, bigint? -> integer",
            ArrayFunctions::findFirstPosition,
            ACCEPTS_NULL);
    table
        .define("array_positions", "Indexes of all occurrences.")
        .addRowFunction(
            "anyarray, anyelement -> integer[]",
            row -> row.isNull(0) ? null : findPositions(row).boxed().toList(),
            ACCEPTS_NULL);
    table
        .define("array_remove", "Removes all occurrences.")
        .addRowFunction(
            "anyarray, anyelement -> anyarray",
            row -> replaceElements(row, List.of()),
            ACCEPTS_NULL);
    table
        .define("array_replace", "Replaces all occurrences of the second argument with the third.")
        .addRowFunction(
            "anyarray, anyelement, anyelement -> anyarray",
            row -> replaceElements(row, List.of(row.getValue(2))),
            ACCEPTS_NULL);
    String predicate = "anyarray, anyarray -> boolean";
    table
        .define("@>", "True if the first array has every element of the second.")
        .addRowFunction(predicate, row -> countContained(row, 1, 0) == row.getLength(1));
    table
        .define("<@", "True if the second array has every element of the first.")
        .addRowFunction(predicate, row -> countContained(row, 0, 1) == row.getLength(0));
    table
        .define("&&", "True if the arrays share an element.")
        .addRowFunction(predicate, row -> countContained(row, 0, 1) > 0);
  }

  private static void defineQuantifiedComparisons(FunctionTable table) {
    for (ComparisonOperator operator :
        EnumSet.complementOf(EnumSet.of(ComparisonOperator.NOT_DISTINCT))) {
      for (String quantifier : List.of("any", "all")) {
        table
            .define(
                operator.getSymbol() + " " + quantifier,
                "Compares a value with " + quantifier + " of the elements.")
            .add(
                "anyelement, anyarray -> boolean",
                _ -> new QuantifiedComparisonKernel(operator, quantifier.equals("any")),
                ACCEPTS_NULL,
                INFALLIBLE);
      }
    }
  }

  private static void constructArrays(FlatVector[] arguments, int rowCount, FlatVector result) {
    ArrayVector arrays = (ArrayVector) result;
    for (int i = 0; i < rowCount; i++) {
      arrays.appendView(arrays.getElements().getSize(), arguments.length);
      for (FlatVector argument : arguments) {
        arrays.getElements().appendRow(argument, i);
      }
    }
  }

  private static void constructRows(FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < arguments.length; i++) {
      ((RowVector) result).getFields().get(i).appendRange(arguments[i], 0, rowCount);
    }
    result.resize(rowCount);
  }

  private static Kernel createElementKernel(boolean countsFromEnd) {
    return (arguments, rowCount, result) -> {
      ArrayVector arrays = (ArrayVector) arguments[0];
      for (int i = 0; i < rowCount; i++) {
        long index = arguments[1].getLong(i);
        if (countsFromEnd && index < 0) {
          index += arrays.getLengths()[i] + 1;
        }
        if (index < 1 || index > arrays.getLengths()[i]) {
          result.appendNull();
        } else {
          result.appendRow(arrays.getElements(), arrays.getStarts()[i] + (int) index - 1);
        }
      }
    };
  }

  private static DataType getEntryType(List<DataType> types, int fieldIndex) {
    return types.getFirst().getElementType().fields().get(fieldIndex).type();
  }

  private static Kernel createMapLookupKernel(CallSite site) {
    DataType keyType = getEntryType(List.of(site.getType(0)), 0);
    NullPropagation keyCast =
        new NullPropagation(
            Casts.bindKernel(site.getType(1), keyType, site.context()),
            List.of(site.getType(1)),
            keyType);
    return (arguments, rowCount, result) -> {
      ArrayVector maps = (ArrayVector) arguments[0];
      List<FlatVector> entries = ((RowVector) maps.getElements()).getFields();
      FlatVector keys = keyCast.applyKernel(new FlatVector[] {arguments[1]}, rowCount);
      for (int i = 0; i < rowCount; i++) {
        // As in Parquet, the last entry of a repeated key counts.
        int entry = maps.getStarts()[i] + maps.getLengths()[i] - 1;
        while (entry >= maps.getStarts()[i]
            && ValueOrder.compareRows(entries.get(0), entry, keys, i) != 0) {
          entry--;
        }
        if (entry < maps.getStarts()[i]) {
          result.appendNull();
        } else {
          result.appendRow(entries.get(1), entry);
        }
      }
    };
  }

  private static KernelFactory mapEntryField(int fieldIndex) {
    return mapRows(row ->
        row.getElements(0).stream()
            .map(entry -> ((ScalarValue.ListValue) entry).values().get(fieldIndex))
            .toList());
  }

  private static @Nullable Integer findDimensionLength(Arguments row) {
    FlatVector vector = row.getVector(0);
    int index = row.getRow();
    for (long dimension = 1;
        vector instanceof ArrayVector arrays
            && !arrays.isNull(index)
            && arrays.getLengths()[index] > 0;
        dimension++) {
      if (dimension == row.getLong(1)) {
        return arrays.getLengths()[index];
      }
      vector = arrays.getElements();
      index = arrays.getStarts()[index];
    }
    return null;
  }

  private static List<ScalarValue> concatenate(List<ScalarValue> first, List<ScalarValue> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Tests the element at the zero-based {@code index} against the second argument. */
  private static boolean matchesElement(Arguments row, int index) {
    return ValueOrder.compareRows(
            row.getElementVector(0), row.getStart(0) + index, row.getVector(1), row.getRow())
        == 0;
  }

  private static @Nullable Integer findFirstPosition(Arguments row) {
    if (row.isNull(0) || row.getLength(0) == 0) {
      return null;
    } else if (row.getCount() == 3 && row.isNull(2)) {
      throw new QueryException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    for (long position = Math.max(1, row.getLong(2, 1)); position <= row.getLength(0); position++) {
      if (matchesElement(row, (int) position - 1)) {
        return (int) position;
      }
    }
    return null;
  }

  private static IntStream findPositions(Arguments row) {
    return IntStream.rangeClosed(1, row.getLength(0))
        .filter(position -> matchesElement(row, position - 1));
  }

  private static @Nullable Object replaceElements(Arguments row, List<ScalarValue> replacement) {
    List<ScalarValue> elements = row.getElements(0);
    List<ScalarValue> output = new ArrayList<>();
    for (int i = 0; i < elements.size(); i++) {
      output.addAll(matchesElement(row, i) ? replacement : List.of(elements.get(i)));
    }
    return row.isNull(0) ? null : output;
  }

  /** Counts the non-NULL elements of one array argument that occur in another. */
  private static long countContained(Arguments row, int needles, int haystack) {
    ColumnVector values = row.getElementVector(needles);
    ColumnVector candidates = row.getElementVector(haystack);
    IntStream indexes =
        IntStream.range(row.getStart(needles), row.getEnd(needles)).filter(i -> !values.isNull(i));
    if (Math.min(row.getLength(needles), row.getLength(haystack)) <= MAX_LINEAR_SEARCH_LENGTH) {
      return indexes
          .filter(i ->
              IntStream.range(row.getStart(haystack), row.getEnd(haystack))
                  .anyMatch(j -> ValueOrder.compareRows(values, i, candidates, j) == 0))
          .count();
    }
    Integer[] sorted =
        IntStream.range(row.getStart(haystack), row.getEnd(haystack))
            .boxed()
            .toArray(Integer[]::new);
    Arrays.sort(sorted, (i, j) -> ValueOrder.compareRows(candidates, i, candidates, j));
    // The comparator's first argument is an element of the array, and its second is the key.
    return indexes
        .filter(index ->
            Arrays.binarySearch(
                    sorted, index, (j, i) -> ValueOrder.compareRows(candidates, j, values, i))
                >= 0)
        .count();
  }

  private static @Nullable String joinElements(Arguments row) {
    if (row.isNull(0) || row.isNull(1)) {
      return null;
    }
    StringJoiner joiner = new StringJoiner(row.getString(1));
    for (int i = row.getStart(0); i < row.getEnd(0); i++) {
      if (!row.getElementVector(0).isNull(i)) {
        joiner.add(ValueText.format(row.getElementVector(0), i, row.getZone()));
      } else if (row.getCount() == 3 && !row.isNull(2)) {
        joiner.add(row.getString(2));
      }
      TextBuffer.checkValueSize(joiner.length());
    }
    return joiner.toString();
  }

  private static List<Object> generateNumbers(Arguments row) {
    BigDecimal step = row.getCount() == 3 ? row.getDecimal(2) : BigDecimal.ONE;
    BigDecimal stop = row.getDecimal(1);
    boolean isInteger = row.getVector(0).getType().isInteger();
    List<Object> values = new ArrayList<>();
    for (BigDecimal value = row.getDecimal(0);
        continuesSeries(value.compareTo(stop), step.signum(), values);
        value = value.add(step)) {
      values.add(isInteger ? (Object) value.longValue() : value);
    }
    return values;
  }

  private static List<Object> generateTimes(Arguments row, ZoneId zone) {
    Interval step = row.getInterval(2);
    int direction =
        Intervals.compare(Intervals.packHigh(step.months(), step.days()), step.micros(), 0, 0);
    List<Object> values = new ArrayList<>();
    for (long value = row.getLong(0);
        continuesSeries(Long.compare(value, row.getLong(1)), direction, values);
        value = DateTimeArithmetic.addInterval(value, step, zone)) {
      values.add(value);
    }
    return values;
  }

  private static boolean continuesSeries(int orderToStop, int direction, List<Object> values) {
    if (direction == 0) {
      throw createInvalidArgument("step size cannot equal zero");
    }
    HeapGuard.checkCollectionSize(values.size());
    if (values.size() > MAX_GENERATED_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the series exceeds the limit of " + MAX_GENERATED_LENGTH + " values");
    }
    return orderToStop * direction <= 0;
  }
}
