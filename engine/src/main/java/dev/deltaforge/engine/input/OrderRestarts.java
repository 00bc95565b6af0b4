package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.batch.OrderMark;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.metadata.ReplayNotes;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Where among a store's batches each {@link LapsedOrder} drops values. A replay makes no cutover
 * between its batches, so it marks those that come first after a lapse.
 *
 * @param inputsByBatch by a batch's id, the inputs whose values are dropped before it
 * @param afterAll the inputs whose values the next new batch drops
 * @param left by input, the fields that have been left after all batches, and have not returned
 */
public record OrderRestarts(
    Map<String, Set<String>> inputsByBatch, Set<String> afterAll, Map<String, Set<String>> left) {
  private static final String NOTES = ReplayNotes.PREFIX + "restarts/";

  /** The ids of one input's applied batches before which its values were dropped. */
  record Applied(List<String> ids) {}

  /**
   * Reads those of a state and of the batches after it.
   *
   * @param stateOf returns the state of a version that a rollback names
   */
  public static OrderRestarts of(State head, LongFunction<State> stateOf, List<Batch> pending) {
    State base = LapsedOrder.baseOf(head, stateOf, pending);
    OrderRestarts all = new OrderRestarts(new HashMap<>(), new TreeSet<>(), new TreeMap<>());
    all.addApplied(head);
    all.addApplied(base);
    for (String input : LapsedOrder.inputsIn(base)) {
      List<Batch> lines = LapsedOrder.linesOf(input, PendingRollback.of(pending).later());
      for (int place : LapsedOrder.placesAmong(lines, input, base)) {
        if (place < lines.size()) {
          all.add(lines.get(place).id(), input);
        } else {
          all.afterAll.add(input);
        }
      }
      LapsedOrder.in(input, base).stream()
          .filter(it -> !it.isDue() && it.follows(lines))
          .forEach(it -> all.left.computeIfAbsent(input, none -> new TreeSet<>()).add(it.field()));
    }
    return all;
  }

  /** Returns whether it has a lapse that no batch follows. */
  public boolean endsWithAny() {
    return !afterAll.isEmpty() || !left.isEmpty();
  }

  /** Returns whether it has each lapse of the other's that no batch follows. */
  public boolean endsWithAllOf(OrderRestarts other) {
    return afterAll.containsAll(other.afterAll)
        && other.left.entrySet().stream()
            .allMatch(it -> left.getOrDefault(it.getKey(), Set.of()).containsAll(it.getValue()));
  }

  /** Returns the field of an input's saved values. */
  public static Optional<String> savedField(String input, State state) {
    return OrderSweep.savedField(input, state);
  }

  /** Adds the batches that have dropped values on the way to a state. */
  public void addApplied(State state) {
    for (String input : Note.lastingUnder(NOTES, state)) {
      appliedTo(state, input).forEach(id -> add(id, input));
    }
  }

  /** Returns whether a batch drops an input's values. */
  public boolean has(String id, String input) {
    return inputsByBatch.getOrDefault(id, Set.of()).contains(input);
  }

  /** As {@link #notedIn}, and also with the lapses that a run would note by itself. */
  public State notedWithoutRunIn(State replayed, List<String> laterIds) {
    State state = notedIn(replayed, laterIds);
    for (var fields : left.entrySet()) {
      List<LapsedOrder> lapses = new ArrayList<>(LapsedOrder.in(fields.getKey(), state));
      fields
          .getValue()
          .forEach(it -> lapses.add(new LapsedOrder(it, /* isDue= */ false, laterIds)));
      state = LapsedOrder.savedIn(state, fields.getKey(), lapses);
    }
    return state;
  }

  /** Returns the content with which a batch is to be replayed. */
  public String marked(String id, String content) {
    return inputsByBatch.getOrDefault(id, Set.of()).stream()
        .reduce(content, OrderMark::withRestart);
  }

  /**
   * Returns a replay's state with the lapses that follow all the batches which it has yet to apply.
   */
  public State notedIn(State replayed, List<String> laterIds) {
    State state = replayed;
    for (String input : afterAll) {
      List<LapsedOrder> lapses = new ArrayList<>(LapsedOrder.in(input, state));
      lapses.add(new LapsedOrder("", /* isDue= */ true, laterIds));
      state = LapsedOrder.savedIn(state, input, lapses);
    }
    return state;
  }

  /**
   * Returns the places of the marked batches. Of a batch that slices cut, the first piece counts.
   */
  static Set<Integer> markedAmong(List<Batch> batches, String input, State state) {
    Set<String> seen = new HashSet<>(appliedTo(state, input));
    Set<Integer> places = new TreeSet<>();
    for (int place = 0; place < batches.size(); place++) {
      Batch batch = batches.get(place);
      if (OrderMark.restarts(batch.content(), input) && seen.add(batch.id())) {
        places.add(place);
      }
    }
    return places;
  }

  static State copiedTo(State onto, State from) {
    State state = onto;
    for (String input : Note.lastingUnder(NOTES, onto, from)) {
      state = savedIn(state, input, appliedTo(from, input));
    }
    return state;
  }

  static List<String> appliedTo(State state, String input) {
    return noteOf(input).readFrom(state).map(Applied::ids).orElse(List.of());
  }

  static State savedIn(State state, String input, List<String> ids) {
    return ids.equals(appliedTo(state, input))
        ? state
        : noteOf(input).savedIn(state, new Applied(ids));
  }

  /** Has a batch drop an input's values. */
  public void add(String id, String input) {
    inputsByBatch.computeIfAbsent(id, none -> new TreeSet<>()).add(input);
  }

  /** Has a batch keep an input's values. */
  public void remove(String id, String input) {
    inputsByBatch.getOrDefault(id, new TreeSet<>()).remove(input);
  }

  private static Note<Applied> noteOf(String input) {
    return Note.lasting(NOTES + input, Codec.of(Applied.class));
  }
}
