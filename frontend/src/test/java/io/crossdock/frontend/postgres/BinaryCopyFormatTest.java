package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BinaryCopyFormatTest {
  @Test
  void convertedTextDoesNotStartWithByteOrderMark() throws IOException {
    byte[] value = "\uFEFFKiel".getBytes(UTF_8);
    ByteArrayOutputStream binary = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(binary);
    output.write(BinaryCopyFormat.createHeader());
    output.writeShort(1);
    output.writeInt(value.length);
    output.write(value);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    BinaryCopyFormat.convertToText(
        new DataInputStream(new ByteArrayInputStream(binary.toByteArray())),
        List.of(DataType.TEXT),
        text);
    assertThat(text.toString(UTF_8)).isEqualTo("\\\uFEFFKiel\n");
  }
}
