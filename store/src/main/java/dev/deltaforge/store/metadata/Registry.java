package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A store's consumers and connectors. It is part of the {@link RetentionState}, so a consumer
 * either comes before the fence and holds it back, or comes after it and sees it.
 *
 * @param connectors by kind and name. A sink also has a consumer, under the sink's name
 * @param revisions absent from what 0.3.0 saved
 */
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
   */
  public record Entry(
      ConnectorSpec spec,
      Set<String> homes,
      @JsonInclude(JsonInclude.Include.NON_NULL) ConnectorStatus.Failure failure,
      @JsonInclude(JsonInclude.Include.NON_NULL) ConnectorStatus.Notices notices) {}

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

  /**
   * Adds, replaces and removes connectors as another store has between two of its registries, but
   * none that has been changed here. A new sink holds no version until its first step.
   */
  public Registry withConnectorsChanged(Registry before, Registry after) {
    Set<String> keys = new TreeSet<>(before.connectors.keySet());
    keys.addAll(after.connectors.keySet());
    Registry next = this;
    for (String key : keys) {
      Optional<ConnectorSpec> own = specOf(key);
      Optional<ConnectorSpec> theirs = after.specOf(key);
      if (own.equals(before.specOf(key)) && !own.equals(theirs)) {
        next = next.withConnector(key, after.connectors.get(key));
        ConnectorSpec spec = theirs.or(() -> own).orElseThrow();
        if (spec.kind() == ConnectorSpec.Kind.SINK) {
          Optional<Position> start =
              theirs.map(it -> new Position(0, null, after.consumers.get(it.name()).limit()));
          next = next.withConsumer(spec.name(), start.orElse(null));
        }
      }
    }
    return next;
  }

  private Optional<ConnectorSpec> specOf(String key) {
    return Optional.ofNullable(connectors.get(key)).map(Entry::spec);
  }

  private static <T> Map<String, T> with(Map<String, T> map, String key, T value) {
    Map<String, T> copy = new TreeMap<>(map);
    copy.compute(key, (same, old) -> value);
    return copy;
  }
}
