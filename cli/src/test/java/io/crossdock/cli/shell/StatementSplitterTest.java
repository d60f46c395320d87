package io.crossdock.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StatementSplitterTest {
  @Test
  void ignoresSemicolonsInQuotesAndComments() {
    List<String> statements =
        List.of(
            "SELECT ';', 'it''s;', \"a;b\"",
            "SELECT E'\\';''', 'a\\'",
            "SELECT $tag$ $$; $tag$, a$b$, $1",
            "SELECT /* /* ; */ ; */ 1 -- ;\n + 2",
            "SELECT date'\\'");
    assertThat(StatementSplitter.splitScript(String.join(";\n", statements) + "; ; -- end"))
        .isEqualTo(new StatementSplitter.Script(statements, ""));
  }

  @Test
  void endsACommentAtACarriageReturn() {
    assertThat(StatementSplitter.splitScript("SELECT 1; -- a\rSELECT 2;").statements()).hasSize(2);
  }

  @Test
  void returnsAnUnterminatedStatementAsTheRemainder() {
    for (String remainder : List.of("SELECT 1", "SELECT ';", "SELECT E'\\", "/* ;", "SELECT $$;")) {
      assertThat(StatementSplitter.splitScript("SELECT 0; " + remainder))
          .isEqualTo(new StatementSplitter.Script(List.of("SELECT 0"), remainder));
    }
  }
}
