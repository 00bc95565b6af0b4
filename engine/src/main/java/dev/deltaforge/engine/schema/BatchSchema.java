package dev.deltaforge.engine.schema;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.store.Store;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the schema for a new batch. Once the last deployed job has published a version, no older
 * job will read the batch. So it need not have the fields that were dropped, and may have the
 * constants and the wider numbers that were added.
 *
 * @param job the identity of the job that declares {@code input}
 */
public record BatchSchema(Store store, String job, Input<?> input) {
  /** Returns the schema without saving anything, so it is not yet fit to write records in. */
  public InputSchema preview() {
    InputSchema schema = Schemas.in(store).of(input);
    return change(schema).map(it -> it.apply(schema)).orElse(schema);
  }

  /**
   * Returns a schema whose versions are all saved. It is as new as this process's last read of the
   * job, so compare it with {@link Schemas#peek} before the batch is accepted.
   */
  public InputSchema save() {
    InputSchema schema = Schemas.known(store).of(input);
    Optional<UnaryOperator<InputSchema>> change = change(schema);
    if (change.isEmpty()) {
      return schema;
    }
    return Schemas.update(
            store,
            now -> {
              InputSchema saved = now.of(input);
              boolean isSame =
                  saved.number() == schema.number() && saved.deployed().equals(schema.deployed());
              return isSame ? now.with(input.name(), change.get().apply(saved)) : now;
            })
        .of(input);
  }

  private Optional<UnaryOperator<InputSchema>> change(InputSchema schema) {
    if (hasCutOver(schema)) {
      return Optional.of(InputSchema::afterCutover);
    }
    // An earlier release kept the float until the cutover of a job that widens it.
    boolean rounds =
        schema.deployed().equals(input.shape())
            && !SchemaEvolution.keepsAllOf(schema.current(), schema.deployed());
    return rounds ? Optional.of(it -> it.alsoFor(it.deployed())) : Optional.empty();
  }

  private boolean hasCutOver(InputSchema schema) {
    if (!schema.servesAnOlderJob() || !schema.deployed().equals(input.shape())) {
      return false;
    }
    var head = store.head();
    return head.number() == 0 || JobIdentity.areOfOneDeployment(head.job(), job);
  }

  /**
   * Marks a batch's content with the schema version in which its lines were parsed. The same lines
   * have other fingerprints once more or fewer of their fields are kept, so a batch that is sent
   * again after a deployment is parsed in the version of its first try, and is still a duplicate.
   */
  public static final class BatchContent {
    private static final char MARK = '@';
    private static final Pattern LIVE = Pattern.compile("#live:([0-9]{1,9})#");

    private BatchContent() {}

    public static String inVersion(String text, int schemaVersion) {
      return schemaVersion == 0 ? text : text + MARK + schemaVersion;
    }

    /** Returns the text that {@link #inVersion} was given. */
    public static String textOf(String content) {
      return versionOf(content) == 0 ? content : content.substring(0, content.lastIndexOf(MARK));
    }

    /** Returns the version of the job that was live, which differs if another one was waiting. */
    public static int liveVersionOf(String content) {
      Matcher note = LIVE.matcher(content);
      return note.find() ? Integer.parseInt(note.group(1)) : versionOf(content);
    }

    public static int versionOf(String content) {
      int mark = content.lastIndexOf(MARK);
      String digits = content.substring(mark + 1);
      return mark >= 0 && digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
    }
  }
}
