package io.crossdock.connectors.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test reads a record of the first version. Its integers are zigzag-encoded: 2 means 1. */
class AvroEvolutionTest {
  private static final String A = "{'name': 'a', 'type': 'int'}";
  private static final String B = "{'name': 'b', 'type': 'int'}";
  private static final FieldSelection COLUMNS =
      FieldSelection.forType(createRowType("a", "b", "c"));

  @Test
  void aLaterAliasReplacesTheDefaultOfAnAddedField() throws IOException {
    AvroSchema schema =
        createSchema(
            A,
            "{'name': 'b', 'type': 'int', 'default': 0}",
            "{'name': 'b', 'type': 'int', 'default': 0, 'aliases': ['a']}");
    assertThat(schema.decodeMessage(new byte[] {10}, 0, COLUMNS)).isEqualTo(Map.of("a", 5, "b", 5));
    assertThat(schema.findLaterField(2, COLUMNS)).contains("b");
    assertThat(schema.findLaterField(3, COLUMNS)).isEmpty();
  }

  @Test
  void aliasesShiftNamesOnce() throws IOException {
    String shifted =
        "{'name': 'b', 'type': 'int', 'aliases': ['a']}, {'name': 'c', 'type': 'int', 'aliases': ['b']}";
    AvroSchema schema =
        createSchema(A + ", " + B, shifted, shifted + ", {'name': 'd', 'type': 'int'}");
    assertThat(schema.decodeMessage(new byte[] {2, 4}, 0, COLUMNS))
        .isEqualTo(Map.of("a", 1, "b", 1, "c", 2));
  }

  @Test
  void aliasesSwapNames() throws IOException {
    AvroSchema schema =
        createSchema(
            A + ", " + B,
            "{'name': 'a', 'type': 'int', 'aliases': ['b']}, {'name': 'b', 'type': 'int', 'aliases': ['a']}");
    assertThat(schema.decodeMessage(new byte[] {2, 4}, 0, COLUMNS))
        .isEqualTo(Map.of("a", 2, "b", 1));
    assertThat(schema.findLaterField(1, COLUMNS)).isPresent();
  }

  @Test
  void aWrittenFieldKeepsItsValueWhenItsPredecessorBecomesAnAlias() throws IOException {
    AvroSchema schema =
        createSchema(A + ", " + B, "{'name': 'b', 'type': 'int', 'aliases': ['a']}");
    assertThat(schema.decodeMessage(new byte[] {2, 4}, 0, COLUMNS))
        .isEqualTo(Map.of("a", 1, "b", 2));
  }

  @Test
  void aDefaultRecordGainsTheDefaultsOfLaterFields() throws IOException {
    String field =
        "{'name': 'r', 'default': {'a': 4}, 'type': {'type': 'record', 'name': 'R', 'fields': [%s]}}";
    AvroSchema schema =
        createSchema(
            A,
            A + ", " + field.formatted(A),
            A + ", " + field.formatted(A + ", {'name': 'b', 'type': 'int', 'default': 9}"));
    FieldSelection columns =
        FieldSelection.forType(
            DataType.ofRow(
                List.of(
                    new DataType.Field("a", DataType.INTEGER),
                    new DataType.Field("r", createRowType("a", "b")))));
    assertThat(schema.decodeMessage(new byte[] {2}, 0, columns))
        .isEqualTo(Map.of("a", 1, "r", Map.of("a", 4, "b", 9)));
    assertThat(schema.findLaterField(2, columns)).contains("b");
  }

  private static AvroSchema createSchema(String... fieldLists) {
    List<AvroSchema> schemas =
        Stream.of(fieldLists)
            .map(fields ->
                new AvroSchema(
                    List.of(
                        "{'type': 'record', 'name': 'E', 'fields': [%s]}"
                            .formatted(fields)
                            .replace('\'', '"'))))
            .toList();
    schemas
        .getFirst()
        .setVersions(
            IntStream.range(0, schemas.size())
                .mapToObj(index -> schemas.get(index).toVersion(index + 1))
                .toList());
    return schemas.getFirst();
  }

  private static DataType createRowType(String... names) {
    return DataType.ofRow(
        Stream.of(names).map(name -> new DataType.Field(name, DataType.INTEGER)).toList());
  }
}
