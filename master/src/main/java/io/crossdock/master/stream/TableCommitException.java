package io.crossdock.master.stream;

/** The commit of an output's files to one of its tables could not be prepared. */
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
