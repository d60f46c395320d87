package io.crossdock.metastore.stream;

/**
 * An error that a restart cannot resolve. The output is detached from its job until {@code RESUME
 * JOB}.
 */
public final class OutputFailedException extends RuntimeException {
  private final String outputId;

  public OutputFailedException(String outputId, String message) {
    super(message);
    this.outputId = outputId;
  }

  public String getOutputId() {
    return outputId;
  }
}
