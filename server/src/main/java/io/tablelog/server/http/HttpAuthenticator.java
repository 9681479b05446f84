package io.tablelog.server.http;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import io.tablelog.core.service.Caller;
import io.tablelog.server.access.AccessPolicy;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a caller by a bearer token or, for browsers, by the password of basic authentication.
 */
record HttpAuthenticator(Supplier<AccessPolicy> policy, boolean listensOnLoopback) {
  Optional<Caller> findCaller(Request request) {
    return policy
        .get()
        .authenticateToken(parseToken(request.getHeaders().get(HttpHeader.AUTHORIZATION)));
  }

  /** Detects a web page that has rebound its own host name to the loopback address. */
  boolean isForeignHost(Request request) {
    if (!listensOnLoopback || policy.get().requiresTokens()) {
      return false;
    }
    String host = Request.getServerName(request);
    return !host.equals("localhost") && !InetAddresses.isUriInetAddress(host);
  }

  private static @Nullable String parseToken(@Nullable String header) {
    String[] schemeAndValue = header == null ? new String[0] : header.split(" ", 2);
    if (schemeAndValue.length < 2) {
      return null;
    }
    if (!Ascii.equalsIgnoreCase(schemeAndValue[0], "Basic")) {
      return Ascii.equalsIgnoreCase(schemeAndValue[0], "Bearer") ? schemeAndValue[1] : null;
    }
    try {
      String userAndPassword =
          new String(Base64.getDecoder().decode(schemeAndValue[1]), StandardCharsets.UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }
}
