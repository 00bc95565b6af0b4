package dev.deltaforge.lifecycle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Check;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.costly.SavedAnswers;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Hold.FailedCheck;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.Difference;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Judges a result by its job's {@link Check}s, before it is published. Sizes come from digests, so
 * no row is read unless a table that must be empty has rows, and those have changed.
 *
 * @param base the version that the result is to follow
 * @param deployment the number of the deployment whose cutover this is, or null for a run
 */
public record Checks(Store store, Version base, JobCode job, Long deployment) {
  private static final Note<Passed> PASSED = Note.lasting("checks", Codec.of(Passed.class));
  private static final int MOST_EXAMPLES = 5;
  private static final int LONGEST_EXAMPLE = 300;

  /**
   * What the checks of a version leave for those of the next. Part of the store's format.
   *
   * @param job a version of another job has only inherited the note, and has no checks
   * @param sizes those before this version, by table
   * @param approvedTables those that must be empty, so that any rows in them have been approved
   */
  record Passed(String job, Map<String, RecentSizes> sizes, Set<String> approvedTables) {}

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
    return new Checks(start.store(), start.base(), start.job(), null).enforce(result, batches);
  }

  /**
   * Returns the result to publish, or records a {@link Hold} and throws {@code CHECK_FAILED}.
   *
   * @param batches how many the result reflects beyond the base's
   */
  public RunResult enforce(RunResult result, int batches) {
    if (job.graph().checks().isEmpty()) {
      return result;
    }
    long inputVersion = base.inputVersion() + batches;
    Map<String, FailedCheck> approved = approvedUpTo(inputVersion);
    Passed before = passedBy(base, store);
    Optional<Precedent> precedent =
        Precedent.after(base, store).filter(it -> it.inputVersion() <= inputVersion);
    Passed after = new Passed(job.identity(), new HashMap<>(), new HashSet<>());
    List<FailedCheck> failed = new ArrayList<>();
    List<Table> tables = result.tables(job.graph());
    for (Check check : job.graph().checks()) {
      Table table = named(check.table(), tables).orElseThrow();
      FailedCheck shown = approved.get(table.name());
      if (check instanceof Check.ShrinksAtMost limit) {
        RecentSizes sizes = sizesBefore(table.name(), before, shown);
        Optional<RecentSizes> inherited =
            precedent.filter(it -> shown == null).map(it -> it.sizes().get(table.name()));
        after.sizes.put(table.name(), inherited.orElse(sizes));
        shrinkage(table, inherited.orElse(sizes).largest(), limit.share()).ifPresent(failed::add);
      } else {
        after.approvedTables.add(table.name());
        if (shown == null || !shown.digest().equals(table.digest().hex())) {
          newRows(table, result.state(), before).ifPresent(failed::add);
        }
      }
    }
    if (!failed.isEmpty()
        && precedent
            .filter(
                it -> deployment == null && it.isRepeatedBy(job.identity(), inputVersion, tables))
            .isEmpty()) {
      throw hold(inputVersion, failed);
    }
    return result.withState(PASSED.savedIn(result.state(), after));
  }

  /** Returns what a version's checks have left for those of the next. */
  static Passed passedBy(Version version, Store store) {
    return PASSED
        .readFrom(store.state(version.number()))
        .filter(it -> it.job.equals(version.job()))
        .orElse(new Passed(version.job(), Map.of(), Set.of()));
  }

  /** Returns by table what an operator has approved of a result with this input. */
  private Map<String, FailedCheck> approvedUpTo(long inputVersion) {
    return new Holds(store)
            .approval(base, deployment, it -> JobIdentity.areOfOneDeployment(it, job.identity()))
            .stream()
            .filter(hold -> deployment != null || hold.inputVersion() <= inputVersion)
            .flatMap(hold -> hold.checks().stream())
            .collect(Collectors.toMap(FailedCheck::table, check -> check));
  }

  /** An approved size replaces all the earlier ones. */
  private RecentSizes sizesBefore(String table, Passed before, FailedCheck approved) {
    if (approved != null) {
      return RecentSizes.NONE.with(approved.rows(), Instant.now());
    }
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

  private Optional<FailedCheck> newRows(Table table, State state, Passed before) {
    long rows = table.digest().rows();
    Optional<Table> approved =
        named(table.name(), base.tables())
            .filter(
                old ->
                    before.approvedTables.contains(old.name())
                        && old.shape().equals(table.shape()));
    if (rows == 0 || approved.filter(old -> old.digest().equals(table.digest())).isPresent()) {
      return Optional.empty();
    }
    String set = Table.setOf(table.name());
    List<String> examples;
    try {
      examples =
          rowsGained(
              table,
              approved.isPresent() ? store.state(base.number()).segments(set) : List.of(),
              state.segments(set));
    } catch (DamagedFileException e) {
      // This may be the full run that repairs the published table, so it must be possible to
      // approve.
      examples = rowsGained(table, List.of(), state.segments(set));
    }
    String message =
        String.format(
            Locale.ROOT,
            "The table '%s' must be empty, but would have %,d %s. New among them:",
            table.name(),
            rows,
            rows == 1 ? "row" : "rows");
    return Optional.of(
            new FailedCheck(table.name(), rows, null, table.digest().hex(), message, examples))
        .filter(it -> !it.examples().isEmpty());
  }

  private List<String> rowsGained(Table table, List<Segment> before, List<Segment> after) {
    List<String> gained = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Difference change = new Difference(reader, before, after);
      RowWriter prefix = new RowWriter();
      for (int partition = 0;
          partition < store.partitions() && gained.size() < MOST_EXAMPLES;
          partition++) {
        prefix.truncate(0).writeFixed(partition, Partitions.PREFIX);
        Cursor row = change.select(prefix.bytes(), prefix.length());
        while (gained.size() < MOST_EXAMPLES && row.next()) {
          if (row.weight() > 0) {
            gained.add(textOf(table, row));
          }
        }
      }
    }
    return gained;
  }

  private static String textOf(Table table, Cursor row) {
    String text = new String(RowJson.render(table.shape(), row.row()), UTF_8);
    return text.length() <= LONGEST_EXAMPLE
        ? text
        : text.substring(0, text.offsetByCodePoints(LONGEST_EXAMPLE - 1, 1)) + "…";
  }

  private DeltaForgeException hold(long inputVersion, List<FailedCheck> failed) {
    if (store.head().number() != base.number()) {
      return new DeltaForgeException(
          ErrorCode.LOST_RACE, "Another run published first. Nothing is lost: run again.");
    }
    List<String> contents = failed.stream().map(it -> it.table() + " " + it.digest()).toList();
    String heldAs = new Holds(store).identityOf(job.identity(), base);
    String id =
        RequestKeys.keyOf(base.id(), heldAs, deployment, inputVersion, contents).substring(24);
    Hold hold = new Hold(id, inputVersion, deployment, failed, false, false);
    new Holds(store).add(base, heldAs, hold);
    return new DeltaForgeException(ErrorCode.CHECK_FAILED, hold.text());
  }

  private static Optional<Table> named(String name, List<Table> tables) {
    return tables.stream().filter(table -> table.name().equals(name)).findAny();
  }
}
