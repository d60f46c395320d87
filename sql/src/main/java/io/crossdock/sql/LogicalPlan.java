package io.crossdock.sql;

import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * A query's plan before optimization.
 *
 * @param fields the names and types of the root's outputs, which are distinct columns. Names can
 *     repeat, and no type is UNKNOWN
 * @param parameterTypes the declared or inferred type of each {@code $n}
 */
public record LogicalPlan(
    PlanNode root, List<DataType.Field> fields, List<DataType> parameterTypes) {}
