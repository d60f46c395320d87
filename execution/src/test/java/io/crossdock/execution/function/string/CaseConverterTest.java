package io.crossdock.execution.function.string;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaseConverterTest {
  /** No character after the first two planes has a case. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertsEachCodePointAsTheStringFunctionDoes(boolean toUpper) {
    BytesVector input = new BytesVector(DataType.TEXT);
    for (int codePoint = 1; codePoint < 0x20000; codePoint++) {
      if (Character.getType(codePoint) != Character.SURROGATE) {
        input.appendString(
            "@AZ[`az{xY".substring(codePoint % 11)
                + Character.toString(codePoint)
                + "Éq".repeat(codePoint % 3));
      }
    }
    BytesVector output = new BytesVector(DataType.TEXT);

    StringFunctions.convertCase(input, input.getSize(), toUpper, output);

    for (int row = 0; row < input.getSize(); row++) {
      assertThat(output.getString(row))
          .isEqualTo(StringFunctions.convertCase(input.getString(row), toUpper));
    }
  }
}
