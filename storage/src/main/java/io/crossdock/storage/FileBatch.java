package io.crossdock.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** The encoding of several files as one: a checksummed index, and then their contents. */
public final class FileBatch {
  /** The length and the checksum of the index. */
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  /** The bytes of a batch are not those that were encoded. */
  public static final class DamageException extends IOException {
    DamageException(String message) {
      super(message);
    }
  }

  /** One file, at {@code position} in its batch. */
  public record Entry(String location, int position, int length, int checksum) {
    /** Returns {@code content}, or throws if it is not that of this file. */
    public byte[] verifyContent(byte[] content) throws IOException {
      if (computeChecksum(content) != checksum) {
        throw new DamageException("the staged copy of %s is damaged".formatted(location));
      }
      return content;
    }
  }

  private FileBatch() {}

  /** {@code files} has the contents by location. */
  public static byte[] encodeFiles(Map<String, byte[]> files) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    int contentBytes = 0;
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      output.writeUTF(file.getKey());
      output.writeInt(file.getValue().length);
      output.writeInt(computeChecksum(file.getValue()));
      contentBytes += file.getValue().length;
    }
    byte[] index = output.toByteArray();
    ByteBuffer batch = ByteBuffer.allocate(PREFIX_BYTES + index.length + contentBytes);
    batch.putInt(index.length).putInt(computeChecksum(index)).put(index);
    files.values().forEach(batch::put);
    return batch.array();
  }

  /** Throws if the index is damaged, or the batch is truncated. */
  public static List<Entry> decodeIndex(byte[] batch) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(batch);
    int indexBytes = batch.length < PREFIX_BYTES ? -1 : prefix.getInt();
    if (indexBytes < 0 || indexBytes > batch.length - PREFIX_BYTES) {
      throw new DamageException(
          "a batch of %d bytes has no complete index".formatted(batch.length));
    }
    int position = PREFIX_BYTES + indexBytes;
    byte[] index = Arrays.copyOfRange(batch, PREFIX_BYTES, position);
    if (computeChecksum(index) != prefix.getInt()) {
      throw new DamageException("the index of a batch is damaged");
    }
    List<Entry> entries = new ArrayList<>();
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(index));
    while (input.available() > 0) {
      entries.add(new Entry(input.readUTF(), position, input.readInt(), input.readInt()));
      position += entries.getLast().length();
    }
    if (position != batch.length) {
      throw new DamageException("a batch has %d bytes, not %d".formatted(batch.length, position));
    }
    return entries;
  }

  /** Returns the contents by location. Throws if any part is damaged. */
  public static Map<String, byte[]> decodeFiles(byte[] batch) throws IOException {
    Map<String, byte[]> files = new LinkedHashMap<>();
    for (Entry entry : decodeIndex(batch)) {
      files.put(
          entry.location(),
          entry.verifyContent(
              Arrays.copyOfRange(batch, entry.position(), entry.position() + entry.length())));
    }
    return files;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
