package io.tablelog.storage.s3;

import static io.tablelog.storage.s3.S3aTranslation.addScheme;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Translates the settings of Hadoop's S3A file system into variables, for one bucket. */
public final class S3aSettings {
  public static final String PREFIX = "fs.s3a.";
  public static final String BUCKET_PREFIX = PREFIX + "bucket.";

  private static final Pattern RELEVANT_OPTION =
      Pattern.compile(
          "bucket\\.|access|secret|session|aws\\.cred|assumed|endpoint|path\\.style|connection\\.ssl|encryption|server-side|proxy|requester|create\\.checksum|acl"
              + "|delegation|security|(s3\\.|sts\\.)?signing|http\\.signer|s3\\.client");
  private static final Pattern PUBLIC_AMAZON_HOST =
      Pattern.compile("(https://)?s3([.-][a-z]{2}(-[a-z]+)+-\\d)?\\.amazonaws\\.com(\\.cn)?/?");
  private static final Pattern REGION_IN_HOST =
      Pattern.compile("[.-]([a-z]{2}(-[a-z]+)+-\\d)(\\.vpce)?\\.amazonaws\\.com");

  private static final String[] ENDPOINT_VARIABLES = {
    Variables.S3_ENDPOINT, Variables.ENDPOINTS, Variables.ENDPOINT
  };

  private S3aSettings() {}

  /**
   * Returns the settings that may affect a store, with {@link #PREFIX} added. The environment of
   * {@link ObjectStores#openStore} may contain them.
   *
   * @param options S3A settings without their prefix, such as {@code access.key}
   */
  public static Map<String, String> selectSettings(Map<String, String> options) {
    Map<String, String> settings = new HashMap<>();
    options.forEach(
        (option, value) -> {
          if (RELEVANT_OPTION.matcher(option).lookingAt()) {
            settings.put(PREFIX + option, value);
          }
        });
    return settings;
  }

  /**
   * Returns the variables of {@code settings}, together with those that its S3A settings imply.
   *
   * @throws IllegalArgumentException if a setting of the identity, encryption or endpoint is not
   *     supported
   */
  static Map<String, String> translateSettings(Map<String, String> settings, String bucket) {
    S3aTranslation s3a = new S3aTranslation(settings, bucket);
    S3aCredentials.translateCredentials(s3a);
    translateEndpoint(s3a);
    translateEncryption(s3a);
    translateProxy(s3a);
    s3a.translateOption("requester.pays.enabled", Variables.REQUESTER_PAYS, value -> value);
    s3a.translateOption(
        "create.checksum.algorithm",
        Variables.CHECKSUM,
        value -> value.replace("_", "").replaceFirst("(?i)none", ""));
    s3a.translateOption("accesspoint.arn", Variables.ACCESS_POINTS, arn -> bucket + "=" + arn);
    if (s3a.isEnabled("accesspoint.required", false)
        && s3a.findVariable(Variables.ACCESS_POINTS).stream()
            .flatMap(entries -> Stream.of(entries.split(",")))
            .noneMatch(entry -> entry.strip().startsWith(bucket + "="))) {
      throw new IllegalArgumentException(
          "fs.s3a.accesspoint.required=true requires the setting %s%s.accesspoint.arn"
              .formatted(BUCKET_PREFIX, bucket));
    }
    // Hadoop also accepts the names of the first SDK, such as BucketOwnerFullControl.
    s3a.translateOption(
        "acl.default", Variables.ACL, name -> name.replaceAll("([a-z])([A-Z])", "$1-$2"));
    return s3a.getVariables();
  }

  /**
   * Returns {@code settings} with the global S3A settings repeated for {@code bucket}, so that they
   * override variables as they do in Hadoop.
   */
  static Map<String, String> prioritizeSettings(Map<String, String> settings, String bucket) {
    Map<String, String> prioritized = new HashMap<>(settings);
    // These variables describe the warehouse, and Hadoop does not read them.
    prioritized.keySet().removeIf(name -> name.startsWith("TABLELOG_"));
    convertToBucketSettings(settings, bucket).forEach(prioritized::putIfAbsent);
    return prioritized;
  }

  /**
   * Returns the variables of {@code settings} that override, with another value, any of its S3A
   * settings {@code expectedSettings}.
   */
  public static List<String> listConflictingVariables(
      Map<String, String> settings, Map<String, String> expectedSettings, String bucket) {
    Map<String, String> prioritized = convertToBucketSettings(expectedSettings, bucket);
    prioritized.putAll(settings);
    Map<String, String> actual = translateSettings(settings, bucket);
    Map<String, String> expected = translateSettings(prioritized, bucket);
    return settings.keySet().stream()
        .filter(name -> !Objects.equals(actual.get(name), expected.get(name)))
        // The three endpoint variables are synonyms.
        .filter(name -> !Objects.equals(settings.get(name), expected.get(Variables.S3_ENDPOINT)))
        .sorted()
        .toList();
  }

  private static Map<String, String> convertToBucketSettings(
      Map<String, String> settings, String bucket) {
    Map<String, String> converted = new HashMap<>();
    settings.forEach(
        (name, value) -> {
          if (name.startsWith(PREFIX) && !name.startsWith(BUCKET_PREFIX)) {
            converted.put(BUCKET_PREFIX + bucket + "." + name.substring(PREFIX.length()), value);
          }
        });
    return converted;
  }

  private static void translateEndpoint(S3aTranslation s3a) {
    s3a.refuseOption("endpoint.fips", "false", ENDPOINT_VARIABLES);
    boolean usesS3aEndpoint = false;
    if (s3a.selectGroup(List.of("endpoint"), ENDPOINT_VARIABLES)) {
      String host = s3a.findOption("endpoint").orElseThrow();
      if (!PUBLIC_AMAZON_HOST.matcher(host).matches()) {
        s3a.setVariable(
            Variables.S3_ENDPOINT, addScheme(host, s3a.isEnabled("connection.ssl.enabled", true)));
        usesS3aEndpoint = true;
      }
      Matcher region = REGION_IN_HOST.matcher(host);
      if (region.find()) {
        s3a.setVariable(Variables.REGION, region.group(1));
      }
    }
    // Hadoop always has a global path style, so that one applies only to its own endpoint.
    if (s3a.hasBucketOption("path.style.access")
        || (usesS3aEndpoint && s3a.findVariable(Variables.PATH_STYLE).isEmpty())) {
      s3a.setVariable(
          Variables.PATH_STYLE, Boolean.toString(s3a.isEnabled("path.style.access", false)));
    }
    if (s3a.selectGroup(List.of("endpoint.region"), Variables.REGION, Variables.DEFAULT_REGION)) {
      s3a.copyOption("endpoint.region", Variables.REGION);
    }
  }

  private static void translateEncryption(S3aTranslation s3a) {
    List<String> algorithmOptions =
        List.of("encryption.algorithm", "server-side-encryption-algorithm");
    String algorithm = s3a.findOption(algorithmOptions.toArray(String[]::new)).orElse("");
    if (s3a.selectGroup(algorithmOptions, Variables.ENCRYPTION)) {
      if (algorithm.matches("(?i)SSE-C|CSE-.*")) {
        throw s3a.createRefusal("encryption.algorithm", algorithm, Variables.ENCRYPTION);
      }
      s3a.setVariable(Variables.ENCRYPTION, algorithm);
    }
    // With another algorithm, the option holds a secret key or a key for client-side encryption.
    if (s3a.findVariable(Variables.ENCRYPTION).filter(S3aSettings::isKmsAlgorithm).isPresent()
        && (algorithm.isEmpty() || isKmsAlgorithm(algorithm))) {
      List<String> keyOptions = List.of("encryption.key", "server-side-encryption.key");
      if (s3a.selectGroup(keyOptions, Variables.KMS_KEY_ID)) {
        s3a.setVariable(
            Variables.KMS_KEY_ID, s3a.findOption(keyOptions.toArray(String[]::new)).orElseThrow());
      }
      s3a.translateOption("encryption.context", Variables.KMS_CONTEXT, pairs -> pairs);
    }
  }

  private static boolean isKmsAlgorithm(String name) {
    return name.matches("(?i)D?SSE-KMS|aws:kms.*");
  }

  private static void translateProxy(S3aTranslation s3a) {
    if (s3a.selectGroup(
        List.of("proxy.host"),
        Variables.HTTP_PROXY,
        Variables.HTTPS_PROXY,
        "http_proxy",
        "https_proxy")) {
      s3a.refuseOption("proxy.domain", "", Variables.HTTPS_PROXY);
      String userInfo =
          s3a.findOption("proxy.username")
              .map(
                  user ->
                      SdkHttpUtils.urlEncode(user)
                          + ":"
                          + SdkHttpUtils.urlEncode(s3a.findOption("proxy.password").orElse(""))
                          + "@")
              .orElse("");
      String authority =
          userInfo
              + s3a.findOption("proxy.host").orElseThrow()
              + s3a.findOption("proxy.port").map(port -> ":" + port).orElse("");
      s3a.setVariable(
          Variables.HTTP_PROXY, addScheme(authority, s3a.isEnabled("proxy.ssl.enabled", false)));
    }
  }
}
