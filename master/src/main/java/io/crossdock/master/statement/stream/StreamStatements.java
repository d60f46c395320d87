package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.DroppedSinkColumns;
import io.crossdock.metastore.stream.ErasureRequest;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.OutputCounters;
import io.crossdock.metastore.stream.PlanDefect;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.Rescale;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.SourceSchemas;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.UploadGuard;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.streaming.checkpoint.FailedJoins;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Stages one statement about a source, materialized view or sink. The coordinator restarts each
 * output whose entry it writes. A change of a source, and a merge or split of jobs, restart the
 * job.
 */
final class StreamStatements {

  private final MasterContext master;
  private final StagedStatement staged;
  private final StatementContext context;
  private final MetadataTransaction transaction;
  private final StartOffsetValidator history;

  StreamStatements(MasterContext master, StagedStatement staged, StatementContext context) {
    this.master = master;
    this.staged = staged;
    this.context = context;
    transaction = context.getTransaction();
    history = new StartOffsetValidator(master, staged, context);
  }

  /** Returns the command tag. */
  String stageStatement(ParsedStatement parsed) {
    return switch (parsed.statement()) {
      case Statement.CreateSource create -> {
        createSource(create, parsed.sql());
        yield "CREATE SOURCE";
      }
      case Statement.CreateMaterializedView create -> {
        QualifiedName name = resolveName(create.name());
        if (claimName(name, create.ifNotExists())) {
          addOutput(
              new OutputCreator(master, staged, context, history, parsed.sql())
                  .createView(name, create));
        }
        yield "CREATE MATERIALIZED VIEW";
      }
      case Statement.CreateSink create -> {
        createSink(create, parsed.sql());
        yield "CREATE SINK";
      }
      case Statement.CreateKafkaSink create -> {
        QualifiedName name = resolveName(create.name());
        if (claimName(name, create.ifNotExists())) {
          addOutput(
              new OutputCreator(master, staged, context, history, parsed.sql())
                  .createKafkaSink(name, create));
        }
        yield "CREATE SINK";
      }
      case Statement.Drop drop -> {
        // After a drop, a repeated name would resolve to the next relation on the search path.
        drop.names().stream()
            .map(this::resolveName)
            .distinct()
            .toList()
            .forEach(name -> dropObject(drop, name));
        yield "DROP " + formatKind(drop.kind());
      }
      case Statement.Rename rename -> {
        renameObject(rename.kind(), resolveName(rename.name()), rename.newName());
        yield "ALTER " + formatKind(rename.kind());
      }
      case Statement.ChangeOwner change -> {
        StreamOutput view = getOutput(resolveName(change.name()), change.kind());
        if (!view.ownerName().equals(change.ownerName())) {
          changeTableOwners(view, change.ownerName());
          changeOwner(view, change.ownerName());
        }
        yield "ALTER MATERIALIZED VIEW";
      }
      case Statement.SwapViews swap -> {
        swapViews(resolveName(swap.name()), resolveName(swap.otherName()), swap.isForced());
        yield "ALTER MATERIALIZED VIEW";
      }
      case Statement.AddColumn add when add.kind() == ObjectKind.SOURCE -> {
        if (add.columns().size() > 1) {
          throw QueryException.createUnsupported("several columns in one ALTER SOURCE");
        }
        addSourceColumn(resolveName(add.name()), add.columns().getFirst());
        yield "ALTER SOURCE";
      }
      case Statement.SetOptions set -> {
        if (set.kind() == ObjectKind.SOURCE) {
          setSourceOptions(resolveName(set.name()), set.options());
        } else {
          setViewOptions(resolveName(set.name()), set.options());
        }
        yield "ALTER " + formatKind(set.kind());
      }
      case Statement.PauseJob pause -> {
        StreamOutput output = getJob(pause.name());
        if (output.isTableSink()) {
          history.stopSink(output);
        }
        putOutput(output.withStatus(StreamOutput.Status.PAUSED, null));
        yield "PAUSE JOB";
      }
      case Statement.ResumeJob resume -> {
        StreamOutput output = getJob(resume.name());
        if (!resume.isForced()) {
          PlanDefect.checkAbsent(transaction, output);
        }
        PlanDefect.removeDefect(transaction, output.getId());
        if (output.isTableSink()) {
          history.resumeSink(output);
        }
        if (resume.skipsMissingOffsets()) {
          output.listInputs().forEach(this::skipMissingOffsets);
          StreamCatalog.removeSyncTimes(transaction, output.getId());
          output = resetProgress(output, resume.isForced());
        }
        putOutput(output.withStatus(StreamOutput.Status.RUNNING, null));
        RestoreHold.releaseHold(transaction, output.getId());
        output.spec().sourceIds().forEach(id -> RestoreHold.releaseHold(transaction, id));
        yield "RESUME JOB";
      }
      default ->
          throw QueryException.createUnsupported("this statement on a materialized view or sink");
    };
  }

  private void createSource(Statement.CreateSource create, String sql) {
    QualifiedName name = resolveName(create.name());
    if (!claimName(name, create.ifNotExists())) {
      return;
    }
    SourceDefinition source = SourceDeclarations.createDefinition(name, create, context);
    String jobId = staged.getNewObjectId();
    Relations.createRelation(
        transaction,
        new Relation(
            jobId,
            requireNonNull(name.schema()),
            name.name(),
            Relation.Kind.SOURCE,
            context.getEvaluationContext().userName(),
            null,
            null,
            sql,
            jobId));
    transaction.put(StreamCatalog.SOURCES, jobId, staged.resolveOffsets(source));
    createJob(jobId);
  }

  private void createJob(String jobId) {
    transaction.put(StreamCatalog.PROGRESS, jobId, JobProgress.INITIAL);
    master.ownership().createLease(transaction, jobId, JobKind.STREAM);
  }

  private void createSink(Statement.CreateSink create, String sql) {
    QualifiedName name = resolveName(create.name());
    StreamOutput previous =
        create.orReplace() ? findSink(name).map(this::requireOwnership).orElse(null) : null;
    if (previous == null && !claimName(name, create.ifNotExists())) {
      return;
    }
    if (previous != null && !previous.isTableSink()) {
      throw QueryException.createUnsupported("CREATE OR REPLACE for a Kafka sink");
    }
    OutputCreator creator = new OutputCreator(master, staged, context, history, sql);
    Relation table =
        Relations.getRelation(
            transaction, context.resolveSchema(create.table()), create.table().name());
    if (previous == null) {
      addOutput(creator.createSink(name, create, table));
    } else {
      StreamOutput sink =
          creator.replaceSink(previous, create, table, getTable(previous.errorTableId()));
      history.continueSink(previous, sink.spec().plan(), table, create.options());
      discardUncommittedFiles(previous);
      PlanDefect.removeDefect(transaction, previous.getId());
      putOutput(sink);
    }
  }

  private void addSourceColumn(QualifiedName name, Statement.ColumnDefinition column) {
    String sourceId = getRelation(name, ObjectKind.SOURCE).id();
    SourceDefinition source = transaction.get(StreamCatalog.SOURCES, sourceId).orElseThrow();
    SourceDefinition changed = SourceDeclarations.addColumn(source, column);
    StreamOptions.checkNumericTimeZone(changed);
    StreamJobs.updateSource(transaction, sourceId, changed);
  }

  private void setSourceOptions(QualifiedName name, Map<String, String> changes) {
    String sourceId = getRelation(name, ObjectKind.SOURCE).id();
    SourceDefinition source = transaction.get(StreamCatalog.SOURCES, sourceId).orElseThrow();
    StreamJobs.updateSource(
        transaction, sourceId, StreamOptions.alterSourceOptions(source, changes));
  }

  /** The view's next checkpoint repartitions its state. */
  private void setViewOptions(QualifiedName name, Map<String, String> changes) {
    StreamOptions.checkOptionNames(changes, Set.of(StreamOptions.PARALLELISM));
    StreamOutput output = getOutput(name, ObjectKind.MATERIALIZED_VIEW);
    OutputSpec spec = output.spec();
    int keyGroupCount = StreamOptions.getKeyGroupCount(changes, spec.plan(), spec.keyGroupCount());
    boolean isFirstChange =
        !transaction.listWrittenKeys(StreamCatalog.OUTPUTS).contains(output.getId());
    putOutput(output.withSpec(spec.withKeyGroupCount(keyGroupCount)));
    if (isFirstChange) {
      Rescale.recordRescale(transaction, output.getId());
    }
  }

  private void dropObject(Statement.Drop drop, QualifiedName name) {
    if (drop.ifExists() && !isNameUsed(name)) {
      context.addNotice(
          "%s \"%s\" does not exist, skipping"
              .formatted(formatKind(drop.kind()).toLowerCase(Locale.ROOT), name.name()));
    } else if (drop.kind() == ObjectKind.SOURCE) {
      dropSource(getRelation(name, ObjectKind.SOURCE), drop.isCascade());
    } else {
      // A sink prevents dropping or replacing its table, so the table's owner can drop it too.
      dropOutput(
          findSink(name)
              .filter(sink ->
                  drop.kind() == ObjectKind.SINK
                      && createAccessControl().canActAs(getTable(sink.tableId()).ownerName()))
              .orElseGet(() -> getOutput(name, drop.kind())),
          drop.isCascade(),
          drop.isForced());
    }
  }

  private void dropSource(Relation source, boolean isCascade) {
    dropReaders(
        "source " + source.name(), spec -> spec.sourceIds().contains(source.id()), isCascade);
    Relations.dropRelation(transaction, source);
    transaction.remove(StreamCatalog.SOURCES, source.id());
    transaction.remove(SourceSchemas.KEYSPACE, source.id());
    removeJob(source.id());
  }

  private void removeJob(String jobId) {
    StreamCatalog.discardUncommittedPacks(transaction, jobId);
    Replay.removeReplay(transaction, jobId);
    UploadGuard.setGuarded(transaction, jobId, false);
    transaction.remove(StreamCatalog.PROGRESS, jobId);
    transaction.remove(JobLease.KEYSPACE, jobId);
  }

  /**
   * Reading the progress makes a concurrent checkpoint a conflict, so the output's offsets and
   * state are final.
   */
  private void discardUncommittedFiles(StreamOutput output) {

    StreamCatalog.discardUncommittedFiles(
        transaction,
        output.spec(),
        transaction.get(StreamCatalog.PROGRESS, output.spec().jobId()).orElseThrow());
  }

  /** Each drop can move the remaining outputs to another job, so they are listed again. */
  private void dropReaders(String description, Predicate<OutputSpec> isReader, boolean isCascade) {
    while (true) {
      StreamOutput reader = findOutput(isReader).orElse(null);
      if (reader == null) {
        return;
      }
      if (!isCascade) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop %s because %s depends on it; use CASCADE"
                .formatted(description, StreamCatalog.getOutputName(transaction, reader)));
      }
      dropOutput(reader, /* isCascade= */ true, /* isForced= */ false);
    }
  }

  private void dropOutput(StreamOutput target, boolean isCascade, boolean isForced) {
    if (target.sinkName() == null) {
      dropReaders(
          "materialized view " + getTable(target.tableId()).name(),
          spec -> spec.plan().listViewIds().contains(target.getId()),
          isCascade);
    }
    StreamOutput output = transaction.get(StreamCatalog.OUTPUTS, target.getId()).orElseThrow();
    discardUncommittedFiles(output);
    if (output.sinkName() != null && !isForced) {
      PendingRows.checkAbsent(transaction.getSnapshot(), output);
      if (!output.isTableSink()) {
        staged.getPublicationWait().checkPublished(transaction.getSnapshot(), output);
      }
    }
    for (Keyspace<?> keyspace : List.of(StreamCatalog.STATE_FILES, StreamCatalog.RANGES)) {
      StreamCatalog.listState(transaction.getSnapshot(), keyspace, output.getId())
          .keySet()
          .forEach(key -> transaction.remove(keyspace, key));
    }
    staged.getCopiedTables().requireCurrentCopy(output.errorTableId());
    if (output.sinkName() == null) {
      staged.getCopiedTables().requireCurrentCopy(output.tableId());
      Relations.dropRelation(transaction, getTable(output.tableId()));
      Relations.dropRelation(transaction, getTable(output.errorTableId()));
    } else {
      releaseSink(output, isForced);
    }
    for (SourceInput input : output.listInputs()) {
      transaction.remove(StreamCatalog.OFFSETS, input.key());
      transaction.remove(StreamCatalog.START_OFFSETS, input.key());
      transaction.remove(StreamCatalog.SKIPPED_OFFSETS, input.key());
    }
    transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
    output
        .spec()
        .plan()
        .listViewIds()
        .forEach(viewId -> ViewCursor.removeCursor(transaction, output.getId(), viewId));
    for (StreamStage stage : output.spec().plan().listStages(StageHead.TableChanges.class)) {
      ViewCursor.removeCursor(transaction, output.getId(), ViewCursor.getTableInputId(stage));
    }
    transaction.remove(StreamCatalog.WATERMARKS, output.getId());
    transaction.remove(StreamCatalog.WATERMARKS, StreamCatalog.buildEventTimeKey(output.getId()));
    StreamCatalog.removeSyncTimes(transaction, output.getId());
    transaction.remove(StreamCatalog.HIGHEST_CLOCKS, output.getId());
    PlanDefect.removeDefect(transaction, output.getId());
    if (transaction.get(ErasureRequest.KEYSPACE, output.getId()).isPresent()) {
      transaction.remove(ErasureRequest.KEYSPACE, output.getId());
    }
    if (transaction.get(DroppedSinkColumns.KEYSPACE, output.getId()).isPresent()) {
      transaction.remove(DroppedSinkColumns.KEYSPACE, output.getId());
    }
    transaction.remove(StreamCatalog.OUTPUTS, output.getId());
    transaction.remove(OutputCounters.KEYSPACE, output.getId());
    Rescale.removeRescale(transaction, output.getId());
    StreamJobs.regroupOutputs(transaction);
    if (output.spec().plan().readsOnlyTables()) {
      removeJob(output.getId());
    }
  }

  /** Discards a dropped sink's error rows only if {@code isForced}. */
  private void releaseSink(StreamOutput sink, boolean isForced) {
    QualifiedName name = requireNonNull(sink.sinkName());
    boolean hasMessages = !Outbox.listBatches(transaction.getSnapshot(), sink.getId()).isEmpty();
    if (sink.isTableSink()) {
      history.stopSink(sink);
    } else {
      Outbox.removeBatches(transaction, sink.getId(), Long.MAX_VALUE);
      Outbox.removeProgress(transaction, sink.getId());
    }
    new DroppedSinkRecorder(transaction).recordDrop(sink, hasMessages);
    if (!sink.spec().plan().readsOnlyEvents()) {
      staged.addNotice(
          context, "sink %s has state or reads a view, so no sink can resume it".formatted(name));
    }
    Relation errorTable = getTable(sink.errorTableId());
    DroppedErrorTables errorTables = new DroppedErrorTables(master.tableStore(), transaction);
    if (isForced || !errorTables.hasRows(errorTable)) {
      Relations.dropRelation(transaction, errorTable);
      return;
    }
    String tableName =
        errorTables.detachTable(
            sink, errorTable, candidate -> isNameUsed(new QualifiedName(name.schema(), candidate)));
    staged.addNotice(
        context, "table \"%s\" keeps the error rows of sink %s".formatted(tableName, name));
  }

  private void renameObject(ObjectKind kind, QualifiedName name, String newName) {
    QualifiedName target = new QualifiedName(name.schema(), newName);
    claimName(target, false);
    if (kind == ObjectKind.SOURCE) {
      Relation relation = getRelation(name, kind);
      SourceDefinition source = transaction.get(StreamCatalog.SOURCES, relation.id()).orElseThrow();
      transaction.put(StreamCatalog.SOURCES, relation.id(), source.withName(target.toString()));
      Relations.renameRelation(transaction, relation, newName);
      return;
    }
    StreamOutput output = getOutput(name, kind);
    if (kind == ObjectKind.SINK) {
      putOutput(output.withSinkName(target));
    }
    renameTables(output, newName);
  }

  private void swapViews(QualifiedName name, QualifiedName otherName, boolean isForced) {
    if (!Objects.equals(name.schema(), otherName.schema()) || name.equals(otherName)) {
      throw QueryException.createUnsupported("SWAP of views that are not two views of one schema");
    }
    StreamOutput view = getOutput(name, ObjectKind.MATERIALIZED_VIEW);
    StreamOutput other = getOutput(otherName, ObjectKind.MATERIALIZED_VIEW);
    if (!isForced) {
      findOutput(spec ->
              !Collections.disjoint(
                  spec.plan().listViewIds(), List.of(view.getId(), other.getId())))
          .ifPresent(reader -> {
            throw new QueryException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "%s reads one of the views, and would continue to read it under its new name; add FORCE to swap them anyway"
                    .formatted(StreamCatalog.getOutputName(transaction, reader)));
          });
      ViewCoverage.checkEqualCoverage(listCoverages(view), listCoverages(other));
    }
    String temporaryName = staged.getNewObjectId();
    renameTables(view, temporaryName);
    renameTables(other, name.name());
    renameTables(view, otherName.name());
    Grants.swapGrants(transaction, view.tableId(), other.tableId());
    Grants.swapGrants(transaction, view.errorTableId(), other.errorTableId());
    if (!view.ownerName().equals(other.ownerName())) {
      createAccessControl().checkAssumable(view.ownerName());
      createAccessControl().checkAssumable(other.ownerName());
      // One view can join the other, so all tables change their owner before the first check.
      changeTableOwners(view, other.ownerName());
      changeTableOwners(other, view.ownerName());
      changeOwner(view, other.ownerName());
      changeOwner(other, view.ownerName());
    }
  }

  private List<ViewCoverage> listCoverages(StreamOutput view) {
    return StreamCatalog.listAllInputs(transaction, view).stream()
        .map(input -> new ViewCoverage(staged, transaction, view, input))
        .toList();
  }

  private void changeOwner(StreamOutput output, String ownerName) {
    if (output.usesCurrentUser()) {
      throw QueryException.createUnsupported(
          "changing the owner of a view whose query uses current_user: its rows are computed for role \"%s\", not \"%s\""
              .formatted(output.ownerName(), ownerName));
    }
    putOutput(DependencyChecks.changeOwner(transaction, output, ownerName));
  }

  private void changeTableOwners(StreamOutput output, String ownerName) {
    for (String tableId : List.of(output.tableId(), output.errorTableId())) {
      Relations.changeOwner(transaction, getTable(tableId), ownerName);
    }
  }

  /** A coordinator finds tables by id, so it is not affected. */
  private void renameTables(StreamOutput output, String newName) {
    if (output.sinkName() == null) {
      StreamCatalog.renameView(transaction, output, getTable(output.tableId()), newName);
    }
    Relations.renameRelation(
        transaction, getTable(output.errorTableId()), OutputCreator.getErrorTableName(newName));
  }

  private void skipMissingOffsets(SourceInput input) {
    transaction.remove(SourceSchemas.KEYSPACE, input.sourceId());
    SourceOffsets offsets = StreamCatalog.getOffsets(transaction, input);
    SourceDefinition source =
        transaction.get(StreamCatalog.SOURCES, input.sourceId()).orElseThrow();
    SourceOffsets next = staged.skipMissingOffsets(source, offsets);
    if (offsets.topicId() == null) {
      StreamCatalog.putStartOffsets(transaction, input, next);
      return;
    }
    transaction.put(StreamCatalog.OFFSETS, input.key(), next);
    transaction.put(
        StreamCatalog.SKIPPED_OFFSETS,
        input.key(),
        StreamCatalog.getSkippedOffsets(transaction, input).withSkip(offsets, next));
  }

  /**
   * Returns {@code output}, without its progress in Kafka if it has failed because that contradicts
   * the log. Throws 55000 for a sink that publishes differences, unless {@code isForced}.
   */
  private StreamOutput resetProgress(StreamOutput output, boolean isForced) {
    TopicTarget topic = output.spec().topic();
    if (topic == null
        || output.error() == null
        || !output.error().startsWith(TopicTarget.PROGRESS_ERROR)) {
      return output;
    }
    if (topic.isWeighted() && !isForced) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s may have other rows than sink %s has published, and the sink would correct only the keys that change again; run DROP SINK ... FORCE and create the sink with a new topic, or add FORCE to accept outdated keys"
              .formatted(SinkTargets.describeTopic(topic), output.sinkName()));
    }
    Outbox.removeProgress(transaction, output.getId());
    return output.withSpec(output.spec().withTopic(topic.withNewTransactionalId()));
  }

  private void addOutput(StreamOutput output) {
    if (output.spec().plan().readsOnlyTables()) {
      createJob(output.getId());
    }
    for (String viewId : output.spec().plan().listViewIds()) {
      ViewCursor.ofStart(transaction, viewId).storeCursor(transaction, output.getId(), viewId);
    }
    putOutput(output);
    StreamJobs.regroupOutputs(transaction);
  }

  private void putOutput(StreamOutput output) {
    FailedJoins.cancelResume(transaction, output.tableId());
    transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
    Rescale.removeRescale(transaction, output.getId());
    transaction.put(StreamCatalog.OUTPUTS, output.getId(), output);
  }

  /**
   * Returns false if the name is in use and {@code ifNotExists} is set. Sinks and relations share
   * one namespace.
   */
  private boolean claimName(QualifiedName name, boolean ifNotExists) {
    if (!isNameUsed(name)) {
      return true;
    }
    if (!ifNotExists) {
      throw new QueryException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name.name()));
    }
    context.addNotice("relation \"%s\" already exists, skipping".formatted(name.name()));
    return false;
  }

  private boolean isNameUsed(QualifiedName name) {
    return findRelation(name).isPresent() || findSink(name).isPresent();
  }

  private StreamOutput getJob(QualifiedName jobName) {
    String name = jobName.name();
    QualifiedName resolved = resolveName(jobName);
    return findSink(resolved)
        .or(() -> findRelation(resolved).flatMap(this::findView))
        .map(this::requireOwnership)
        .orElseThrow(() ->
            transaction.get(DurableJob.KEYSPACE, name).isPresent()
                ? QueryException.createUnsupported(
                    "PAUSE JOB or RESUME JOB of the batch job \"%s\"".formatted(name))
                : new QueryException(
                    SqlState.UNDEFINED_OBJECT,
                    "materialized view or sink \"%s\" does not exist".formatted(name)));
  }

  private StreamOutput getOutput(QualifiedName name, ObjectKind kind) {
    Optional<StreamOutput> sink = kind == ObjectKind.SINK ? findSink(name) : Optional.empty();
    return requireOwnership(
        sink.or(() -> findView(getRelation(name, kind)))
            .orElseThrow(StreamStatements::createSnapshotConflict));
  }

  private AccessControl createAccessControl() {
    return new AccessControl(transaction, context.getEvaluationContext().userName());
  }

  /** Returns {@code output}, or throws 42501. */
  private StreamOutput requireOwnership(StreamOutput output) {
    createAccessControl()
        .checkOwner(
            output.ownerName(),
            "stream",
            output.sinkName() == null
                ? getTable(output.tableId()).name()
                : output.sinkName().name());
    return output;
  }

  /** REPEATABLE READ fixes the relations, but not the outputs. */
  private static QueryException createSnapshotConflict() {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "the materialized view or sink was created or dropped after the transaction's snapshot");
  }

  private Relation getRelation(QualifiedName name, ObjectKind kind) {
    String kindName = formatKind(kind).toLowerCase(Locale.ROOT);
    Optional<Relation> relation = findRelation(name);
    if (relation.isEmpty() && findSink(name).isEmpty()) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE, "%s \"%s\" does not exist".formatted(kindName, name.name()));
    }
    return relation
        .filter(found -> found.kind().name().equals(kind.name()))
        .orElseThrow(() ->
            new QueryException(
                SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a %s".formatted(name.name(), kindName)));
  }

  private Relation getTable(String relationId) {
    return StreamCatalog.readCurrentRelation(transaction, relationId)
        .orElseThrow(StreamStatements::createSnapshotConflict);
  }

  private Optional<Relation> findRelation(QualifiedName name) {
    return Relations.findRelation(transaction, requireNonNull(name.schema()), name.name());
  }

  private Optional<StreamOutput> findOutput(Predicate<OutputSpec> condition) {
    return transaction.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output -> condition.test(output.spec()))
        .findFirst();
  }

  private Optional<StreamOutput> findView(Relation table) {
    return StreamCatalog.findView(transaction, table.id());
  }

  private Optional<StreamOutput> findSink(QualifiedName name) {
    return transaction.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output -> name.equals(output.sinkName()))
        .findFirst();
  }

  private QualifiedName resolveName(QualifiedName name) {
    return new QualifiedName(context.resolveSchema(name), name.name());
  }

  private static String formatKind(ObjectKind kind) {
    return kind.name().replace('_', ' ');
  }
}
