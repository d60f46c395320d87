package io.crossdock.sql;

import java.util.List;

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
    boolean isStrict) {}
