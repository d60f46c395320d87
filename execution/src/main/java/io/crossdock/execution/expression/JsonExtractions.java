package io.crossdock.execution.expression;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.crossdock.execution.function.json.JsonLocator;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates chains such as {@code payload::jsonb -> 'a' ->> 'b'}. All chains on one column share
 * one pass over each document, and only an extracted value is normalized. A document that {@link
 * JsonLocator} declines is evaluated operator by operator, which also raises its error.
 */
final class JsonExtractions {
  /** A chain of extractions. {@code needsNormalForm} is true below a cast to JSONB. */
  private record Chain(Column column, boolean needsNormalForm, List<JsonLocator.Step> steps) {}

  /** The located values in the current batch of one column. Each row is parsed on first use. */
  private static final class DocumentCache {
    final JsonLocator locator = new JsonLocator();
    int[] bounds = new int[0];
    private int stride;
    private @Nullable BytesVector documents;
    private long version;

    /** By row, the index of the document that {@link #bounds} describes, or -1. */
    private int[] parsedIndexes = new int[0];

    void startBatch(BytesVector vector, int rowCount) {
      if (vector != documents
          || vector.getVersion() != version
          || parsedIndexes.length < rowCount
          || stride != 2 * locator.getPathCount()) {
        documents = vector;
        version = vector.getVersion();
        stride = 2 * locator.getPathCount();
        parsedIndexes = Ints.ensureCapacity(parsedIndexes, rowCount, 0);
        bounds = Ints.ensureCapacity(bounds, Math.multiplyExact(parsedIndexes.length, stride), 0);
        Arrays.fill(parsedIndexes, -1);
      }
    }

    /** Returns the offset of the row's bounds, or -1 if the locator declines its document. */
    int locateValues(BytesVector vector, int row, int index) {
      if (parsedIndexes[row] != index) {
        boolean isLocated =
            locator.locateValues(
                vector.getData(),
                vector.getStarts()[index],
                vector.getLengths()[index],
                bounds,
                row * stride);
        parsedIndexes[row] = isLocated ? index : -1;
      }
      return parsedIndexes[row] < 0 ? -1 : row * stride;
    }
  }

  /** Bounds the cache, which has two integers per row and path. */
  private static final int MAX_SHARED_PATH_COUNT = 64;

  private final Map<Column, DocumentCache> caches = new HashMap<>();

  /**
   * Returns null unless {@code call} is a chain with constant steps on a column.
   *
   * @param fallbackFactory compiles {@code call} operator by operator
   */
  @Nullable Evaluator createEvaluator(
      Expression.Call call,
      ToIntFunction<Column> columnIndexer,
      Supplier<Evaluator> fallbackFactory) {
    Chain chain = findChain(call);
    if (chain == null || chain.steps().isEmpty()) {
      return null;
    }
    DocumentCache cache =
        caches.compute(
            chain.column(),
            (_, current) ->
                current == null || current.locator.getPathCount() >= MAX_SHARED_PATH_COUNT
                    ? new DocumentCache()
                    : current);
    int pathId = cache.locator.addPath(chain.steps());
    if (pathId < 0) {
      return null;
    }
    int columnIndex = columnIndexer.applyAsInt(chain.column());
    Supplier<Evaluator> fallback = Suppliers.memoize(fallbackFactory::get);
    BytesVector result = new BytesVector(call.type());
    return (batch, rows, count) -> {
      ColumnVector column = batch.getColumn(columnIndex);
      BytesVector documents = (BytesVector) column.getBase();
      cache.startBatch(documents, batch.rowCount());
      result.clear();
      for (int i = 0; i < count; i++) {
        int row = rows == null ? i : rows[i];
        int index = column.getBaseIndex(row);
        if (documents.isNull(index)) {
          result.appendNull();
          continue;
        }
        int offset = cache.locateValues(documents, row, index);
        if (offset < 0) {
          result.appendRow(fallback.get().evaluate(batch, new int[] {row}, 1), 0);
        } else {
          offset += 2 * pathId;
          appendValue(
              documents.getData(),
              cache.bounds[offset],
              cache.bounds[offset + 1],
              chain.needsNormalForm(),
              result);
        }
      }
      return result;
    };
  }

  private static void appendValue(
      byte[] data, int start, int end, boolean needsNormalForm, BytesVector result) {
    boolean isText = !result.getType().isJson();
    if (start < 0 || (isText && data[start] == 'n')) {
      result.appendNull();
    } else if (isText && data[start] == '"') {
      if (hasByte(data, start, end, '\\')) {
        Kernels.appendObject(new JsonValue(data, start, end).toSqlText(), result);
      } else {
        result.appendBytes(data, start + 1, end - start - 2);
      }
    } else if (needsNormalForm && !isNormal(data, start, end)) {
      result.appendString(new JsonValue(data, start, end).normalize());
    } else {
      result.appendBytes(data, start, end - start);
    }
  }

  /** Returns true only for a value that JSONB prints as it is. */
  private static boolean isNormal(byte[] data, int start, int end) {
    return switch (data[start]) {
      case '{', '[' -> false;
      case 't', 'f', 'n' -> true;
      case '"' -> !hasByte(data, start, end, '\\');
      default ->
          !hasByte(data, start, end, 'e')
              && !hasByte(data, start, end, 'E')
              && !(data[start] == '-' && data[start + 1] == '0' && data[end - 1] == '0');
    };
  }

  private static boolean hasByte(byte[] data, int start, int end, char expected) {
    for (int i = start; i < end; i++) {
      if (data[i] == expected) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Chain findChain(Expression expression) {
    return switch (expression) {
      case Column column when column.type().isJson() -> new Chain(column, false, new ArrayList<>());
      case Expression.Cast(Column column, DataType type)
          when type.isJson() && (column.type().isJson() || column.type().kind() == TypeKind.TEXT) ->
          new Chain(
              column,
              type.kind() == TypeKind.JSONB && !type.equals(column.type()),
              new ArrayList<>());
      case Expression.Call call -> extendChain(call);
      default -> null;
    };
  }

  private static @Nullable Chain extendChain(Expression.Call call) {
    boolean isOperator = Set.of("->", "->>").contains(call.name());
    boolean isNormalizing =
        Set.of("jsonb_extract_path", "jsonb_extract_path_text").contains(call.name());
    if (!isOperator
        && !isNormalizing
        && !Set.of("#>", "#>>", "json_extract_path", "json_extract_path_text")
            .contains(call.name())) {
      return null;
    }
    Chain chain = findChain(call.arguments().getFirst());
    if (chain == null) {
      return null;
    }
    for (Expression argument : call.arguments().subList(1, call.arguments().size())) {
      if (!(argument instanceof Expression.Literal(_, ScalarValue literal))) {
        return null;
      }
      for (ScalarValue value :
          literal instanceof ScalarValue.ListValue list ? list.values() : List.of(literal)) {
        JsonLocator.Step step = convertStep(value, isOperator);
        if (step == null) {
          return null;
        }
        chain.steps().add(step);
      }
    }
    return new Chain(chain.column(), chain.needsNormalForm() || isNormalizing, chain.steps());
  }

  /** The text of a path, unlike that of an operator, also selects an element. */
  private static JsonLocator.@Nullable Step convertStep(ScalarValue value, boolean isOperator) {
    return switch (value) {
      case ScalarValue.LongValue(long index) when index >= 0 && index <= Integer.MAX_VALUE ->
          new JsonLocator.Step(null, (int) index);
      case ScalarValue.BytesValue key when isOperator || !key.toString().matches("[+-]?\\d+") ->
          new JsonLocator.Step(key.toString(), -1);
      case ScalarValue.BytesValue key when key.toString().matches("\\d{1,9}") ->
          new JsonLocator.Step(key.toString(), Integer.parseInt(key.toString()));
      default -> null;
    };
  }
}
