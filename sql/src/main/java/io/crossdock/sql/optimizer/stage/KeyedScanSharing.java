package io.crossdock.sql.optimizer.stage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Materialize;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Reads a source with a primary key once for all its scans. Each scan of a compacted partition
 * would extend to the end that it finds.
 */
public final class KeyedScanSharing {
  private final Multiset<SourceDefinition> scannedSources = HashMultiset.create();
  private final Set<Integer> usedIds = new HashSet<>();
  private final Map<SourceDefinition, Integer> idsBySource = new HashMap<>();

  private KeyedScanSharing() {}

  /** Requires scans that have no filter, and output all columns of their source. */
  public static PlanNode shareScans(PlanNode plan) {
    KeyedScanSharing sharing = new KeyedScanSharing();
    sharing.countScans(plan);
    int nextId = sharing.usedIds.stream().reduce(0, Math::max) + 1;
    for (Multiset.Entry<SourceDefinition> source : sharing.scannedSources.entrySet()) {
      if (source.getCount() > 1) {
        sharing.idsBySource.put(source.getElement(), nextId++);
      }
    }
    return sharing.idsBySource.isEmpty() ? plan : sharing.replaceScans(plan);
  }

  private void countScans(PlanNode node) {
    if (node instanceof TableScan scan
        && scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _)
        && !source.primaryKey().isEmpty()) {
      scannedSources.add(source);
    }
    if (!(node instanceof Materialize reference) || usedIds.add(reference.id())) {
      node.getInputs().forEach(this::countScans);
    }
  }

  private PlanNode replaceScans(PlanNode node) {
    Integer id =
        node instanceof TableScan scan && scan.source() instanceof ScanSource.Kafka kafka
            ? idsBySource.get(kafka.definition())
            : null;
    return id == null
        ? node.mapInputs(this::replaceScans)
        : new Materialize(id, node, node.getOutputColumns());
  }
}
