package io.tablelog.server.access;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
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
      X509Certificate[] certificates = CertificateUtils.getX509Certificates(chain);
      PrivateKey parsedKey = CertificateUtils.getPrivateKey(key);
      if (certificates.length == 0 || !isKeyPair(parsedKey, certificates[0].getPublicKey())) {
        throw new InvalidKeyException("The key does not match the chain's first certificate");
      }
      AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
      keyManager.updateIdentityCredentials(certificates, parsedKey);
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

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    String algorithm = privateKey.getAlgorithm();
    // The algorithm of an RSA key's certificate may be RSASSA-PSS.
    if (!publicKey.getAlgorithm().startsWith(algorithm)) {
      return false;
    }
    Signature signature =
        Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    try {
      return signature.verify(signed);
    } catch (SignatureException otherKeySize) {
      return false;
    }
  }
}
