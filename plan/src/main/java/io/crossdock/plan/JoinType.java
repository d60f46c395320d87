package io.crossdock.plan;

/**
 * Which rows a join returns. The left input is the probe side and the right input the build side.
 */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** Each left row that has a match, once. */
  SEMI,
  /** Each left row that has no match. */
  ANTI,
  /** Each right row that has a match, once. */
  RIGHT_SEMI,
  /** Each right row that has no match. */
  RIGHT_ANTI,
  /**
   * Each left row once, with a mark: true if the whole condition (keys and filter) is true for some
   * right row, otherwise NULL if it is NULL for some right row, otherwise false.
   */
  MARK;

  public boolean outputsLeftColumns() {
    return this != RIGHT_SEMI && this != RIGHT_ANTI;
  }

  public boolean outputsRightColumns() {
    return this != SEMI && this != ANTI && this != MARK;
  }

  /**
   * Returns true if the join records which build rows matched, so tasks cannot share its build
   * side.
   */
  public boolean tracksBuildMatches() {
    return this == RIGHT || this == FULL || this == RIGHT_SEMI || this == RIGHT_ANTI;
  }
}
