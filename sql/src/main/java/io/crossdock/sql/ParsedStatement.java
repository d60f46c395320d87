package io.crossdock.sql;

/**
 * A statement with its own part of the submitted text.
 *
 * @param sql the text, without the terminating semicolon
 * @param parameterCount the highest n of a {@code $n} in the text
 */
public record ParsedStatement(String sql, Statement statement, int parameterCount) {}
