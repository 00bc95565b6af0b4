package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A store's consumers and connectors. It is part of the {@link RetentionState}, so a consumer
 * either comes before the fence and holds it back, or comes after it and sees it.
 *
 * @param connectors by kind and name. A sink also has a consumer, under the sink's name
 * @param revisions absent from what 0.3.0 saved
 */
// Format 7 kept this for the replay of a restore.
@JsonIgnoreProperties("caught_up")
public record Registry(
    Map<String, Position> consumers, Map<String, Entry> connectors, Revisions revisions) {
  public static final Registry EMPTY = new Registry(Map.of(), Map.of(), Revisions.FIRST);

  public Registry {
    revisions = revisions == null ? Revisions.FIRST : revisions;
  }

  /** The version that a consumer has. */
  public record Position(long version, String versionId, ConsumerLimit limit) {}

  /**
   * A connector.
   *
   * @param homes the store's locations at which it may run. So a copy leaves the other system alone
   * @param failure null unless its last try failed
   * @param notices null unless a source has any
   * @param heartbeat changes while a process that has a rival runs the sink; else null
   */
  public record Entry(
      ConnectorSpec spec,
      Set<String> homes,
      @JsonInclude(JsonInclude.Include.NON_NULL) ConnectorStatus.Failure failure,
      @JsonInclude(JsonInclude.Include.NON_NULL) ConnectorStatus.Notices notices,
      @JsonInclude(JsonInclude.Include.NON_NULL) Long heartbeat) {}

  /** Returns the key of a connector in {@link #connectors}. */
  public static String keyOf(ConnectorSpec.Kind kind, String name) {
    return kind + "/" + name;
  }

  /** Sets a consumer, or removes it if {@code position} is null. */
  public Registry withConsumer(String name, Position position) {
    return new Registry(with(consumers, name, position), connectors, revisions);
  }

  /** Sets a connector, or removes it if {@code entry} is null. */
  public Registry withConnector(String key, Entry entry) {
    return new Registry(consumers, with(connectors, key, entry), revisions);
  }

  /** Returns the same consumers and connectors, with another record of requests. */
  public Registry withRevisions(Revisions next) {
    return new Registry(consumers, connectors, next);
  }

  public Map<String, ConnectorSpec> specs() {
    Map<String, ConnectorSpec> specs = new TreeMap<>();
    connectors.forEach((key, entry) -> specs.put(key, entry.spec()));
    return specs;
  }

  private static <T> Map<String, T> with(Map<String, T> map, String key, T value) {
    Map<String, T> copy = new TreeMap<>(map);
    copy.compute(key, (same, old) -> value);
    return copy;
  }
}
