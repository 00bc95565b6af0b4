package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.reduce.Reducer;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A loop that is being declared, from {@link Keyed#iterate}. Each key starts with a value. In every
 * round it sends messages along its edges, and gets its next value from the messages that reach it.
 *
 * <pre>{@code
 * Keyed<String, Long> ranks = pages.iterate("rank", Long.class)
 *     .start((url, page) -> BASE)
 *     .send(linksBySource, Link::to, (rank, link) -> rank / link.degree())
 *     .gather(Reducers.sum(share -> share))
 *     .update((url, page, sum) -> BASE + sum.orElse(0L) * 85 / 100)
 *     .rounds(20);
 * }</pre>
 *
 * <p>The result has the keys that the loop began with. Other keys neither send nor get a value.
 *
 * @param <K> a key
 * @param <B> its base: the value that it had before the loop
 * @param <V> its value in a round
 */
public final class Loop<K, B, V> {
  /** Each round is a stage. */
  public static final int MOST_ROUNDS = 1000;

  private final String name;
  private final Keyed<K, B> bases;
  private final Codec<V> values;

  Loop(String name, Keyed<K, B> bases, Codec<V> values) {
    this.name = name;
    this.bases = bases;
    this.values = values;
  }

  /** Gives each key its value before the first round. */
  public Started<K, B, V> start(BiFunction<? super K, ? super B, ? extends V> value) {
    return new Started<>(this, value);
  }

  /** A loop that has yet to get its edges. */
  public static final class Started<K, B, V> {
    private final Loop<K, B, V> loop;
    private final BiFunction<? super K, ? super B, ? extends V> start;

    private Started(Loop<K, B, V> loop, BiFunction<? super K, ? super B, ? extends V> start) {
      this.loop = loop;
      this.start = start;
    }

    /**
     * Has each key send a message along each of its edges, made from its value in the round before.
     *
     * @param edges grouped by the key that sends. They need a type that has a {@link Codec}
     */
    public <E, M> Sending<K, B, V, E, M> send(
        Groups<K, E> edges,
        Function<? super E, ? extends K> target,
        BiFunction<? super V, ? super E, M> message) {
      return new Sending<>(this, edges, target, message);
    }
  }

  /** A loop that has yet to get its reducer. */
  public static final class Sending<K, B, V, E, M> {
    private final Started<K, B, V> started;
    private final Groups<K, E> edges;
    private final Function<? super E, ? extends K> target;
    private final BiFunction<? super V, ? super E, M> message;

    private Sending(
        Started<K, B, V> started,
        Groups<K, E> edges,
        Function<? super E, ? extends K> target,
        BiFunction<? super V, ? super E, M> message) {
      this.started = started;
      this.edges = edges;
      this.target = target;
      this.message = message;
    }

    /** Reduces the messages that reach a key in one round. The reducer is invertible or ordered. */
    public <R> Gathering<K, B, V, R> gather(Reducer<M, R> reducer) {
      Loop<K, B, V> loop = started.loop;
      if (reducer instanceof Reducer.Mergeable<?, ?, ?>) {
        throw new IllegalArgumentException(
            "The loop '%s' needs an invertible or an ordered reducer, such as a sum or a minimum."
                .formatted(loop.name));
      }
      Reducer<? super M, R> lawful = Groups.lawful(loop.name, reducer);
      return new Gathering<>(
          update ->
              (rounds, mustSettle) ->
                  new Keyed<>(
                      new Node.Loop<K, B, V, E, M, R>(
                          loop.name,
                          loop.bases.asColumn().from(),
                          loop.bases.keyCodec(),
                          loop.bases.asColumn().values(),
                          loop.values,
                          started.start,
                          edges.grouped(),
                          edges.rowCodec(),
                          target,
                          message,
                          lawful,
                          new Adapters.WithKey<>(update),
                          rounds,
                          mustSettle),
                      loop.bases.keyCodec(),
                      loop.values));
    }
  }

  /** A loop that has yet to get its update. */
  public static final class Gathering<K, B, V, R> {
    private final Function<TriFunction<K, B, Optional<R>, V>, Ending<K, V>> rest;

    private Gathering(Function<TriFunction<K, B, Optional<R>, V>, Ending<K, V>> rest) {
      this.rest = rest;
    }

    /** Makes a key's next value from its base, and from what it has gathered, if anything. */
    public Updating<K, V> update(TriFunction<K, B, Optional<R>, V> value) {
      return new Updating<>(rest.apply(value));
    }
  }

  /** A loop that has yet to get its end. */
  public static final class Updating<K, V> {
    private final Ending<K, V> ending;

    private Updating(Ending<K, V> ending) {
      this.ending = ending;
    }

    /** Returns the values after so many rounds. */
    public Keyed<K, V> rounds(int count) {
      return ending.after(checked(count), false);
    }

    /**
     * Returns the values once a round has changed none. If round {@code limit} still changes one,
     * the run fails and names its key.
     */
    public Keyed<K, V> untilStable(int limit) {
      return ending.after(checked(limit), true);
    }

    private static int checked(int rounds) {
      if (rounds < 1 || rounds > MOST_ROUNDS) {
        throw new IllegalArgumentException(
            "A loop takes 1 to %d rounds, not %d.".formatted(MOST_ROUNDS, rounds));
      }
      return rounds;
    }
  }

  private interface Ending<K, V> {
    Keyed<K, V> after(int rounds, boolean mustSettle);
  }
}
