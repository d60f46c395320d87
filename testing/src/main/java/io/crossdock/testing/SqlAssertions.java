package io.crossdock.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on the errors that a JDBC client receives. */
public final class SqlAssertions {
  private SqlAssertions() {}

  /** Asserts that {@code call} fails with the SQLSTATE {@code expectedState}. */
  public static AbstractThrowableAssert<?, ?> assertSqlError(
      ThrowingCallable call, String expectedState, String description) {
    return assertThatThrownBy(call, "%s", description)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState())
                    .as("%s: %s", description, error.getMessage())
                    .isEqualTo(expectedState));
  }
}
