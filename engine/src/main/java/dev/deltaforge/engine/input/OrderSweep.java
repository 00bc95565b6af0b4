package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.batch.OrderNote;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a run must pass over all stamps of an input, as after a snapshot or a change of
 * its order. A note tells the field of the saved values. It also has their digest, since a rollback
 * by release 0.3.0 restored values without their note.
 */
public final class OrderSweep {
  public static final long NO_DATE = Long.MIN_VALUE;

  private static final String DATES = "snapshot-number/";

  private OrderSweep() {}

  record Swept(String field, String digest) {}

  /**
   * Returns whether the pending batches may change the stamp of a key for which they have no line.
   */
  public static boolean isNeeded(String input, State state, PendingInput pending) {
    return pending.replaced().contains(input)
        || (hasStamps(input, state)
            && fieldsOf(input, pending).stream()
                .anyMatch(
                    field ->
                        !noteOf(input)
                            .readFrom(state)
                            .equals(Optional.of(swept(input, state, field)))));
  }

  /** Notes each input's field in the state that these batches have led to. */
  public static State notedIn(State result, PendingInput pending) {
    State state = SalvagedNoise.notedIn(result, pending);
    for (String input : pending.operations().keySet()) {
      List<String> fields = fieldsOf(input, pending);

      if (!fields.isEmpty() && hasStamps(input, state)) {
        state = noteOf(input).savedIn(state, swept(input, state, fields.get(fields.size() - 1)));
      }
      long highest = highestDate(input, state, pending);
      if (highest != NO_DATE) {
        state = dateNoteOf(input).savedIn(state, highest);
      }
    }
    return state;
  }

  /**
   * Returns the highest number by which any snapshot has dated its deletes, or {@link #NO_DATE}.
   * Only a lesser line can be {@linkplain KeyOrder#isInDoubt in doubt}.
   */
  public static long highestDate(String input, State state, PendingInput pending) {
    return pending.batches().getOrDefault(input, List.of()).stream()
        .mapToLong(it -> dateIn(it.content()))
        .reduce(dateNoteOf(input).readFrom(state).orElse(NO_DATE), Math::max);
  }

  /**
   * Returns the highest number that dates deletes of a batch with this content, or {@link
   * #NO_DATE}.
   */
  public static long dateIn(String content) {
    Stamp newest = OrderNote.newestIn(content);
    return Math.max(
        newest.hasValue() && !newest.isTime() ? newest.number() : NO_DATE,
        OrderNote.highestDateIn(content).orElse(NO_DATE));
  }

  private static Note<Long> dateNoteOf(String input) {
    return Note.lasting(DATES + input, Codec.of(Long.class));
  }

  /** Returns the head's state with the notes of the values that a pending rollback restores. */
  public static State rolledBack(State head, State target) {
    State state = SalvagedNoise.rolledBack(head, target);
    for (String input : Note.lastingUnder(SetNames.order(""), head, target)) {
      state =
          noteOf(input).savedIn(state, noteOf(input).readFrom(target).orElse(new Swept("", "")));
    }
    // A build catches up by a rollback to a later version, whose snapshots it has not seen.
    for (String input : Note.lastingUnder(DATES, target)) {
      Note<Long> note = dateNoteOf(input);
      state =
          note.savedIn(
              state,
              Math.max(note.readFrom(head).orElse(NO_DATE), note.readFrom(target).orElseThrow()));
    }
    return state;
  }

  private static boolean hasStamps(String input, State state) {
    return !state.segments(SetNames.order(input)).isEmpty();
  }

  private static Swept swept(String input, State state, String field) {
    return new Swept(field, state.digest(SetNames.order(input)).hex());
  }

  private static List<String> fieldsOf(String input, PendingInput pending) {
    return pending
        .operations()
        .getOrDefault(input, PendingInput.PendingOperations.EMPTY)
        .orderEvents()
        .stream()
        .filter(OrderEvent.Field.class::isInstance)
        .map(event -> ((OrderEvent.Field) event).name())
        .toList();
  }

  private static Note<Swept> noteOf(String input) {
    return Note.lasting(SetNames.order(input), Codec.of(Swept.class));
  }
}
