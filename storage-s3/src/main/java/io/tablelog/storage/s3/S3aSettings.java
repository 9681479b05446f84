package io.tablelog.storage.s3;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Translates the settings of Hadoop's S3A file system into variables, for one bucket. Related
 * settings are taken together from one source: the {@code fs.s3a.bucket.NAME.*} settings, or else
 * the variables, or else the global {@code fs.s3a.*} settings.
 */
public final class S3aSettings {
  public static final String PREFIX = "fs.s3a.";

  private static final String BUCKET_PREFIX = PREFIX + "bucket.";
  private static final Pattern RELEVANT_OPTION =
      Pattern.compile(
          "bucket\\.|access|secret|session|aws\\.cred|assumed|endpoint|path\\.style|connection\\.ssl|encryption|server-side|proxy|requester|create\\.checksum|acl");
  private static final String PROVIDERS = "aws.credentials.provider";
  private static final String ROLE_PROVIDER = "AssumedRoleCredentialProvider";
  private static final Pattern KEY_PROVIDER =
      Pattern.compile("(Simple|Temporary)AWSCredentialsProvider");

  /**
   * The providers of Hadoop and of the AWS SDKs, whose sources {@link CredentialSource} also has.
   */
  private static final Pattern STANDARD_PROVIDER =
      Pattern.compile(
          "(org\\.apache\\.hadoop\\.fs\\.s3a|com\\.amazonaws\\.auth|software\\.amazon\\.awssdk)\\.(?!.*Anonymous).*");

  private static final Pattern PUBLIC_AMAZON_HOST =
      Pattern.compile("(https://)?s3([.-][a-z]{2}(-[a-z]+)+-\\d)?\\.amazonaws\\.com(\\.cn)?/?");
  private static final Pattern REGION_IN_HOST =
      Pattern.compile("[.-]([a-z]{2}(-[a-z]+)+-\\d)(\\.vpce)?\\.amazonaws\\.com");

  private final String bucket;
  private final Variables source;
  private final Map<String, String> translated;

  private S3aSettings(Map<String, String> settings, String bucket) {
    this.bucket = bucket;
    this.source = new Variables(settings);
    this.translated = new HashMap<>(settings);
  }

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

  /** Returns the variables of {@code settings}, together with those that its S3A settings imply. */
  static Map<String, String> translateSettings(Map<String, String> settings, String bucket) {
    S3aSettings s3a = new S3aSettings(settings, bucket);
    s3a.translateCredentials();
    s3a.translateEndpoint();
    s3a.translateEncryption();
    s3a.translateProxy();
    s3a.translateOption("requester.pays.enabled", Variables.REQUESTER_PAYS, value -> value);
    s3a.translateOption(
        "create.checksum.algorithm",
        Variables.CHECKSUM,
        value -> value.replace("_", "").replaceFirst("(?i)none", ""));
    s3a.translateOption("accesspoint.arn", Variables.ACCESS_POINTS, arn -> bucket + "=" + arn);
    // Hadoop also accepts the names of the first SDK, such as BucketOwnerFullControl.
    s3a.translateOption(
        "acl.default", Variables.ACL, name -> name.replaceAll("([a-z])([A-Z])", "$1-$2"));
    return s3a.translated;
  }

  /**
   * Returns {@code settings} with the global S3A settings repeated for {@code bucket}, so that they
   * override variables as they do in Hadoop.
   *
   * @throws IllegalArgumentException if Hadoop would take credentials from a custom class
   */
  static Map<String, String> prioritizeSettings(Map<String, String> settings, String bucket) {
    List<String> customProviders = new S3aSettings(settings, bucket).listCustomProviders();
    if (!customProviders.isEmpty()) {
      throw new IllegalArgumentException(
          "The credentials providers " + customProviders + " are not supported");
    }
    Map<String, String> prioritized = new HashMap<>(settings);
    // These variables describe the warehouse, and Hadoop does not read them.
    prioritized.keySet().removeIf(name -> name.startsWith("TABLELOG_"));
    settings.forEach(
        (name, value) -> {
          if (name.startsWith(PREFIX) && !name.startsWith(BUCKET_PREFIX)) {
            prioritized.putIfAbsent(
                BUCKET_PREFIX + bucket + "." + name.substring(PREFIX.length()), value);
          }
        });
    return prioritized;
  }

  private void translateCredentials() {
    boolean usesKeys =
        findSourceProviders().map(names -> KEY_PROVIDER.matcher(names).find()).orElse(true);
    if (usesKeys
        && selectGroup(List.of("access.key"), Variables.ACCESS_KEY_ID, Variables.PROFILE)) {
      copyOption("access.key", Variables.ACCESS_KEY_ID);
      copyOption("secret.key", Variables.SECRET_ACCESS_KEY);
      copyOption("session.token", Variables.SESSION_TOKEN);
    }
    if (assumesRole() && selectGroup(List.of("assumed.role.arn"), Variables.ROLE_ARN)) {
      copyOption("assumed.role.arn", Variables.ROLE_ARN);
      copyOption("assumed.role.session.name", Variables.ROLE_SESSION_NAME);
      copyOption("assumed.role.external.id", Variables.ROLE_EXTERNAL_ID);
      copyOption("assumed.role.policy", Variables.ROLE_POLICY);
      copyOption("assumed.role.sts.endpoint.region", Variables.STS_REGION);
      translateOption(
          "assumed.role.sts.endpoint", Variables.STS_ENDPOINT, host -> addScheme(host, true));
    }
    if (!listCustomProviders().isEmpty()) {
      LoggerFactory.getLogger(S3aSettings.class)
          .warn(
              "Tablelog cannot load the credentials providers {}; it uses the standard sources for bucket {}",
              listCustomProviders(),
              bucket);
    }
  }

  private boolean assumesRole() {
    return findOption(PROVIDERS).filter(names -> names.contains(ROLE_PROVIDER)).isPresent();
  }

  private Optional<String> findSourceProviders() {
    return findOption(assumesRole() ? "assumed.role.credentials.provider" : PROVIDERS);
  }

  private List<String> listCustomProviders() {
    return findSourceProviders().stream()
        .flatMap(names -> Arrays.stream(names.split("[,\\s]+")))
        .filter(name -> !STANDARD_PROVIDER.matcher(name).matches())
        .toList();
  }

  private void translateEndpoint() {
    if (selectGroup(
        List.of("endpoint"), Variables.ENDPOINTS, Variables.S3_ENDPOINT, Variables.ENDPOINT)) {
      String host = findOption("endpoint").orElseThrow();
      if (!PUBLIC_AMAZON_HOST.matcher(host).matches()) {
        translated.put(
            Variables.S3_ENDPOINT, addScheme(host, isEnabled("connection.ssl.enabled", true)));
        translated.put(
            Variables.PATH_STYLE, Boolean.toString(isEnabled("path.style.access", false)));
      }
      Matcher region = REGION_IN_HOST.matcher(host);
      if (region.find()) {
        translated.put(Variables.REGION, region.group(1));
      }
    }
    if (selectGroup(List.of("endpoint.region"), Variables.REGION, Variables.DEFAULT_REGION)) {
      copyOption("endpoint.region", Variables.REGION);
    }
  }

  private void translateEncryption() {
    String[] algorithmOptions = {"encryption.algorithm", "server-side-encryption-algorithm"};
    if (selectGroup(List.of(algorithmOptions), Variables.ENCRYPTION)) {
      String algorithm = findOption(algorithmOptions).orElseThrow();
      if (algorithm.matches("(?i)SSE-C|CSE-.*")) {
        throw new IllegalArgumentException(
            "fs.s3a.encryption.algorithm=%s is not supported; set %s to SSE-S3, SSE-KMS or NONE for Tablelog"
                .formatted(algorithm, Variables.ENCRYPTION));
      }
      translated.put(Variables.ENCRYPTION, algorithm);
      if (algorithm.matches("(?i).*KMS")) {
        translated.put(
            Variables.KMS_KEY_ID,
            findOption("encryption.key", "server-side-encryption.key").orElse(""));
        copyOption("encryption.context", Variables.KMS_CONTEXT);
      }
    }
  }

  private void translateProxy() {
    if (selectGroup(
        List.of("proxy.host"),
        Variables.HTTP_PROXY,
        Variables.HTTPS_PROXY,
        "http_proxy",
        "https_proxy")) {
      String userInfo =
          findOption("proxy.username")
              .map(
                  user ->
                      SdkHttpUtils.urlEncode(user)
                          + ":"
                          + SdkHttpUtils.urlEncode(findOption("proxy.password").orElse(""))
                          + "@")
              .orElse("");
      String authority =
          userInfo
              + findOption("proxy.host").orElseThrow()
              + findOption("proxy.port").map(port -> ":" + port).orElse("");
      translated.put(
          Variables.HTTP_PROXY, addScheme(authority, isEnabled("proxy.ssl.enabled", false)));
    }
  }

  /**
   * Returns whether one of {@code options} is set and has priority over {@code variables}, and if
   * so, removes those variables.
   */
  private boolean selectGroup(List<String> options, String... variables) {
    boolean isSelected =
        options.stream()
            .anyMatch(
                option ->
                    source.findValue(getBucketKey(option)).isPresent()
                        || (source.findValue(PREFIX + option).isPresent()
                            && source.findValue(variables).isEmpty()));
    if (isSelected) {
      List.of(variables).forEach(translated::remove);
    }
    return isSelected;
  }

  private void translateOption(String option, String variable, UnaryOperator<String> conversion) {
    if (selectGroup(List.of(option), variable)) {
      translated.put(variable, conversion.apply(findOption(option).orElseThrow()));
    }
  }

  private void copyOption(String option, String variable) {
    translated.put(variable, findOption(option).orElse(""));
  }

  /**
   * Returns the bucket's value of any of the synonymous {@code options}, or else the global one.
   */
  private Optional<String> findOption(String... options) {
    return source.findValue(
        Stream.concat(
                Stream.of(options).map(this::getBucketKey), Stream.of(options).map(PREFIX::concat))
            .toArray(String[]::new));
  }

  private boolean isEnabled(String option, boolean defaultValue) {
    return source
        .findBoolean(getBucketKey(option))
        .or(() -> source.findBoolean(PREFIX + option))
        .orElse(defaultValue);
  }

  private String getBucketKey(String option) {
    return BUCKET_PREFIX + bucket + "." + option;
  }

  private static String addScheme(String address, boolean usesTls) {
    return address.contains("://") ? address : (usesTls ? "https://" : "http://") + address;
  }
}
