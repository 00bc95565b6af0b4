package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.ReplayNotes;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The automatic quarantines that did nothing, since another run than their own published them. Each
 * version lists all so far, so that a replay can leave them out after their versions have expired.
 * Part of the store's format.
 *
 * @param batches their input versions
 */
public record VoidQuarantines(List<Long> batches) {
  private static final Note<VoidQuarantines> NOTE =
      Note.lasting(ReplayNotes.PREFIX + "void-quarantines", Codec.of(VoidQuarantines.class));

  /**
   * Returns a result with the list of its base, and with what its own batches add.
   *
   * @param own the ids of the quarantines that this run has had accepted
   */
  public static RunResult notedIn(
      RunResult result, Version base, State ofBase, List<Batch> later, Set<String> own) {
    List<Long> all = new ArrayList<>(listedIn(ofBase));
    for (int i = 0; i < later.size(); i++) {
      if (AutoQuarantine.isAutomatic(later.get(i)) && !own.contains(later.get(i).id())) {
        all.add(base.inputVersion() + i + 1);
      }
    }
    return all.isEmpty()
        ? result
        : result.withState(NOTE.savedIn(result.state(), new VoidQuarantines(all)));
  }

  /**
   * Returns a test of whether a published automatic quarantine has no effect on any of these
   * versions. Formats before 7 kept no list, so the quarantined records are asked too.
   */
  public static Predicate<Receipt> withoutEffectOn(List<Version> versions, Store store) {
    Set<Long> listed = new HashSet<>(listedIn(store.history().replayNotes().last().state()));
    Set<String> inEffect = new HashSet<>();
    boolean isWhole = !versions.isEmpty();
    for (Version version : versions) {
      isWhole &=
          Damage.foundBy(
                  () -> {
                    State state = store.state(version.number());
                    listed.addAll(listedIn(state));
                    inEffect.addAll(quarantinesIn(state, store));
                  })
              .isEmpty();
    }
    return isWhole ? it -> !inEffect.contains(it.id()) : it -> listed.contains(it.number());
  }

  private static Set<String> quarantinesIn(State state, Store store) {
    Set<String> ids = new HashSet<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (String input : SetNames.inputsIn(state)) {
        var set = reader.set(state.segments(SetNames.quarantined(input)));
        for (Cursor rows = new ShardScan(set, 0, store.partitions() - 1); rows.next(); ) {
          ids.add(QuarantineNote.of(rows).batch());
        }
      }
    }
    return ids;
  }

  private static List<Long> listedIn(State state) {
    return NOTE.readFrom(state).map(VoidQuarantines::batches).orElse(List.of());
  }
}
