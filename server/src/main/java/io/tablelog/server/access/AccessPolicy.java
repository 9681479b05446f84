package io.tablelog.server.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.LeaseHolders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps tokens to callers. It holds only the tokens' SHA-256 hashes. Immutable. */
public final class AccessPolicy {
  /** Treats every request as {@link Caller#ANONYMOUS}. */
  public static final AccessPolicy OPEN =
      new AccessPolicy(null, TokenPrincipals.getDefaultInstance(), List.of());

  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

  /** Matches a comment, or an object that contains one other object, as a grant does. */
  private static final Pattern COMMENT_OR_GRANT =
      Pattern.compile("(?://|#).*|(?s:/\\*.*?\\*/)|\\{[^{}]*\\{[^{}]*\\}[^{}]*\\}");

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  /** One element of the token file. */
  public record Grant(String principal, String tokenSha256, Map<String, Right> rights) {}

  private final @Nullable Map<String, Caller> callersByHash;
  private final TokenPrincipals tokens;

  private final List<Grant> grants;

  private AccessPolicy(
      @Nullable Map<String, Caller> callersByHash, TokenPrincipals tokens, List<Grant> grants) {
    this.grants = List.copyOf(grants);
    this.tokens = tokens;
    this.callersByHash = callersByHash;
  }

  /** Creates a policy, or throws {@link IllegalArgumentException} if a grant is not valid. */
  public static AccessPolicy of(List<Grant> grants) {
    return OPEN.replaceGrants(grants);
  }

  /**
   * The result keeps the principals of removed tokens, because open leases may name those tokens.
   */
  private AccessPolicy replaceGrants(List<Grant> grants) {
    TokenPrincipals.Builder principals = tokens.toBuilder();
    for (Grant grant : grants) {
      principals.putPrincipalsByFingerprint(
          LeaseHolders.computeFingerprint(grant.tokenSha256()), grant.principal());
    }
    TokenPrincipals nextTokens = principals.build();
    Map<String, Caller> callers = new HashMap<>();
    for (Grant grant : grants) {
      checkArgument(!grant.principal().isBlank(), "A principal is blank");
      checkArgument(
          SHA_256.matcher(grant.tokenSha256()).matches(),
          "token_sha256 of principal %s is not 64 lowercase hexadecimal digits",
          grant.principal());
      Map<String, Right> rights = new HashMap<>();
      grant
          .rights()
          .forEach(
              (key, right) ->
                  checkArgument(
                      rights.put(normalizeKey(key), right) == null,
                      "Principal %s has two rights on table %s",
                      grant.principal(),
                      key));
      Caller caller = new Caller(grant.principal(), rights, nextTokens);
      checkArgument(
          callers.put(grant.tokenSha256(), caller) == null,
          "The token of principal %s is listed twice",
          grant.principal());
    }
    return new AccessPolicy(callers, nextTokens, grants);
  }

  private static String normalizeKey(String key) {
    if (!TableNames.getSimpleName(key).equals(Caller.ALL_TABLES)) {
      return TableNames.normalizeName(key);
    }
    TableNames.validateNamespace(TableNames.getNamespace(key));
    return key;
  }

  /** Throws a {@link ServiceException} if any token has more rights on {@code newName}. */
  public void checkRename(String name, String newName) {
    for (Caller caller : callersByHash == null ? List.<Caller>of() : callersByHash.values()) {
      if (!caller.hasRight(name, caller.getRight(newName))) {
        throw new ServiceException(
            ServiceException.Code.PERMISSION_DENIED,
            "Renaming %s to %s would give principal %s the %s right on it; grant that right on %s first"
                .formatted(
                    name,
                    newName,
                    caller.principal(),
                    Ascii.toLowerCase(caller.getRight(newName).name()),
                    name));
      }
    }
  }

  /** Reads a JSON array of {@link Grant}s, or throws {@link IllegalArgumentException}. */
  public static AccessPolicy readFile(Path file) {
    return OPEN.reloadFile(file);
  }

  /** Returns the successor of this policy with the grants in {@code file}. */
  AccessPolicy reloadFile(Path file) {
    try {
      Grant[] grants = MAPPER.readValue(file.toFile(), Grant[].class);
      checkArgument(grants != null, "Expected a JSON array, but found null");
      return replaceGrants(List.of(grants));
    } catch (IllegalArgumentException invalid) {
      throw new IllegalArgumentException(
          "The token file %s is not valid. %s".formatted(file, invalid.getMessage()), invalid);
    } catch (JsonProcessingException malformed) {
      // The parser's message quotes the file, which may hold a token by mistake.
      throw new IllegalArgumentException(
          "The token file %s is not a JSON array of objects with principal, token_sha256 and rights (line %d)"
              .formatted(
                  file, malformed.getLocation() == null ? 1 : malformed.getLocation().getLineNr()));
    } catch (IOException failure) {
      throw new IllegalArgumentException("Cannot read the token file " + file, failure);
    }
  }

  /**
   * Returns this policy without the grants that the invalid file {@code text} has lost or changed.
   */
  AccessPolicy retainGrants(String text) {
    Set<Grant> listed =
        COMMENT_OR_GRANT
            .matcher(text)
            .results()
            .flatMap(match -> parseGrant(match.group()).stream())
            .collect(toSet());
    return replaceGrants(grants.stream().filter(listed::contains).toList());
  }

  private static Optional<Grant> parseGrant(String text) {
    try {
      return Optional.of(MAPPER.readValue(text, Grant.class));
    } catch (JsonProcessingException malformed) {
      return Optional.empty();
    }
  }

  /** Returns the principals of the current and the removed tokens, by fingerprint. */
  Map<String, String> getPrincipals() {
    return tokens.getPrincipalsByFingerprintMap();
  }

  /** Returns this policy with those of {@code principals} whose fingerprints it lacks. */
  AccessPolicy addPrincipals(Map<String, String> principals, boolean isComplete) {
    TokenPrincipals merged =
        TokenPrincipals.newBuilder()
            .putAllPrincipalsByFingerprint(principals)
            .putAllPrincipalsByFingerprint(getPrincipals())
            .setIsIncomplete(!isComplete)
            .build();
    return new AccessPolicy(
        Map.copyOf(
            Maps.transformValues(
                requireNonNull(callersByHash),
                caller -> new Caller(caller.principal(), caller.rights(), merged))),
        merged,
        grants);
  }

  public boolean requiresTokens() {
    return callersByHash != null;
  }

  /** Returns the holder of {@code token}, or empty if the token is missing or unknown. */
  public Optional<Caller> authenticateToken(@Nullable String token) {
    if (callersByHash == null) {
      return Optional.of(Caller.ANONYMOUS);
    }
    return token == null || token.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(callersByHash.get(LeaseHolders.hashToken(token)));
  }
}
