package io.tablelog.spark.engine;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.Serializable;
import java.util.Map;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.internal.SQLConf$;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/**
 * The SQL settings of a statement's session. Some expressions read them during evaluation, and the
 * planner's threads belong to no task and no session.
 */
final class SessionSettings implements Serializable {
  private static final long serialVersionUID = 1;

  private final ImmutableMap<String, String> values;
  private final transient SQLConf configuration = new SQLConf();

  private SessionSettings(Map<String, String> values) {
    this.values = ImmutableMap.copyOf(values);
    configuration.settings().putAll(values);
  }

  static SessionSettings captureSettings() {
    return new SessionSettings(
        Maps.filterKeys(
            CollectionConverters.asJava(SQLConf.get().getAllConfs()),
            SQLConf$.MODULE$::containsConfigKey));
  }

  <T> T callWithSettings(scala.Function0<T> call) {
    return SQLConf.withExistingConf(configuration, call);
  }

  void runWithSettings(Runnable action) {
    var unused =
        callWithSettings(
            () -> {
              action.run();
              return BoxedUnit.UNIT;
            });
  }

  private Object readResolve() {
    return new SessionSettings(values);
  }
}
