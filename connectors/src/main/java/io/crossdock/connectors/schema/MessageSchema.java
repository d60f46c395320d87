package io.crossdock.connectors.schema;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A parsed schema of a registry. Thread-safe. */
interface MessageSchema {
  /**
   * Returns the {@linkplain MessageJson message value} of the bytes from {@code start} on. It can
   * lack the fields outside {@code selection}.
   */
  @Nullable Object decodeMessage(byte[] message, int start, FieldSelection selection)
      throws IOException;

  /**
   * Returns a hash of the names and types of the fields, which does not depend on how a registry
   * prints the schema. Checkpoints store it. It is 0 if decoding does not use the schema.
   */
  default long computeFingerprint() {
    return 0;
  }
}
