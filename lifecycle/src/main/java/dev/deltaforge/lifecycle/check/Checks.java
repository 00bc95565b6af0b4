package dev.deltaforge.lifecycle.check;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Check;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Hold.FailedCheck;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Judges a result by its job's {@link Check}s, before it is published. Sizes come from digests, so
 * no row is read unless a table that must be empty has rows, and those have changed.
 *
 * @param base the version that the result is to follow
 * @param deployment the number of the deployment whose cutover this is, or null for a run
 */
public record Checks(Store store, Version base, JobCode job, Long deployment) {
  private static final Note<Passed> PASSED = Note.lasting("checks", Codec.of(Passed.class));
  private static final String SALVAGED = Folders.SALVAGED_SIZES;

  /**
   * What the checks of a version leave for those of the next. Part of the store's format.
   *
   * @param job a version of another job has only inherited the note, and has no checks
   * @param sizes those before this version, by table
   * @param approvedTables those that must be empty, so that any rows in them have been approved
   */
  record Passed(String job, Map<String, RecentSizes> sizes, Set<String> approvedTables) {}

  /**
   * The largest recent sizes of a salvaged store's tables, which count after so many batches.
   *
   * @param areNewest whether its next run would have gone by them, so that they replace the
   *     backup's
   * @param areUnknown whether its other tables may have been larger, so that only an operator can
   *     judge
   */
  record Salvaged(long after, Map<String, Long> largest, boolean areNewest, boolean areUnknown) {}

  /**
   * Has the losses that add up in an old store's state go on doing so in the restored store.
   *
   * @param published that store's newest tables, whose sizes no note has yet
   * @param held as {@link Holds#sizesJudgedAfter}, if those tables are lost
   * @param isNewest whether the state has the input of those tables
   */
  public static void salvage(
      State old, List<Table> published, Map<String, Long> held, boolean isNewest, Store restored) {
    Map<String, Long> largest = new HashMap<>(held);
    PASSED
        .readFrom(old)
        .ifPresent(
            it ->
                it.sizes.forEach((name, sizes) -> largest.merge(name, sizes.largest(), Math::max)));
    for (Table table : published) {
      largest.computeIfPresent(table.name(), (name, rows) -> Math.max(rows, table.digest().rows()));
    }
    save(new Salvaged(restored.accepted(), largest, isNewest, /* areUnknown= */ false), restored);
  }

  /** Has each check of a shrink hold the salvage, unless {@code held} has its table's size. */
  public static void salvageWithoutSizes(Map<String, Long> held, Store restored) {
    save(
        new Salvaged(restored.accepted(), held, /* areNewest= */ false, /* areUnknown= */ true),
        restored);
  }

  private static void save(Salvaged sizes, Store restored) {
    restored.storage().deleteForReuse(SALVAGED);
    if (sizes.areUnknown || !sizes.largest.isEmpty()) {
      byte[] json = SavedJson.write(sizes);
      restored.storage().putIfAbsent(SALVAGED, EntryFile.encode(0, 0, json, new byte[0]));
    }
  }

  /** Returns whether a run needs {@link #around}. */
  public static boolean applyTo(Start start) {
    return !start.job().graph().checks().isEmpty() || SourceFields.isNew(start.job(), start.base());
  }

  /** Returns whether a source holds this new job until the pending batches are published. */
  public static boolean waitForPending(Store store, Version head, JobCode job) {
    return !new SourceFields(store, head, job, 0).areFilled()
        && new SourceFields(store, head, job, (int) (store.accepted() - head.inputVersion()))
            .areFilled();
  }

  /** The phase around a run. What a held run has paid for costly maps is kept for the next. */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    try {
      RunResult result = rest.apply(start);
      return enforce(start, result, start.batches().size() + result.laterBatches().size());
    } catch (DeltaForgeException e) {
      if (e.code() == ErrorCode.CHECK_FAILED) {
        SavedAnswers.keepUncommitted(start.store(), start.job(), start.run().irreplaceable());
      }
      throw e;
    }
  }

  /** As {@link #enforce(RunResult, int)}, for a run. */
  public static RunResult enforce(Start start, RunResult result, int batches) {
    return new Checks(start.store(), start.base(), start.job(), null)
        .enforce(result, batches, null);
  }

  /**
   * Returns the result to publish, or records a {@link Hold} and throws {@code CHECK_FAILED}.
   *
   * @param batches how many the result reflects beyond the base's
   * @param candidate saves the result's tables for a preview, and returns the file; or null if only
   *     the job's checks count
   */
  public RunResult enforce(RunResult result, int batches, Supplier<String> candidate) {
    var fields = new SourceFields(store, base, job, batches);
    if (job.graph().checks().isEmpty() && candidate == null && fields.areFilled()) {
      return result;
    }
    long inputVersion = base.inputVersion() + batches;
    Approvals approvals =
        new Holds(store).approvalsFor(base, deployment, job.identity(), inputVersion);
    Map<String, ShownRows> shown = new HashMap<>();
    Passed before = passedBy(base, store);

    Passed after = new Passed(job.identity(), new HashMap<>(), new HashSet<>());
    List<FailedCheck> failed = new ArrayList<>(fields.findings(approvals));
    List<Table> tables = result.tables(job.graph());
    for (Check check : job.graph().checks()) {
      Table table = named(check.table(), tables).orElseThrow();
      if (check instanceof Check.ShrinksAtMost limit) {
        Optional<Salvaged> salvaged = salvagedFor(inputVersion);
        RecentSizes sizes = withSalvaged(sizesBefore(table.name(), before), table, salvaged);
        OptionalLong approved = approvals.sizeOf(table);
        boolean isUnknown =
            salvaged
                .filter(it -> it.areUnknown && !it.largest.containsKey(table.name()))
                .isPresent();
        if (isUnknown && approved.isEmpty()) {
          failed.add(ofUnknownSize(table));
          continue;
        }
        if (approved.isPresent()
            && (isUnknown || shrinkage(table, sizes.largest(), limit.share()).isPresent())) {
          // An approved size replaces all the earlier ones.
          sizes = RecentSizes.NONE.with(approved.getAsLong(), Instant.now());
        }
        after.sizes.put(table.name(), sizes);
        shrinkage(table, sizes.largest(), limit.share()).ifPresent(failed::add);
      } else {
        after.approvedTables.add(table.name());
        NewRows found =
            approvals.coverAllOf(table)
                ? NewRows.NONE
                : newRows(table, result.state(), before, approvals.rowsOf(table));
        if (!found.examples().isEmpty()) {
          failed.add(found.asFindingOn(table));
          shown.put(table.digest().hex(), found.rows());
        }
      }
    }
    if (candidate != null && approvals.entries().isEmpty()) {
      failed.add(Hold.onRequest(summaryOf(tables)));
    }
    if (!failed.isEmpty()) {
      throw hold(
          inputVersion, failed, approvals, shown, candidate == null ? null : candidate.get());
    }
    return fields.waivedIn(
        job.graph().checks().isEmpty()
            ? result
            : result.withState(PASSED.savedIn(result.state(), after)));
  }

  private String summaryOf(List<Table> tables) {
    List<String> changes = new ArrayList<>();
    for (Table table : tables) {
      Optional<Table> old = named(table.name(), base.tables());
      if (!old.equals(Optional.of(table))) {
        long before = old.map(it -> it.digest().rows()).orElse(0L);
        changes.add(
            String.format(
                Locale.ROOT,
                "'%s' (%,d rows to %,d)",
                table.name(),
                before,
                table.digest().rows()));
      }
    }
    base.tables().stream()
        .filter(old -> named(old.name(), tables).isEmpty())
        .forEach(old -> changes.add("'" + old.name() + "' (removed)"));
    return "Against version %d it changes %s."
        .formatted(base.number(), changes.isEmpty() ? "no table" : String.join(", ", changes));
  }

  /** Returns what a version's checks have left for those of the next. */
  private static Passed passedBy(Version version, Store store) {
    return PASSED
        .readFrom(store.state(version.number()))
        .filter(it -> it.job.equals(version.job()))
        .orElse(new Passed(version.job(), Map.of(), Set.of()));
  }

  /** Only the version that takes a salvage's first batch gets other sizes. */
  private Optional<Salvaged> salvagedFor(long inputVersion) {
    return Damage.unlessDamaged(this::readSalvaged)
        .filter(it -> base.inputVersion() <= it.after && it.after < inputVersion);
  }

  private static FailedCheck ofUnknownSize(Table table) {
    long rows = table.digest().rows();
    String message =
        String.format(
            Locale.ROOT,
            "The table '%s' would have %,d rows, and its size before the salvage is lost. Approve it once that is right, since a rollback discards all that was salvaged.",
            table.name(),
            rows);
    return new FailedCheck(table.name(), rows, rows, table.digest().hex(), message, List.of());
  }

  private static RecentSizes withSalvaged(
      RecentSizes own, Table table, Optional<Salvaged> salvaged) {
    return salvaged
        .filter(it -> it.largest.containsKey(table.name()))
        .map(
            it ->
                (it.areNewest ? RecentSizes.NONE : own)
                    .with(it.largest.get(table.name()), Instant.now()))
        .orElse(own);
  }

  private Salvaged readSalvaged() {
    if (store.storage().size(SALVAGED).isEmpty()) {
      return null;
    }
    try (EntryFile file = new EntryFile(store.storage(), SALVAGED, 0)) {
      return SavedJson.read(file.summary(), Salvaged.class);
    }
  }

  private RecentSizes sizesBefore(String table, Passed before) {
    long published = named(table, base.tables()).map(it -> it.digest().rows()).orElse(0L);
    return before.sizes.getOrDefault(table, RecentSizes.NONE).with(published, Instant.now());
  }

  private static Optional<FailedCheck> shrinkage(Table table, long largest, double share) {
    long rows = table.digest().rows();
    // In decimals, so that 0.29 of 100 rows is 29.
    BigDecimal allowed = BigDecimal.valueOf(share);
    if (largest - rows <= allowed.multiply(BigDecimal.valueOf(largest)).longValue()) {
      return Optional.empty();
    }
    String message =
        String.format(
            Locale.ROOT,
            "The table '%s' would shrink from %,d rows to %,d, which is by more than %s%%.",
            table.name(),
            largest,
            rows,
            allowed.movePointRight(2).stripTrailingZeros().toPlainString());
    return Optional.of(
        new FailedCheck(table.name(), rows, largest, table.digest().hex(), message, List.of()));
  }

  private NewRows newRows(Table table, State state, Passed before, Set<Long> approvedRows) {
    Optional<Table> approved =
        named(table.name(), base.tables())
            .filter(
                old ->
                    before.approvedTables.contains(old.name())
                        && old.shape().equals(table.shape()));
    if (table.digest().rows() == 0
        || approved.filter(old -> old.digest().equals(table.digest())).isPresent()) {
      return NewRows.NONE;
    }
    String set = Table.setOf(table.name());
    try {
      List<Segment> published =
          approved.isPresent() ? store.state(base.number()).segments(set) : List.of();
      return NewRows.in(store, table, published, state.segments(set), approvedRows);
    } catch (DamagedFileException e) {
      // This may be the full run that repairs the published table, which must be approvable.
      return NewRows.in(store, table, List.of(), state.segments(set), approvedRows);
    }
  }

  private DeltaForgeException hold(
      long inputVersion,
      List<FailedCheck> failed,
      Approvals approvals,
      Map<String, ShownRows> rows,
      String candidate) {
    if (store.head().number() != base.number()) {
      return new DeltaForgeException(
          ErrorCode.LOST_RACE, "Another run published first. Nothing is lost: run again.");
    }
    // A pending rollback undoes a run's batches, but leaves a deployment to be decided.
    long accepted = deployment == null ? inputVersion : store.accepted();
    String id =
        RequestKeys.keyOf(
                base.id(),
                job.identity(),
                deployment,
                inputVersion,
                accepted,
                failed.stream().map(FailedCheck::content).toList())
            .substring(24);
    Hold found = new Hold(id, inputVersion, deployment, failed, false);
    Hold hold =
        new Holds(store)
            .add(
                new Holds.Entry(
                    base.number(),
                    base.job(),
                    job.identity(),
                    found,
                    accepted,
                    approvals.entries().size(),
                    rows,
                    candidate));
    return new DeltaForgeException(ErrorCode.CHECK_FAILED, hold.text());
  }

  private static Optional<Table> named(String name, List<Table> tables) {
    return tables.stream().filter(table -> table.name().equals(name)).findAny();
  }
}
