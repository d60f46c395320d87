package io.crossdock.sql;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A function of CREATE FUNCTION, whose body replaces each call. Types and the body are SQL text.
 *
 * @param parameterNames empty for a parameter without a name
 * @param body an expression of the parameters, by name or as {@code $n}
 * @param isStrict whether a NULL argument gives NULL
 */
public record FunctionDefinition(
    List<String> parameterNames,
    List<String> parameterTypes,
    String resultType,
    String body,
    boolean isStrict) {
  /** Returns this definition as 5caccb41 stored it, with text for each character type. */
  public FunctionDefinition eraseCharacterTypes() {
    UnaryOperator<String> eraser = type -> type.replaceAll("bpchar|varchar", "text");
    return new FunctionDefinition(
        parameterNames,
        parameterTypes.stream().map(eraser).toList(),
        eraser.apply(resultType),
        body,
        isStrict);
  }
}
