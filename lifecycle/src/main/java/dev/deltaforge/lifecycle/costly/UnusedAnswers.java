package dev.deltaforge.lifecycle.costly;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.costly.AnswerLookup;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Deletes the answers that no kept version uses, by mark and sweep.
 *
 * <p>For example, an eighth of a map's answers are unused in version 20, so their keys are marked.
 * A run that meets one of those values removes its mark. Once clean-up has expired version 19, the
 * answers that are still marked are deleted. The answers of a map that the job no longer has wait
 * in the same way, and then go as a whole.
 *
 * @param users by set of answers, the operators of the run's job that use it
 */
record UnusedAnswers(AnswerPassRunner passes, Map<String, List<AnswerLookup<?>>> users) {
  private static final Note<List<PendingSweep>> PENDING_SWEEPS =
      Note.lasting("unused answers", Codec.of(PendingSweep.class).list());

  /** Marking reads all the answers, so it waits until one in this many is unused. */
  private static final int WORTH_MARKING = 8;

  /** No version from {@code since} on has used the set's marked answers. */
  record PendingSweep(String set, long since) {}

  State sweep(State start, Version head, long oldestKept) {
    if (!head.job().equals(passes.run().job().identity())) {
      // Another job's versions may use marked answers, without this state's marks being removed.
      return PENDING_SWEEPS.savedIn(start, List.of());
    }
    List<PendingSweep> before = PENDING_SWEEPS.readFrom(start).orElse(List.of());
    List<PendingSweep> after = new ArrayList<>();
    State state = start;
    for (String set : AnswerSets.in(start)) {
      Optional<PendingSweep> pending = before.stream().filter(it -> it.set.equals(set)).findAny();
      try {
        if (pending.isPresent() && pending.get().since <= oldestKept) {
          state = users.containsKey(set) ? deleteMarked(set, state) : without(set, state);
        } else if (pending.isPresent()) {
          after.add(pending.get());
        } else if (!users.containsKey(set) || isWorthMarking(set, state)) {
          state = users.containsKey(set) ? mark(set, state) : state;
          after.add(new PendingSweep(set, head.number()));
        }
      } catch (DamagedFileException e) {
        // The counts of uses are derived state, and this can wait until a run has rebuilt them.
        if (!Folders.isDerived(e.path())) {
          throw e;
        }
      }
    }
    return PENDING_SWEEPS.savedIn(state, after);
  }

  /**
   * Follows an erasing run, and deletes the answers that neither it nor {@code head} uses. While an
   * older version is kept, it only marks them, and says so.
   *
   * @param published the state of {@code head}
   */
  RunResult erase(RunResult result, Version head, State published, long oldestKept) {
    boolean isSameJob = head.job().equals(passes.run().job().identity());
    State state = result.state();
    List<PendingSweep> pending = new ArrayList<>();
    long left = 0;
    for (String set : AnswerSets.in(state)) {
      Optional<State> marked =
          isSameJob ? markUnusedInBoth(set, state, published) : Optional.empty();
      if (marked.isEmpty()) {
        left += state.digest(set).rows() - usedOf(set, state);
      } else if (head.number() <= oldestKept) {
        state = users.containsKey(set) ? deleteMarked(set, marked.get()) : without(set, state);
      } else {
        state = marked.get();
        left += state.digest(users.containsKey(set) ? AnswerSets.unused(set) : set).rows();
        pending.add(new PendingSweep(set, head.number()));
      }
    }
    return result
        .sweptTo(PENDING_SWEEPS.savedIn(state, pending))
        .notErased(
            left <= 0
                ? List.of()
                : List.of(
                    "%,d unused answers stay until this is repeated after `clean --keep 1`"
                        .formatted(left)));
  }

  /** Returns nothing if the published counts of uses are damaged. */
  private Optional<State> markUnusedInBoth(String set, State state, State published) {
    if (!users.containsKey(set)) {
      return Optional.of(state);
    }
    Map<String, List<Segment>> inputs = inputs(set, set, state);
    List<String> uses = new ArrayList<>(usesOf(set));
    for (String own : usesOf(set)) {
      uses.add("published " + own);
      inputs.put("published " + own, published.segments(own));
    }
    try {
      return Optional.of(
          passes.apply(
              "mark unused answers", new Mark(AnswerSets.unused(set), uses), inputs, state));
    } catch (DamagedFileException e) {
      if (!Folders.isDerived(e.path())) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Of several operators with one set, it counts only the one that uses most. */
  private long usedOf(String set, State state) {
    return users.getOrDefault(set, List.of()).stream()
        .mapToLong(it -> state.digest(it.set()).rows())
        .max()
        .orElse(0);
  }

  private boolean isWorthMarking(String set, State state) {
    long all = state.digest(set).rows();
    long used = usedOf(set, state);
    return all > used && (all - used) * WORTH_MARKING >= all;
  }

  private State mark(String set, State state) {
    AnswerPass pass = new Mark(AnswerSets.unused(set), usesOf(set));
    return passes.apply("mark unused answers", pass, inputs(set, set, state), state);
  }

  private State deleteMarked(String set, State state) {
    AnswerPass pass = new Delete(set, usesOf(set));
    String marks = AnswerSets.unused(set);
    State swept = passes.apply("delete unused answers", pass, inputs(set, marks, state), state);
    return withoutSet(marks, swept);
  }

  private Map<String, List<Segment>> inputs(String set, String visited, State state) {
    Map<String, List<Segment>> inputs = new HashMap<>();
    inputs.put(AnswerPass.KEYS, state.segments(visited));
    inputs.put(set, state.segments(set));
    inputs.put(AnswerSets.unused(set), state.segments(AnswerSets.unused(set)));
    usesOf(set).forEach(uses -> inputs.put(uses, state.segments(uses)));
    return inputs;
  }

  private List<String> usesOf(String set) {
    return users.get(set).stream().map(AnswerLookup::set).toList();
  }

  private static State without(String answers, State state) {
    return withoutSet(answers, withoutSet(AnswerSets.unused(answers), state));
  }

  private static State withoutSet(String set, State state) {
    Map<String, List<Segment>> sets = new TreeMap<>(state.sets());
    sets.remove(set);
    return new State(sets, state.blobs(), state.notes());
  }

  private static boolean isInAny(List<ZSetCursor> sets, GroupCursor key) {
    return sets.stream().anyMatch(set -> key.in(set).next());
  }

  private record Mark(String marks, List<String> uses) implements AnswerPass {
    @Override
    public Consumer<GroupCursor> open(Shard shard) {
      List<ZSetCursor> used = uses.stream().map(shard::read).toList();
      ZSetCursor marked = shard.read(marks);
      return key -> {
        if (!isInAny(used, key) && !key.in(marked).next()) {
          shard.changes(marks).add(key.key().bytes(), key.key().length(), 1);
        }
      };
    }
  }

  /** A marked answer is never in use. It is checked all the same, as it cannot be brought back. */
  private record Delete(String set, List<String> uses) implements AnswerPass {
    @Override
    public Consumer<GroupCursor> open(Shard shard) {
      List<ZSetCursor> used = uses.stream().map(shard::read).toList();
      ZSetCursor answers = shard.read(set);
      return key -> {
        if (!isInAny(used, key) && key.in(answers).next()) {
          shard.changes(set).add(answers.row(), answers.length(), -1);
        }
      };
    }
  }
}
