package io.crossdock.execution.function;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;
import static io.crossdock.execution.function.kernel.Trait.VOLATILE;

import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Functions of any type, and session information. */
final class GeneralFunctions {
  private GeneralFunctions() {}

  static void defineFunctions(FunctionTable table) {
    table
        .define(
            "check_single_row",
            "The value of a scalar subquery, or error 21000 if its row count, the second argument, exceeds 1.")
        .add(
            "anyelement, bigint -> anyelement",
            _ -> GeneralFunctions::checkSingleRow,
            ACCEPTS_NULL);
    table
        .define("redact_errors", "Internal: the argument, whose errors quote no value.")
        .add(
            "anyelement -> anyelement",
            _ -> (arguments, rowCount, result) -> result.appendRange(arguments[0], 0, rowCount),
            INFALLIBLE,
            Trait.HANDLES_ERRORS);
    table
        .define("is_true_or_error", "Internal: whether the condition is true or has a data error.")
        .add(
            "boolean -> boolean",
            _ -> (arguments, rowCount, result) -> result.appendRange(arguments[0], 0, rowCount),
            ACCEPTS_NULL,
            Trait.HANDLES_ERRORS);
    table
        .define("catch_data_error", "Internal: the argument's error message.")
        .add(
            "anyelement -> text",
            _ ->
                (_, _, _) -> {
                  throw new IllegalStateException(
                      "ExpressionCompiler must evaluate catch_data_error");
                },
            ACCEPTS_NULL,
            Trait.HANDLES_ERRORS);
    table
        .define("raise_data_error", "Internal: true for NULL, otherwise 22000.")
        .add("text -> boolean", _ -> GeneralFunctions::raiseDataError, ACCEPTS_NULL);
    table
        .define(
            "check_row_count",
            "Internal: the row count of the clause `'LIMIT'` or `'OFFSET'`, or error 2201W or 2201X if it is negative.")
        .addRowFunction(
            "bigint, text -> bigint",
            row -> {
              if (row.getLong(0) < 0) {
                throw new QueryException(
                    row.getString(1).equals("LIMIT")
                        ? SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
                        : SqlState.INVALID_ROW_COUNT_IN_OFFSET_CLAUSE,
                    row.getString(1) + " must not be negative");
              }
              return row.getLong(0);
            });
    table
        .define(
            "check_single_match",
            "True, or error 21000 of `MERGE` if the number of matches of a target row exceeds 1.")
        .addRowFunction(
            "bigint -> boolean",
            row ->
                checkAtMostOne(
                    row.getLong(0),
                    "MERGE command cannot affect row a second time: several source rows match one target row"));
    table
        .define(
            "check_unique_key",
            "True, or error 21000 of an upsert sink if the number of rows of a key exceeds 1.")
        .addRowFunction(
            "bigint -> boolean",
            row -> checkAtMostOne(row.getLong(0), "several rows have the same key"));
    table
        .define(
            "check_replacement_row",
            "1, or error 23514 of `REPLACE WHERE` unless the condition is true.")
        .add("boolean -> bigint", _ -> GeneralFunctions::checkReplacementRows, ACCEPTS_NULL);
    table
        .define(
            "check_exact_group",
            "True, or error 22000 if the argument is true: a top-N has selected a bound instead of a group.")
        .add("boolean -> boolean", _ -> GeneralFunctions::checkExactGroups);
    table
        .define(
            "hash_bucket",
            "A hash of the other arguments, from 0 to below the first. Values that `GROUP BY` finds equal, NULL included, have the same bucket.")
        .add("integer, any... -> integer", _ -> createBucketKernel(), ACCEPTS_NULL);
    table
        .define("order_bucket", "A non-decreasing function with 256 results per power of two.")
        .add("double -> integer", _ -> GeneralFunctions::computeOrderBuckets);
    table
        .define(
            "iceberg_transform",
            "Applies an Iceberg partition transform, given as a literal such as `'DAY'` or `'BUCKET'`, with its parameter.")
        .add(
            "any, text, integer -> any",
            (types, arguments) ->
                PartitionTransforms.getResultType(readTransform(arguments), types.getFirst()),
            GeneralFunctions::createTransformKernel,
            DENSE);
    table
        .define(
            "check_storable",
            "Internal: the value, or error 22003 if it has a number too large for a table column.")
        .add(
            "anyelement -> anyelement",
            _ ->
                (arguments, rowCount, result) -> {
                  StoredNumerics.convertToDecimals(arguments[0], rowCount);
                  result.appendRange(arguments[0], 0, rowCount);
                });
    table
        .define("nullif", "NULL if the arguments are equal, otherwise the first.")
        .add(
            "anyelement, anyelement -> anyelement",
            _ -> SelectionKernels.createNullIfKernel(),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("greatest", "The largest argument that is not NULL.")
        .add(
            "anyelement... -> anyelement",
            site -> SelectionKernels.createExtremumKernel(site.resultType(), false),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("least", "The smallest argument that is not NULL.")
        .add(
            "anyelement... -> anyelement",
            site -> SelectionKernels.createExtremumKernel(site.resultType(), true),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("num_nulls", "Number of NULL arguments.")
        .add(
            "any... -> integer",
            mapToInteger(GeneralFunctions::countNulls),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("num_nonnulls", "Number of arguments that are not NULL.")
        .add(
            "any... -> integer",
            mapToInteger(row -> row.getCount() - countNulls(row)),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("current_user, session_user, current_role", "The name of the user.")
        .addRowFunction("-> text", row -> row.getSite().context().userName(), INFALLIBLE);
    table
        .define("pg_typeof", "The name of the argument's type.")
        .addRowFunction(
            "any -> text",
            row -> formatTypeName(row.getSite().getType(0)),
            ACCEPTS_NULL,
            INFALLIBLE);
    table
        .define("gen_random_uuid", "A random version 4 UUID.")
        .addRowFunction(
            "-> uuid",
            _ -> {
              UUID uuid = UUID.randomUUID();
              return new ScalarValue.Int128Value(
                  uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
            },
            VOLATILE,
            INFALLIBLE);
  }

  private static WriteTarget.Transform readTransform(List<Expression> arguments) {
    String name = CallSite.findConstantText(arguments.get(1));
    return Stream.of(WriteTarget.Transform.values())
        .filter(transform -> transform.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            createInvalidArgument(
                "the transform must be a literal, one of "
                    + List.of(WriteTarget.Transform.values())));
  }

  private static Kernel createTransformKernel(CallSite site) {
    WriteTarget.Transform transform = readTransform(site.arguments());
    DataType type = site.getType(0);
    Long parameter = CallSite.findConstantInteger(site.arguments().get(2));
    boolean isApplicable =
        switch (transform) {
          case IDENTITY, VOID -> true;
          case BUCKET, TRUNCATE ->
              parameter != null && parameter > 0 && !type.isNested() && !type.isFloatingPoint();
          default -> TypeCoercion.canCastImplicitly(type, DataType.TIMESTAMPTZ);
        };
    if (parameter == null || !isApplicable) {
      throw createInvalidArgument(
          "transform %s(%s) does not apply to type %s".formatted(transform, parameter, type));
    }
    return (arguments, rowCount, result) ->
        PartitionTransforms.applyTransform(
            transform, parameter.intValue(), arguments[0], rowCount, result);
  }

  private static boolean checkAtMostOne(long rowCount, String message) {
    if (rowCount > 1) {
      throw new QueryException(SqlState.CARDINALITY_VIOLATION, message);
    }
    return true;
  }

  private static void raiseDataError(FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < rowCount; i++) {
      if (!arguments[0].isNull(i)) {
        throw new QueryException(
            SqlState.DATA_EXCEPTION, ((BytesVector) arguments[0]).getString(i));
      }
      ((BooleanVector) result).appendBoolean(true);
    }
  }

  private static void checkSingleRow(FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < rowCount; i++) {
      if (!arguments[1].isNull(i) && arguments[1].getLong(i) > 1) {
        throw new QueryException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
    }
    result.appendRange(arguments[0], 0, rowCount);
  }

  private static void checkReplacementRows(
      FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < rowCount; i++) {
      if (arguments[0].isNull(i) || !arguments[0].getBoolean(i)) {
        throw new QueryException(
            SqlState.CHECK_VIOLATION, "a new row does not satisfy the REPLACE WHERE condition");
      }
    }
    result.reset(rowCount);
    Arrays.fill(((LongVector) result).getValues(), 0, rowCount, 1);
  }

  private static void checkExactGroups(FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < rowCount; i++) {
      if (arguments[0].getBoolean(i)) {
        throw new QueryException(
            SqlState.DATA_EXCEPTION, "a group that was not aggregated can be in the result");
      }
    }
    Arrays.fill(Kernels.resetBooleans(result, rowCount), 0, rowCount, true);
  }

  private static String formatTypeName(DataType type) {
    return switch (type.kind()) {
      case TIME, TIMESTAMP -> type + " without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> formatTypeName(type.getElementType()) + "[]";
      case ROW -> "record";
      default -> type.kind().getSqlName();
    };
  }

  private static long countNulls(Arguments row) {
    return IntStream.range(0, row.getCount()).filter(row::isNull).count();
  }

  private static void computeOrderBuckets(FlatVector[] arguments, int rowCount, FlatVector result) {
    double[] values = Kernels.getDoubles(arguments[0]);
    int[] buckets = Kernels.resetInts(result, rowCount);
    for (int i = 0; i < rowCount; i++) {
      // The sign, the exponent and 8 bits of the significand.
      long bits = Double.doubleToLongBits(values[i]);
      buckets[i] = (int) ((bits ^ ((bits >> 63) >>> 1)) >> 44);
    }
  }

  private static Kernel createBucketKernel() {
    VectorHasher hasher = new VectorHasher();
    LongVector hashVector = new LongVector(DataType.BIGINT);
    return (arguments, rowCount, result) -> {
      int[] bucketCounts = ((IntVector) arguments[0]).getValues();
      int sign = 0;
      for (int i = 0; i < rowCount; i++) {
        sign |= bucketCounts[i] | (bucketCounts[i] - 1);
      }
      for (int i = 0; arguments[0].mayHaveNulls() && i < rowCount; i++) {
        sign |= arguments[0].isNull(i) ? -1 : 0;
      }
      if (sign < 0) {
        throw createInvalidArgument("the bucket count of hash_bucket must be positive");
      }
      hashVector.reset(rowCount);
      long[] hashes = hashVector.getValues();
      hasher.hashRows(List.of(arguments).subList(1, arguments.length), rowCount, hashes);
      result.reset(rowCount);
      int[] buckets = ((IntVector) result).getValues();
      for (int i = 0; i < rowCount; i++) {
        // The low bits are independent of the row's shuffle partition.
        buckets[i] = VectorHasher.getPartition(hashes[i] << Integer.SIZE, bucketCounts[i]);
      }
    };
  }
}
