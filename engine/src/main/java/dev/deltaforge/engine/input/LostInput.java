package dev.deltaforge.engine.input;

import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The way out of damage to an input's order values, or to the rows of its records, which share
 * their files. The records cannot give the values back, since deletes and unchanged refetches leave
 * no record. But a snapshot that resets the order replaces both, so a full run on it needs neither.
 * No snapshot tells which records an operator has withheld, so damage to the quarantined ones also
 * takes a release of them all.
 */
public final class LostInput {
  private LostInput() {}

  /** Returns the inputs that have order values or rows of records in a file. */
  public static List<String> inputsIn(String file, State state) {
    return setsIn(file, state)
        .filter(set -> SetNames.isOrder(set) || SetNames.isInput(set))
        .map(SetNames::inputOf)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the state without an input that is in the damaged file and that a batch replaces. */
  public static Optional<State> withoutReplaced(
      String file, Store store, State state, List<Batch> batches) {
    // A rollback undoes the snapshots before it.
    int first = batches.stream().map(Batch::kind).toList().lastIndexOf(Batch.Kind.ROLLBACK) + 1;
    var pending = PendingInput.of(batches.subList(first, batches.size())).operations();
    for (String input : inputsIn(file, state)) {
      PendingOperations operations = pending.getOrDefault(input, PendingOperations.EMPTY);
      var lost = new HashSet<>(List.of(SetNames.order(input), SetNames.records(input)));
      if (operations.replacesEverything()) {
        lost.add(SetNames.quarantined(input));
      }
      if (operations.resetsOrder()
          && setsIn(file, state).anyMatch(lost::contains)
          && !LastingQuarantine.needsSupersededParts(store, state, input, operations)) {
        var sets = new HashMap<>(state.sets());
        var blobs = new HashMap<>(state.blobs());
        sets.keySet().removeAll(lost);
        blobs.keySet().removeAll(lost);
        return Optional.of(new State(sets, blobs, state.notes()));
      }
    }
    return Optional.empty();
  }

  /** Adds what must be sent again, if the damage is of this kind. */
  public static DamagedFileException withWayOut(DamagedFileException damage, State state) {
    List<String> inputs = inputsIn(damage.path(), state);
    return inputs.isEmpty()
        ? damage
        : new DamagedFileException(
            damage,
            """
            It holds records or order values of '%s', which cannot be computed again. Nothing was \
            published. Fetch the file with `repair --from BACKUP`. Without a backup, send each such \
            input whole, with --snapshot --confirm --reset-order, and then `release --all` if it \
            has quarantined records, which publishes them."""
                .formatted(String.join("' and '", inputs)));
  }

  private static Stream<String> setsIn(String file, State state) {
    return state.sets().keySet().stream()
        .filter(set -> state.segments(set).stream().anyMatch(it -> it.file().equals(file)));
  }
}
