package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads and writes Iceberg's {@code deletion-vector-v1} blobs in Puffin files. The methods block.
 *
 * <p>A blob is a big-endian length, a magic number, a 64-bit Roaring bitmap, and a big-endian
 * CRC-32.
 */
public final class DeletionVectors {
  private static final byte[] PUFFIN_MAGIC = "PFA1".getBytes(StandardCharsets.US_ASCII);
  private static final int BLOB_MAGIC = 0xD1D33964;

  /** The magic number, the count of 32-bit bitmaps, and the key of the first one. */
  private static final int PAYLOAD_HEADER_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

  private DeletionVectors() {}

  /** Writes one durable file in {@code directory} for all of {@code positionsByDataFile}. */
  public static List<WrittenDeletionVector> writeVectors(
      BlobStore blobStore,
      BlobCache diskCache,
      String directory,
      Map<String, RoaringBitmap> positionsByDataFile) {
    if (positionsByDataFile.isEmpty()) {
      return List.of();
    }
    String path = directory + "/" + UUID.randomUUID() + ".puffin";
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(PUFFIN_MAGIC);
    Map<String, DeletionVectorLocation> locations = new LinkedHashMap<>();
    positionsByDataFile.forEach((dataFilePath, positions) -> {
      byte[] blob = encodeBlob(positions);
      locations.put(
          dataFilePath,
          new DeletionVectorLocation(
              path, file.size(), blob.length, positions.getLongCardinality()));
      file.writeBytes(blob);
    });
    file.writeBytes(encodeFooter(locations));
    byte[] fileBytes = file.toByteArray();
    try {
      blobStore.writeAll(path, fileBytes);
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write file %s: %s".formatted(path, failure), failure);
    }
    locations.values().forEach(location -> cacheVector(diskCache, location, fileBytes));
    List<WrittenDeletionVector> vectors = new ArrayList<>();
    locations.forEach((dataFilePath, location) ->
        vectors.add(new WrittenDeletionVector(dataFilePath, location, file.size())));
    return vectors;
  }

  private static void cacheVector(
      BlobCache diskCache, DeletionVectorLocation location, byte[] fileBytes) {
    BlobCache.FileCopy copy =
        diskCache.startWriteThrough(toCacheEntry(location), 1, IoClass.CHECKPOINT);
    if (copy != null) {
      copy.appendBytes(fileBytes, (int) location.offset(), location.length(), List.of());
      copy.finishFile();
    }
  }

  /** A vector is cached as an object of its own, because a scan does not know its file's size. */
  static Blob toCacheEntry(DeletionVectorLocation location) {
    return new Blob(location.path(), location.length(), 0, location.offset());
  }

  private static byte[] encodeBlob(RoaringBitmap positions) {
    RoaringBitmap compacted = positions.clone();
    compacted.runOptimize();
    int payloadLength = PAYLOAD_HEADER_BYTES + compacted.serializedSizeInBytes();
    ByteBuffer blob =
        ByteBuffer.allocate(payloadLength + 2 * Integer.BYTES)
            .putInt(payloadLength)
            .putInt(BLOB_MAGIC);
    compacted.serialize(blob.order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(0));
    return blob.order(ByteOrder.BIG_ENDIAN).putInt(computeChecksum(blob.array())).array();
  }

  private static byte[] encodeFooter(Map<String, DeletionVectorLocation> locations) {
    List<Map<String, Object>> blobs = new ArrayList<>();
    locations.forEach((dataFilePath, location) ->
        blobs.add(
            Map.of(
                "type", "deletion-vector-v1",
                "fields", List.of(TableColumn.ROW_POSITION.fieldId()),
                "snapshot-id", -1,
                "sequence-number", -1,
                "offset", location.offset(),
                "length", location.length(),
                "properties",
                    Map.of(
                        "referenced-data-file",
                        dataFilePath,
                        "cardinality",
                        Long.toString(location.deletedRowCount())))));
    byte[] json = JsonMapper.shared().writeValueAsBytes(Map.of("blobs", blobs));
    return ByteBuffer.allocate(json.length + 4 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(PUFFIN_MAGIC)
        .put(json)
        .putInt(json.length)
        .putInt(0)
        .put(PUFFIN_MAGIC)
        .array();
  }

  /** Returns the deleted row positions. */
  public static RoaringBitmap readVector(BlobStore blobStore, DeletionVectorLocation location) {
    byte[] bytes = new byte[location.length()];
    try (BlobReader reader = blobStore.openReader(location.path())) {
      reader.readFully(location.offset(), bytes, 0, bytes.length);
      return decodeVector(bytes, location);
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not read file %s: %s".formatted(location.path(), failure),
          failure);
    }
  }

  static RoaringBitmap decodeVector(byte[] bytes, DeletionVectorLocation location)
      throws IOException {
    ByteBuffer blob = ByteBuffer.wrap(bytes);
    if (bytes.length < PAYLOAD_HEADER_BYTES + Integer.BYTES
        || blob.getInt() != bytes.length - 2 * Integer.BYTES
        || blob.getInt() != BLOB_MAGIC
        || blob.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "the deletion vector at offset %d of file %s is damaged"
              .formatted(location.offset(), location.path()));
    }
    long bitmapCount = blob.order(ByteOrder.LITTLE_ENDIAN).getLong();
    RoaringBitmap positions = new RoaringBitmap();
    if (bitmapCount > 1 || (bitmapCount == 1 && blob.getInt() != 0)) {
      throw QueryException.createUnsupported("deletion vectors with row positions of 2^32 or more");
    }
    if (bitmapCount == 1) {
      positions.deserialize(blob);
    }
    return positions;
  }

  private static int computeChecksum(byte[] blob) {
    CRC32 checksum = new CRC32();
    checksum.update(blob, Integer.BYTES, blob.length - 2 * Integer.BYTES);
    return (int) checksum.getValue();
  }
}
