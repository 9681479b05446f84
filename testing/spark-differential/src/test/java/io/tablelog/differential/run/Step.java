package io.tablelog.differential.run;

import java.util.Optional;

/**
 * One statement of a program.
 *
 * @param feature the name under which the statistics count the step
 * @param target the table that the step may change
 * @param action what Tablelog runs
 * @param reference what Delta runs: the same action, or an equivalent one where Delta lacks the
 *     feature or is itself inexact
 */
public record Step(
    String feature, Optional<String> target, Action action, Action reference, Refusal refusal) {

  /** Whether Tablelog may fail where Delta succeeds. */
  public enum Refusal {
    FORBIDDEN,
    /** The target must keep its version, schema and rows. */
    WITHOUT_CHANGES,
    /** A stream may have committed micro-batches, which must hold only expected rows. */
    AFTER_PARTIAL_APPEND
  }

  public static Step ofWrite(String feature, String target, Action action) {
    return new Step(feature, Optional.of(target), action, action, Refusal.FORBIDDEN);
  }

  public static Step ofWrite(String feature, String target, String sql) {
    return ofWrite(feature, target, Action.ofStatement(sql));
  }

  /** Returns a step that changes no table. */
  public static Step ofAction(String feature, Action action) {
    return new Step(feature, Optional.empty(), action, action, Refusal.FORBIDDEN);
  }

  public Step withFeature(String newFeature) {
    return new Step(newFeature, target, action, reference, refusal);
  }

  public Step withAction(Action newAction) {
    return new Step(feature, target, newAction, reference, refusal);
  }

  public Step withReference(Action newReference) {
    return new Step(feature, target, action, newReference, refusal);
  }

  public Step withRefusal(Refusal newRefusal) {
    return new Step(feature, target, action, reference, newRefusal);
  }

  public Step withSetting(String key, String value) {
    return withAction(action.withSetting(key, value))
        .withReference(reference.withSetting(key, value));
  }

  public Step allowRefusal() {
    return withRefusal(Refusal.WITHOUT_CHANGES);
  }

  public Step allowRefusalIf(boolean condition) {
    return condition ? allowRefusal() : this;
  }

  String formatCode() {
    return action.code()
        + ";"
        + (reference.code().equals(action.code()) ? "" : "\n  -- On Delta: " + reference.code());
  }
}
