package io.crossdock.frontend.postgres;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The formats of a Bind message: none for all text, one for all values, or one per value. */
record FormatCodes(boolean[] binaryFlags) {
  static final FormatCodes ALL_TEXT = new FormatCodes(new boolean[0]);

  static final FormatCodes ALL_BINARY = new FormatCodes(new boolean[] {true});

  static FormatCodes readFrom(Message message) {
    boolean[] binaryFlags = new boolean[message.readUnsignedShort()];
    for (int index = 0; index < binaryFlags.length; index++) {
      int code = message.readUnsignedShort();
      if (code > 1) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code " + code);
      }
      binaryFlags[index] = code == 1;
    }
    return new FormatCodes(binaryFlags);
  }

  void checkValueCount(int valueCount, String valueDescription) {
    if (binaryFlags.length > 1 && binaryFlags.length != valueCount) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "the Bind message has %d formats for %d %s"
              .formatted(binaryFlags.length, valueCount, valueDescription));
    }
  }

  boolean isBinary(int index) {
    return binaryFlags.length > 0 && binaryFlags[binaryFlags.length == 1 ? 0 : index];
  }
}
