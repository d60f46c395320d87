package io.crossdock.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  sealed interface Node {
    default int getDepth() {
      return 1;
    }
  }

  sealed interface Leaf extends Node {}

  enum Symbol implements Leaf {
    PLUS,
    MINUS
  }

  record Empty() implements Leaf {}

  record Text(String value, boolean isQuoted, Optional<String> alias, Duration timeout)
      implements Leaf {
    Text(String value) {
      this(value, true, Optional.empty(), Duration.ofMillis(5));
    }

    public boolean isBlank() {
      return value.isBlank();
    }

    public List<String> getValue() {
      return List.of(value);
    }

    public static Text valueOf(String value) {
      return new Text(value);
    }
  }

  record Branch(List<Node> children, Map<Integer, Leaf> leaves, Text label, @Nullable Node next)
      implements Node {}

  record Primitives(byte[] bytes, long[] longs, double number) {}

  sealed interface RenamedNode {}

  @TypeTag("RecordCodecTest$Empty")
  record RenamedEmpty() implements RenamedNode {}

  @Test
  void keepsTheTagOfARenamedRecord() {
    assertThat(RecordCodec.decode(RecordCodec.encode(new Empty()), RenamedNode.class))
        .isEqualTo(new RenamedEmpty());
    assertThat(RecordCodec.encode(new RenamedEmpty())).isEqualTo(RecordCodec.encode(new Empty()));
    assertThat(RecordCodec.getTypeTag(RenamedEmpty.class))
        .isEqualTo(RecordCodec.getTypeTag(Empty.class));
  }

  @Test
  void roundTripsSealedHierarchy() {
    Node node =
        new Branch(
            List.of(new Empty(), new Text("a"), Symbol.MINUS),
            Map.of(3, new Text("b")),
            new Text("c"),
            null);
    byte[] bytes = RecordCodec.encode(node);
    assertThat(RecordCodec.decode(bytes, Node.class)).isEqualTo(node);
    assertThat(RecordCodec.decode(bytes, Branch.class)).isEqualTo(node);
    assertThat(new String(bytes, StandardCharsets.ISO_8859_1)).doesNotContain("depth", "blank");
  }

  @Test
  void roundTripsDepthOfLongestExpression() {
    Node node = new Empty();
    for (int level = 0; level < 300; level++) {
      node = new Branch(List.of(node), Map.of(), new Text("a"), null);
    }
    byte[] bytes = RecordCodec.encode(node);
    assertThat(RecordCodec.encode(RecordCodec.decode(bytes, Node.class))).isEqualTo(bytes);
  }

  @Test
  void roundTripsArraysAndInfinity() {
    Primitives value =
        new Primitives(new byte[] {-1, 0}, new long[] {Long.MIN_VALUE}, Double.NEGATIVE_INFINITY);
    assertThat(RecordCodec.decode(RecordCodec.encode(value), Primitives.class))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }
}
