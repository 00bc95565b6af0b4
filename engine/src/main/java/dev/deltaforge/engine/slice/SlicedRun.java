package dev.deltaforge.engine.slice;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.compaction.LongRounds;
import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.TimeZoneRules;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.run.RunResult.Prelude;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Checkpoints;
import dev.deltaforge.store.Checkpoints.Saved;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a huge run as a chain of smaller ones, and saves a checkpoint after each. A run on the same
 * batches, or on those and more, goes on from the furthest checkpoint, in any process.
 *
 * <p>An incremental run applies its batches piece by piece. A full run first brings the kept input
 * up to date in that way, without mapping it, so that the job never sees a record which is
 * replaced. It then maps the kept input share by share.
 *
 * <p>The job may fail on a state in between and yet pass on the last one. So poison records are
 * {@linkplain DeferredRecords deferred} to the last slice. A slice that fails otherwise is tried
 * again together with all the later ones.
 */
public final class SlicedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SlicedRun.class);
  private static final long LEAST_SCRATCH_BYTES = 16 << 20;
  private static final ModeChoice LATER = new ModeChoice(Mode.INCREMENTAL, "much is pending");

  private final Start start;
  private final Draft draft;
  private final Checkpoints checkpoints;
  private final Pieces pieces;
  private final long sliceBytes;
  private final State origin;
  private Position position;
  private Saved<Summary> reached;

  /** Those of the slice under way. */
  private DeferredRecords deferred;

  /**
   * What a checkpoint notes besides its state.
   *
   * @param smallInputs those that the first share has mapped wholly
   */
  record Summary(Prelude slices, DeferredRecords deferred, List<String> smallInputs) {
    Summary {
      smallInputs = smallInputs == null ? List.of() : smallInputs;
    }
  }

  /** What a slice does, and where it leads. */
  private record Slice(
      List<Batch> batches, Optional<MapShare> share, ModeChoice choice, Position end) {}

  /** {@code origin} is the draft's state from before any phase. */
  public SlicedRun(Start start, Draft draft, State origin, long sliceBytes) {
    this.start = start;
    this.draft = draft;
    this.origin = origin;
    checkpoints = draft.checkpoints();
    pieces = new Pieces(start.batches(), identityOf(start));
    this.sliceBytes = sliceBytes;
  }

  /** The answers of a costly map would be lost with a checkpoint, so its job has no slices. */
  public static boolean isPossible(Start start) {
    return !start.choice().jobChanged() && !start.hasCostlyMaps();
  }

  /**
   * Returns whether a run has failed because its smallest slice, one part, fans out beyond a
   * scratch disk. A full run has slices of a few records, and retracts nothing. A disk that still
   * has no room was filled by something else.
   */
  public static boolean needsFullRun(Start start, DeltaForgeException failure) {
    return SliceSizes.lacksScratch(failure)
        && !start.choice().isFull()
        && isPossible(start)
        && start.run().runner().scratchBytes() > LEAST_SCRATCH_BYTES;
  }

  /** Returns the sizes with which to try a run. */
  public static SliceSizes sizesFor(Start start) {
    boolean isFull = start.choice().isFull();
    long pending = start.batches().stream().mapToLong(Batch::recordBytes).sum();
    long whole = pending + (isFull ? keptBytes(start) : 0);
    RunSize size = new RunSize(start.store(), start.run().runner());
    long first = (isFull ? size.fitsInFull(whole) : size.fits(whole)) ? whole : size.bytes();
    return new SliceSizes(whole, first, isFull);
  }

  /**
   * Returns the result of the whole run.
   *
   * @param mostShareBytes a checkpoint with larger shares still to map is of no use
   */
  public RunResult compute(long mostShareBytes) {
    while (true) {
      List<Position> saved =
          checkpoints.names().stream()
              .flatMap(it -> Position.named(it, pieces).stream())
              // Only a slice that runs has a result.
              .filter(it -> !isEnd(it) || it.shares() > 0)
              .filter(
                  it -> it.mapped() == it.shares() || bytesAt(it) / it.shares() <= mostShareBytes)
              .toList();
      Position first = saved.stream().max(Position.BY_PROGRESS).orElse(Position.START);
      try {
        return computeFrom(first);
      } catch (DeltaForgeException e) {
        List<Position> suspects = saved.stream().filter(it -> mayHaveCaused(e, it)).toList();
        if (!suspects.contains(first)) {
          throw e;
        }
        draft.checkNotOvertaken();
        LOG.warn("The run repeats its earlier slices. {}", e.getMessage());
        checkpoints.forget(suspects.stream().map(it -> it.nameIn(pieces)).toList());
      }
    }
  }

  /** Returns the state from which the last slice started, up to which dead bytes are counted. */
  public State lastStart() {
    return position.equals(Position.START) ? origin : reached.state();
  }

  /** A checkpoint may be damaged, or may have begun to map before a batch came to correct it. */
  private boolean mayHaveCaused(DeltaForgeException failure, Position checkpoint) {
    if (failure instanceof PoisonRecordException poison
        && position.mapped() == position.shares()
        && poison.records().stream().noneMatch(FailedRecord::retraction)) {
      return false;
    }
    return failure.code().blame() == ErrorCode.Blame.DATA
        || (failure.code().isLasting()
            && checkpoint.mapped() > 0
            && checkpoint.pieces() < pieces.count());
  }

  private RunResult computeFrom(Position first) {
    position = first;
    reached =
        first.equals(Position.START)
            ? new Saved<>(start.state(), new Summary(Prelude.NONE, DeferredRecords.NONE, List.of()))
            : checkpoints.read(first.nameIn(pieces), Summary.class);
    while (true) {
      Slice slice = next(sliceBytes);
      RunResult result;
      try {
        result = runDeferringPoison(slice);
      } catch (DeltaForgeException e) {
        Slice rest = next(Long.MAX_VALUE);
        boolean isInFinalInput = e instanceof PoisonRecordException && isMapping();
        if (!e.code().isLasting() || isInFinalInput || rest.end.equals(slice.end)) {
          throw e;
        }
        LOG.warn("The run takes all its later slices at once. {}", e.getMessage());
        slice = rest;
        result = run(rest);
      }
      if (isEnd(slice.end) && (slice.share.isEmpty() || deferred.entries().isEmpty())) {
        ModeChoice whole = start.choice().isOpen() ? LATER : start.choice();
        return result.afterSlices(reached.summary().slices, whole.mode(), whole.reason());
      }
      save(result, slice);
    }
  }

  private void save(RunResult result, Slice slice) {
    Position end = slice.end;
    List<String> small = slice.share.map(MapShare::smallInputs).orElse(List.of());
    RunResult compacted =
        result.withOverdueCompactions(
            start.run().compactor(),
            lastStart(),
            start.destination(),
            new LongRounds(start.store()));
    position = end;
    Prelude slices = result.addedTo(reached.summary().slices);
    reached = new Saved<>(compacted.state(), new Summary(slices, deferred, small));
    checkpoints.save(end.nameIn(pieces), reached);
    LOG.info("Slice {} of version {} is saved.", slices.stages().size(), draft.number());
  }

  private Slice next(long mostBytes) {
    ModeChoice choice = position.mapped() == 0 && start.choice().isFull() ? start.choice() : LATER;
    if (isEnd(position)) {
      // It remains to try the deferred records again.
      return new Slice(List.of(), Optional.empty(), LATER, position);
    } else if (isMapping()) {
      long bytes = bytesAt(position);
      int count =
          position.shares() > 0 ? position.shares() : Math.toIntExact(bytes / sliceBytes + 1);
      int until = mostBytes > sliceBytes ? count : position.mapped() + 1;
      List<String> small =
          position.mapped() > 0
              ? reached.summary().smallInputs
              : SmallInputs.in(reached.state(), start.job(), count, sliceBytes);
      MapShare share =
          new MapShare(position.mapped(), until, count, bytes / count + 1, small, Map.of());
      return new Slice(
          List.of(), Optional.of(share), choice, new Position(position.pieces(), until, count));
    }
    int end = pieces.endOfSlice(position.pieces(), mostBytes);
    return new Slice(
        pieces.between(position.pieces(), end),
        choice.isFull() ? Optional.of(MapShare.NOTHING) : Optional.empty(),
        choice,
        new Position(end, position.mapped(), position.shares()));
  }

  private boolean isMapping() {
    return position.mapped() < position.shares() || position.pieces() == pieces.count();
  }

  private boolean isEnd(Position at) {
    return at.pieces() == pieces.count()
        && at.mapped() == at.shares()
        && (at.shares() > 0 || !start.choice().isFull());
  }

  private RunResult runDeferringPoison(Slice slice) {
    deferred = reached.summary().deferred.notQuarantinedBy(slice.batches);
    boolean mayDefer =
        leavesPieces(slice) || (slice.share.isPresent() && start.run().goesPastPoison());
    while (true) {
      try {
        return run(slice);
      } catch (PoisonRecordException e) {
        deferred = deferred.plus(e.records()).filter(any -> mayDefer).orElseThrow(() -> e);
      }
    }
  }

  private boolean leavesPieces(Slice slice) {
    return slice.end.pieces() < pieces.count();
  }

  private RunResult run(Slice slice) {
    draft.checkNotOvertaken();
    List<Batch> batches = new ArrayList<>();
    if (slice.share.isEmpty()) {
      batches.addAll(reached.summary().deferred.releases());
    }
    batches.addAll(slice.batches);
    if (slice.share.map(MapShare::isLast).orElse(leavesPieces(slice))) {
      batches.addAll(deferred.quarantines());
    }
    PendingInput lines = PendingInput.of(batches);
    PendingInput pending =
        slice.share.map(it -> lines.mapping(it.without(deferred.keysByInput()))).orElse(lines);
    return start.run().compute(reached.state(), pending, slice.choice, start.destination());
  }

  /** Derived state follows from the job and from what is kept. */
  private static String identityOf(Start start) {
    State state = start.state();
    List<String> kept =
        state.sets().keySet().stream()
            .filter(set -> SetNames.isSourceOfTruth(set) && state.digest(set).rows() != 0)
            .sorted()
            .map(set -> set + state.contentDigest(set))
            .toList();
    List<String> inputs =
        start.job().graph().storedInputs().stream().map(InputLayout::name).toList();
    return start.job().identity()
        + TimeZoneRules.edition()
        + inputs
        + start.choice().isFull()
        + kept;
  }

  private static long keptBytes(Start start) {
    return CostModel.inputBytesIn(start.state());
  }

  private long bytesAt(Position at) {
    return keptBytes(start) + pieces.bytesBefore(at.pieces());
  }
}
