package io.crossdock.execution.function.json;

import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The state of one evaluation of a JSON path. */
final class JsonPathContext {
  private static final long BASE_STEP_LIMIT = 1_000_000;
  private static final long STEP_LIMIT_PER_BYTE = 10;

  /** A part of a path. It passes each of its items to {@code output}, in order. */
  interface Path {
    /** {@code current} is the value of {@code @}. */
    void emitItems(JsonPathContext context, JsonValue current, Consumer<JsonValue> output);
  }

  final JsonValue root;
  final JsonValue variables;
  final boolean isLax;

  /** True in lax mode, and for the accessors that follow {@code .**}. */
  boolean ignoresStructuralErrors;

  /** The value of {@code last}: the last index of the innermost subscripted array. */
  int lastIndex;

  private long remainingSteps;

  JsonPathContext(JsonValue root, JsonValue variables, boolean isLax) {
    this.root = root;
    this.variables = variables;
    this.isLax = isLax;
    ignoresStructuralErrors = isLax;
    remainingSteps = BASE_STEP_LIMIT + STEP_LIMIT_PER_BYTE * (root.end() - root.start());
  }

  /** Returns true for the errors that a predicate and the argument {@code silent} suppress. */
  static boolean isSuppressible(QueryException error) {
    return error.getSqlState().getCode().startsWith("22");
  }

  /**
   * Repeated wildcards or subscripts can visit a number of items that is exponential in the path.
   */
  void countStep() {
    CancellationCheck.throwIfCancelled();
    if (--remainingSteps < 0) {
      throw new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "JSON path visits too many items");
    }
  }

  /** In lax mode, an array stands for its elements. */
  List<JsonValue> unwrapArray(JsonValue item) {
    CancellationCheck.throwIfCancelled();
    return isLax && item.isArray() ? item.getElements() : List.of(item);
  }

  List<JsonValue> collectUnwrapped(Path path, JsonValue current) {
    List<JsonValue> items = new ArrayList<>();
    path.emitItems(this, current, item -> items.addAll(unwrapArray(item)));
    return items;
  }

  /** In lax mode, an error after the first item is ignored. */
  boolean hasItem(Path path, JsonValue current) {
    if (isLax && path instanceof JsonPathOperations.Signed signed) {
      return signed.hasNumber(this, current);
    }
    boolean[] isFound = {false};
    try {
      path.emitItems(this, current, _ -> isFound[0] = true);
    } catch (QueryException error) {
      if (!isLax || !isFound[0] || !isSuppressible(error)) {
        throw error;
      }
    }
    return isFound[0];
  }

  void reportStructuralError(SqlState state, String message) {
    if (!ignoresStructuralErrors) {
      throw new QueryException(state, message);
    }
  }
}
