package dev.deltaforge.api.costly;

import dev.deltaforge.api.codec.Codec;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A function that is too slow or too expensive to call twice, such as a call to a model. The engine
 * saves one answer for each distinct value, and uses it wherever that value occurs. So, unlike any
 * other function of a job, this one may answer differently each time.
 *
 * <pre>{@code
 * CostlyMap<String, Score> spam =
 *     CostlyMap.batched("spam", String.class, Score.class, 64, model::scoreAll).version("spam-2");
 * Rows<Scored> scored = mails.costlyMap(spam, Mail::body, Scored.class, Scored::new);
 * }</pre>
 *
 * <p>The saved answers belong to the map's name, its two types and its {@linkplain #version(String)
 * label}. After a change to any of these, every value is asked for again. A job cannot be deployed
 * unless each of its costly maps has a label. Immutable.
 *
 * <p>Only this function may use the network, and the variables that were deployed with {@code
 * --secret}. It runs in a class loader of its own, where the job is defined once more, so it shares
 * no object and no static field with the job's steps.
 *
 * @param <V> a value that is asked about
 * @param <A> an answer
 */
public final class CostlyMap<V, A> {
  private final String name;
  private final Codec<V> values;
  private final Codec<A> answers;
  private final Batch<V, A> function;
  private final Optional<String> version;
  private final Limits limits;

  /** Transient, which keeps it out of the hash of the plan. */
  private final transient Origin origin;

  /** Answers one value. It is called from several threads at once. */
  @FunctionalInterface
  public interface Single<V, A> {
    /** Returns the answer, or throws if the service cannot give one now. */
    A call(V value) throws Exception;
  }

  /** Answers several values in one call. It is called from several threads at once. */
  @FunctionalInterface
  public interface Batch<V, A> {
    /** Returns one answer for each value, in order, or throws if the service cannot do so now. */
    List<A> call(List<V> values) throws Exception;
  }

  /**
   * How the function is called. These can be changed without losing any saved answer.
   *
   * @param batchSize the most values in one call
   * @param concurrency the most calls under way at once, over all machines
   * @param attempts how often a call that throws is made on one worker
   */
  public record Limits(int batchSize, int concurrency, int attempts) {
    public Limits {
      if (batchSize < 1 || concurrency < 1 || attempts < 1) {
        throw new IllegalArgumentException(
            "A costly map needs a positive batch size, concurrency and number of attempts, not %d, %d and %d."
                .formatted(batchSize, concurrency, attempts));
      }
    }
  }

  /**
   * Where the engine finds the code of a map.
   *
   * @param loader the context class loader under which the map was made
   * @param types the classes of the values and of the answers
   */
  public record Origin(ClassLoader loader, List<Class<?>> types) {}

  private record OneByOne<V, A>(Single<V, A> function) implements Batch<V, A> {
    @Override
    public List<A> call(List<V> values) throws Exception {
      return Collections.singletonList(function.call(values.get(0)));
    }
  }

  private CostlyMap(
      String name,
      Codec<V> values,
      Codec<A> answers,
      Batch<V, A> function,
      Optional<String> version,
      Limits limits,
      Origin origin) {
    this.origin = origin;
    this.name = name;
    this.values = values;
    this.answers = answers;
    this.function = function;
    this.version = version;
    this.limits = limits;
  }

  /** Returns a map that is called for one value at a time. */
  public static <V, A> CostlyMap<V, A> of(
      String name, Class<V> value, Class<A> answer, Single<V, A> function) {
    return batched(name, value, answer, 1, new OneByOne<>(function));
  }

  /** Returns a map that is called for up to {@code batchSize} values at a time. */
  public static <V, A> CostlyMap<V, A> batched(
      String name, Class<V> value, Class<A> answer, int batchSize, Batch<V, A> function) {
    if (!name.matches("[A-Za-z][A-Za-z0-9_]{0,63}")) {
      throw new IllegalArgumentException(
          "Name the costly map '%s' with a letter, then up to 63 letters, digits or underscores."
              .formatted(name));
    }
    Limits limits = new Limits(batchSize, 4, 4);
    return new CostlyMap<>(
        name,
        Codec.of(value),
        Codec.of(answer),
        function,
        Optional.empty(),
        limits,
        new Origin(Thread.currentThread().getContextClassLoader(), List.of(value, answer)));
  }

  /**
   * Allows so many calls at once, over all machines, of which a build takes half. The default is 4.
   */
  public CostlyMap<V, A> concurrency(int calls) {
    return with(version, new Limits(limits.batchSize, calls, limits.attempts));
  }

  /**
   * Makes a call that throws so many times on one worker. The default is 4. The first pause is
   * about a quarter of a second, and each is twice as long, up to half a minute.
   */
  public CostlyMap<V, A> attempts(int times) {
    return with(version, new Limits(limits.batchSize, limits.concurrency, times));
  }

  /**
   * Ties the saved answers to a label, such as the model's name. They are kept whatever happens to
   * the function's code, and asked for again when the label changes. So change it whenever the
   * function would answer differently, as after an edit of its prompt.
   */
  public CostlyMap<V, A> version(String label) {
    return with(Optional.of(label), limits);
  }

  /** Returns the label, if it has been given one. */
  public Optional<String> version() {
    return version;
  }

  /** Returns the name under which reports and errors speak of it. */
  public String name() {
    return name;
  }

  /** Returns the codec of the values. */
  public Codec<V> values() {
    return values;
  }

  /** Returns the codec of the answers. */
  public Codec<A> answers() {
    return answers;
  }

  /** Returns the function. */
  public Batch<V, A> function() {
    return function;
  }

  /** Returns how the function is called. */
  public Limits limits() {
    return limits;
  }

  /** Returns where the engine finds its code. */
  public Origin origin() {
    return origin;
  }

  private CostlyMap<V, A> with(Optional<String> newVersion, Limits newLimits) {
    return new CostlyMap<>(name, values, answers, function, newVersion, newLimits, origin);
  }
}
