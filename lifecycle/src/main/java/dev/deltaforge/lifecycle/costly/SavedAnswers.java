package dev.deltaforge.lifecycle.costly;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.operator.costly.AnswerLookup;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The phase that maintains the saved answers of costly maps around a run. */
public final class SavedAnswers {
  private final Store store;
  private final Run run;
  private final Destination destination;

  /** By set of answers, the operators of the run's job that use it. */
  private final Map<String, List<AnswerLookup<?>>> users = new HashMap<>();

  private SavedAnswers(Run run, Destination destination) {
    this.store = run.store();
    this.run = run;
    this.destination = destination;
    for (Plan.PlanNode planNode : Plan.of(run.job().graph()).planNodes()) {
      if (planNode.operator() instanceof AnswerLookup<?> answer) {
        users.computeIfAbsent(answer.answers(), set -> new ArrayList<>()).add(answer);
      }
    }
  }

  /**
   * Gives the run the state with the answers that have been published or left by failed runs
   * meanwhile, and without those that no kept version uses. If the run fails, its answers are kept
   * for the next one.
   *
   * <p>The state need not follow from the newest version, and that of a shadow build does not. The
   * result then agrees with the answers of the version that is newest now.
   */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    return new SavedAnswers(start.run(), start.destination())
        .compute(
            start.state(),
            start.choice().isFullOnRequest(),
            state -> rest.apply(start.with(state).keepingAnswers()));
  }

  private RunResult compute(State state, boolean erases, Function<State, RunResult> compute) {
    AnswerPassRunner passes = new AnswerPassRunner(run, destination);
    Version head = store.head();
    State published = store.state(head.number());
    AnswerImport importer = new AnswerImport(passes, users);
    State start =
        store.kept().reading(head.number(), () -> importer.addPublished(published, state));
    UnusedAnswers unused = new UnusedAnswers(passes, users);
    start = unused.sweep(start, head, store.kept().oldest());
    UncommittedAnswers uncommitted =
        new UncommittedAnswers(
            store.storage(), head.number(), store.numberAfter(head.number()), run.job());
    start = uncommitted.addTo(start, published, head.job(), users.keySet(), importer);
    start = withEarlierAnswers(start, importer);
    int earlier = run.irreplaceable().size();
    try {
      RunResult result = compute.apply(start);
      return erases ? unused.erase(result, head, published, store.kept().oldest()) : result;
    } catch (RuntimeException | Error e) {
      List<Addition> own = run.irreplaceable().subList(earlier, run.irreplaceable().size());
      uncommitted.keep(own);
      own.clear();
      throw e;
    }
  }

  /**
   * Keeps answers that will not be committed, so that a later run can use them. It moves their
   * files.
   */
  public static void keepUncommitted(Store store, JobCode job, List<Addition> answers) {
    if (!answers.isEmpty()) {
      long head = store.head().number();
      new UncommittedAnswers(store.storage(), head, store.numberAfter(head), job).keep(answers);
    }
  }

  /**
   * Leaves a restored store the answers that a state of the old one has gained, as a failed run
   * would. A set with a damaged file is left out, since that file may have erased some.
   */
  public static void salvage(Store old, State state, JobCode job, Store restored) {
    Storage storage = restored.storage();
    long head = restored.head().number();
    State own = Damage.unlessDamaged(() -> restored.state(head)).orElse(State.EMPTY);
    for (String set : AnswerSets.in(state)) {
      List<Segment> gained = new ArrayList<>(state.segments(set));
      gained.removeAll(new HashSet<>(own.segments(set)));
      String folder = Folders.STATE + "/" + Folders.uniqueName(restored.numberAfter(head));
      storage.prepare(folder);
      Damage.unlessDamaged(() -> copy(gained, old, storage, folder + "/answers").orElse(null))
          .ifPresent(it -> keepUncommitted(restored, job, List.of(new Addition(set, it))));
      storage.delete(List.of(folder));
    }
  }

  private static Optional<Segment> copy(List<Segment> some, Store from, Storage to, String path) {
    try (SegmentReader reader = new SegmentReader(from.storage());
        SegmentFile file = new SegmentFile(to, path)) {
      SegmentWriter writer = file.segment(SegmentWriter.Layout.PROBED);
      for (Cursor rows = MergingCursor.of(some.stream().<Cursor>map(reader::cursor).toList());
          rows.next(); ) {
        if (rows.weight() > 0) {
          writer.add(rows);
        }
      }
      Optional<Segment> written = writer.finish();
      file.finish();
      return written;
    }
  }

  /** Returns the folders in which failed runs and builds have left answers. */
  public static List<String> uncommittedFolders(Store store, Version head) {
    return UncommittedFolder.list(store.storage(), head.number(), List.of()).stream()
        .map(UncommittedFolder::path)
        .toList();
  }

  /** A run may discard a result and compute again, as when a batch overtakes a quarantine. */
  private State withEarlierAnswers(State start, AnswerImport importer) {
    State state = start;
    for (String set : users.keySet()) {
      List<Segment> earlier =
          run.irreplaceable().stream()
              .filter(it -> it.set().equals(set))
              .map(Addition::segment)
              .toList();
      state = importer.addUncommitted(set, earlier, state);
    }
    return state;
  }
}
