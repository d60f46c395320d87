package io.crossdock.scheduler.derived;

import com.google.common.base.Suppliers;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.derived.EntryInventory.HeldEntry;
import io.crossdock.scheduler.membership.LiveWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds and requests entries for one statement, on the workers that were live at first use. */
final class EntryRequests {
  /** A smaller file is a few pages, which a scan reads anyway. */
  private static final long MIN_FILE_ROW_COUNT = 65_536;

  private final DerivedCatalog catalog;
  private final EvaluationContext context;
  private final int sizeFactor;
  private final Supplier<List<LiveWorker>> workers;
  private final Supplier<Set<Connection>> connections;
  private final Set<EntrySpec> recordedSpecs = new HashSet<>();

  EntryRequests(DerivedCatalog catalog, EvaluationContext context, int sizeFactor) {
    this.catalog = catalog;
    this.context = context;
    this.sizeFactor = sizeFactor;
    workers = Suppliers.memoize(catalog.membership::getLiveWorkers);
    connections =
        Suppliers.memoize(
            () -> workers.get().stream().map(LiveWorker::connection).collect(Collectors.toSet()));
  }

  static TableColumn getSourceColumn(PlanNode.TableScan scan, Column column) {
    return scan.columns().stream()
        .filter(scanned -> scanned.column().equals(column))
        .findFirst()
        .orElseThrow()
        .source();
  }

  /** Returns one split for each file of {@code splits}, which has all splits of its files. */
  static List<FileSplit> listFiles(List<Split> splits) {
    Map<String, FileSplit> files = new LinkedHashMap<>();
    for (Split split : splits) {
      FileSplit part = ((Split.File) split).file();
      files.compute(
          part.path(),
          (_, file) -> part.extendToFile(part.rowCount() + (file == null ? 0 : file.rowCount())));
    }
    // Another writer can add one file to a table twice.
    long firstSplitCount =
        splits.stream().filter(split -> ((Split.File) split).file().startOffset() == 0).count();
    return firstSplitCount == files.size() ? List.copyOf(files.values()) : List.of();
  }

  static Function<FileSplit, EntrySpec> describeCopies(PlanNode.TableScan scan, Column key) {
    TableColumn source = getSourceColumn(scan, key);
    Set<TableColumn> columns =
        scan.columns().stream()
            .map(PlanNode.ScanColumn::source)
            .collect(Collectors.toUnmodifiableSet());
    return file -> EntrySpec.ofCopy(file, source, columns);
  }

  @Nullable HeldEntry findEntry(EntrySpec spec) {
    for (HeldEntry held : catalog.inventory.listEntries(spec.source().path())) {
      if (held.entry().spec().coversSpec(spec) && connections.get().contains(held.holder())) {
        return held;
      }
    }
    return null;
  }

  /** Records the gain of entries of {@code files}, and asks their owners for those that are due. */
  void recordScan(
      List<FileSplit> files, Function<FileSplit, EntrySpec> specFactory, double gainRatio) {
    if (workers.get().isEmpty()) {
      return;
    }
    Map<String, Long> rowCountsByPath = new HashMap<>();
    List<EntrySpec> specs = new ArrayList<>();
    for (FileSplit file : files) {
      EntrySpec spec = specFactory.apply(file);
      if (file.rowCount() >= MIN_FILE_ROW_COUNT / sizeFactor && recordedSpecs.add(spec)) {
        specs.add(spec);
        rowCountsByPath.put(file.path(), file.rowCount());
      }
    }
    for (BuildPolicy.Build build :
        catalog.policy.recordScan(specs, gainRatio, spec -> findEntry(spec) != null)) {
      String path = build.spec().source().path();
      selectBuilder(FileSplit.computePlacementHash(path, 0))
          .connection()
          .send(
              Lane.BATCH,
              new DerivedMessage.BuildEntry(
                  build.spec(),
                  Objects.requireNonNull(rowCountsByPath.get(path)),
                  build.gainRatio(),
                  context));
    }
  }

  private LiveWorker selectBuilder(long placementHash) {
    List<String> names = workers.get().stream().map(LiveWorker::name).toList();
    String replica =
        catalog.scheduler.getPlacementMap().findReplica(placementHash, names::contains);
    return workers
        .get()
        .get(replica == null ? Math.floorMod(placementHash, names.size()) : names.indexOf(replica));
  }
}
