package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** The header and the tuples of {@code COPY ... (FORMAT binary)}. */
final class BinaryCopyFormat {
  static final int TRAILER = -1;

  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  private BinaryCopyFormat() {}

  /** Returns the signature, no flags, and an empty extension. */
  static byte[] createHeader() {
    return Arrays.copyOf(SIGNATURE, SIGNATURE.length + 2 * Integer.BYTES);
  }

  static void convertToText(DataInputStream input, List<DataType> types, OutputStream destination)
      throws IOException {
    try {
      if (!Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE)
          || input.readInt() >>> 16 != 0) {
        throw createFormatError("the header has an unknown signature or flag");
      }
      input.skipNBytes(input.readInt());
      for (int fieldCount = readFieldCount(input);
          fieldCount != TRAILER;
          fieldCount = readFieldCount(input)) {
        if (fieldCount != types.size()) {
          throw createFormatError(
              "a row has %d fields instead of %d".formatted(fieldCount, types.size()));
        }
        StringJoiner line = new StringJoiner("\t", "", "\n");
        for (DataType type : types) {
          line.add(convertField(input, type));
        }
        destination.write(line.toString().getBytes(UTF_8));
      }
      if (input.read() >= 0) {
        throw createFormatError("data follows the trailer");
      }
    } catch (EOFException _) {
      throw createFormatError("the data ends within a row");
    }
  }

  /** As in PostgreSQL, the trailer is optional. */
  private static int readFieldCount(DataInputStream input) throws IOException {
    int highByte = input.read();
    return highByte < 0 ? TRAILER : (short) ((highByte << 8) | input.readUnsignedByte());
  }

  private static String convertField(DataInputStream input, DataType type) throws IOException {
    int length = input.readInt();
    if (length == -1) {
      return "\\N";
    } else if (length < 0 || length > MessageReader.MAX_MESSAGE_BYTES) {
      throw createFormatError(
          "a field has the length %d; the limit is %d"
              .formatted(length, MessageReader.MAX_MESSAGE_BYTES));
    }
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    Expression.Literal value = ParameterDecoder.decodeParameter(type, bytes, true, ZoneOffset.UTC);
    return ValueText.format(value.type(), value.value(), ZoneOffset.UTC)
        .replace("\\", "\\\\")
        .replace("\t", "\\t")
        .replace("\n", "\\n")
        .replace("\r", "\\r")
        // The reader removes an unescaped byte order mark from the start of its input.
        .replace("\uFEFF", "\\\uFEFF");
  }

  private static QueryException createFormatError(String reason) {
    return new QueryException(SqlState.BAD_COPY_FILE_FORMAT, "invalid binary COPY data: " + reason);
  }
}
