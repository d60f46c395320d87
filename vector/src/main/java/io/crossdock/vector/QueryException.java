package io.crossdock.vector;

import org.jspecify.annotations.Nullable;

/** An error that ends a statement and reaches the client with its SQLSTATE. */
public class QueryException extends RuntimeException {
  /** A message can quote a value or a name of any length, and logs and histories retain it. */
  private static final int MAX_MESSAGE_LENGTH = 10_000;

  private static final String ELLIPSIS = "...";

  private final SqlState sqlState;

  public QueryException(SqlState sqlState, String message) {
    this(sqlState, message, null);
  }

  public QueryException(SqlState sqlState, String message, @Nullable Throwable cause) {
    // A data error can occur for every row, as in try_cast, and its stack trace tells nothing.
    super(
        truncateMessage(String.valueOf(message), MAX_MESSAGE_LENGTH),
        cause,
        true,
        !sqlState.isDataError());
    this.sqlState = sqlState;
  }

  /** Omits the middle, because the text on both sides of a quoted value explains the error. */
  public static String truncateMessage(String message, int maxLength) {
    if (message.length() <= maxLength) {
      return message;
    }
    int suffixLength = maxLength / 4;
    int prefixEnd = maxLength - suffixLength - ELLIPSIS.length();
    int suffixStart = message.length() - suffixLength;
    prefixEnd -= Character.isLowSurrogate(message.charAt(prefixEnd)) ? 1 : 0;
    suffixStart += Character.isLowSurrogate(message.charAt(suffixStart)) ? 1 : 0;
    return message.substring(0, prefixEnd) + ELLIPSIS + message.substring(suffixStart);
  }

  /** Returns the 0A000 error for a feature, for example {@code "recursive queries"}. */
  public static QueryException createUnsupported(String featureName) {
    return new QueryException(SqlState.FEATURE_NOT_SUPPORTED, "not supported: " + featureName);
  }

  /**
   * Returns the first {@code QueryException} in the cause chain, 54001 for a stack overflow, or
   * else an internal error.
   */
  public static QueryException from(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof QueryException queryException) {
        return queryException;
      } else if (cause instanceof StackOverflowError) {
        return new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply");
      }
    }
    return new QueryException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
  }

  /** Returns this error of a view's query, as a role that cannot act as its owner gets it. */
  public QueryException redactMessage() {
    // Errors of resources and cancellation, whose codes begin with 5, quote no value.
    return sqlState.getCode().startsWith("5")
        ? this
        : new QueryException(
            sqlState, "an expression of a view failed; the view's owner gets the full message");
  }

  /** Returns the message for a node's log, from which no value can be erased. */
  public String getLoggedMessage() {
    return sqlState.mayQuoteValue() ? sqlState.name() : getMessage().replaceAll("\\R", " ");
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
