package io.crossdock.execution.function.kernel;

/** A property of a function. By default a function is deterministic, is strict and can fail. */
public enum Trait {
  /** No input causes an error. */
  INFALLIBLE,
  /**
   * The kernel may be run on the arbitrary values of NULL rows, which avoids copying the others. If
   * it fails, it is run again without those rows.
   */
  DENSE,
  /** The function is not strict: its kernel sees NULL inputs. */
  ACCEPTS_NULL,
  /** The kernel converts to the call's type, which the arguments do not determine. */
  CONVERSION,
  /** The expression compiler catches or changes the errors of the arguments. */
  HANDLES_ERRORS,
  /** Equal inputs can give different results. */
  VOLATILE,
  /** The overload is not chosen for an integer or NUMERIC in place of a floating-point argument. */
  FLOATING_POINT_ONLY
}
