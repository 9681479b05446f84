package io.tablelog.verification;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import com.google.common.base.CharMatcher;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary.Failure;

/** Runs one scripted scenario, named as {@code Class#method}, and prints a line if it fails. */
public final class ScenarioRunner {
  private ScenarioRunner() {}

  public static void main(String[] arguments) {
    String methodName =
        arguments[0].contains(".")
            ? arguments[0]
            : ScenarioRunner.class.getPackageName() + "." + arguments[0];
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request().selectors(selectMethod(methodName)).build(),
            listener);
    for (Failure failure : listener.getSummary().getFailures()) {
      String message = failure.getException().toString();
      System.out.println(
          "scenario " + arguments[0] + ": " + CharMatcher.whitespace().collapseFrom(message, ' '));
    }
  }
}
