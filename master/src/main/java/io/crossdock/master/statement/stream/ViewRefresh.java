package io.crossdock.master.statement.stream;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One execution of REFRESH MATERIALIZED VIEW. A view is maintained continuously, so the statement
 * only waits until the view includes the table changes that were committed before it.
 */
public final class ViewRefresh {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final MetadataLog log;
  private final Cancellation cancellation;
  private final Set<String> refreshedIds = new HashSet<>();

  private ViewRefresh(MetadataLog log, Cancellation cancellation) {
    this.log = log;
    this.cancellation = cancellation;
  }

  /** Blocks. Throws 55000 if the view, or one that it reads, is not running. */
  public static void refreshView(
      QualifiedName name, StatementScope scope, Cancellation cancellation) {
    Relation view =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    view.checkKind(Relation.Kind.MATERIALIZED_VIEW);
    new ViewRefresh(scope.services().context().log(), cancellation)
        .waitForInputs(
            scope.transaction().getSnapshot().list(StreamCatalog.OUTPUTS).values().stream()
                .filter(output -> output.tableId().equals(view.id()))
                .findFirst()
                .orElseThrow(ViewRefresh::createStoppedError));
  }

  private void waitForInputs(StreamOutput output) {
    if (!refreshedIds.add(output.getId())) {
      return;
    } else if (!output.spec().plan().listStages(StageHead.SourceEvents.class).isEmpty()) {
      throw QueryException.createUnsupported("REFRESH of a view that reads a source");
    }
    for (String viewId : output.spec().plan().listViewIds()) {
      StreamOutput input = getRunningOutput(log.getLocalSnapshot(), viewId);
      waitForInputs(input);
      waitForCursor(output, viewId, true, relations -> relations.findById(input.tableId()));
    }
    for (StreamStage stage : output.spec().plan().listStages(StageHead.TableChanges.class)) {
      waitForCursor(
          output,
          ViewCursor.getTableInputId(stage),
          false,
          relations ->
              output.findScannedTable(relations, ((StageHead.TableChanges) stage.head()).scan()));
    }
  }

  /**
   * Waits until the cursor is at a version that the input has had since this call started.
   *
   * @param isView whether a missing cursor means the current version, and not none
   */
  private void waitForCursor(
      StreamOutput output,
      String inputId,
      boolean isView,
      Function<RelationIndex, Optional<Relation>> inputFinder) {
    Set<String> recentLocations = new HashSet<>();
    while (true) {
      MetadataSnapshot snapshot = log.getLocalSnapshot();
      String outputId = getRunningOutput(snapshot, output.getId()).getId();
      inputFinder
          .apply(new RelationIndex(snapshot))
          .map(Relation::metadataLocation)
          .ifPresent(recentLocations::add);
      if (ViewCursor.findCursor(snapshot, outputId, inputId)
          .map(cursor -> recentLocations.contains(cursor.metadataLocation()))
          .orElse(isView)) {
        return;
      }
      cancellation.throwIfCancelled();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static StreamOutput getRunningOutput(MetadataSnapshot snapshot, String outputId) {
    return snapshot
        .get(StreamCatalog.OUTPUTS, outputId)
        .filter(StreamOutput::isRunning)
        .orElseThrow(ViewRefresh::createStoppedError);
  }

  private static QueryException createStoppedError() {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the view, or one that it reads, is paused, has failed or was dropped; see system.streams");
  }
}
