package io.crossdock.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** A private copy of a table to which Iceberg's operations commit, until {@link #writeMetadata}. */
final class StagedTable implements TableOperations {
  private static final Pattern METADATA_FILE_NAME =
      Pattern.compile("/(\\d{1,18})-[^/]*\\.metadata\\.json$");

  private final StagedFileIo fileIo;
  private final long version;
  private final Duration clockOffset;
  private final long baseSequenceNumber;
  private TableMetadata metadata;
  private UnaryOperator<String> directoryResolver = UnaryOperator.identity();
  private Map<String, Map<Integer, Long>> nullCountsByLocation = Map.of();

  StagedTable(MetadataFiles metadataFiles, TableMetadata base) {
    this(metadataFiles, base, Duration.ZERO);
  }

  /**
   * The written metadata is dated {@code clockOffset} after the wall clock. Until then, its logs
   * and its new snapshots have the times of the wall clock, as Iceberg requires.
   */
  StagedTable(MetadataFiles metadataFiles, TableMetadata base, Duration clockOffset) {
    this.clockOffset = clockOffset;
    baseSequenceNumber = base.lastSequenceNumber();
    this.fileIo = new StagedFileIo(metadataFiles);
    this.version =
        base.metadataFileLocation() == null ? 0 : parseVersion(base.metadataFileLocation()) + 1;
    this.metadata =
        ClockSkew.limitTimestamps(
            ClockSkew.shiftTimestamps(base, clockOffset.negated(), Long.MAX_VALUE));
  }

  /** Returns the number of commits that precede a metadata file, or -1 for any other file. */
  static long parseVersion(String location) {
    Matcher name = METADATA_FILE_NAME.matcher(location);
    return name.find() ? Long.parseLong(name.group(1)) : -1;
  }

  /** Returns false for a registered or added file, which must never be deleted. */
  boolean ownsFile(String location) {
    return location.startsWith(metadata.location().replaceFirst("/*$", "/"));
  }

  /**
   * Returns the data files of all snapshots that the table does not own, possibly with duplicates.
   */
  Stream<DataFile> streamForeignFiles() {
    return metadata.snapshots().stream()
        .flatMap(snapshot -> listManifests(snapshot).stream())
        .distinct()
        .flatMap(manifest -> manifest.loadEntries(List.of()).dataFiles().stream())
        .filter(file -> !ownsFile(file.location()));
  }

  /** See {@link TableStore#withMetadataDirectories}. */
  void setDirectoryResolver(UnaryOperator<String> resolver) {
    directoryResolver = resolver;
  }

  /** Sets the NULL counts, by field id, that new manifests store for these data files. */
  void setNullCounts(Map<String, Map<Integer, Long>> countsByLocation) {
    nullCountsByLocation = countsByLocation;
  }

  Table getTable() {
    return new BaseTable(this, metadata.location(), _ -> {});
  }

  void setProperties(Map<String, String> properties) {
    metadata = TableMetadata.buildFrom(metadata).setProperties(properties).build();
  }

  void removeProperties(Predicate<String> nameFilter) {
    metadata =
        TableMetadata.buildFrom(metadata)
            .removeProperties(
                metadata.properties().keySet().stream()
                    .filter(nameFilter)
                    .collect(Collectors.toSet()))
            .build();
  }

  /**
   * Applies {@code edit} to the JSON array of the partition specs, which the library cannot change.
   */
  void editSpecs(Consumer<JsonNode> edit) {
    JsonNode json = JsonUtil.parse(TableMetadataParser.toJson(metadata), node -> node);
    edit.accept(json.get("partition-specs"));
    metadata = TableMetadataParser.fromJson(metadata.metadataFileLocation(), json);
  }

  /** Returns the current state, whose new manifests are readable before they are written. */
  IcebergTable toVersion() {
    return new IcebergTable(metadata, fileIo);
  }

  List<Manifest> listManifests(@Nullable Snapshot snapshot) {
    return Manifest.listManifests(metadata, snapshot, fileIo);
  }

  /** Like {@link #writeVersion}, for the first version of a table. Returns its location. */
  String writeMetadata() {
    return writeVersion().metadataLocation();
  }

  /** Makes the staged files and the new metadata durable. */
  TableStore.PreparedVersion writeVersion() {
    byte[] bytes =
        TableMetadataParser.toJson(
                ClockSkew.shiftTimestamps(metadata, clockOffset, baseSequenceNumber))
            .getBytes(StandardCharsets.UTF_8);
    String location =
        metadataFileLocation(
            String.format(
                Locale.ROOT,
                "%05d-%s%s",
                version,
                UUID.randomUUID(),
                MetadataIntegrity.formatNameSuffix(bytes)));
    fileIo.stageFile(location, bytes);
    return new TableStore.PreparedVersion(location, fileIo.flushFiles(), List.of());
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    Snapshot snapshot = updated.currentSnapshot();
    if (snapshot != null && base.snapshot(snapshot.snapshotId()) == null) {
      new PortableBounds(updated, fileIo, nullCountsByLocation).editStagedFiles();
    }
    metadata = updated;
  }

  @Override
  public FileIO io() {
    return fileIo;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return directoryResolver.apply(metadata.location() + "/metadata") + "/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), Map.of());
  }
}
