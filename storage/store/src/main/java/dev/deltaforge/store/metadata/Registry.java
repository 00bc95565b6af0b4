package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.store.model.StoreIdentity;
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
 * @param caughtUp null unless a restore has caught up with another store
 */
public record Registry(
    Map<String, Position> consumers,
    Map<String, Entry> connectors,
    Revisions revisions,
    @JsonInclude(JsonInclude.Include.NON_NULL) CaughtUp caughtUp) {
  public static final Registry EMPTY = new Registry(Map.of(), Map.of(), Revisions.FIRST, null);

  public Registry {
    revisions = revisions == null ? Revisions.FIRST : revisions;
  }

  /**
   * The connectors that the old store had at the last catch-up.
   *
   * @param store the store that caught up. Its copies have the same record, and ignore it
   */
  public record CaughtUp(StoreIdentity store, Map<String, ConnectorSpec> specs) {}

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
    return new Registry(with(consumers, name, position), connectors, revisions, caughtUp);
  }

  /** Sets a connector, or removes it if {@code entry} is null. */
  public Registry withConnector(String key, Entry entry) {
    return new Registry(consumers, with(connectors, key, entry), revisions, caughtUp);
  }

  /** Returns the same consumers and connectors, with another record of requests. */
  public Registry withRevisions(Revisions next) {
    return new Registry(consumers, connectors, next, caughtUp);
  }

  /**
   * Adds, replaces and removes connectors as another store has since its backup or the last
   * catch-up, but none that has been changed here. A new sink holds no version until its first
   * step.
   */
  public Registry withConnectorsChanged(Registry backup, Registry after, StoreIdentity store) {
    Map<String, ConnectorSpec> before = hasCaughtUp(store) ? caughtUp.specs : backup.specs();
    Set<String> keys = new TreeSet<>(before.keySet());
    keys.addAll(after.connectors.keySet());
    Registry next = this;
    for (String key : keys) {
      Optional<ConnectorSpec> own = specOf(key);
      Optional<ConnectorSpec> theirs = after.specOf(key);
      if (own.equals(Optional.ofNullable(before.get(key))) && !own.equals(theirs)) {
        next = next.withConnector(key, after.connectors.get(key));
        ConnectorSpec spec = theirs.or(() -> own).orElseThrow();
        if (spec.kind() == ConnectorSpec.Kind.SINK) {
          Optional<Position> start =
              theirs.map(it -> new Position(0, null, after.consumers.get(it.name()).limit()));
          next = next.withConsumer(spec.name(), start.orElse(null));
        }
      }
    }
    return new Registry(
        next.consumers, next.connectors, revisions, new CaughtUp(store, after.specs()));
  }

  /** Returns whether this very store has taken another's connectors. */
  public boolean hasCaughtUp(StoreIdentity store) {
    return caughtUp != null && caughtUp.store.equals(store);
  }

  /** Returns the keys of the connectors that a further catch-up would add, replace or remove. */
  public Set<String> changedSinceCatchUp(Registry old, StoreIdentity store) {
    Registry next = withConnectorsChanged(this, old, store);
    Set<String> keys = new TreeSet<>(connectors.keySet());
    keys.addAll(next.connectors.keySet());
    keys.removeIf(key -> specOf(key).equals(next.specOf(key)));
    return keys;
  }

  public Map<String, ConnectorSpec> specs() {
    Map<String, ConnectorSpec> specs = new TreeMap<>();
    connectors.forEach((key, entry) -> specs.put(key, entry.spec()));
    return specs;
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
