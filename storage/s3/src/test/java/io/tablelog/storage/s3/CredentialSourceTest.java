package io.tablelog.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ThrottledException;
import io.tablelog.storage.s3.MockService.Request;
import io.tablelog.storage.s3.MockService.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Obtains credentials from mocks of STS and of IAM Identity Center. */
class CredentialSourceTest {
  private static final String ROLE = "arn:aws:iam::123456789012:role/writer";

  @AutoClose private final MockService service;
  @AutoClose private final MockService identityService;
  @TempDir private Path directory;

  CredentialSourceTest() throws IOException {
    service = new MockService();
    identityService = new MockService();
  }

  /** Writes one object with the settings of its process's environment. */
  static final class WriterMain {
    private WriterMain() {}

    public static void main(String[] arguments) {
      try (ObjectStore store = ObjectStores.openStore("s3://bucket")) {
        store.putObject("key", new byte[1]).join();
      }
    }
  }

  @BeforeEach
  void answerAsSts() {
    identityService.setScript(CredentialSourceTest::grantRole);
  }

  @Test
  void assumesRoleOnceForManyRequests() {
    try (ObjectStore store = openStoreWithRole()) {
      store.putObject("first", new byte[1]).join();
      store.putObject("second", new byte[1]).join();
    }
    assertThat(identityService.getRequests())
        .singleElement()
        .satisfies(
            request -> {
              assertThat(request.getHeader("Authorization")).contains("Credential=user-key/");
              assertThat(request.body()).contains("ExternalId=partner");
            });
    assertSignedWithRole();
  }

  @Test
  void replacesCredentialsThatTheServiceReportsAsExpired() {
    identityService.setScript(
        request ->
            Response.createSuccess(
                grantRole(request)
                    .body()
                    .replace("role-token", "token-" + identityService.getRequests().size())));
    service.setScript(
        request ->
            request.getHeader("X-Amz-Security-Token").equals("token-1")
                ? Response.createError(400, "ExpiredToken")
                : Response.createSuccess(""));
    try (ObjectStore store = openStoreWithRole()) {
      store.putObject("first", new byte[1]).join();
      store.putObject("second", new byte[1]).join();
    }
    assertThat(service.getRequests())
        .extracting(request -> request.getHeader("X-Amz-Security-Token"))
        .containsExactly("token-1", "token-2", "token-2");
  }

  @Test
  void reportsAnExpiredTokenThatItsSourceCannotReplace() {
    service.setScript(request -> Response.createError(400, "ExpiredToken"));
    try (ObjectStore store = service.openStore(Map.of(Variables.SESSION_TOKEN, "token"))) {
      assertThatThrownBy(store.putObject("key", new byte[1])::join)
          .hasMessageContaining("ExpiredToken");
    }
    assertThat(service.getRequests()).hasSize(1);
  }

  @Test
  void reportsThrottlingByStsAndRecovers() {
    identityService.setScript(request -> createStsError(400, "Throttling", "Rate exceeded"));
    Map<String, String> environment = service.createEnvironment();
    environment.putAll(
        Map.of(
            Variables.STS_ENDPOINT,
            identityService.getEndpoint(),
            "AWS_ROLE_ARN",
            ROLE,
            "AWS_WEB_IDENTITY_TOKEN_FILE",
            writeFile("token", "web-token").toString()));
    try (ObjectStore store = ObjectStores.openStore("s3://bucket", environment)) {
      assertThatThrownBy(store.putObject("key", new byte[1])::join)
          .hasCauseInstanceOf(ThrottledException.class)
          .hasMessageContainingAll(ROLE, "Rate exceeded");
      assertThat(store.findLastFailure()).get().asString().contains("Rate exceeded");
      answerAsSts();
      store.putObject("key", new byte[1]).join();
    }
    assertThat(identityService.getRequests())
        .allMatch(request -> request.body().contains("WebIdentityToken=web-token"));
    assertSignedWithRole();
  }

  @Test
  void doesNotContinueWithAnotherIdentityWhenRoleIsDenied() {
    identityService.setScript(request -> createStsError(403, "AccessDenied", "not authorized"));
    try (ObjectStore store = openStoreWithRole()) {
      assertThatThrownBy(store.createIfAbsent("key", new byte[1])::join)
          .hasMessageContainingAll(ROLE, "not authorized");
    }
    assertThat(service.getRequests()).isEmpty();
  }

  @Test
  void readsKeysRegionAndEndpointFromProfile() {
    Path configuration =
        writeFile(
            "config", "[profile lake]\nregion=eu-north-1\nendpoint_url=" + service.getEndpoint());
    Path credentials =
        writeFile(
            "credentials", "[lake]\naws_access_key_id=profile-key\naws_secret_access_key=secret");
    Map<String, String> environment =
        new HashMap<>(
            Map.of(
                Variables.PROFILE,
                "lake",
                "AWS_CONFIG_FILE",
                configuration.toString(),
                "AWS_SHARED_CREDENTIALS_FILE",
                credentials.toString()));
    try (ObjectStore store = ObjectStores.openStore("s3://bucket", environment)) {
      store.putObject("key", new byte[1]).join();
    }
    assertThat(service.getRequests().get(0).getHeader("Authorization"))
        .contains("Credential=profile-key/", "/eu-north-1/");
    environment.putAll(service.createEnvironment());
    environment.put(Variables.PROFILE, "absent");
    assertThatThrownBy(() -> ObjectStores.openStore("s3://bucket", environment))
        .hasMessageContaining("AWS_PROFILE=absent");
  }

  @ParameterizedTest
  @CsvSource({
    "source_profile=user, ExternalId=partner",
    "web_identity_token_file=HOME/token, WebIdentityToken=web-token"
  })
  void assumesRoleOfProfileThroughProxy(String source, String expectedParameter) throws Exception {
    writeFile("token", "web-token");
    writeFile(
        ".aws/config",
        String.join(
            "\n",
            "[default]",
            "role_arn=" + ROLE,
            "external_id=partner",
            source.replace("HOME", directory.toString())));
    writeFile(
        ".aws/credentials", "[user]\naws_access_key_id=user-key\naws_secret_access_key=secret");
    runWriterProcess();
    assertThat(identityService.getRequests().get(0).body()).contains(expectedParameter);
    assertSignedWithRole();
  }

  @Test
  void reportsCycleOfSourceProfiles() {
    Map<String, String> environment = service.createEnvironment();
    environment.put(Variables.PROFILE, "cycle");
    environment.put(
        "AWS_CONFIG_FILE",
        writeFile("config", "[profile cycle]\nsource_profile=cycle\nrole_arn=" + ROLE).toString());
    try (ObjectStore store = ObjectStores.openStore("s3://bucket", environment)) {
      assertThatThrownBy(store.getObject("key")::join).hasMessageContaining("forms a cycle");
    }
  }

  @ParameterizedTest
  @CsvSource({"sso_session, company", "sso_start_url, https://company.invalid/start"})
  void usesCachedTokenOfSsoProfileThroughProxy(String property, String session) throws Exception {
    writeFile(
        ".aws/config",
        """
        [default]
        %s=%s
        sso_region=eu-west-1
        sso_account_id=123456789012
        sso_role_name=writer
        [sso-session company]
        sso_region=eu-west-1
        sso_start_url=https://company.invalid/start
        """
            .formatted(property, session));
    String cacheName =
        HexFormat.of()
            .formatHex(MessageDigest.getInstance("SHA-1").digest(session.getBytes(UTF_8)));
    writeFile(
        ".aws/sso/cache/" + cacheName + ".json",
        """
        {"accessToken": "sso-token", "expiresAt": "2200-01-01T00:00:00Z"}""");
    identityService.setScript(
        request ->
            Response.createSuccess(
                """
        {"roleCredentials": {"accessKeyId": "role-key", "secretAccessKey": "secret",
          "sessionToken": "role-token", "expiration": 7000000000000}}"""));
    runWriterProcess();
    assertThat(identityService.getRequests().get(0).getHeader("x-amz-sso_bearer_token"))
        .isEqualTo("sso-token");
    assertSignedWithRole();
  }

  private ObjectStore openStoreWithRole() {
    return service.openStore(
        Map.of(
            Variables.STS_ENDPOINT,
            identityService.getEndpoint(),
            Variables.ROLE_ARN,
            ROLE,
            Variables.ROLE_EXTERNAL_ID,
            "partner"));
  }

  /**
   * The SDK reads the home directory from the real environment. The process gets credentials only
   * if it uses {@code identityService} as its proxy.
   */
  private void runWriterProcess() throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                WriterMain.class.getName())
            .redirectErrorStream(true);
    builder.environment().clear();
    builder.environment().putAll(service.createEnvironment());
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                Variables.HTTPS_PROXY,
                identityService.getEndpoint()));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private void assertSignedWithRole() {
    assertThat(service.getRequests())
        .isNotEmpty()
        .allSatisfy(
            request -> {
              assertThat(request.getHeader("Authorization")).contains("Credential=role-key/");
              assertThat(request.getHeader("x-amz-security-token")).isEqualTo("role-token");
            });
  }

  private Path writeFile(String name, String content) {
    try {
      Path file = directory.resolve(name);
      Files.createDirectories(file.getParent());
      return Files.writeString(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Response grantRole(Request request) {
    String action =
        request.body().contains("WebIdentity") ? "AssumeRoleWithWebIdentity" : "AssumeRole";
    return Response.createSuccess(
        """
        <%1$sResponse><%1$sResult><Credentials><AccessKeyId>role-key</AccessKeyId>
        <SecretAccessKey>secret</SecretAccessKey><SessionToken>role-token</SessionToken>
        <Expiration>2200-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>"""
            .formatted(action));
  }

  private static Response createStsError(int status, String code, String message) {
    return new Response(
        status,
        "<ErrorResponse><Error><Code>%s</Code><Message>%s</Message></Error></ErrorResponse>"
            .formatted(code, message),
        Map.of());
  }
}
