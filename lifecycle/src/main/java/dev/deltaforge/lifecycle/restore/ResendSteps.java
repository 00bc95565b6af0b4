package dev.deltaforge.lifecycle.restore;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.formats.export.ReadableRecords.Withheld;
import dev.deltaforge.formats.ingest.ContentNotes;
import dev.deltaforge.lifecycle.quarantine.NoisyQuarantines.Outcome;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.JointContent;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.zset.Partitions;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Collects, in order, what an operator must do so that a restored store has all that was salvaged.
 * Each command that sends a batch has an id, so the steps can be taken again from the top.
 */
public final class ResendSteps {
  static final String ID_PREFIX = "salvage-";

  private static final int KEYS_A_COMMAND = 100;

  private final String store;
  private final List<Step> steps = new ArrayList<>();

  /**
   * One of the two is null.
   *
   * @param command the arguments of {@code deltaforge}
   * @param task what no command can do, since its data is not in the salvage
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Step(List<String> command, String task) {}

  ResendSteps(String store) {
    this.store = store;
  }

  List<Step> all() {
    return List.copyOf(steps);
  }

  void task(String text) {
    steps.add(new Step(null, text));
  }

  /** Returns the options of {@code submit} with which a batch does what it did. */
  static List<String> optionsOf(Receipt batch) {
    Set<String> options = new LinkedHashSet<>();
    for (Receipt share : batch.byInput()) {
      if (Batch.Kind.ofContent(share.content()) == Batch.Kind.SNAPSHOT) {
        options.add(
            JointContent.isJoint(batch.content())
                ? "--snapshot-of=" + share.input()
                : "--snapshot");
        options.add("--confirm");
        if (!share.content().contains(OrderNote.KEEPS_VALUES)) {
          options.add("--reset-order");
        }
      }
      if (ContentNotes.wasExact(share.content())) {
        options.add("--exact");
      }
    }
    return List.copyOf(options);
  }

  static boolean lacksSome(Salvage.Records records) {
    return hasLostKeys(records) || !records.doubtfulPartitions().isEmpty();
  }

  private static boolean hasLostKeys(Salvage.Records records) {
    return new File(records.lostKeys()).length() > 0;
  }

  /** Sends an input's records, and quarantines some. */
  void records(
      Salvage.Records records, boolean hasLines, boolean needsRelease, List<Withheld> quarantines) {
    String input = "--input=" + records.input();
    if (needsRelease) {
      command("release", List.of(input, "--id=" + newId(), "--all"));
    }
    boolean isSnapshot = records.doubtfulPartitions().isEmpty();
    List<String> options =
        new ArrayList<>(List.of(input, records.file(), "--id=" + newId(), "--exact"));
    if (isSnapshot) {
      options.addAll(List.of("--snapshot", "--confirm", "--reset-order"));
    }
    if (hasLines) {
      command("submit", options);
    }
    if (hasLostKeys(records)) {
      task(
          "Have the producers send or delete, under new ids, the records of '%s' whose keys are in %s."
              .formatted(records.input(), records.lostKeys()));
    }
    // A command is refused as a whole, so a record that may not have come gets its own.
    quarantines.stream()
        .collect(
            groupingBy(
                it -> List.of(it.reason(), it.isLost() ? it.key() : ""),
                LinkedHashMap::new,
                toList()))
        .values()
        .forEach(
            group ->
                forKeys(
                    "quarantine",
                    List.of(input, "--reason=" + group.get(0).reason()),
                    null,
                    group.stream().map(Withheld::key).toList()));
    if (!isSnapshot) {
      task(
          "In %,d partitions, '%s' may lack further changes, order values or quarantines, whose keys are lost too. Only a snapshot from its producers, with --reset-order, mends that."
              .formatted(records.doubtfulPartitions().size(), records.input()));
    }
  }

  /** Sends an empty batch, whose id tells the store something, such as that it has the records. */
  void signal(String input, Path emptyFile, String id) {
    command("submit", List.of("--input=" + input, emptyFile.toString(), "--id=" + id));
  }

  /** Publishes it all, so that no reader gets an older version than it has seen. */
  void run(boolean isFull) {
    command("run", isFull ? List.of("--mode=full") : List.of());
  }

  /** Sends a batch from its files, or else asks for it. */
  private void batch(Salvage.Lacking batch, String id) {
    if (!batch.files().isEmpty()) {
      List<String> options = new ArrayList<>(List.of("--id=" + id));
      batch.files().forEach((input, file) -> options.add("--into=" + input + "=" + file));
      options.addAll(batch.options());
      command("submit", options);
    } else if (batch.returnsTo() != null) {
      task(
          "Repeat '%s' (rollback), to the version that ends with '%s'."
              .formatted(batch.id(), batch.returnsTo()));
    } else {
      task(
          "Send '%s' (%s) again, under that id%s."
                  .formatted(
                      batch.id(),
                      batch.kind(),
                      batch.options().isEmpty()
                          ? ""
                          : " and with " + String.join(" ", batch.options()))
              + (batch.withoutRevisits().isEmpty()
                  ? ""
                  : " Its archives have the dates of revisits, which are not in %s. The salvaged records confirm no revisit, so add --skip-revisits, and fetch what `batches --refetch` lists."
                      .formatted(String.join(", ", batch.withoutRevisits().values()))));
    }
  }

  /**
   * As {@link #batch}, and has each quarantine in an input with noise end or stay as it did.
   *
   * @param id the one under which its files are sent
   * @param outcomes by input
   */
  void batch(Salvage.Lacking batch, String id, Map<String, List<Outcome>> outcomes) {
    outcomes.forEach(
        (input, all) ->
            forKeys(
                "release",
                List.of("--input=" + input),
                null,
                all.stream().filter(it -> it.reason() == null).map(Outcome::key).toList()));
    batch(batch, id);
    outcomes.forEach(
        (input, all) ->
            all.stream()
                .filter(it -> it.reason() != null)
                .collect(groupingBy(Outcome::reason, TreeMap::new, mapping(Outcome::key, toList())))
                .forEach(
                    (reason, keys) ->
                        forKeys(
                            "quarantine",
                            List.of("--input=" + input, "--reason=" + reason),
                            null,
                            keys)));
  }

  /** Moves the step that sends a batch to the end. */
  void postpone(Salvage.Lacking batch) {
    steps.removeIf(it -> it.command != null && it.command.contains("--id=" + batch.id()));
    batch(batch, batch.id());
  }

  /** Has a paused source take again what no other writer has changed since. */
  void replay(String source) {
    steps.add(
        new Step(
            List.of("source", "sync", store, source, "--replay", "--confirm=overwrite"), null));
  }

  /**
   * Repeats a quarantine or a release, which does nothing if it names another revision than its key
   * has. A fingerprint says that best, but once the input's fields have changed, a salvaged record
   * may have another. Then the old store must tell which keys are meant.
   */
  void operation(Batch batch, long number, Quarantines old) {
    List<String> options = new ArrayList<>(List.of("--input=" + batch.input()));
    List<Operation.Revision> named;
    if (batch.operation() instanceof Operation.Quarantine quarantine) {
      options.add("--reason=" + quarantine.reason());
      named = quarantine.records();
    } else {
      named = ((Operation.Release) batch.operation()).records();
      if (named.stream().allMatch(it -> it.fingerprint().isEmpty())) {
        command("release", List.of(options.get(0), "--id=" + batch.id(), "--all"));
        return;
      }
    }
    Input<?> input = old.job().input(Optional.of(batch.input()));
    Map<String, List<String>> keys = new LinkedHashMap<>();
    for (Operation.Revision it : named) {
      byte[] routed = HexFormat.of().parseHex("00".repeat(Partitions.PREFIX) + it.key());
      keys.put(it.key(), FieldText.wordsOf(input.keyShape(), routed));
    }
    List<String> words = keys.values().stream().flatMap(List::stream).toList();
    String name = batch.kind().toString();
    if (Quarantines.wasAskedByKeys(batch, words)) {
      forKeys(name, options, batch.id(), List.copyOf(keys.values()));
    } else if (Damage.unlessDamaged(() -> Schemas.in(old.store()).of(input).number() == 0)
        .orElse(false)) {
      String id = batch.id();
      for (Operation.Revision it : named) {
        // Half a fingerprint is a second name of a record, after noise.
        if (it.fingerprint().length() == 2 * PartLayout.FINGERPRINT) {
          List<String> own = new ArrayList<>(options);
          own.add("--fingerprint=" + it.fingerprint());
          forKeys(name, own, id, List.of(keys.get(it.key())));
          id = null;
        }
      }
    } else {
      Damage.unlessDamaged(() -> old.keysFoundBy(batch, number, named, words))
          .flatMap(found -> found)
          .ifPresentOrElse(
              found -> {
                keys.keySet().retainAll(found);
                forKeys(name, options, batch.id(), List.copyOf(keys.values()));
              },
              () ->
                  task(
                      "Repeat '%s' (%s) for the keys %s of '%s', unless a batch before it has changed their records."
                          .formatted(batch.id(), name, keys.values(), batch.input())));
    }
  }

  static String newId() {
    return ID_PREFIX + UUID.randomUUID();
  }

  /** The first command takes the id, if there is one. */
  private void forKeys(String name, List<String> options, String id, List<List<String>> keys) {
    for (int from = 0; from < keys.size(); from += KEYS_A_COMMAND) {
      List<String> words = new ArrayList<>(options);
      words.add("--id=" + (id != null && from == 0 ? id : newId()));
      words.add("--");
      keys.subList(from, Math.min(keys.size(), from + KEYS_A_COMMAND)).forEach(words::addAll);
      command(name, words);
    }
  }

  private void command(String name, List<String> words) {
    steps.add(new Step(Stream.concat(Stream.of(name, store), words.stream()).toList(), null));
  }
}
