package io.crossdock.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * The files of an Iceberg table, for copying it to another directory. A file records the sizes only
 * of files of earlier kinds.
 */
public enum TableFileKind {
  DATA,
  DELETION_VECTORS,
  MANIFEST,
  MANIFEST_LIST,
  METADATA;

  private static final int DELETED_STATUS = 2;
  private static final int PUFFIN_TRAILER_BYTES = 12;

  /**
   * Returns the name of the copy of a file. That of a metadata file loses its checksum, because the
   * content changes.
   */
  public static String getCopyName(String location) {
    return MetadataIntegrity.removeNameChecksum(location);
  }

  /** Returns the files that a manifest, a manifest list or a metadata file needs. */
  public Map<String, TableFileKind> listReferences(String location, byte[] content)
      throws IOException {
    MetadataIntegrity.checkFile(location, content);
    Map<String, TableFileKind> references = new HashMap<>();
    if (this == METADATA) {
      TableMetadata metadata = TableMetadataParser.fromJson(location, new String(content, UTF_8));
      metadata
          .snapshots()
          .forEach(snapshot -> references.put(snapshot.manifestListLocation(), MANIFEST_LIST));
      new TableHistory(metadata)
          .listReplacedVersions()
          .forEach(point -> references.put(point.metadataLocation(), METADATA));
      return references;
    }
    try (DataFileStream<GenericRecord> entries = AvroFiles.openRecords(content)) {
      for (GenericRecord entry : entries) {
        if (this == MANIFEST_LIST) {
          references.put(entry.get("manifest_path").toString(), MANIFEST);
        } else if ((int) entry.get("status") != DELETED_STATUS) {
          GenericRecord file = (GenericRecord) entry.get("data_file");
          references.put(
              file.get("file_path").toString(),
              file.get("file_format").toString().equalsIgnoreCase("puffin")
                  ? DELETION_VECTORS
                  : DATA);
        }
      }
    }
    return references;
  }

  /**
   * Returns {@code content} with {@code relocation} applied to each location in it.
   *
   * @param sizesByLocation the new size at each new location of an earlier kind
   */
  public byte[] relocateContent(
      byte[] content, UnaryOperator<String> relocation, Map<String, Long> sizesByLocation)
      throws IOException {
    return switch (this) {
      case DATA -> content;
      case DELETION_VECTORS -> relocatePuffinFooter(content, relocation);
      case MANIFEST ->
          editAvro(
              content,
              entry -> {
                GenericRecord file = (GenericRecord) entry.get("data_file");
                relocateField(file, "referenced_data_file", relocation);
                relocateField(file, "file_path", relocation)
                    .map(sizesByLocation::get)
                    .ifPresent(size -> file.put("file_size_in_bytes", size));
              });
      case MANIFEST_LIST ->
          editAvro(
              content,
              entry ->
                  relocateField(entry, "manifest_path", relocation)
                      .map(sizesByLocation::get)
                      .ifPresent(size -> entry.put("manifest_length", size)));
      case METADATA -> relocateMetadata(content, relocation);
    };
  }

  private static byte[] relocateMetadata(byte[] content, UnaryOperator<String> relocation)
      throws IOException {
    JsonNode root = JsonUtil.mapper().readTree(content);
    relocateProperty(root, "location", relocation);
    root.path("snapshots")
        .forEach(snapshot -> relocateProperty(snapshot, "manifest-list", relocation));
    root.path("metadata-log")
        .forEach(entry -> relocateProperty(entry, "metadata-file", relocation));
    relocateProperty(
        root.path("properties"),
        TableHistory.POINTS_PROPERTY,
        points ->
            Splitter.on(',')
                .splitToStream(points)
                .map(TableFileKind::getCopyName)
                .collect(Collectors.joining(",")));
    return JsonUtil.mapper().writeValueAsBytes(root);
  }

  /** The vectors keep their offsets. PyIceberg finds their data files through the footer. */
  private static byte[] relocatePuffinFooter(byte[] content, UnaryOperator<String> relocation)
      throws IOException {
    int trailerOffset = content.length - PUFFIN_TRAILER_BYTES;
    int footerBytes = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(trailerOffset);
    JsonNode footer = JsonUtil.mapper().readTree(content, trailerOffset - footerBytes, footerBytes);
    footer
        .path("blobs")
        .forEach(
            blob -> relocateProperty(blob.path("properties"), "referenced-data-file", relocation));
    byte[] edited = JsonUtil.mapper().writeValueAsBytes(footer);
    return ByteBuffer.allocate(content.length - footerBytes + edited.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(content, 0, trailerOffset - footerBytes)
        .put(edited)
        .putInt(edited.length)
        .put(content, trailerOffset + Integer.BYTES, PUFFIN_TRAILER_BYTES - Integer.BYTES)
        .array();
  }

  private static void relocateProperty(
      JsonNode object, String name, UnaryOperator<String> relocation) {
    if (object.hasNonNull(name)) {
      ((ObjectNode) object).put(name, relocation.apply(object.get(name).asText()));
    }
  }

  private static Optional<String> relocateField(
      GenericRecord record, String name, UnaryOperator<String> relocation) {
    if (!record.hasField(name) || record.get(name) == null) {
      return Optional.empty();
    }
    String location = relocation.apply(record.get(name).toString());
    record.put(name, location);
    return Optional.of(location);
  }

  private static byte[] editAvro(byte[] content, Consumer<GenericRecord> edit) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileStream<GenericRecord> entries = AvroFiles.openRecords(content);
        DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      entries.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> writer.setMeta(key, entries.getMeta(key)));
      writer
          .setCodec(CodecFactory.deflateCodec(CodecFactory.DEFAULT_DEFLATE_LEVEL))
          .create(entries.getSchema(), output);
      for (GenericRecord entry : entries) {
        edit.accept(entry);
        writer.append(entry);
      }
    }
    return MetadataIntegrity.addAvroChecksum(output.toByteArray());
  }
}
