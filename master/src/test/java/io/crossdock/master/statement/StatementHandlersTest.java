package io.crossdock.master.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.sql.Statement;
import org.junit.jupiter.api.Test;

class StatementHandlersTest {
  @Test
  void everyStatementTypeHasHandler() {
    assertThat(StatementHandlers.listHandledTypes())
        .containsExactlyInAnyOrder(Statement.class.getPermittedSubclasses());
  }
}
