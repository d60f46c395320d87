package io.crossdock.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of a window function, or of an aggregate function over a frame.
 *
 * @param arguments columns or literals
 * @param filter a BOOLEAN column that selects the rows that an aggregate takes
 */
public record WindowCall(
    Column output,
    String name,
    List<Expression> arguments,
    @Nullable Column filter,
    boolean ignoresNulls,
    Frame frame) {
  /**
   * Names the outputs of the calls that implement {@code SESSION}, by which a stream's planner
   * finds them.
   */
  public static final String SESSION_OUTPUT_NAME = "$session";

  /** The unit of a frame's offsets. */
  public enum FrameMode {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The position of a frame's start or end. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** The {@code EXCLUDE} clause. */
  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /** A frame's start or end. A PRECEDING or FOLLOWING bound has an offset that reads no column. */
  public record Bound(BoundKind kind, @Nullable Expression offset) {}

  /** The rows of the partition that the call sees. */
  public record Frame(FrameMode mode, Bound start, Bound end, Exclusion exclusion) {}
}
