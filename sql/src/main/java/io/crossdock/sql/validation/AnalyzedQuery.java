package io.crossdock.sql.validation;

import java.util.List;
import org.apache.calcite.rel.RelNode;

/** A query whose names are resolved, as algebra without types. */
public record AnalyzedQuery(RelNode root, List<String> columnNames) {}
