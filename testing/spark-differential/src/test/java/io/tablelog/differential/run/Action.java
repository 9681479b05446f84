package io.tablelog.differential.run;

import java.util.List;

/**
 * What a step does on one engine.
 *
 * @param code the SQL or Java text that a failure report prints
 */
public record Action(String code, Query body) {
  public static final Action NOTHING = ofCommand("nothing", engine -> {});

  /** Returns rows, as {@link Rows#collectRows} formats them. */
  public interface Query {
    List<String> runOn(Engine engine) throws Exception;
  }

  /** Has only side effects. */
  public interface Command {
    void runOn(Engine engine) throws Exception;
  }

  public static Action ofCommand(String code, Command command) {
    return new Action(
        code,
        engine -> {
          command.runOn(engine);
          return List.of();
        });
  }

  /** Ignores the statement's result, because each format reports its own metrics. */
  public static Action ofStatement(String sql) {
    return ofCommand(sql, engine -> engine.getSession().sql(sql));
  }

  public static Action ofQuery(String sql) {
    return new Action(sql, engine -> Rows.collectRows(engine.getSession().sql(sql)));
  }

  /** Returns this action with the session setting {@code key} in effect while it runs. */
  public Action withSetting(String key, String value) {
    return new Action(
        "SET %s = %s; %s; RESET %s".formatted(key, value, code, key),
        engine -> {
          engine.getSession().conf().set(key, value);
          try {
            return body.runOn(engine);
          } finally {
            engine.getSession().conf().unset(key);
          }
        });
  }
}
