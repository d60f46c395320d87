package io.crossdock.storage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Small files that become durable as one object, {@code ROOT/packs/GROUP/NAME}. The location of
 * each has a directory {@code pack-DEPTH-GROUP.NAME}, which is DEPTH directories below ROOT, so a
 * reader needs no index. Thread-safe.
 */
public final class FilePack implements AutoCloseable {
  public static final String DIRECTORY_NAME = "packs";

  /** A reader fetches the whole pack. */
  private static final int MAX_PACK_BYTES = 2 << 20;

  private static final Pattern PACK_PATTERN =
      Pattern.compile("(.*/)" + DIRECTORY_NAME + "/([\\w-]+)/([\\w-]+)");
  private static final Pattern MEMBER_PATTERN =
      Pattern.compile("/pack-(\\d)-([\\w-]+)\\.([\\w-]+)/");

  /** The pack that can have a file, and the file's path below the root. */
  record Member(String packLocation, String path) {}

  private final PackingBlobStore store;
  private final String location;
  private final MatchResult locationParts;
  private final Map<String, byte[]> filesByPath = new ConcurrentHashMap<>();
  private int sizeBytes;
  private boolean isSealed;

  FilePack(PackingBlobStore store, String location) {
    this.store = store;
    this.location = location;
    locationParts = parseLocation(location);
  }

  /** Returns true if the file was created for a pack. It may exist by itself too, or instead. */
  public static boolean isMember(String location) {
    return findMember(location) != null;
  }

  /** Returns the directory of the pack for which a file was created, if any. */
  public static Optional<String> findGroup(String location) {
    return Optional.ofNullable(findMember(location))
        .map(member -> member.packLocation().substring(0, member.packLocation().lastIndexOf('/')));
  }

  static @Nullable Member findMember(String location) {
    Matcher directory = MEMBER_PATTERN.matcher(location);
    if (!directory.find()) {
      return null;
    }
    int rootEnd = directory.start();
    for (int depth = Integer.parseInt(directory.group(1)); depth > 0; depth--) {
      rootEnd = location.lastIndexOf('/', rootEnd - 1);
    }
    return new Member(
        location.substring(0, rootEnd + 1)
            + String.join("/", DIRECTORY_NAME, directory.group(2), directory.group(3)),
        location.substring(rootEnd + 1));
  }

  /** Returns the prefix of the paths of {@link #decodeFiles}. */
  public static String getRoot(String packLocation) {
    return parseLocation(packLocation).group(1);
  }

  /** Returns the contents by path. Throws if the pack is damaged. */
  public static Map<String, byte[]> decodeFiles(byte[] pack) throws IOException {
    byte[] verified;
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(pack))) {
      verified = input.readAllBytes();
    }
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(verified));
    Map<String, byte[]> files = new HashMap<>();
    while (input.available() > 0) {
      files.put(input.readUTF(), input.readNBytes(input.readInt()));
    }
    return files;
  }

  /**
   * Returns the directory to use instead of {@code parent}. A file in it is durable only after
   * {@link #commit}.
   */
  public String resolveDirectory(String parent) {
    String root = locationParts.group(1);
    return parent.startsWith(root)
        ? "%s/pack-%d-%s.%s"
            .formatted(
                parent,
                CharMatcher.is('/').countIn(parent.substring(root.length())) + 1,
                locationParts.group(2),
                locationParts.group(3))
        : parent;
  }

  /** Writes the pack, unless it is empty. Blocks. */
  public void commit() throws IOException {
    seal();
    if (filesByPath.isEmpty()) {
      return;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(new GZIPOutputStream(bytes))) {
      for (Map.Entry<String, byte[]> file : filesByPath.entrySet()) {
        output.writeUTF(file.getKey());
        output.writeInt(file.getValue().length);
        output.write(file.getValue());
      }
    }
    store.writeAll(location, bytes.toByteArray());
  }

  @Override
  public void close() {
    seal();
    store.removeOpenPack(location);
  }

  /** Returns false if the caller must write the file by itself. */
  synchronized boolean tryAddFile(String path, byte[] bytes) {
    if (isSealed || sizeBytes + bytes.length > MAX_PACK_BYTES) {
      return false;
    }
    sizeBytes += bytes.length;
    filesByPath.put(path, bytes);
    return true;
  }

  Map<String, byte[]> getFiles() {
    return filesByPath;
  }

  private synchronized void seal() {
    isSealed = true;
  }

  private static MatchResult parseLocation(String packLocation) {
    Matcher parts = PACK_PATTERN.matcher(packLocation);
    Preconditions.checkArgument(parts.matches(), "%s is not the location of a pack", packLocation);
    return parts.toMatchResult();
  }
}
