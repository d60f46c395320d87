package io.crossdock.metastore.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionSettingsTest {
  @Test
  void startupSearchPathFoldsUnquotedNames() {
    for (Map<String, String> parameters :
        List.of(
            Map.of("options", "-c search_path=Staging,\"Raw\",\"a,\"\"b\",$USER"),
            Map.of("Search_Path", "Staging , \"Raw\", \"a,\"\"b\", \"$user\""))) {
      assertThat(SessionSettings.DEFAULTS.withStartupParameters(parameters).getSearchPath("Loader"))
          .containsExactly("staging", "Raw", "a,\"b", "Loader");
    }
  }

  @Test
  void eachValueOfSetIsOneSchema() {
    Statement set =
        SqlParser.parseStatements("SET search_path TO Staging, \"Raw\", 'a,b', '$user'")
            .getFirst()
            .statement();
    SessionSettings settings =
        SessionSettings.DEFAULTS.withVariable(
            (Statement.SetVariable) set, SessionSettings.DEFAULTS);
    assertThat(settings.getSearchPath("loader")).containsExactly("staging", "Raw", "a,b", "loader");
    assertThat(settings.getValue("search_path")).isEqualTo("staging, \"Raw\", \"a,b\", \"$user\"");
  }

  /** Views, roles and jobs of formats 1 and 2 store the name {@code "Raw"} without its quotes. */
  @Test
  void storedSearchPathKeepsItsLetterCase() {
    assertThat(
            new SessionSettings(Map.of("search_path", "Raw, $user, Raw Data"))
                .getSearchPath("loader"))
        .containsExactly("Raw", "loader", "Raw Data");
  }
}
