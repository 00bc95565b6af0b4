package dev.deltaforge.connect;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConnectorStatus.Notices;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.store.Consumers;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Registry;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The definitions of a store's connectors. Any process may change them, without the leader. */
public record ConnectorRegistry(Store store) {
  private static final String SECRET =
      "[\\w.-]*(password|passwd|pwd|secret|token|credential)[\\w.-]*";
  private static final Pattern SECRET_NAME = Pattern.compile("(?i)" + SECRET);
  private static final Pattern SECRET_IN_URL =
      Pattern.compile("(?i)//[^/?@]*:([^?]*|[^/]*)@|[?&;]" + SECRET + "=");
  private static final int LONGEST_DEFINITION = 16_000;

  /**
   * Adds a connector. To add the same one again changes only its limit, so a request may be
   * repeated.
   *
   * @param limit of a sink's consumer; null for the one that it has, or else the default
   */
  ConnectorStatus add(
      ConnectorSpec spec, ConsumerLimit limit, Connector.Factory factory, long seen) {
    Consumers.checkName(spec.name());
    return store
        .consumers()
        .refusingForGood(
            Registry.keyOf(spec.kind(), spec.name()),
            seen,
            () -> checkAndAdd(spec, limit, factory, seen));
  }

  private ConnectorStatus checkAndAdd(
      ConnectorSpec spec, ConsumerLimit limit, Connector.Factory factory, long seen) {
    if (spec.url() == null || spec.toString().length() > LONGEST_DEFINITION) {
      throw refusal(
          "A %s needs a URL, and a definition of at most %d characters."
              .formatted(spec.kind(), LONGEST_DEFINITION));
    }
    if (SECRET_IN_URL.matcher(spec.url()).find()
        || spec.options().values().stream().anyMatch(SECRET_IN_URL.asPredicate())
        || spec.options().keySet().stream().anyMatch(SECRET_NAME.asMatchPredicate())) {
      throw refusal(
          "The store would keep that password. Leave it out, and set %s for the servers."
              .formatted(spec.passwordVariable()));
    }
    factory.check(spec);
    String key = Registry.keyOf(spec.kind(), spec.name());
    store
        .consumers()
        .request(
            key,
            seen,
            registry -> {
              Registry.Entry known = registry.connectors().get(key);
              if (known != null && !known.spec().equals(spec)) {
                throw refusal(
                    "There is another %s called '%s'. Remove it first."
                        .formatted(spec.kind(), spec.name()));
              }
              Registry.Entry entry =
                  known != null ? known : new Registry.Entry(spec, Set.of(), null, null, null);
              return (spec.kind() == ConnectorSpec.Kind.SINK
                      ? withConsumer(registry, spec.name(), limit, known == null)
                      : registry)
                  .withConnector(key, known != null ? entry : atHome(entry));
            });
    return status(spec.kind(), spec.name());
  }

  /** Forgets a connector, and returns whether there was one. The other system is left as it is. */
  public boolean remove(ConnectorSpec.Kind kind, String name, long seen) {
    Consumers.checkName(name);
    String key = Registry.keyOf(kind, name);
    boolean wasThere = store.consumers().registry().connectors().containsKey(key);
    store
        .consumers()
        .request(
            key,
            seen,
            registry -> {
              boolean hasConsumer =
                  kind == ConnectorSpec.Kind.SINK && registry.connectors().containsKey(key);
              return (hasConsumer ? registry.withConsumer(name, null) : registry)
                  .withConnector(key, null);
            });
    fence(kind, name);
    return wasThere;
  }

  /** Shuts out a source's batches that were checked against an earlier state of the registry. */
  void fence(ConnectorSpec.Kind kind, String name) {
    if (kind == ConnectorSpec.Kind.SOURCE) {
      store.sources().fence(name);
    }
  }

  /** Describes the connectors of a registry, by kind and name. */
  public List<ConnectorStatus> statusOf(Registry registry) {
    return registry.connectors().values().stream().map(it -> statusOf(registry, it)).toList();
  }

  /** Describes one connector, or throws {@code NOT_FOUND}. */
  ConnectorStatus status(ConnectorSpec.Kind kind, String name) {
    Registry registry = store.consumers().registry();
    Registry.Entry entry = registry.connectors().get(Registry.keyOf(kind, name));
    if (entry == null) {
      List<String> names =
          registry.connectors().values().stream()
              .map(Registry.Entry::spec)
              .filter(it -> it.kind() == kind)
              .map(ConnectorSpec::name)
              .toList();
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "There is no %s '%s'. %s".formatted(kind, name, Names.hint(name, names)));
    }
    return statusOf(registry, entry);
  }

  /** Returns the connectors that a leader should keep going. Cheap enough to poll. */
  Set<ConnectorSpec> active() {
    return store.consumers().peek().connectors().values().stream()
        .filter(entry -> !isPaused(entry))
        .map(Registry.Entry::spec)
        .collect(Collectors.toSet());
  }

  /** Lets a connector run on the store at this location. */
  void resume(ConnectorSpec spec) {
    change(spec, this::atHome);
  }

  /** Stops a connector in all processes, until it is synced. */
  public void pause(ConnectorSpec spec) {
    change(spec, entry -> withHomes(entry, Set.of()));
  }

  /** Returns whether a connector may run at one of the {@link ConnectorLocation}. */
  public boolean runsAt(ConnectorSpec spec, String home) {
    Registry.Entry entry =
        store.consumers().registry().connectors().get(Registry.keyOf(spec.kind(), spec.name()));
    return entry != null && homes().include(entry.homes(), home);
  }

  /** Records why a connector's last try failed, or with null that it succeeded. */
  void note(ConnectorSpec spec, DeltaForgeException failure) {
    change(
        spec,
        entry -> {
          Instant since = entry.failure() == null ? Instant.now() : entry.failure().at();
          return new Registry.Entry(
              spec,
              entry.homes(),
              failure == null
                  ? null
                  : new ConnectorStatus.Failure(since, failure.code(), failure.getMessage()),
              entry.notices(),
              null);
        });
  }

  /** Shows a {@linkplain SinkContention rival} that this process is at work. */
  void beat(ConnectorSpec spec) {
    change(
        spec,
        it ->
            new Registry.Entry(
                spec, it.homes(), it.failure(), it.notices(), System.currentTimeMillis()));
  }

  /** Returns null if there is none. */
  Long heartbeatOf(ConnectorSpec spec) {
    Registry.Entry entry =
        store.consumers().peek().connectors().get(Registry.keyOf(spec.kind(), spec.name()));
    return entry == null ? null : entry.heartbeat();
  }

  /** Changes what a source's status shows besides its position and failure. */
  public void notice(ConnectorSpec spec, UnaryOperator<Notices> change) {
    change(
        spec,
        entry -> {
          Notices next = change.apply(entry.notices() == null ? Notices.NONE : entry.notices());
          return new Registry.Entry(
              spec,
              entry.homes(),
              entry.failure(),
              next.equals(Notices.NONE) ? null : next,
              entry.heartbeat());
        });
  }

  private void change(ConnectorSpec spec, UnaryOperator<Registry.Entry> change) {
    String key = Registry.keyOf(spec.kind(), spec.name());
    store
        .consumers()
        .update(
            registry -> {
              Registry.Entry entry = registry.connectors().get(key);
              return entry != null && entry.spec().equals(spec)
                  ? registry.withConnector(key, change.apply(entry))
                  : registry;
            });
  }

  private static Registry withConsumer(
      Registry registry, String name, ConsumerLimit asked, boolean isNew) {
    Registry.Position known = registry.consumers().get(name);
    if (isNew && known != null) {
      throw refusal("There is a consumer called '%s'. Give the sink another name.".formatted(name));
    }
    ConsumerLimit limit = Consumers.limitOf(registry, name, asked);
    return registry.withConsumer(
        name,
        isNew
            ? new Registry.Position(0, null, limit)
            : new Registry.Position(known.version(), known.versionId(), limit));
  }

  private ConnectorStatus statusOf(Registry registry, Registry.Entry entry) {
    String name = entry.spec().name();
    ConsumerStatus position =
        entry.spec().kind() == ConnectorSpec.Kind.SINK
            ? store.consumers().statusOf(name, registry.consumers().get(name))
            : null;
    ConnectorStatus.SourceState source =
        entry.spec().kind() == ConnectorSpec.Kind.SOURCE
            ? store
                .sources()
                .peek(name)
                .map(
                    it ->
                        new ConnectorStatus.SourceState(
                            it.point().position(), it.point().step(), it.at(), it.paused() != null))
                .orElse(null)
            : null;
    boolean paused = isPaused(entry) || (source != null && source.rolledBack());
    return new ConnectorStatus(
        entry.spec(), paused, entry.failure(), position, source, entry.notices());
  }

  private boolean isPaused(Registry.Entry entry) {
    return !homes().include(entry.homes(), homes().own());
  }

  private Registry.Entry atHome(Registry.Entry entry) {
    return withHomes(entry, homes().withOwn(entry.homes()));
  }

  private ConnectorLocation homes() {
    return new ConnectorLocation(store);
  }

  private static Registry.Entry withHomes(Registry.Entry entry, Set<String> homes) {
    return new Registry.Entry(
        entry.spec(), homes, entry.failure(), entry.notices(), entry.heartbeat());
  }

  private static DeltaForgeException refusal(String message) {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, message + " Nothing was added.");
  }
}
