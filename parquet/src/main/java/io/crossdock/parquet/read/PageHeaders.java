package io.crossdock.parquet.read;

import io.crossdock.parquet.format.ParquetFormatException;
import java.io.IOException;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Parses page headers. Thrift's parser takes a tenth of the time of scanning a page of integers.
 */
final class PageHeaders {
  // In the compact protocol, the byte that starts the field with the next id, or ends a struct.
  private static final byte INT = 0x15;
  private static final byte STRUCT = 0x1C;
  private static final byte STOP = 0;

  /** The fields of a version 1 data page with a checksum and without statistics. */
  private static final byte[] USUAL_FIELDS = {
    INT, INT, INT, INT, STRUCT, INT, INT, INT, INT, STOP, STOP
  };

  private PageHeaders() {}

  static PageHeader readHeader(ByteSource input) {
    ByteSource copy = new ByteSource(input.bytes, input.getPosition(), input.available());
    PageHeader header = tryReadUsualHeader(copy);
    if (header != null) {
      input.takeBytes(copy.getPosition() - input.getPosition());
      return header;
    }
    try {
      return Util.readPageHeader(input);
    } catch (IOException failure) {
      throw new ParquetFormatException("a page header cannot be parsed", failure);
    }
  }

  private static @Nullable PageHeader tryReadUsualHeader(ByteSource input) {
    int[] values = new int[USUAL_FIELDS.length];
    for (int i = 0; i < values.length; i++) {
      if (input.read() != USUAL_FIELDS[i]) {
        return null;
      }
      values[i] = USUAL_FIELDS[i] == INT ? (int) input.readZigzag() : 0;
    }
    Encoding encoding = Encoding.findByValue(values[6]);
    return values[0] == PageType.DATA_PAGE.getValue()
            && encoding != null
            && values[7] == Encoding.RLE.getValue()
            && values[8] == Encoding.RLE.getValue()
        ? new PageHeader(PageType.DATA_PAGE, values[1], values[2])
            .setCrc(values[3])
            .setData_page_header(
                new DataPageHeader(values[5], encoding, Encoding.RLE, Encoding.RLE))
        : null;
  }
}
