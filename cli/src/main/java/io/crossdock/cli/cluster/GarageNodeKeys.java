package io.crossdock.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The identities of Garage nodes on separate machines. They are generated in advance, so that each
 * machine knows the ids of the others. A key is an Ed25519 seed followed by its public key, which
 * is the node's id.
 */
final class GarageNodeKeys {
  private static final int KEY_PART_BYTES = 32;

  private GarageNodeKeys() {}

  static void generateKey(ClusterDirectory directory, Node node) throws IOException {
    try {
      KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
      ClusterDirectory.writeFile(
          getKeyFile(directory, node),
          formatRawKey(pair.getPrivate().getEncoded())
              + formatRawKey(pair.getPublic().getEncoded()));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** The raw key ends both its PKCS #8 and its X.509 encoding. */
  private static String formatRawKey(byte[] encodedKey) {
    return HexFormat.of()
        .formatHex(encodedKey, encodedKey.length - KEY_PART_BYTES, encodedKey.length);
  }

  static String readNodeId(ClusterDirectory directory, Node node) throws IOException {
    return Files.readString(getKeyFile(directory, node)).substring(2 * KEY_PART_BYTES);
  }

  /** Writes the key to the files from which Garage reads it. */
  static void installKey(ClusterDirectory directory, Node node) throws IOException {
    ClusterDirectory.writeFile(
        directory.getDataDirectory(node).resolve("metadata/node_key"),
        HexFormat.of().parseHex(Files.readString(getKeyFile(directory, node))));
    ClusterDirectory.writeFile(
        directory.getDataDirectory(node).resolve("metadata/node_key.pub"),
        HexFormat.of().parseHex(readNodeId(directory, node)));
  }

  private static Path getKeyFile(ClusterDirectory directory, Node node) {
    return directory.getStateFile(node.getName() + ".key");
  }
}
