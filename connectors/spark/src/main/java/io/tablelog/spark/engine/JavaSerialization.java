package io.tablelog.spark.engine;

import java.io.Serializable;
import org.apache.spark.util.Utils;

/**
 * Serializes the planner's objects. Spark's own serializer may be Kryo, which ignores their custom
 * forms.
 */
final class JavaSerialization {
  private JavaSerialization() {}

  static byte[] encodeObject(Serializable value) {
    return Utils.serialize(value);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // Each caller has encoded the bytes itself.
  static <T extends Serializable> T decodeObject(byte[] bytes) {
    return Utils.deserialize(bytes, Utils.getContextOrSparkClassLoader());
  }
}
