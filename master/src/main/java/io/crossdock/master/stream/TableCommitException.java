package io.crossdock.master.stream;

/**
 * The master could not commit to a table of one output, or plan the scan of a table that it joins.
 */
final class TableCommitException extends RuntimeException {
  private final String outputId;

  TableCommitException(String outputId, Throwable cause) {
    super(cause);
    this.outputId = outputId;
  }

  String getOutputId() {
    return outputId;
  }
}
