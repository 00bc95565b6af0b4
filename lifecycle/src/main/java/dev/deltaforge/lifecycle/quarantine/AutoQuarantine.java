package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.engine.operator.input.KeyHistory;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.check.Checks;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.SegmentReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines the poison records of one run, which are those on which its maps fail, as far as the
 * {@link PoisonPolicy} allows.
 *
 * <p>The run is tried again as if the failed records were quarantined, until it succeeds. Only then
 * are the quarantine batches accepted, and only if the resulting state is within the limits. So a
 * run that fails quarantines nothing, and as the limits are read from the state, no retry, restart
 * or change of leader can get around them.
 *
 * <p>Such a batch counts only in the version that its own run publishes. In any other it does
 * nothing. Each names one record, and a version leaves out no record that its batches do not name.
 * So if other batches got into the log before them, the run takes those in too, and quarantines
 * their poison records as well. Uploads wait for the last step of that, or a stream could outrun
 * it.
 */
public final class AutoQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(AutoQuarantine.class);
  private static final int MAX_REASON_LENGTH = 500;

  /** How often a run may have quarantines accepted. */
  private static final int MOST_ROUNDS = 10;

  /** After a step that took longer, uploads go on during the next, which may well be shorter. */
  private static final Duration BRIEF = Duration.ofSeconds(5);

  private static final int STEPS_WITHOUT_HOLD = 2;

  /** How long uploads go on waiting for a run that has died. */
  private static final Duration LEASE = Duration.ofSeconds(15);

  private final Store store;
  private final Version head;
  private final PoisonPolicy policy;
  private final Suspects suspects;
  private final Start start;

  /** The ids of the batches that this run has had accepted. */
  private final Set<String> own = new HashSet<>();

  /** The records that those batches name. */
  private final List<FailedRecord> named = new ArrayList<>();

  private final Function<Start, RunResult> rest;
  private int rounds;

  public AutoQuarantine(
      Start start, PoisonPolicy policy, Suspects suspects, Function<Start, RunResult> rest) {
    this.suspects = suspects;
    this.store = start.store();
    this.head = start.base();
    // When new code fails on a record, the code is the likelier culprit.
    boolean isNewCode = head.number() > 0 && !head.job().equals(start.job().identity());
    this.policy = isNewCode ? PoisonPolicy.FAIL : policy;
    this.start = this.policy.quarantines() ? start.with(start.run().pastPoison()) : start;
    this.rest = rest;
  }

  /**
   * Returns a result whose later batches are the quarantines, and any batch that was accepted
   * before them.
   */
  public RunResult run() {
    if (policy.quarantines()) {
      store.holdOnUploads().lift();
    }
    List<Batch> batches = start.batches();
    ModeChoice choice = start.choice();
    while (true) {
      Attempts attempts = new Attempts(batches, choice);
      attempts.fromEarlierSuspects();
      RunResult outcome = attempts.outcome;
      attempts.checkLimits(outcome.state());
      attempts.checkKeptRecordsPass();
      if (attempts.quarantines.isEmpty()) {
        return reflecting(batches, outcome);
      }
      // A run that is held quarantines nothing.
      var unused = Checks.enforce(start, outcome, batches.size());
      long tried = head.inputVersion() + batches.size();
      if (new Holds(store).isHeldBeyond(head, tried)) {
        // The quarantines would follow those batches, so the checks must pass with them first.
        batches = store.batches(head.inputVersion(), store.accepted());
        choice = attempts.choice;
        continue;
      }
      if (acceptRightAfter(tried, attempts)) {
        return reflecting(
            Stream.concat(batches.stream(), attempts.quarantines.stream()).toList(), outcome);
      }
      // Other batches were accepted in between, and may have changed the very same keys.
      batches = store.batches(head.inputVersion(), catchUp(tried, attempts));
      choice = attempts.choice;
    }
  }

  /**
   * Quarantines the poison records that follow an input version, until no other batch has come
   * before the last quarantine. Returns an input version up to which all that it found are named.
   */
  private long catchUp(long tried, Attempts last) {
    try {
      for (int step = 0; ; step++) {
        holdUploads(step, last);
        long end = store.accepted();
        Attempts attempts = search(store.batches(tried, end));
        if (attempts.quarantines.isEmpty()) {
          return end;
        } else if (acceptRightAfter(end, attempts)) {
          return end + attempts.quarantines.size();
        }
        tried = end;
        last = attempts;
      }
    } finally {
      store.holdOnUploads().lift();
    }
  }

  /**
   * A large batch may have arrived even during a brief step, so the first holds give way. But not
   * if poison records keep coming and are slow to fail, since each further step would wait for one.
   * The failure before the first step shows neither: its time may have gone into loading a model.
   */
  private void holdUploads(int step, Attempts last) {
    boolean wasBrief = last.successTook.compareTo(BRIEF) < 0;
    boolean isPoisonSlow =
        step > 0 && last.longestFailure.minus(last.successTook).compareTo(BRIEF) >= 0;
    if (step >= STEPS_WITHOUT_HOLD || (wasBrief && isPoisonSlow)) {
      store.holdOnUploads().place(LEASE);
    } else if (wasBrief) {
      store.holdOnUploads().placeBriefly(BRIEF);
    }
  }

  /**
   * Finds the poison records in a few batches by mapping them alone, so that uploads need not wait
   * for the whole run. Later stages can name no record, and may make costly calls.
   */
  private Attempts search(List<Batch> batches) {
    Attempts attempts =
        new Attempts(batches, ModeChoice.before(head, batches, start.job(), Mode.INCREMENTAL));
    attempts.isSearch = true;
    try {
      attempts.withSecondChances();
    } catch (DeltaForgeException e) {
      if (attempts.failed.size() > policy.limit() || e.code() == ErrorCode.CANCELLED) {
        throw e;
      }
      LOG.debug("The run on all batches will show whether this failure matters.", e);
      attempts.forgetDoubtful();
    }
    return attempts;
  }

  /** Has the quarantines accepted, and returns whether no other batch came before or among them. */
  private boolean acceptRightAfter(long inputVersion, Attempts attempts) {
    if (store.head().number() != head.number()) {
      // Whoever overtook this run may have mapped the same records well, perhaps with newer code.
      throw new DeltaForgeException(
          ErrorCode.LOST_RACE, "Another run published first, so this one quarantined nothing.");
    } else if (++rounds > MOST_ROUNDS) {
      throw new DeltaForgeException(
          ErrorCode.USER_CODE,
          """
          New poison records arrive faster than a run can quarantine them. Nothing was published, \
          and the batches stay pending. Deploy a job that can handle them, or pause the producers.""");
    }
    long last = 0;
    for (Batch quarantine : attempts.quarantines) {
      own.add(quarantine.id());
      try (Upload upload = store.upload()) {
        last = upload.accept(quarantine).inputVersion();
      }
    }
    named.addAll(attempts.failed.values());
    return last == inputVersion + attempts.quarantines.size();
  }

  /** Returns whether a run had this batch accepted, and not an operator. */
  public static boolean isAutomatic(Batch batch) {
    return batch.kind() == Batch.Kind.QUARANTINE
        && batch.content().startsWith(Batch.AUTOMATIC_QUARANTINE);
  }

  /** As {@link #isAutomatic(Batch)}, also once clean-up has left only the batch's receipt. */
  public static boolean isAutomatic(Receipt receipt) {
    return receipt.content().startsWith(Batch.AUTOMATIC_QUARANTINE);
  }

  /** Returns what a batch of the log is to any run but the one that had it accepted. */
  public static Batch seenByOthers(Batch batch) {
    return isAutomatic(batch)
        ? Batch.of(
            batch.id(),
            batch.input(),
            batch.content(),
            batch.received(),
            new Operation.Quarantine(List.of(), ""))
        : batch;
  }

  private RunResult reflecting(List<Batch> all, RunResult outcome) {
    named.forEach(AutoQuarantine::log);
    return outcome.withLaterBatches(all.subList(start.batches().size(), all.size()));
  }

  private static void log(FailedRecord record) {
    LOG.warn(
        "Quarantined the record {} of '{}'. {}", record.key(), record.input(), reasonOf(record));
  }

  private static String reasonOf(FailedRecord record) {
    String reason = "It failed in step '%s': %s".formatted(record.step(), record.detail());
    return reason.length() <= MAX_REASON_LENGTH
        ? reason
        : reason.substring(0, MAX_REASON_LENGTH) + "…";
  }

  private Batch quarantineOf(FailedRecord record) {
    return quarantineOf(record, Batch.AUTOMATIC_QUARANTINE + runName());
  }

  private String runName() {
    return (head.number() + 1) + " " + start.job().identity();
  }

  private static boolean isDoubtful(FailedRecord record) {
    return record.cause() == FailedRecord.Cause.TIME
        || record.cause() == FailedRecord.Cause.EXECUTOR_DIED;
  }

  /** Returns whether the last version has the rows of this very revision. */
  private boolean wasMapped(FailedRecord record) {
    RecordKey key = RecordKey.of(record, store.partitions());
    var fingerprints = store.state(head.number()).segments(SetNames.fingerprints(record.input()));
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      return key.findIn(reader.set(fingerprints))
          .map(row -> KeyHistory.fingerprintAt(row.row(), key.routed().length))
          .filter(record.fingerprint()::equals)
          .isPresent();
    } catch (DamagedFileException e) {
      LOG.debug("A full run replaces the damaged file.", e);
      return false;
    }
  }

  /** Returns a batch with this content, which quarantines a record that has failed. */
  public static Batch quarantineOf(FailedRecord record, String content) {
    var revision = new Operation.Revision(record.keyHex(), record.fingerprint());
    return Batch.of(
        "quarantine-" + UUID.randomUUID(),
        record.input(),
        content,
        Instant.now(),
        new Operation.Quarantine(List.of(revision), reasonOf(record)));
  }

  /** Ends a search that has succeeded. */
  private static final class AllMapped extends RuntimeException {
    private static final long serialVersionUID = 1;

    static void raise() {
      throw new AllMapped();
    }
  }

  /** The attempts at one list of batches, and the quarantines that they have come to need. */
  private final class Attempts {
    private final List<Batch> pending;
    private final List<Batch> quarantines = new ArrayList<>();
    private final Map<List<String>, FailedRecord> failed = new LinkedHashMap<>();
    private ModeChoice choice;

    /** Uploads may be waiting for a search, so it ends with the maps, and must not turn full. */
    private boolean isSearch;

    /** What the last attempt that succeeded has computed. A search has none. */
    private RunResult outcome;

    /** This depends on how much has arrived, and not on its poison. */
    private Duration successTook = Duration.ZERO;

    /** The longest of the attempts that met a poison record. */
    private Duration longestFailure = Duration.ZERO;

    Attempts(List<Batch> logged, ModeChoice choice) {
      this.pending =
          logged.stream().map(it -> own.contains(it.id()) ? it : seenByOthers(it)).toList();
      this.choice = choice;
    }

    private void addQuarantine(FailedRecord record) {
      quarantines.add(quarantineOf(record));
    }

    List<Batch> batches() {
      return Stream.concat(pending.stream(), quarantines.stream()).toList();
    }

    /** Goes on where a run that failed has stopped, and leaves the same for the next. */
    void fromEarlierSuspects() {
      suspects.of(runName()).forEach(this::quarantine);
      try {
        withSecondChances();
        suspects.keep("", List.of());
      } catch (PoisonRecordException verdict) {
        suspects.keep("", List.of());
        throw verdict;
      }
    }

    /**
     * A record that ran out of time may have been charged for what its map sets up on first use,
     * and executors may have died under one by chance. So such a record is quarantined only if it
     * fails again after all the others have been mapped.
     */
    void withSecondChances() {
      untilSuccess();
      Map<List<String>, FailedRecord> before = new LinkedHashMap<>(failed);
      List<Batch> quarantinesBefore = List.copyOf(quarantines);
      ModeChoice choiceBefore = choice;
      if (!forgetDoubtful()) {
        return;
      }
      while (!attempt()) {
        if (failed.keySet().equals(before.keySet()) && choice.equals(choiceBefore)) {
          quarantines.clear();
          quarantines.addAll(quarantinesBefore);
          return;
        }
      }
    }

    /** Forgets the records that get a second chance, and returns whether there were any. */
    boolean forgetDoubtful() {
      boolean any = failed.values().removeIf(AutoQuarantine::isDoubtful);
      // Otherwise the outcome stands, and its state has the ids of these very batches.
      if (any) {
        quarantines.clear();
        failed.values().forEach(this::addQuarantine);
      }
      return any;
    }

    private void untilSuccess() {
      while (true) {
        if (attempt()) {
          return;
        } else if (!isSearch) {
          suspects.keep(
              runName(), failed.values().stream().filter(AutoQuarantine::isDoubtful).toList());
        }
      }
    }

    /** Returns false if the run has failed, and another attempt may get further. */
    private boolean attempt() {
      long begin = System.nanoTime();
      try {
        compute(start.with(batches()).with(choice));
        successTook = Duration.ofNanos(System.nanoTime() - begin);
        return true;
      } catch (PoisonRecordException e) {
        longestFailure =
            Duration.ofNanos(Math.max(longestFailure.toNanos(), System.nanoTime() - begin));
        boolean progress = false;
        for (FailedRecord record : e.records()) {
          progress |=
              record.retraction()
                  ? switchToFullRunFor("the record " + record.key())
                  : quarantine(record);
        }
        if (!progress) {
          throw e;
        }
        if (failed.size() > policy.limit()) {
          throw refusal(overLimit());
        }
      } catch (DeltaForgeException e) {
        boolean mayBeTheQuarantined =
            e.code() == ErrorCode.NON_DETERMINISTIC && isQuarantinePending();
        if (!mayBeTheQuarantined
            || !switchToFullRunFor("a record that no longer maps to the same rows")) {
          throw e;
        }
      }
      return false;
    }

    private void compute(Start from) {
      try {
        outcome = rest.apply(isSearch ? from.with(from.run().afterMaps(AllMapped::raise)) : from);
      } catch (AllMapped expected) {
        // No further record has failed.
      }
    }

    void checkLimits(State next) {
      if (!allFailed().isEmpty()
          && SetNames.quarantinedIn(next, start.job().graph()) > policy.limit()) {
        throw refusal(overLimit());
      }
      for (FailedRecord record : allFailed()) {
        String input = record.input();
        if (next.digest(SetNames.quarantined(input)).rows()
            > next.digest(SetNames.records(input)).rows()) {
          throw refusal(
              "more than half of the input '%s' would then be in quarantine".formatted(input));
        }
      }
    }

    /** If a record that was once mapped fails in the same way, the fault is not the new ones'. */
    void checkKeptRecordsPass() {
      if (failed.values().stream().anyMatch(this::isFaultOfTheRun)) {
        throw refusal(
            "a record that was mapped before now needs more heap or time than this run has, too."
                + " Give it the heap and the --record-budget of the job's build");
      }
    }

    /** A full run takes no sample, but maps the kept records themselves. */
    private boolean isFaultOfTheRun(FailedRecord record) {
      return switch (record.cause()) {
        case THREW -> false;
        case TIME -> outcome.skippedSample();
        case HEAP, EXECUTOR_DIED -> outcome.skippedSample() || wasMapped(record);
      };
    }

    /**
     * A record that is being retracted is being removed anyway. Only a full run can remove its rows
     * without mapping it.
     */
    private boolean switchToFullRunFor(String record) {
      if (isSearch || choice.isFull() || !(policy.quarantines() || isQuarantinePending())) {
        return false;
      }
      choice = ModeChoice.full("an incremental run could not retract " + record);
      return true;
    }

    private boolean quarantine(FailedRecord record) {
      if (!policy.quarantines()
          || failed.putIfAbsent(
                  List.of(record.input(), record.keyHex(), record.fingerprint()), record)
              != null) {
        return false;
      }
      addQuarantine(record);
      return true;
    }

    private boolean isQuarantinePending() {
      return pending.stream().anyMatch(batch -> batch.kind() == Batch.Kind.QUARANTINE);
    }

    private List<FailedRecord> allFailed() {
      return Stream.concat(named.stream(), failed.values().stream()).toList();
    }

    private String overLimit() {
      return "more than %d records would then be in quarantine (--quarantine-limit)"
          .formatted(policy.limit());
    }

    private PoisonRecordException refusal(String why) {
      return new PoisonRecordException(
          allFailed().stream().limit(PoisonRecordException.MOST_RECORDS).toList(),
          null,
          "No record was quarantined, because " + why + ".");
    }
  }
}
