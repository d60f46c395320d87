package io.crossdock.sql;

/**
 * The text of a query whose syntax is valid. Validation modifies a syntax tree, so {@link
 * SqlPlanner} parses the text again for each plan.
 */
public record ParsedQuery(String sql) {}
