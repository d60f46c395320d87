package io.crossdock.rpc;

/**
 * A message with its encoding, which {@link Connection#send} reuses for any number of receivers.
 */
public record EncodedMessage(Object message, byte[] bytes) {
  /** Encodes {@code message}, unless it is already encoded. */
  public static EncodedMessage of(Object message) {
    return message instanceof EncodedMessage encoded
        ? encoded
        : new EncodedMessage(message, RecordCodec.encode(message));
  }
}
