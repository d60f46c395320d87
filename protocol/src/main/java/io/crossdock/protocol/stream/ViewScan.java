package io.crossdock.protocol.stream;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import java.util.List;

/**
 * A part of the difference between the version of a view that a stage has read and the current one.
 *
 * @param weight 1 for added rows and -1 for removed ones
 */
public record ViewScan(int stageId, PlanNode.TableScan scan, List<Split> splits, int weight) {}
