package io.crossdock.rpc;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A message with its encoding, which {@link Connection#send} reuses for any number of receivers.
 */
public record EncodedMessage(Object message, byte[] bytes, boolean isCompressed) {
  /** Encodes {@code message}, unless it is already encoded. */
  public static EncodedMessage of(Object message) {
    return message instanceof EncodedMessage encoded
        ? encoded
        : new EncodedMessage(message, RecordCodec.encode(message), false);
  }

  /** Encodes and compresses {@code message}, which is worth its time for many receivers. */
  public static EncodedMessage compressMessage(Object message) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(bytes, deflater)) {
      output.write(RecordCodec.encode(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new EncodedMessage(message, bytes.toByteArray(), true);
  }

  static byte[] decompressBytes(byte[] bytes) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return input.readNBytes(FrameWriter.MAX_MESSAGE_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
