package io.crossdock.cli.node;

import io.crossdock.cli.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The certificate of all of a node's ports, and the authorities that it accepts from other nodes.
 */
final class TlsOptions {
  @Option(
      names = "--tls-keystore-file",
      paramLabel = "FILE",
      description = "A PKCS #12 key and certificate chain. Every port then requires TLS.")
  private @Nullable Path keyStoreFile;

  @Option(
      names = "--tls-password-file",
      paramLabel = "FILE",
      description = "The password of that file.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--tls-ca-file",
      paramLabel = "FILE",
      description = "PEM certificates that verify other nodes (default: the JDK's authorities).")
  private @Nullable Path authorityFile;

  boolean isEnabled() {
    return keyStoreFile != null || passwordFile != null || authorityFile != null;
  }

  /** Returns null if TLS is not enabled. */
  @Nullable SSLContext createContext() throws IOException {
    if (!isEnabled()) {
      return null;
    }
    if (keyStoreFile == null || passwordFile == null) {
      throw new CommandException("TLS needs both --tls-keystore-file and --tls-password-file");
    }
    char[] password = NodeOptions.readSecret(passwordFile).toCharArray();
    try {
      KeyManagerFactory keyManagers =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
      keyManagers.init(keyStore, password);
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(authorityFile == null ? null : readAuthorities(authorityFile));
      checkValidityPeriod(
          keyStore,
          List.of(((X509TrustManager) trustManagers.getTrustManagers()[0]).getAcceptedIssuers()));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException exception) {
      throw new CommandException(
          "cannot load --tls-keystore-file or --tls-ca-file: " + exception, exception);
    }
  }

  /**
   * Throws if the certificate of every key is expired or not yet valid, so no peer accepts it. A
   * peer ignores the dates of a certificate that is itself among its {@code authorities}, as a
   * self-signed one must be.
   */
  private static void checkValidityPeriod(KeyStore keyStore, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    CertificateException failure = null;
    for (String alias : Collections.list(keyStore.aliases())) {
      if (keyStore.isKeyEntry(alias)
          && keyStore.getCertificate(alias) instanceof X509Certificate certificate) {
        if (authorities.contains(certificate)
            || certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())) {
          return;
        }
        try {
          certificate.checkValidity();
          return;
        } catch (CertificateException exception) {
          failure = exception;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private static KeyStore readAuthorities(Path path) throws GeneralSecurityException, IOException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(path)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    return authorities;
  }
}
