package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The named readers of a store's changes. Clean-up keeps each one's version, and all after it,
 * unless it falls behind by more than its limit. Thread-safe.
 */
public final class Consumers {
  /** Each commit to the retention log repeats them all. */
  private static final int MOST = 100;

  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,39}");

  private final Store store;
  private final StoreLogs logs;
  private final Clock clock;

  Consumers(Store store, StoreLogs logs, Clock clock) {
    this.store = store;
    this.logs = logs;
    this.clock = clock;
  }

  /** Refuses a name that cannot be part of a URL, a metric and an environment variable. */
  public static void checkName(String name) {
    Usage.require(
        name != null && NAME.matcher(name).matches(),
        "'%.60s' cannot be a name. Use up to 40 of a-z, 0-9, _ and -, and begin with a letter."
            .formatted(name));
  }

  /** Returns the confirmed consumers and connectors. */
  public Registry registry() {
    return logs.retentionState().get().registryOrEmpty();
  }

  /** As {@link #registry}, but cheap enough to poll, and so during a failover it may lag. */
  public Registry peek() {
    return logs.retentionState().peekShared().registryOrEmpty();
  }

  /** Calls {@code listener} when {@link #peek} may have changed, while it is live. */
  public Watch watch(Runnable listener) {
    return logs.watchRetention(store.storage(), listener);
  }

  /** Commits a change, anew after each lost race, and returns the result. */
  public Registry update(UnaryOperator<Registry> change) {
    return commit(state -> {}, change);
  }

  /**
   * Commits what a request asks for one consumer or connector. If the request is not {@linkplain
   * Revisions#admits admitted}, it passes only if it would change nothing. A refusal counts as a
   * revision too, so that a copy cannot act once the cause is gone.
   */
  public Registry request(String key, long seen, UnaryOperator<Registry> change) {
    return request(key, seen, state -> {}, change);
  }

  /** Lets no copy act of a request that is refused for its caller's mistake. */
  public <T> T refusingForGood(String key, long seen, Supplier<T> request) {
    try {
      return request.get();
    } catch (DeltaForgeException e) {
      if (e.code().blame() == ErrorCode.Blame.CALLER && e.code() != ErrorCode.OUTDATED) {
        long head = store.head().number();
        update(it -> it.revisions().admits(key, seen) ? revised(it, key, head) : it);
      }
      throw e;
    }
  }

  /**
   * Records the version that a consumer has, and adds the consumer if it is new. Throws {@code
   * EXPIRED} unless the store keeps that version.
   *
   * @param limit null leaves it as it is
   * @param seen the revision that the request names. A step forward needs none
   */
  public ConsumerStatus save(
      String name, long version, String versionId, ConsumerLimit limit, long seen) {
    checkName(name);
    if (version != 0 && !store.kept().has(version, versionId)) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "This store keeps no version %d with the id '%.40s'. Discard the copy, and start again from version 0."
              .formatted(version, versionId));
    }
    String id = version == 0 ? null : versionId;
    UnaryOperator<Registry> change =
        registry -> {
          refuseSink(registry, name);
          return registry.withConsumer(
              name, new Registry.Position(version, id, limitOf(registry, name, limit)));
        };
    Consumer<RetentionState> check =
        state -> {
          if (version != 0) {
            state.checkKept(version);
          }
        };
    Registry after =
        seen == Revisions.NONE_SEEN
            ? commitOnAnyDisk(check, it -> stepped(name, it, change.apply(it)))
            : request(keyOf(name), seen, check, change);
    return statusOf(name, after.consumers().get(name));
  }

  /** Returns the limit that is asked for, or if that is null, the one that the consumer has. */
  public static ConsumerLimit limitOf(Registry registry, String name, ConsumerLimit asked) {
    Registry.Position known = registry.consumers().get(name);
    Usage.require(
        asked == null || !(asked.versions() < 1 || asked.seconds() < 1),
        "A consumer's limit is at least 1 version and 1 second.");
    return asked != null ? asked : known != null ? known.limit() : ConsumerLimit.DEFAULT;
  }

  /** Forgets a consumer, and returns whether there was one. */
  public boolean remove(String name) {
    return remove(name, Revisions.ALL_SEEN);
  }

  /** As the other {@code remove}, for a request that names a revision. */
  public boolean remove(String name, long seen) {
    checkName(name);
    boolean wasThere = registry().consumers().containsKey(name);
    request(
        keyOf(name),
        seen,
        registry -> {
          refuseSink(registry, name);
          return registry.withConsumer(name, null);
        });
    return wasThere;
  }

  /** Describes the consumers of a registry, in the order of their names. */
  public List<ConsumerStatus> statusOf(Registry registry) {
    return registry.consumers().entrySet().stream()
        .map(it -> statusOf(it.getKey(), it.getValue()))
        .toList();
  }

  /** Describes one consumer. */
  public ConsumerStatus statusOf(String name, Registry.Position position) {
    long version = position.version();
    long lag = Math.max(0, logs.versions().countBetween(version, logs.versions().peek()));
    long oldest = logs.retentionState().known().oldestKept();
    long next = logs.versions().after(version);
    Optional<Double> seconds =
        lag == 0
            ? Optional.of(0.0)
            : next < oldest
                ? Optional.empty()
                : logs.versions().version(next).map(this::secondsSince);
    return new ConsumerStatus(
        name,
        version,
        position.versionId(),
        lag,
        seconds.orElse(null),
        version != 0 && version < oldest,
        position.limit());
  }

  private Registry request(
      String key, long seen, Consumer<RetentionState> check, UnaryOperator<Registry> change) {
    long head = store.head().number();
    UnaryOperator<Registry> ifAdmitted =
        registry -> {
          Registry next = change.apply(registry);
          if (registry.revisions().admits(key, seen)) {
            return revised(next, key, head);
          } else if (!next.equals(registry)) {
            throw registry.revisions().refusalOf(key);
          }
          return registry;
        };
    return refusingForGood(key, seen, () -> commitOnAnyDisk(check, ifAdmitted));
  }

  /** The versions that a consumer is about to let go of may be what has filled the disk. */
  private Registry commitOnAnyDisk(Consumer<RetentionState> check, UnaryOperator<Registry> change) {
    return new ReservedSpace(store.storage()).borrowIfNeeded(() -> commit(check, change));
  }

  private Registry commit(Consumer<RetentionState> check, UnaryOperator<Registry> change) {
    return logs.retentionState()
        .update(
            state -> {
              check.accept(state);
              return changed(state, change);
            })
        .registryOrEmpty();
  }

  /**
   * Lets a save without a revision pass if its version dates it: after the consumer's last removal
   * or step back, and after its last save.
   */
  private static Registry stepped(String name, Registry before, Registry after) {
    Registry.Position from = before.consumers().get(name);
    Registry.Position to = after.consumers().get(name);
    boolean isForward = from == null || to.version() > from.version();
    if (to.equals(from)
        || (isForward && to.version() > before.revisions().of(keyOf(name)).head())) {
      return after;
    }
    throw before.revisions().refusalOf(keyOf(name));
  }

  private static Registry revised(Registry registry, String key, long head) {
    return registry.withRevisions(registry.revisions().after(key, head));
  }

  private static String keyOf(String consumer) {
    return "consumer/" + consumer;
  }

  private double secondsSince(Version version) {
    return Math.max(0, Duration.between(version.published(), clock.instant()).toMillis()) / 1e3;
  }

  private static RetentionState changed(RetentionState state, UnaryOperator<Registry> change) {
    Registry next = change.apply(state.registryOrEmpty());
    Usage.require(
        next.consumers().size() <= MOST && next.connectors().size() <= MOST,
        "A store has at most %d consumers, and as many connectors. Remove one first."
            .formatted(MOST));
    return state.withRegistry(next);
  }

  private static void refuseSink(Registry registry, String name) {
    Usage.require(
        !registry.connectors().containsKey(Registry.keyOf(ConnectorSpec.Kind.SINK, name)),
        "The consumer '%s' belongs to a sink, and was left as it is. Use another name."
            .formatted(name));
  }
}
