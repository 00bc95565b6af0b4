package dev.deltaforge.engine.schema;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.log.SavedJson;
import java.io.Serializable;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The schemas of a store's inputs. Read them after the batches or the version whose records are to
 * be decoded: a schema version is saved before the first record that has it.
 *
 * @param changed the inputs whose schema has ever changed. Any other has the one its job declares
 */
public record Schemas(Map<String, InputSchema> changed) implements Serializable {
  public static final Schemas UNCHANGED = new Schemas(Map.of());

  /** Returns the confirmed schemas. */
  public static Schemas in(Store store) {
    return parse(store.schemas());
  }

  /** As {@link #in}, but cheap for many callers at once, and so during a failover it may lag. */
  public static Schemas peek(Store store) {
    return parse(store.peekSchemas());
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

  public InputSchema of(Input<?> input) {
    InputSchema schema = changed.get(input.name());
    return schema == null ? InputSchema.of(input) : schema;
  }

  /** Commits a change, which is applied anew after each lost race, and returns the result. */
  static Schemas update(Store store, UnaryOperator<Schemas> change) {
    return parse(store.updateSchemas(saved -> Optional.of(change.apply(parse(saved)).save())));
  }

  static Schemas parse(Optional<byte[]> saved) {
    return saved.map(json -> SavedJson.read(json, Schemas.class)).orElse(UNCHANGED);
  }

  Schemas with(String input, InputSchema schema) {
    Map<String, InputSchema> all = new TreeMap<>(changed);
    all.put(input, schema);
    return new Schemas(all);
  }

  byte[] save() {
    return SavedJson.write(this);
  }
}
