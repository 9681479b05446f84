package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;

class BucketConfigurationTest {
  static Stream<LifecycleRuleFilter.Builder> listSizeFilters() {
    return Stream.of(
        LifecycleRuleFilter.builder().objectSizeGreaterThan(1024L),
        LifecycleRuleFilter.builder().objectSizeLessThan(1024L),
        LifecycleRuleFilter.builder().and(and -> and.prefix("w").objectSizeGreaterThan(1024L)),
        LifecycleRuleFilter.builder().and(and -> and.prefix("w").objectSizeLessThan(1024L)));
  }

  @ParameterizedTest
  @MethodSource("listSizeFilters")
  void countsARuleWithASizeFilterAsDestructiveButNotAsCovering(LifecycleRuleFilter.Builder filter) {
    BucketConfiguration configuration = summarizeRule(filter);

    assertThat(configuration.destructiveRuleIds()).containsExactly("rule");
    assertThat(configuration.noncurrentExpirationDays()).isEmpty();
  }

  @Test
  void reportsTheExpirationOfARuleThatCoversThePrefix() {
    assertThat(summarizeRule(LifecycleRuleFilter.builder().prefix("w")).noncurrentExpirationDays())
        .hasValue(3);
  }

  @Test
  void reportsARuleThatRemovesDeleteMarkers() {
    LifecycleRule rule =
        LifecycleRule.builder()
            .status(ExpirationStatus.ENABLED)
            .expiration(expiration -> expiration.expiredObjectDeleteMarker(true))
            .build();

    BucketConfiguration configuration = BucketConfiguration.summarizeRules(List.of(rule), "w/");

    assertThat(configuration.removesDeleteMarkers()).isTrue();
    assertThat(configuration.destructiveRuleIds()).isEmpty();
    assertThat(BucketConfiguration.summarizeRules(List.of(), "w/").removesDeleteMarkers())
        .isFalse();
  }

  private static BucketConfiguration summarizeRule(LifecycleRuleFilter.Builder filter) {
    LifecycleRule rule =
        LifecycleRule.builder()
            .id("rule")
            .status(ExpirationStatus.ENABLED)
            .filter(filter.build())
            .expiration(expiration -> expiration.days(30))
            .noncurrentVersionExpiration(expiration -> expiration.noncurrentDays(3))
            .build();
    return BucketConfiguration.summarizeRules(List.of(rule), "warehouse/");
  }
}
