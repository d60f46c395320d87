/**
 * Turns a join whose right input reads columns of its left input into ordinary joins and
 * aggregations. Such a column is an <em>outer column</em>; it occurs only in the expressions of
 * filters, projections, join conditions and unnested arrays.
 */
package io.crossdock.sql.decorrelation;
