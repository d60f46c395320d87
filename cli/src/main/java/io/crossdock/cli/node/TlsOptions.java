package io.crossdock.cli.node;

import io.crossdock.cli.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The certificate of a master's SQL and HTTP ports. */
final class TlsOptions {
  @Option(
      names = "--tls-keystore-file",
      paramLabel = "FILE",
      description = "A PKCS #12 key and certificate chain; clients must then use TLS.")
  private @Nullable Path keyStoreFile;

  @Option(
      names = "--tls-password-file",
      paramLabel = "FILE",
      description = "The password of that file.")
  private @Nullable Path passwordFile;

  /** Returns null if TLS is not configured. */
  @Nullable SSLContext createContext() throws IOException {
    if (keyStoreFile == null && passwordFile == null) {
      return null;
    }
    if (keyStoreFile == null || passwordFile == null) {
      throw new CommandException("TLS needs both --tls-keystore-file and --tls-password-file");
    }
    char[] password = NodeOptions.readSecret(passwordFile).toCharArray();
    try {
      KeyManagerFactory keyManagers =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(KeyStore.getInstance(keyStoreFile.toFile(), password), password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException exception) {
      throw new CommandException(
          "cannot load " + keyStoreFile + ": " + exception.getMessage(), exception);
    }
  }
}
