package io.crossdock.testing;

import static io.crossdock.testing.ExpectedFailureExtension.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class ExpectedFailureTest {
  @Test
  @ExpectedFailure("row count.*expected: 2")
  void acceptsStatedFailure() {
    assertThat(Integer.parseInt("1")).as("row count").isEqualTo(2);
  }

  @Test
  void rejectsOtherFailure() {
    assertThatThrownBy(() -> assertFailure("row count", () -> Integer.parseInt("x")))
        .isInstanceOf(AssertionError.class)
        .hasCauseInstanceOf(NumberFormatException.class);
  }

  @Test
  void rejectsPassingTest() {
    assertThatThrownBy(() -> assertFailure("", () -> {})).hasMessageContaining("the test passes");
  }

  @Test
  void propagatesSkip() {
    assertThatThrownBy(() -> assertFailure("", Assumptions::abort))
        .isInstanceOf(TestAbortedException.class);
  }
}
