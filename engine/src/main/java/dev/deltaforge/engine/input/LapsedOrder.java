package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OrderEvent;
import dev.deltaforge.engine.batch.OrderMark;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.ReplayNotes;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Notes that an input's saved order values are of a field that the live job has left. If a later
 * job returns to the field, and no batch came in between, the batches do not show that change.
 *
 * <p>Lapses belong to the values, so a rollback restores both.
 *
 * @param isDue whether the field has returned, so that the next new batch drops the values
 * @param earlier the ids of the batches that were pending as it left, which keep the values
 */
public record LapsedOrder(String field, boolean isDue, List<String> earlier) {
  private static final String NOTES = ReplayNotes.PREFIX + "lapses/";

  private static final Note<Replayed> REPLAYED =
      Note.lasting(ReplayNotes.PREFIX + "rollbacks", Codec.of(Replayed.class));

  /** The ids of the rollbacks that restore no lapse, since a replay brings the old store's. */
  record Replayed(List<String> ids) {}

  /** Those of one input that no later batch has followed yet. */
  record Lapses(List<LapsedOrder> all) {}

  /**
   * The batches that stay pending through a cutover.
   *
   * @param target the state that their last rollback returns to
   */
  public record Waiting(List<Batch> batches, Optional<State> target) {
    /** Also stands for a commit that is no cutover. */
    public static final Waiting NONE = new Waiting(List.of(), Optional.empty());

    /** Reads the batches that follow an input version. */
    public static Waiting after(long inputVersion, Store store) {
      List<Batch> batches = store.batches(inputVersion, store.accepted());
      return new Waiting(
          batches,
          PendingRollback.of(batches).toVersion().stream().mapToObj(store::state).findAny());
    }

    List<String> idsFor(String input) {
      return Stream.concat(rollbacksIn(batches), linesOf(input, batches).stream().map(Batch::id))
          .toList();
    }
  }

  /** Returns the state that a job with these inputs is to publish. */
  public static State notedIn(State published, Collection<Input<?>> inputs, Waiting pending) {
    State state = published;
    for (Input<?> input : inputs) {
      String name = input.name();
      String own = input.orderField().orElse("");
      List<LapsedOrder> lapses = new ArrayList<>();
      for (LapsedOrder lapse : in(name, state)) {
        lapses.add(lapse.awaits(own) ? lapse.due() : lapse);
      }
      List<LapsedOrder> lasting =
          lapses.stream().filter(it -> it.outlasts(pending.batches)).toList();
      List<Batch> waiting = linesOf(name, PendingRollback.of(pending.batches).later());
      Optional<String> last =
          waiting.isEmpty()
              ? OrderSweep.savedField(name, pending.target.orElse(state))
              : OrderMark.fieldIn(waiting.get(waiting.size() - 1).content());
      // Until the batches from before a lapse are applied, the saved field is not the last.
      last.filter(field -> !field.equals(own) && (lasting.isEmpty() || !waiting.isEmpty()))
          .filter(field -> lasting.stream().noneMatch(it -> it.awaits(field)))
          .map(field -> new LapsedOrder(field, false, pending.idsFor(name)))
          .ifPresent(lapses::add);
      state = savedIn(state, name, lapses);
    }
    return state;
  }

  /** Returns the head's state, or what the batches after a pending rollback apply to. */
  public static State baseOf(Store store, Version head, List<Batch> pending) {
    return baseOf(store.state(head.number()), store::state, pending);
  }

  static State baseOf(State newest, LongFunction<State> stateOf, List<Batch> pending) {
    OptionalLong version = PendingRollback.of(pending).toVersion();
    if (version.isEmpty()) {
      return newest;
    }
    State target = stateOf.apply(version.getAsLong());
    return rolledBack(target, newest, target, pending);
  }

  /**
   * Prepares a head's state for the replay of rollbacks, which may have undone any lapse that no
   * pending batch follows. Returns nothing if the store has never had a lapse.
   */
  public static Optional<State> beforeReplayOf(
      List<String> rollbacks, State head, List<Batch> pending) {
    if (inputsIn(head).isEmpty()) {
      return Optional.empty();
    }
    Stream<String> earlier = rollbacksIn(pending).filter(replayedIn(head)::contains);
    State state =
        REPLAYED.savedIn(head, new Replayed(Stream.concat(earlier, rollbacks.stream()).toList()));
    for (String input : inputsIn(head)) {
      List<Batch> lines = linesOf(input, pending);
      state =
          savedIn(state, input, in(input, head).stream().filter(it -> !it.follows(lines)).toList());
    }
    return Optional.of(state);
  }

  private static List<String> replayedIn(State state) {
    return REPLAYED.readFrom(state).map(Replayed::ids).orElse(List.of());
  }

  /** Returns a state with the lapses that hold after the last rollback among the batches. */
  static State rolledBack(State onto, State head, State target, List<Batch> pending) {
    State state = OrderRestarts.copiedTo(onto, target);
    boolean isReplayed =
        rollbacksIn(pending)
            .reduce((first, next) -> next)
            .filter(replayedIn(head)::contains)
            .isPresent();
    for (String input : inputsIn(head, target)) {
      List<LapsedOrder> newest = in(input, head);
      // Unless the head still awaits a field, that field has returned, or batches have left it.
      Stream<LapsedOrder> restored =
          isReplayed
              ? Stream.empty()
              : in(input, target).stream().map(it -> newest.contains(it) ? it : it.due());
      Stream<LapsedOrder> later = newest.stream().filter(it -> it.outlasts(pending));
      state = savedIn(state, input, Stream.concat(restored, later).distinct().toList());
    }
    return state;
  }

  /** Returns after how many of the input's pending batches all values are dropped. */
  static Set<Integer> placesAmong(List<Batch> batches, String input, State state) {
    Set<Integer> places = OrderRestarts.markedAmong(batches, input, state);
    in(input, state).stream()
        .filter(LapsedOrder::isDue)
        .forEach(it -> places.add(it.placeAmong(batches)));
    return places;
  }

  /** Returns the state that the input's batches have led to from {@code base}. */
  static State afterBatches(List<Batch> batches, String input, State base, State result) {
    List<LapsedOrder> ahead = in(input, base).stream().filter(it -> it.follows(batches)).toList();
    List<String> restarts = new ArrayList<>(OrderRestarts.appliedTo(base, input));
    placesAmong(batches, input, base).stream()
        .filter(place -> place < batches.size())
        .forEach(place -> restarts.add(batches.get(place).id()));
    return savedIn(OrderRestarts.savedIn(result, input, restarts), input, ahead);
  }

  static List<String> inputsIn(State... states) {
    return Note.lastingUnder(NOTES, states);
  }

  boolean follows(List<Batch> lines) {
    return placeAmong(lines) == lines.size();
  }

  private int placeAmong(List<Batch> batches) {
    Set<String> ids = Set.copyOf(earlier);
    return (int)
        batches.stream()
            .takeWhile(it -> !OrderEvent.tellsField(it) || ids.contains(it.id()))
            .count();
  }

  /** Returns whether it came after each rollback among the batches. */
  private boolean outlasts(List<Batch> pending) {
    return rollbacksIn(pending).allMatch(earlier::contains);
  }

  private boolean awaits(String returning) {
    return !isDue && field.equals(returning);
  }

  private LapsedOrder due() {
    return new LapsedOrder(field, true, earlier);
  }

  private static Stream<String> rollbacksIn(List<Batch> batches) {
    return batches.stream().filter(it -> it.kind() == Batch.Kind.ROLLBACK).map(Batch::id);
  }

  static List<Batch> linesOf(String input, List<Batch> batches) {
    return Batch.byInput(batches).stream()
        .filter(it -> it.input().equals(input) && OrderEvent.tellsField(it))
        .toList();
  }

  /** Returns those of an input that no applied batch has followed. */
  public static List<LapsedOrder> in(String input, State state) {
    return noteOf(input).readFrom(state).map(Lapses::all).orElse(List.of());
  }

  static State savedIn(State state, String input, List<LapsedOrder> lapses) {
    return lapses.equals(in(input, state))
        ? state
        : noteOf(input).savedIn(state, new Lapses(lapses));
  }

  private static Note<Lapses> noteOf(String input) {
    return Note.lasting(NOTES + input, Codec.of(Lapses.class));
  }
}
