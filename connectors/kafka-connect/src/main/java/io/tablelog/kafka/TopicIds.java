package io.tablelog.kafka;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;

/** Reads the ids that distinguish a topic from an earlier one with the same name. */
interface TopicIds extends AutoCloseable {
  /** Returns the id of each of {@code topics}. */
  Map<String, String> readIds(Set<String> topics);

  @Override
  default void close() {}

  static TopicIds connectBrokers(SinkSettings settings) {
    Admin admin = Admin.create(settings.getAdminProperties());
    return new TopicIds() {
      @Override
      public Map<String, String> readIds(Set<String> topics) {
        return Maps.transformValues(
            admin
                .describeTopics(topics)
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join(),
            topic -> topic.topicId().toString());
      }

      @Override
      public void close() {
        admin.close();
      }
    };
  }
}
