package io.tablelog.storage.s3;

import java.net.URI;
import java.util.List;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** An endpoint's name for messages, and the override that sends a request to it. */
record Route(String name, AwsRequestOverrideConfiguration overrides) {
  static List<Route> listRoutes(S3Settings settings) {
    if (settings.getEndpoints().isEmpty()) {
      return List.of(
          new Route(
              "Amazon S3 in " + settings.getRegion(),
              AwsRequestOverrideConfiguration.builder().build()));
    }
    return settings.getEndpoints().stream().map(Route::createRoute).toList();
  }

  private static Route createRoute(URI endpoint) {
    // Each route has its own rules, because they cache only their last result.
    S3EndpointProvider rules = S3EndpointProvider.defaultProvider();
    S3EndpointProvider provider =
        parameters ->
            rules.resolveEndpoint(parameters.toBuilder().endpoint(endpoint.toString()).build());
    return new Route(
        endpoint.getAuthority(),
        AwsRequestOverrideConfiguration.builder().endpointProvider(provider).build());
  }
}
