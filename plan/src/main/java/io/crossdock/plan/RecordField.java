package io.crossdock.plan;

import io.crossdock.vector.DataType;
import java.util.List;

/** A part of a Kafka record that a {@code METADATA} column can have. */
public enum RecordField {
  KEY,
  HEADERS,
  TIMESTAMP,
  PARTITION,
  OFFSET,
  TOPIC;

  /** Returns the types that the column can have. */
  public List<DataType> listTypes() {
    return switch (this) {
      case KEY -> List.of(DataType.TEXT, DataType.BYTEA);
      case HEADERS ->
          List.of(
              DataType.ofMap(DataType.TEXT, DataType.TEXT),
              DataType.ofMap(DataType.TEXT, DataType.BYTEA),
              DataType.JSONB);
      case TIMESTAMP -> List.of(DataType.TIMESTAMPTZ, DataType.TIMESTAMP);
      case PARTITION -> List.of(DataType.INTEGER, DataType.BIGINT);
      case OFFSET -> List.of(DataType.BIGINT);
      case TOPIC -> List.of(DataType.TEXT);
    };
  }
}
