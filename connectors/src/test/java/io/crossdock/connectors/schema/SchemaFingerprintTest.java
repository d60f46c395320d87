package io.crossdock.connectors.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.DescriptorValidationException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checkpoints store these fingerprints, so no release may change them. */
class SchemaFingerprintTest {
  @Test
  void avroFingerprintDependsOnlyOnTheFields() {
    String text = "{'type': 'record', 'name': 'a.E', 'fields': [{'name': 'id', 'type': 'long'}]}";
    String reprinted =
        "{'name':'E','namespace':'a','doc':'','fields':[{'type':{'type':'long'},'name':'id'}],'type':'record'}";
    assertThat(computeAvroFingerprint(text))
        .isEqualTo(9109514754572953717L)
        .isEqualTo(computeAvroFingerprint(reprinted))
        .isNotEqualTo(computeAvroFingerprint(text.replace("id", "total")));
  }

  @Test
  void avroFingerprintDependsOnLogicalTypes() {
    String text =
        "{'type': 'record', 'name': 'E', 'fields': [{'name': 'next', 'type': ['null', 'E']}, {'name': 'v', 'type': {'type': 'array', 'items': ['null', {TYPE}]}}]}";
    assertThat(
            Stream.of(
                    "'type': 'long'",
                    "'type': 'long', 'logicalType': 'timestamp-millis'",
                    "'type': 'long', 'logicalType': 'timestamp-micros'",
                    "'type': 'long', 'connect.name': 'io.debezium.time.Timestamp'",
                    "'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 0",
                    "'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2")
                .map(type -> computeAvroFingerprint(text.replace("TYPE", type))))
        .doesNotHaveDuplicates();
  }

  @Test
  void protobufFingerprintDependsOnEnumsAndTheOrderOfTypes() throws DescriptorValidationException {
    String first = "message A { optional Kind kind = 1; optional missing.T t = 2; }";
    String others = "message B {} enum Kind { NEW = 0; OLD = 1; }";
    assertThat(computeProtobufFingerprint(first + others))
        .isNotEqualTo(computeProtobufFingerprint(others + first))
        .isNotEqualTo(computeProtobufFingerprint(first + others.replace("OLD", "USED")));
  }

  @Test
  void protobufFingerprintDependsOnlyOnTheFields() throws DescriptorValidationException {
    String text =
        "package a; message E { map<string, int32> labels = 2; optional P p = 1; message P { optional int64 id = 1; } }";
    String reprinted =
        """
        syntax = "proto2"; package a;
        message E {
          optional .a.E.P p = 1; repeated .a.E.LabelsEntry labels = 2;
          message P { optional int64 id = 1; }
          message LabelsEntry { option map_entry = true; optional string key = 1; optional int32 value = 2; }
        }
        """;
    assertThat(computeProtobufFingerprint(text))
        .isEqualTo(-4978724160166619821L)
        .isEqualTo(computeProtobufFingerprint(reprinted))
        .isNotEqualTo(computeProtobufFingerprint(text.replace("int64 id", "int64 total")))
        .isNotEqualTo(computeProtobufFingerprint(text.replace("int64", "sint64")));
  }

  private static long computeAvroFingerprint(String text) {
    return new AvroSchema(List.of(text.replace('\'', '"'))).computeFingerprint();
  }

  private static long computeProtobufFingerprint(String text) throws DescriptorValidationException {
    return new ProtobufSchema(Map.of("schema", text)).computeFingerprint();
  }
}
