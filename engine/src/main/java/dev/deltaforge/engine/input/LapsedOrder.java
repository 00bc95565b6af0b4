package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.State;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Notes that an input's saved order values are of a field that the live job has left. If a later
 * job returns to the field, and no batch came in between, the batches do not show that change.
 *
 * @param digest that of the values which the next batch drops. Empty until the field returns
 */
public record LapsedOrder(String field, String digest) {
  private static final LapsedOrder NONE = new LapsedOrder("", "");

  /**
   * Returns the state that a job with these inputs is to publish.
   *
   * @param hasPending whether an input has batches from before, which keep their order's values
   */
  public static State notedIn(
      State published, Collection<Input<?>> inputs, Predicate<String> hasPending) {
    State state = published;
    for (Input<?> input : inputs) {
      String name = input.name();
      Optional<String> saved = OrderSweep.savedField(name, state);
      if (saved.isEmpty()) {
        continue;
      }
      LapsedOrder left = new LapsedOrder(saved.get(), "");
      if (!saved.equals(input.orderField())) {
        state = isDue(name, state) ? state : noteOf(name).savedIn(state, left);
      } else if (in(name, state).equals(left)) {
        LapsedOrder due =
            hasPending.test(name) ? NONE : new LapsedOrder(left.field, digestOf(name, state));
        state = noteOf(name).savedIn(state, due);
      }
    }
    return state;
  }

  /** Returns whether the input's next batch drops all values. */
  static boolean isDue(String input, State state) {
    String digest = in(input, state).digest;
    return !digest.isEmpty() && digest.equals(digestOf(input, state));
  }

  /** Returns the state once a batch of the input has been applied. */
  static State clearedIn(State state, String input) {
    return in(input, state).equals(NONE) ? state : noteOf(input).savedIn(state, NONE);
  }

  private static LapsedOrder in(String input, State state) {
    return noteOf(input).readFrom(state).orElse(NONE);
  }

  private static String digestOf(String input, State state) {
    return state.digest(SetNames.order(input)).hex();
  }

  private static Note<LapsedOrder> noteOf(String input) {
    return Note.lasting("lapsed/" + input, Codec.of(LapsedOrder.class));
  }
}
