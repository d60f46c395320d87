package io.crossdock.master.stream;

/**
 * An error that a restart cannot resolve. The output is detached from its job until {@code RESUME
 * JOB}.
 */
final class OutputFailedException extends RuntimeException {
  private final String outputId;

  OutputFailedException(String outputId, String message) {
    super(message);
    this.outputId = outputId;
  }

  String getOutputId() {
    return outputId;
  }
}
