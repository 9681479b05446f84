package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Engine;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** A chain of method calls that yields a {@code T}, together with its Java text. */
record CallChain<T>(String code, Function<Engine, T> evaluator) {
  static CallChain<Dataset<Row>> fromQuery(String sql) {
    return new CallChain<>("spark.sql(\"" + sql + "\")", engine -> engine.getSession().sql(sql));
  }

  <R> CallChain<R> addCall(String call, Function<T, R> method) {
    return addEngineCall(call, (receiver, engine) -> method.apply(receiver));
  }

  /** Adds a call whose arguments differ between the engines. */
  <R> CallChain<R> addEngineCall(String call, BiFunction<T, Engine, R> method) {
    return new CallChain<>(
        code + "." + call, engine -> method.apply(evaluator.apply(engine), engine));
  }

  Action endWithCall(String call, VoidFunction<T> method) {
    return Action.ofCommand(code + "." + call, engine -> method.call(evaluator.apply(engine)));
  }

  /** Returns the text of one option() call for each entry. */
  static String formatOptions(Map<String, String> options) {
    StringBuilder calls = new StringBuilder();
    new TreeMap<>(options)
        .forEach((key, value) -> calls.append(".option(\"%s\", \"%s\")".formatted(key, value)));
    return calls.toString();
  }
}
