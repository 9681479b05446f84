package io.tablelog.storage.s3;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.token.credentials.SdkTokenProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sso.SsoClient;
import software.amazon.awssdk.services.sso.auth.SsoCredentialsProvider;
import software.amazon.awssdk.services.sso.model.GetRoleCredentialsRequest;
import software.amazon.awssdk.services.ssooidc.SsoOidcClient;
import software.amazon.awssdk.services.ssooidc.SsoOidcTokenProvider;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.services.sts.model.AssumeRoleRequest;

/**
 * Creates the providers that call STS or SSO. All use {@code httpClient}, which has the store's
 * proxy and certificates.
 */
record IdentityServices(S3Settings settings, Supplier<SdkHttpClient> httpClient) {
  private static final String DEFAULT_SESSION_NAME = "tablelog";
  private static final AwsCredentialsProvider ANONYMOUS = AnonymousCredentialsProvider.create();

  AwsCredentialsProvider createRoleProvider(
      AwsCredentialsProvider source,
      Optional<String> sessionName,
      Consumer<AssumeRoleRequest.Builder> role) {
    return StsAssumeRoleCredentialsProvider.builder()
        .stsClient(createStsClient(source))
        .refreshRequest(
            role.andThen(
                request -> request.roleSessionName(sessionName.orElse(DEFAULT_SESSION_NAME))))
        .build();
  }

  AwsCredentialsProvider createWebIdentityProvider(
      String roleArn, Optional<String> sessionName, Path tokenFile) {
    return StsWebIdentityTokenFileCredentialsProvider.builder()
        .stsClient(createStsClient(ANONYMOUS))
        .roleArn(roleArn)
        .roleSessionName(sessionName.orElse(DEFAULT_SESSION_NAME))
        .webIdentityTokenFile(tokenFile)
        .build();
  }

  /** {@code sessionName} identifies the token that {@code aws sso login} has cached. */
  AwsCredentialsProvider createSsoProvider(
      String sessionName, Region region, GetRoleCredentialsRequest role) {
    SsoOidcClient oidcClient =
        createClient(
            SsoOidcClient.builder().httpClient(httpClient.get()),
            "AWS_ENDPOINT_URL_SSO_OIDC",
            region,
            ANONYMOUS);
    SsoClient ssoClient =
        createClient(
            SsoClient.builder().httpClient(httpClient.get()),
            "AWS_ENDPOINT_URL_SSO",
            region,
            ANONYMOUS);
    SdkTokenProvider tokens =
        SsoOidcTokenProvider.builder().sessionName(sessionName).ssoOidcClient(oidcClient).build();
    SsoCredentialsProvider.Builder builder = SsoCredentialsProvider.builder();
    return builder
        .ssoClient(ssoClient)
        .refreshRequest(() -> role.toBuilder().accessToken(tokens.resolveToken().token()).build())
        .build();
  }

  private StsClient createStsClient(AwsCredentialsProvider credentials) {
    Region region =
        settings
            .getVariables()
            .findValue(Variables.STS_REGION)
            .map(Region::of)
            .orElse(settings.getRegion());
    return createClient(
        StsClient.builder().httpClient(httpClient.get()),
        Variables.STS_ENDPOINT,
        region,
        credentials);
  }

  private <B extends AwsClientBuilder<B, C>, C> C createClient(
      B builder, String endpointVariable, Region region, AwsCredentialsProvider credentials) {
    settings
        .getVariables()
        .findValue(endpointVariable, Variables.ENDPOINT)
        .map(Variables::parseEndpoint)
        .ifPresent(builder::endpointOverride);
    return builder.region(region).credentialsProvider(credentials).build();
  }
}
