package io.crossdock.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of a function of the aggregate registry.
 *
 * @param arguments columns or literals; none for {@code count(*)}. A final step uses only their
 *     types and the literals
 * @param filter a BOOLEAN column that selects the input rows
 * @param sortKeys the {@code ORDER BY} or {@code WITHIN GROUP} order
 * @param stateColumns the output of a partial step and the input of a final step; empty in a single
 *     step
 */
public record AggregateCall(
    Column output,
    String name,
    List<Expression> arguments,
    boolean isDistinct,
    @Nullable Column filter,
    List<SortKey> sortKeys,
    List<Column> stateColumns) {
  public static AggregateCall of(Column output, String name, List<Expression> arguments) {
    return new AggregateCall(output, name, arguments, false, null, List.of(), List.of());
  }

  public AggregateCall withStateColumns(List<Column> columns) {
    return new AggregateCall(output, name, arguments, isDistinct, filter, sortKeys, columns);
  }
}
