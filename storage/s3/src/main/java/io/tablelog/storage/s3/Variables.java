package io.tablelog.storage.s3;

import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The environment variables that configure S3 access. A blank value counts as absent. */
final class Variables {
  static final String ACCESS_KEY_ID = "AWS_ACCESS_KEY_ID";
  static final String SECRET_ACCESS_KEY = "AWS_SECRET_ACCESS_KEY";
  static final String SESSION_TOKEN = "AWS_SESSION_TOKEN";
  static final String PROFILE = "AWS_PROFILE";
  static final String CREDENTIAL_SOURCES = "TABLELOG_S3_CREDENTIAL_SOURCES";
  static final String REGION = "AWS_REGION";
  static final String DEFAULT_REGION = "AWS_DEFAULT_REGION";
  static final String ENDPOINTS = "TABLELOG_S3_ENDPOINTS";
  static final String S3_ENDPOINT = "AWS_ENDPOINT_URL_S3";
  static final String STS_ENDPOINT = "AWS_ENDPOINT_URL_STS";
  static final String ENDPOINT = "AWS_ENDPOINT_URL";
  static final String PATH_STYLE = "TABLELOG_S3_PATH_STYLE";
  static final String ACCESS_POINTS = "TABLELOG_S3_ACCESS_POINTS";
  static final String ROLE_ARN = "TABLELOG_S3_ROLE_ARN";
  static final String ROLE_EXTERNAL_ID = "TABLELOG_S3_ROLE_EXTERNAL_ID";
  static final String ROLE_POLICY = "TABLELOG_S3_ROLE_POLICY";
  static final String ROLE_SESSION_NAME = "AWS_ROLE_SESSION_NAME";
  static final String STS_REGION = "TABLELOG_S3_STS_REGION";
  static final String ENCRYPTION = "TABLELOG_S3_ENCRYPTION";
  static final String KMS_KEY_ID = "TABLELOG_S3_KMS_KEY_ID";
  static final String KMS_CONTEXT = "TABLELOG_S3_KMS_CONTEXT";
  static final String ACL = "TABLELOG_S3_ACL";
  static final String CHECKSUM = "TABLELOG_S3_CHECKSUM";
  static final String REQUESTER_PAYS = "TABLELOG_S3_REQUESTER_PAYS";
  static final String HTTP_PROXY = "HTTP_PROXY";
  static final String HTTPS_PROXY = "HTTPS_PROXY";

  private final Map<String, String> values;

  Variables(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  /** Returns the value of the first of {@code names} that is set. */
  Optional<String> findValue(String... names) {
    for (String name : names) {
      String value = values.getOrDefault(name, "").strip();
      if (!value.isEmpty()) {
        return Optional.of(value);
      }
    }
    return Optional.empty();
  }

  Optional<Boolean> findBoolean(String name) {
    return findChoice(name, List.of(true, false));
  }

  /** Returns the element of {@code choices} whose text equals the variable's value in any case. */
  <T> Optional<T> findChoice(String name, Collection<T> choices) {
    return findValue(name).map(value -> parseChoice(name, value, choices));
  }

  /** The counterpart of {@link #findChoice} for a comma-separated list. */
  <T> Optional<List<T>> findChoices(String name, Collection<T> choices) {
    return findValue(name)
        .map(
            text ->
                Arrays.stream(text.split(","))
                    .map(value -> parseChoice(name, value.strip(), choices))
                    .toList());
  }

  private static <T> T parseChoice(String name, String value, Collection<T> choices) {
    return choices.stream()
        .filter(choice -> value.equalsIgnoreCase(choice.toString()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s=%s is not supported; expected one of %s".formatted(name, value, choices)));
  }

  /** Parses the base URL of a service. */
  static URI parseEndpoint(String text) {
    URI endpoint = URI.create(text.strip());
    if (endpoint.getHost() == null
        || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
      throw new IllegalArgumentException(
          "S3 endpoint \"" + endpoint + "\" is not an http:// or https:// URL");
    }
    return endpoint;
  }
}
