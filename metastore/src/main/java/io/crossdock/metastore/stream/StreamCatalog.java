package io.crossdock.metastore.stream;

import com.google.common.collect.Sets;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.rpc.VersionRange;
import io.crossdock.sql.QualifiedName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * The keyspaces of stream jobs in the replicated metadata. A job has the id of one of its sources;
 * see {@link StreamJobs}.
 */
public final class StreamCatalog {
  /** By relation id. */
  public static final Keyspace<SourceDefinition> SOURCES =
      new Keyspace<>("stream_sources", SourceDefinition.class);

  /** By job id. */
  public static final Keyspace<JobProgress> PROGRESS =
      new Keyspace<>("stream_progress", JobProgress.class);

  /**
   * By output id. Every write restarts the output: a checkpoint commits its work only if the entry
   * has the version with which it was deployed.
   */
  public static final Keyspace<StreamOutput> OUTPUTS =
      new Keyspace<>("stream_outputs", StreamOutput.class, OutputMigration::decodeOutput);

  /** By {@link SourceInput#key}, like the next two. */
  public static final Keyspace<SourceOffsets> OFFSETS =
      new Keyspace<>("stream_offsets", SourceOffsets.class);

  /** The offsets at which each output began. */
  public static final Keyspace<SourceOffsets> START_OFFSETS =
      new Keyspace<>("stream_start_offsets", SourceOffsets.class);

  public static final Keyspace<SkippedOffsets> SKIPPED_OFFSETS =
      new Keyspace<>("stream_skipped_offsets", SkippedOffsets.class);

  /** By the ids of the sink and its table, and for a replaced query also by its filter. */
  public static final Keyspace<DroppedSink> DROPPED_SINKS =
      new Keyspace<>("stream_dropped_sinks", DroppedSink.class);

  /** By {@link #buildStateKey}, so that a checkpoint writes only the files that it changed. */
  public static final Keyspace<StateFileManifest> STATE_FILES =
      new Keyspace<>("stream_state_files", StateFileManifest.class);

  /** By {@link #buildStateKey}. */
  public static final Keyspace<RangeManifest> RANGES =
      new Keyspace<>("stream_ranges", RangeManifest.class);

  /** By output id, the versions of the joined tables on whose rows the output has failed. */
  public static final Keyspace<JoinedVersions> FAILED_JOINS =
      new Keyspace<>("stream_failed_joins", JoinedVersions.class);

  /** By output id. */
  public static final Keyspace<UncommittedRewrite> REWRITES =
      new Keyspace<>("stream_rewrites", UncommittedRewrite.class);

  /**
   * By output id; its other times have the keys {@link #buildEventTimeKey}, {@link
   * #buildSyncTimeKey} and {@link #buildTombstoneDeadlineKey}.
   */
  public static final Keyspace<Watermark> WATERMARKS =
      new Keyspace<>("stream_watermarks", Watermark.class);

  /** By output id, the highest {@code now()} of the outputs that have a condition on it. */
  public static final Keyspace<Watermark> HIGHEST_CLOCKS =
      new Keyspace<>("stream_highest_clocks", Watermark.class);

  /** By job id, while tasks can write packs for the uncommitted checkpoints. */
  public static final Keyspace<PackPrefix> PACK_PREFIXES =
      new Keyspace<>("stream_pack_prefixes", PackPrefix.class);

  private StreamCatalog() {}

  public static String buildEventTimeKey(String outputId) {
    return outputId + "/event_time";
  }

  public static String buildSyncTimeKey(String outputId) {
    return outputId + "/sync_time";
  }

  public static String buildTombstoneDeadlineKey(String outputId) {
    return outputId + "/tombstone_deadline";
  }

  /** Makes the output accept the tombstones that it can have missed so far. */
  public static void removeSyncTimes(MetadataTransaction transaction, String outputId) {
    transaction.remove(WATERMARKS, buildSyncTimeKey(outputId));
    transaction.remove(WATERMARKS, buildTombstoneDeadlineKey(outputId));
  }

  public static String buildStateKey(String outputId, String name) {
    return outputId + "/" + name;
  }

  /** Returns an output's entries of {@link #STATE_FILES} or {@link #RANGES}. */
  public static <V> SortedMap<String, V> listState(
      MetadataView view, Keyspace<V> keyspace, String outputId) {
    return view.listRange(keyspace, outputId + "/", outputId + (char) ('/' + 1));
  }

  public static String findSourceId(MetadataView view, SourceDefinition source) {
    return view.list(SOURCES).entrySet().stream()
        .filter(entry -> entry.getValue().equals(source))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the materialized view that has the table {@code tableId}. */
  public static Optional<StreamOutput> findView(MetadataView view, String tableId) {
    return view.list(OUTPUTS).values().stream()
        .filter(output -> output.sinkName() == null && output.tableId().equals(tableId))
        .findFirst();
  }

  public static List<StreamOutput> listOutputs(MetadataView view, String jobId) {
    return view.list(OUTPUTS).values().stream()
        .filter(output -> output.spec().jobId().equals(jobId))
        .toList();
  }

  /** Returns the inputs of the outputs that scan the source themselves. */
  public static List<SourceInput> listReaders(MetadataView view, String sourceId) {
    return view.list(OUTPUTS).values().stream()
        .filter(output -> output.spec().sourceIds().contains(sourceId))
        .map(output -> output.getInput(sourceId))
        .toList();
  }

  /** Returns {@code output} and, at any depth, the views whose changes it reads. */
  public static List<StreamOutput> listWithAncestors(MetadataView view, StreamOutput output) {
    List<StreamOutput> outputs = new ArrayList<>(List.of(output));
    Set<String> viewIds = new HashSet<>();
    for (int i = 0; i < outputs.size(); i++) {
      for (String viewId : outputs.get(i).spec().plan().listViewIds()) {
        if (viewIds.add(viewId)) {
          outputs.add(view.get(OUTPUTS, viewId).orElseThrow());
        }
      }
    }
    return outputs;
  }

  /** Returns the inputs through which events reach {@code output}, its own ones first. */
  public static List<SourceInput> listAllInputs(MetadataView view, StreamOutput output) {
    return listWithAncestors(view, output).stream()
        .flatMap(reader -> reader.listInputs().stream())
        .toList();
  }

  /**
   * An earlier release stored no offsets while Kafka did not answer. Such an output starts at the
   * startup offsets of its source, so its reader reports every deleted record.
   */
  public static SourceOffsets getOffsets(MetadataView view, SourceInput input) {
    return view.get(OFFSETS, input.key()).orElseGet(() -> getStartOffsets(view, input));
  }

  /** Prefers the snapshot, because a read in the transaction conflicts with every checkpoint. */
  public static SourceOffsets getCommittedOffsets(
      MetadataTransaction transaction, SourceInput input) {
    return getOffsets(
        transaction.listWrittenKeys(OFFSETS).contains(input.key())
            ? transaction
            : transaction.getSnapshot(),
        input);
  }

  /**
   * An output without stored start offsets counts as complete from its source's startup offsets.
   */
  public static SourceOffsets getStartOffsets(MetadataView view, SourceInput input) {
    return view.get(START_OFFSETS, input.key())
        .orElseGet(() -> StartupOptions.getOffsets(input.definition()));
  }

  public static SkippedOffsets getSkippedOffsets(MetadataView view, SourceInput input) {
    return view.get(SKIPPED_OFFSETS, input.key()).orElse(SkippedOffsets.NONE);
  }

  public static void putStartOffsets(
      MetadataTransaction transaction, SourceInput input, SourceOffsets offsets) {
    transaction.put(START_OFFSETS, input.key(), offsets);
    transaction.put(OFFSETS, input.key(), offsets);
  }

  public static Optional<Relation> findRelationById(MetadataView view, String relationId) {
    return view.list(Relations.KEYSPACE).values().stream()
        .filter(relation -> relation.id().equals(relationId))
        .findFirst();
  }

  /** Like {@link #findRelationById}, but conflicts only with changes to that relation. */
  public static Optional<Relation> readRelationById(
      MetadataTransaction transaction, String relationId) {
    return findRelationById(transaction.getSnapshot(), relationId)
        .flatMap(relation ->
            Relations.findRelation(transaction, relation.schemaName(), relation.name()));
  }

  /** Also finds a relation that {@code transaction} has created or renamed. */
  public static Optional<Relation> readCurrentRelation(
      MetadataTransaction transaction, String relationId) {
    return readRelationById(transaction, relationId)
        .filter(relation -> relation.id().equals(relationId))
        .or(() -> findRelationById(transaction, relationId));
  }

  /** Makes the names that outputs read the keys of {@link Relations#LAST_HOLDERS}. */
  public static void trackInputNames(MetadataTransaction transaction) {
    if (ClusterVersion.getVersion(transaction) < VersionRange.VERSION_5) {
      return;
    }
    Set<String> inputNames = new HashSet<>();
    for (StreamOutput output : transaction.list(OUTPUTS).values()) {
      inputNames.addAll(output.joinedTableIds().keySet());
      output.dependencies().forEach(dependency -> inputNames.add(dependency.qualifiedName()));
    }
    // Keys are added and removed only here, so the condition on the outputs covers them.
    Set<String> trackedNames = transaction.listWithoutCondition(Relations.LAST_HOLDERS).keySet();
    Sets.difference(trackedNames, inputNames)
        .forEach(name -> transaction.remove(Relations.LAST_HOLDERS, name));
    Sets.difference(inputNames, trackedNames)
        .forEach(
            name -> transaction.put(Relations.LAST_HOLDERS, name, new Relations.LastHolder(null)));
  }

  /**
   * Renames the {@code table} of {@code view}. If one of its own inputs reads the old name, that
   * input could not use the view, and returns to the previous holder of the name.
   */
  public static void renameView(
      MetadataTransaction transaction, StreamOutput view, Relation table, String newName) {
    String oldName = table.getQualifiedName();
    Optional<Relations.LastHolder> previous = transaction.get(Relations.LAST_HOLDERS, oldName);
    Relations.renameRelation(transaction, table, newName);
    if (listWithAncestors(transaction, view).stream()
        .anyMatch(input -> input.joinedTableIds().containsKey(oldName))) {
      previous.ifPresent(holder -> transaction.put(Relations.LAST_HOLDERS, oldName, holder));
    }
  }

  public static QualifiedName getOutputName(MetadataView view, StreamOutput output) {
    if (output.sinkName() != null) {
      return output.sinkName();
    }
    Relation table = findRelationById(view, output.tableId()).orElseThrow();
    return new QualifiedName(table.schemaName(), table.name());
  }

  /**
   * Schedules the deletion of every file that the output's tasks can have written without a commit.
   */
  public static void discardUncommittedFiles(
      MetadataTransaction transaction, OutputSpec spec, JobProgress jobProgress) {
    OutputCounters progress = OutputCounters.getCounters(transaction, spec.outputId(), jobProgress);
    List<String> directories = new ArrayList<>();
    transaction
        .get(REWRITES, spec.outputId())
        .ifPresent(aborted -> {
          transaction.remove(REWRITES, spec.outputId());
          directories.addAll(spec.listCheckpointDirectories(aborted.checkpointId()));
        });
    for (String parent : spec.listParentDirectories()) {
      directories.add(spec.getCompactionDirectory(parent, progress.nextCompactionId()));
    }
    for (int i = 0; i < JobProgress.UNCOMMITTED_CHECKPOINT_COUNT; i++) {
      directories.addAll(spec.listCheckpointDirectories(progress.nextCheckpointId() + i));
    }
    new Garbage(List.of(), directories, List.of()).addTo(transaction);
  }

  /** Schedules the deletion of the packs of a job whose epoch has ended, or ends now. */
  public static void discardUncommittedPacks(MetadataTransaction transaction, String jobId) {
    transaction
        .get(PACK_PREFIXES, jobId)
        .ifPresent(prefix -> {
          transaction.remove(PACK_PREFIXES, jobId);
          long nextId = transaction.get(PROGRESS, jobId).orElseThrow().nextCheckpointId();
          for (int i = 0; i < JobProgress.UNCOMMITTED_CHECKPOINT_COUNT; i++) {
            Garbage.addDirectory(transaction, prefix.location() + (nextId + i));
          }
        });
  }
}
