package io.tablelog.flink.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.flink.runtime.util.EnvironmentInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlinkVersionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"1.20.2", "1.20.10", "1.20.3-vendor-1", "2.0.0", "2.4-SNAPSHOT"})
  void acceptsSupportedVersion(String version) {
    assertThatCode(() -> FlinkVersions.checkVersion(version)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.18.1", "1.19.3", "1.20.0", "1.20.1-vendor-1", "3.0.0"})
  void namesSupportedVersions(String version) {
    assertThatThrownBy(() -> FlinkVersions.checkVersion(version))
        .hasMessageContainingAll("1.20", "2.x", version);
  }

  @Test
  @EnabledIfSystemProperty(named = "flink.expected.version", matches = ".+")
  void runsOnTheVersionThatTheBuildSelected() {
    assertThat(EnvironmentInformation.getVersion())
        .isEqualTo(System.getProperty("flink.expected.version"));
  }
}
