package dev.deltaforge.engine.input;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The driver's side of the {@link InputStore}s, for one start of a run. It tells each task what its
 * store needs, and applies to the next state what the stores have done besides writing segments.
 */
public final class InputStores {
  private final Coordinator.Context run;
  private final PendingInput pending;
  private final Schemas schemas;
  private final Map<String, InputLayout> inputs = new HashMap<>();

  /** By input and shard, for the inputs whose records some task has to read or write. */
  private final Map<String, List<InputStore.Config>> configs = new HashMap<>();

  private final Map<String, InputStore.Config> configsForPacking = new HashMap<>();
  private final Map<String, BlobDictionary> dictionaries = new HashMap<>();
  private final Map<String, DeclaredOrder.Config> orders = new HashMap<>();
  private final Map<String, List<BasisRecords>> bases = new HashMap<>();
  private final Map<String, List<InputStore.Config>> configsForRepeats = new HashMap<>();
  private final boolean suspectsDamage;

  /** Throws if a later job has given one of the {@code declared} inputs another key. */
  public InputStores(Coordinator.Context run, List<InputLayout> declared, PendingInput pending) {
    this.run = run;
    this.pending = pending;
    schemas = Schemas.in(run.store());
    suspectsDamage =
        pending.lines() > 0
            && !run.base().blobs().isEmpty()
            && run.store().damagedBodies().areSuspected();
    for (InputLayout input : declared) {
      inputs.put(input.name(), input);
      if (pending.parts().containsKey(input.name())
          || !run.base().segments(SetNames.records(input.name())).isEmpty()) {
        schemas.checkKeyOf(input);
      }
    }
  }

  /** Throws if the saved schemas, without which records cannot be read, are damaged. */
  public static void checkSchemas(Store store) {
    var unused = Schemas.in(store);
  }

  /** Returns what suffices for a task that reads only pending records. */
  public InputStore.Config configForPending() {
    return new InputStore.Config(schemas, Map.of(), null, false);
  }

  /**
   * As {@link #configForPending}, for a task that also packs bodies for the input's stores. The
   * first call for an input may train its dictionary, and write that to the run's folder.
   */
  public InputStore.Config configForPacking(String input) {
    return configsForPacking.computeIfAbsent(
        input,
        name -> {
          BlobDictionary dictionary = dictionaryOf(name, /* full= */ false);
          boolean isChecked = dictionary != null && isSound(dictionary);
          return new InputStore.Config(schemas, Map.of(), dictionary, isChecked);
        });
  }

  /**
   * Returns what a task needs to open the input's stores. The first call for an input may train its
   * dictionary, and write that to the run's folder.
   */
  public InputStore.Config configFor(String input, int shard, boolean full) {
    return configs
        .computeIfAbsent(input, name -> configsOf(name, dictionaryOf(name, full)))
        .get(shard);
  }

  /** Returns what reads the kept bodies that pending lines repeat, if any may be damaged. */
  public Optional<InputStore.Config> configForRepeats(String input, int shard) {
    return suspectsDamage
        ? Optional.of(
            configsForRepeats.computeIfAbsent(input, name -> configsOf(name, null)).get(shard))
        : Optional.empty();
  }

  /** Returns what a task needs to read order values from the input's records. */
  public DeclaredOrder.Config orderFor(String input, int shard) {
    Shards shards = run.shards();
    return orders
        .computeIfAbsent(
            input,
            name ->
                DeclaredOrder.Config.of(
                    run.store(), inputs.get(name), schemas, run.base(), pending))
        .within(shards.first(shard), shards.first(shard + 1) - 1);
  }

  /** Returns what a task needs to read the bodies of the input's markers. */
  public BasisRecords basesFor(String input, int shard) {
    return bases
        .computeIfAbsent(
            input,
            name ->
                BasisRecords.of(run.store(), name, pending.allParts(name)).byShard(run.shards()))
        .get(shard);
  }

  /** Goes with adding the segments of the tasks that reported the change. */
  public void apply(InputChange change, StateEdit next) {
    change.blobs.applyTo(next);
    if (change.damage != null) {
      run.store().damagedBodies().note(change.damage);
    }
  }

  private List<InputStore.Config> configsOf(String input, BlobDictionary dictionary) {
    Shards shards = run.shards();
    List<Map<String, List<BlobFile>>> byShard = new ArrayList<>();
    for (int shard = 0; shard < shards.count(); shard++) {
      byShard.add(new HashMap<>());
    }
    for (String set : List.of(SetNames.records(input), SetNames.quarantined(input))) {
      for (BlobFile file : run.base().blobFiles(set)) {
        int last = shards.of(file.lastPartition());
        for (int shard = shards.of(file.firstPartition()); shard <= last; shard++) {
          byShard.get(shard).computeIfAbsent(set, none -> new ArrayList<>()).add(file);
        }
      }
    }
    // Or every task would read the one original, from the few machines that hold it.
    boolean isChecked = dictionary != null && isSound(dictionary);
    return byShard.stream()
        .map(blobs -> new InputStore.Config(schemas, blobs, dictionary, isChecked))
        .toList();
  }

  /** Returns null, or the same one from then on, since one stage unpacks what another packed. */
  private BlobDictionary dictionaryOf(String input, boolean full) {
    return dictionaries.computeIfAbsent(
        input, name -> findOrTrain(inputs.get(name), full).orElse(null));
  }

  /**
   * Returns the dictionary that the input's blob files use, or else perhaps a new one. New bodies
   * do without one that is known to be damaged.
   */
  private Optional<BlobDictionary> findOrTrain(InputLayout input, boolean full) {
    if (run.destination().isDryRun()) {
      return Optional.empty();
    }
    String set = SetNames.records(input.name());
    return run.base().blobFiles(set).stream()
        .map(BlobFile::dictionary)
        .filter(Objects::nonNull)
        .findAny()
        .or(
            () ->
                new DictionaryTrainer(
                        run.store().storage(), run.runner().thresholds().blobs(), schemas)
                    .train(
                        input,
                        pending.parts().getOrDefault(input.name(), List.of()),
                        // A full run also moves large bodies that are still inline.
                        full ? run.base().segments(set) : List.of(),
                        run.destination().inputFolder()))
        .filter(dictionary -> !suspectsDamage || isSound(dictionary));
  }

  private boolean isSound(BlobDictionary dictionary) {
    return Damage.unlessDamaged(() -> dictionary.loadOriginal(run.store().storage())).isPresent();
  }
}
