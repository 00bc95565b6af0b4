package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.batch.OrderMark;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notes that an input's saved order values are of a field that the live job has left. If a later
 * job returns to the field, and no batch came in between, the batches do not show that change.
 *
 * @param digest that of the values which a later batch drops. Empty until the field returns
 * @param earlier the ids of the batches that were pending as it left, which keep the values
 */
public record LapsedOrder(String field, String digest, List<String> earlier) {
  /** Those of one input that no later batch has followed yet. */
  record Lapses(List<LapsedOrder> all) {}

  /**
   * Returns the state that a job with these inputs is to publish.
   *
   * @param pending in a cutover, the batches that stay pending; otherwise none
   */
  public static State notedIn(State published, Collection<Input<?>> inputs, List<Batch> pending) {
    State state = published;
    for (Input<?> input : inputs) {
      String name = input.name();
      String own = input.orderField().orElse("");
      List<LapsedOrder> lapses = new ArrayList<>();
      for (LapsedOrder lapse : in(name, state)) {
        lapses.add(lapse.awaits(own) ? lapse.dropping(name, state) : lapse);
      }
      List<Batch> waiting =
          Batch.byInput(pending).stream()
              .filter(it -> it.input().equals(name) && OrderEvent.tellsField(it))
              .toList();
      Optional<String> last =
          waiting.isEmpty()
              ? OrderSweep.savedField(name, state)
              : OrderMark.fieldIn(waiting.get(waiting.size() - 1).content());
      // Until the batches from before a lapse are applied, the saved field is not the last.
      last.filter(field -> !field.equals(own) && (lapses.isEmpty() || !waiting.isEmpty()))
          .filter(field -> lapses.stream().noneMatch(it -> it.awaits(field)))
          .map(field -> new LapsedOrder(field, "", waiting.stream().map(Batch::id).toList()))
          .ifPresent(lapses::add);
      state = savedIn(state, name, lapses);
    }
    return state;
  }

  /** Returns after how many of the input's pending batches all values are dropped. */
  static Set<Integer> placesAmong(List<Batch> batches, String input, State state) {
    return in(input, state).stream()
        .filter(it -> it.isDue(input, state))
        .map(it -> it.placeAmong(batches))
        .collect(Collectors.toSet());
  }

  /** Returns the state that the input's batches have led to from {@code base}. */
  static State afterBatches(List<Batch> batches, String input, State base, State result) {
    List<LapsedOrder> ahead =
        in(input, base).stream()
            .filter(it -> it.placeAmong(batches) == batches.size())
            .map(it -> it.isDue(input, base) ? it.dropping(input, result) : it)
            .toList();
    return savedIn(result, input, ahead);
  }

  private int placeAmong(List<Batch> batches) {
    Set<String> ids = Set.copyOf(earlier);
    return (int)
        batches.stream()
            .takeWhile(it -> !OrderEvent.tellsField(it) || ids.contains(it.id()))
            .count();
  }

  private boolean awaits(String returning) {
    return digest.isEmpty() && field.equals(returning);
  }

  private boolean isDue(String input, State state) {
    return digest.equals(digestOf(input, state));
  }

  private LapsedOrder dropping(String input, State state) {
    return new LapsedOrder(field, digestOf(input, state), earlier);
  }

  private static List<LapsedOrder> in(String input, State state) {
    return noteOf(input).readFrom(state).map(Lapses::all).orElse(List.of());
  }

  private static State savedIn(State state, String input, List<LapsedOrder> lapses) {
    return lapses.equals(in(input, state))
        ? state
        : noteOf(input).savedIn(state, new Lapses(lapses));
  }

  private static String digestOf(String input, State state) {
    return state.digest(SetNames.order(input)).hex();
  }

  private static Note<Lapses> noteOf(String input) {
    return Note.lasting("lapses/" + input, Codec.of(Lapses.class));
  }
}
