package io.tablelog.server.access;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;

/**
 * A server's identity, as PEM files.
 *
 * @param privateKey unencrypted PKCS #8
 */
public record TlsFiles(Path certificateChain, Path privateKey) {
  /** Loads the files, or throws {@link IllegalArgumentException}. */
  public SSLContext createSslContext() {
    try (InputStream chain = Files.newInputStream(certificateChain);
        InputStream key = Files.newInputStream(privateKey)) {
      AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
      keyManager.updateIdentityCredentials(
          CertificateUtils.getX509Certificates(chain), CertificateUtils.getPrivateKey(key));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {keyManager}, null, null);
      return context;
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalArgumentException(
          "Cannot load the TLS certificate chain %s and the PKCS #8 key %s: %s"
              .formatted(certificateChain, privateKey, failure),
          failure);
    }
  }
}
