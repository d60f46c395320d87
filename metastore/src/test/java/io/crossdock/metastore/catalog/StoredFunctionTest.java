package io.crossdock.metastore.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.sql.FunctionDefinition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredFunctionTest {
  @ParameterizedTest
  @CsvSource({
    "text, varchar, code, false",
    "text[], bpchar[], code, false",
    "text, varchar, upper(code), true",
    "bpchar, text, code, true",
    "bpchar, varchar, code, true"
  })
  void restoringACharacterTypeIsNoRedefinition(
      String storedType, String newType, String newBody, boolean isRedefined) {
    assertThat(
            createFunction(newType, newBody).redefinesFunction(createFunction(storedType, "code")))
        .isEqualTo(isRedefined);
  }

  private static StoredFunction createFunction(String type, String body) {
    return new StoredFunction(
        "id",
        "public",
        "format_code",
        "admin",
        new FunctionDefinition(List.of("code"), List.of(type), type, body, false));
  }
}
