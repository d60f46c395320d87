package io.crossdock.plan;

/** What the wording of a detected header indicates, beyond the types that made it the header. */
public enum HeaderEvidence {
  /** The row resembles the rows below it. */
  DATA,
  NONE,
  /** The row consists of column names. */
  NAMES
}
