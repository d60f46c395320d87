package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.RestorePoint;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableHistory;
import io.crossdock.catalog.TableStore;
import io.crossdock.metastore.catalog.MisdatedPeriod;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The retained versions of a table and of the tables that it replaced, the oldest first. */
public final class TableVersions {
  /** Follows the name of a table in the name of the relation that lists its versions. */
  private static final List<DataType.Field> LISTING_FIELDS =
      List.of(
          new DataType.Field("snapshot_id", DataType.BIGINT),
          new DataType.Field("valid_from", DataType.TIMESTAMPTZ),
          new DataType.Field("valid_until", DataType.TIMESTAMPTZ),
          new DataType.Field("replaced_by", DataType.TEXT),
          new DataType.Field("row_count", DataType.BIGINT),
          new DataType.Field("file_count", DataType.BIGINT));

  /** A restore point, and the current table or predecessor whose directory has it. */
  public record Version(Relation table, RestorePoint point) {}

  private final Relation table;
  private final StatementScope scope;
  private final List<Version> versions = new ArrayList<>();
  private final List<RestorePoint> pointsAfterStreamCommits = new ArrayList<>();

  public TableVersions(Relation table, StatementScope scope) {
    if (table.metadataLocation() == null) {
      table.checkKind(Relation.Kind.TABLE);
    }
    this.table = table;
    this.scope = scope;
    TableStore store = scope.services().context().tableStore();
    for (ReplacedTables.Entry entry : ReplacedTables.listEntries(scope.transaction(), table)) {
      scope
          .transaction()
          .checkVersionReadable(entry.table(), requireNonNull(entry.table().metadataLocation()));
      addVersions(
          entry.table(),
          entry.replacedAt(),
          store.hasSameContent(entry.getCommittedLocation(), entry.table().metadataLocation()));
    }
    addVersions(table, null, true);
  }

  /**
   * Adds the versions of a table that has last had the name until {@code end}.
   *
   * @param isLastVisible false if the transaction that replaced the table wrote its last version
   */
  private void addVersions(Relation source, @Nullable Instant end, boolean isLastVisible) {
    TableHistory history = scope.loadTable(source).getHistory();
    List<RestorePoint> points =
        end == null
            ? history.listVersions()
            : history.listVersionsUntil(TableEdit.Operation.REPLACE, end, isLastVisible);
    for (RestorePoint point : points) {
      versions.add(
          new Version(source, ReplacedTables.correctStart(scope.transaction(), table, point)));
    }
    history
        .findVersionAfterStreamCommits()
        .map(point ->
            end != null && point.validUntil() == null
                ? point.withEnd(end, TableEdit.Operation.REPLACE)
                : point)
        .ifPresent(pointsAfterStreamCommits::add);
  }

  /**
   * Returns whether a stream has added rows to any of the tables since {@code target} was replaced.
   */
  public boolean hasStreamCommitAfter(RestorePoint target) {
    Instant end = target.validUntil();
    return end != null && pointsAfterStreamCommits.stream().anyMatch(point -> point.endsAfter(end));
  }

  /** Several versions can share a snapshot. The first has the columns with which it was written. */
  public Version getBySnapshotId(long snapshotId) {
    return getFirst(
        versions, point -> point.snapshotId() == snapshotId, "with the id " + snapshotId);
  }

  public Version getByLocation(RestorePoint expected) {
    return getFirst(
        versions,
        point -> point.metadataLocation().equals(expected.metadataLocation()),
        "with the id " + expected.snapshotId());
  }

  /** Returns the version that {@code FOR VERSION | TIMESTAMP AS OF expressionSql} selects. */
  Version getByExpression(String expressionSql, boolean isTimestamp) {
    String sql = "SELECT (%s)::%s".formatted(expressionSql, isTimestamp ? "timestamptz" : "bigint");
    // now() must have the time of the clock that dates the versions.
    Duration offset = scope.services().context().tableStore().getClockOffset();
    StatementScope clockScope =
        scope.withTimes(scope.startTime().plus(offset), scope.statementTime().plus(offset));
    PlanNode plan =
        PlannedQuery.planQuery(new ParsedQuery(sql), List.of(), clockScope).logical().root();
    if (!LocalEvaluator.canEvaluate(plan)) {
      throw QueryException.createUnsupported("AS OF with an expression that is not constant");
    }
    if (!(LocalEvaluator.evaluateRows(plan, clockScope.getEvaluationContext()).getFirst().getFirst()
        instanceof LongValue(long value))) {
      throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, "the argument of AS OF is NULL");
    }
    if (!isTimestamp) {
      return getBySnapshotId(value);
    }
    Instant time = Instant.EPOCH.plus(value, ChronoUnit.MICROS);
    MisdatedPeriod.checkTime(
        scope.services().context().log().getLocalSnapshot(),
        versions.stream().map(version -> version.point().validFrom()).toList(),
        time);
    // Versions overlap after a commit by a clock that was ahead; the later one was current.
    return getFirst(
        versions.reversed(), point -> point.isValidAt(time), "that was current at " + time);
  }

  private Version checkReadable(Version version) {
    scope.transaction().checkVersionReadable(version.table(), version.point().metadataLocation());
    return version;
  }

  Rows buildListing() {
    versions.forEach(this::checkReadable);
    return new Rows(
        LISTING_FIELDS, ConcurrentCalls.mapAll(versions, version -> buildRow(version.point())));
  }

  private List<ScalarValue> buildRow(RestorePoint point) {
    IcebergTable version =
        scope.services().context().tableStore().loadTable(point.metadataLocation());
    return List.of(
        new LongValue(point.snapshotId()),
        convertTime(point.validFrom()),
        convertTime(point.validUntil()),
        point.replacedBy() == null
            ? ScalarValue.ofNull()
            : ScalarValue.ofText(point.replacedBy().name().toLowerCase(Locale.ROOT)),
        new LongValue(version.countRows()),
        new LongValue(version.countDataFiles()));
  }

  private static ScalarValue convertTime(@Nullable Instant time) {
    return time == null
        ? ScalarValue.ofNull()
        : new LongValue(ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  private Version getFirst(
      List<Version> candidates, Predicate<RestorePoint> filter, String description) {
    return candidates.stream()
        .filter(version -> filter.test(version.point()))
        .findFirst()
        .map(this::checkReadable)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_OBJECT,
                "table \"%1$s\" retains no snapshot %2$s; \"%1$s%3$s\" lists the retained ones"
                    .formatted(table.name(), description, TableListing.SNAPSHOTS.getSuffix())));
  }
}
