package dev.deltaforge.engine.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.log.SavedJson;
import java.io.Serializable;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The schemas of a store's inputs. Read them after the batches or the version whose records are to
 * be decoded: a schema version is saved before the first record that has it.
 *
 * @param changed the inputs that a deployment has changed or added. Any other has the one its job
 *     declares
 * @param inherited see {@link #inheritedBy}. It has the inputs that have changed since, or had a
 *     waiting job
 */
public record Schemas(
    Map<String, InputSchema> changed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> inherited)
    implements Serializable {
  public static final Schemas UNCHANGED = new Schemas(Map.of(), Map.of());

  public Schemas {
    inherited = Objects.requireNonNullElse(inherited, Map.of());
  }

  /** Returns the confirmed schemas. */
  public static Schemas in(Store store) {
    return parse(store.schemas());
  }

  /** As {@link #in}, but cheap for many callers at once, and so during a failover it may lag. */
  public static Schemas peek(Store store) {
    return parse(store.peekSchemas());
  }

  /** As {@link #in}, but free: they are the newest that this process has read. */
  public static Schemas known(Store store) {
    return parse(store.knownSchemas());
  }

  /**
   * Ends the time in which a deployment may replace the schemas freely. The store's first batch is
   * checked against the job after this, and only then accepted. A deployment commits only if the
   * saved schemas are those it saw, so either it knows of the batch, or the batch knows of it.
   */
  public static void seal(Store store) {
    // A store that is only ever handed its job, as in a test, has no deployment to race with.
    if (store.knownDeployment().isPresent()) {
      var unused = update(store, same -> same);
    }
  }

  /** Returns whether these saved schemas have any input. */
  public static boolean anyChanged(Optional<byte[]> saved) {
    return !parse(saved).changed.isEmpty();
  }

  public InputSchema of(Input<?> input) {
    return of(InputLayout.of(input));
  }

  public InputSchema of(InputLayout input) {
    InputSchema schema = changed.get(input.name());
    return schema == null ? InputSchema.of(input.shape(), input.keyFields()) : schema;
  }

  /** Returns the schema of an input that was last deployed in this {@link InputFormat}. */
  public InputSchema of(String input, String format) {
    return changed.containsKey(input) ? changed.get(input) : FormatParser.parse(format);
  }

  /** Returns the schema version that an input had when the store got format 9, or else 0. */
  public int inheritedBy(String input) {
    return inherited.getOrDefault(
        input, changed.containsKey(input) ? changed.get(input).number() : 0);
  }

  /**
   * Returns these schemas without inheriting the fields that only a waiting job had added.
   *
   * @param live the {@link InputFormat} of each input of the job that is live
   */
  private Schemas inheritingOnly(Map<String, String> live) {
    Map<String, Integer> first = new TreeMap<>(inherited);
    changed.forEach(
        (input, schema) -> {
          int last = inheritedBy(input);
          if (last <= 0) {
            return;
          }
          String format = live.getOrDefault(input, "");
          // A retired version may have had another key, so only the fields are compared.
          lastVersion(schema, last, it -> format.startsWith(InputFormat.describe(it)))
              .filter(it -> schema.hadAllFieldsOf(last, schema.versions().get(it)))
              .or(() -> lastWithoutNewFields(schema, last, format))
              .filter(it -> it < last)
              .ifPresent(it -> first.put(input, it));
        });
    return new Schemas(changed, first);
  }

  /**
   * For a live job that has no version of its own, as when the waiting one undoes its drop. The
   * fields of the first version count too, since no record lacks those that are still kept.
   */
  private static Optional<Integer> lastWithoutNewFields(InputSchema schema, int last, String live) {
    Shape first =
        schema.versions().get(IntStream.range(0, last).filter(schema::has).min().orElse(last));
    Shape old =
        FormatParser.tryParse(live)
            .map(it -> SchemaEvolution.forBoth(first, it.current()))
            .orElse(first);
    return SchemaEvolution.hasAllFields(old, schema.deployed())
        ? Optional.empty()
        : lastVersion(schema, last, it -> SchemaEvolution.hasAllFields(old, it));
  }

  private static Optional<Integer> lastVersion(
      InputSchema schema, int upTo, Predicate<Shape.Struct> fits) {
    return IntStream.rangeClosed(0, upTo)
        .filter(it -> fits.test(schema.versions().get(it)))
        .boxed()
        .max(Integer::compare);
  }

  /** As the other {@code inheritingOnly}, for saved schemas. */
  public static Optional<byte[]> inheritingOnly(Map<String, String> live, Optional<byte[]> saved) {
    Schemas before = parse(saved);
    Schemas after = before.inheritingOnly(live);
    return after.equals(before) ? saved : Optional.of(after.save());
  }

  /** Returns the layout of an input that was last deployed in this {@link InputFormat}. */
  public InputLayout layoutOf(String input, String format) {
    InputSchema schema = of(input, format);
    return new InputLayout(input, schema.current(), schema.keyFields());
  }

  /**
   * Throws if the input's records have another key than a job declares. They may if the input had
   * no batch when a later job was deployed, while a run of this one was beginning or ending.
   */
  public void checkKeyOf(InputLayout input) {
    Shape.Struct stored = of(input).key();
    if (SchemaEvolution.keyProblem(stored, input.keyShape()).isPresent()
        && SchemaEvolution.keyProblem(input.keyShape(), stored).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A later job has given the input '%s' another key. Nothing was published. Try again."
              .formatted(input.name()));
    }
  }

  /** Commits a change, which is applied anew after each lost race, and returns the result. */
  static Schemas update(Store store, UnaryOperator<Schemas> change) {
    return parse(store.updateSchemas(saved -> Optional.of(change.apply(parse(saved)).save())));
  }

  static Schemas parse(Optional<byte[]> saved) {
    return saved.map(json -> SavedJson.read(json, Schemas.class)).orElse(UNCHANGED);
  }

  Schemas with(String input, InputSchema schema) {
    if (schema.equals(changed.get(input))) {
      return this;
    }
    Map<String, InputSchema> all = new TreeMap<>(changed);
    all.put(input, schema);
    Map<String, Integer> first = new TreeMap<>(inherited);
    first.put(input, inheritedBy(input));
    return new Schemas(all, first);
  }

  byte[] save() {
    return SavedJson.write(this);
  }
}
