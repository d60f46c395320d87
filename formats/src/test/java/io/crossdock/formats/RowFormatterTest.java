package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crossdock.plan.TextFormat;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowFormatterTest {
  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void escapingAllocatesOnlyTheLine(String formatName) {
    RowFormatter formatter = createFormatter(Map.of("format", formatName));
    ScalarValue value = ScalarValue.ofText("Łódź \"Fabryczna\"\n".repeat(100_000));
    RowBatch batch = RowBatch.of(1, ConstantVector.of(DataType.TEXT, value, 1));
    formatter.selectRows(batch, 0, 1);
    formatter.appendRow(0);
    int lineBytes = formatter.getLines().getSize();
    formatter.getLines().clear();

    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    formatter.appendRow(0);
    byte[] line = formatter.getLines().toByteArray();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(line).hasSize(lineBytes);
    assertThat(allocatedBytes).isLessThan(2L * lineBytes);
  }

  @Test
  void specialCharactersOfSeveralBytesAreMatchedWhole() {
    List<String> names = List.of("a§b", "¶¦", "°");
    assertThat(createFormatter(Map.of("delimiter", "§")).formatHeader(names))
        .asString(UTF_8)
        .isEqualTo("a\\§b§¶¦§°\n");
    assertThat(
            createFormatter(Map.of("format", "csv", "delimiter", "§", "quote", "¶", "escape", "¦"))
                .formatHeader(names))
        .asString(UTF_8)
        .isEqualTo("¶a§b¶§¶¦¶¦¦¶§°\n");
  }

  private static RowFormatter createFormatter(Map<String, String> options) {
    return new RowFormatter(
        TextFormat.parseOptions(options, TextFormat.Kind.TEXT, true), ZoneOffset.UTC);
  }
}
