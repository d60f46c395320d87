package io.crossdock.protocol.stream;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.FileSplit;
import java.util.List;

/**
 * A part of the difference between the version of a view that a stage has read and the current one.
 *
 * @param plan has one scan, and returns the columns of the stage's leaf
 */
public record ViewScan(int stageId, PlanNode plan, List<FileSplit> files) {}
