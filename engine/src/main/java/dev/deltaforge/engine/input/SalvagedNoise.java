package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import java.util.List;

/**
 * Tells the inputs to which a salvage has brought the hashes of noise from another history of
 * fields. Equal lines may have other fingerprints here than they had there, so they are compared
 * field by field. An empty batch of the salvage's steps says so, and a note then does for good.
 */
public final class SalvagedNoise {
  /** How that batch's id begins. Part of the store's format. */
  public static final String ID_PREFIX = "salvage-noise-";

  private static final String NOTES = "salvaged-noise/";

  private SalvagedNoise() {}

  /** Returns whether a state has the note for this input. */
  public static boolean isIn(String input, State state) {
    return noteOf(input).readFrom(state).isPresent();
  }

  static boolean isIn(String input, State state, PendingInput pending) {
    return isIn(input, state) || comesWith(input, pending);
  }

  static State notedIn(State result, PendingInput pending) {
    return noting(
        pending.batches().keySet().stream().filter(it -> comesWith(it, pending)).toList(), result);
  }

  /** A build catches up by a rollback to a later version, whose batches it has not seen. */
  static State rolledBack(State head, State target) {
    return noting(Note.lastingUnder(NOTES, target), head);
  }

  private static boolean comesWith(String input, PendingInput pending) {
    return pending.batches().getOrDefault(input, List.of()).stream()
        .anyMatch(it -> it.id().startsWith(ID_PREFIX));
  }

  private static State noting(List<String> inputs, State before) {
    State state = before;
    for (String input : inputs) {
      state = noteOf(input).savedIn(state, true);
    }
    return state;
  }

  private static Note<Boolean> noteOf(String input) {
    return Note.lasting(NOTES + input, Codec.of(Boolean.class));
  }
}
