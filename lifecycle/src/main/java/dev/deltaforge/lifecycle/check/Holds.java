package dev.deltaforge.lifecycle.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The latest {@link Hold}s of a store, and their approvals. Several are kept, since batches may
 * arrive while an operator looks at one, and an approval covers only the one that it names.
 *
 * <p>A hold is of a run or of a deployment's cutover, and both follow one model. An approval covers
 * the findings that its hold showed, and all open approvals count together. A rollback closes every
 * earlier hold.
 *
 * <p>A hold is never closed by a write. Whether it is still open follows from the store's logs, so
 * a crash leaves nothing to repair. Thread-safe.
 */
public record Holds(Store store) {
  /** Of each kind: of runs and of deployments, approved and not. */
  private static final int KEPT = 64;

  /** Every process reads the holds after each change, so they must stay small. */
  private static final int KEPT_ROWS = 8 * ShownRows.MOST;

  /** Whether a deployment's newest hold still says what its checks would find. */
  public enum Standing {
    /** Another try would be held in the same way. */
    HELD,
    /** Later batches are published, and may have corrected the input. */
    OUTDATED,
    /** It has no open hold, or an approval has come since. */
    FREE
  }

  /**
   * A hold as it is stored.
   *
   * @param base the version that the result was to follow
   * @param baseJob the job of that version
   * @param job the job of the result
   * @param accepted a rollback after this many batches closes it. Before format 7, those of the
   *     hold
   * @param approvals how many open approvals the result was judged with
   * @param rows by a table's digest, the rows that its check found
   * @param candidate the file that describes a held deployment's tables, or null
   */
  record Entry(
      long base,
      String baseJob,
      String job,
      Hold hold,
      long accepted,
      int approvals,
      Map<String, ShownRows> rows,
      @JsonInclude(JsonInclude.Include.NON_NULL) String candidate) {
    Entry {
      accepted = Math.max(accepted, hold.inputVersion());
      rows = Objects.requireNonNullElse(rows, Map.of());
    }

    Entry with(Hold other, Map<String, ShownRows> otherRows) {
      return new Entry(base, baseJob, job, other, accepted, approvals, otherRows, candidate);
    }

    boolean isOf(Long deployment) {
      return Objects.equals(hold.deployment(), deployment);
    }

    boolean isOfJob(String identity) {
      return JobIdentity.areOfOneDeployment(job, identity);
    }

    boolean hasResultOf(Entry other) {
      return isOf(other.hold.deployment())
          && isOfJob(other.job)
          && hold.inputVersion() == other.hold.inputVersion()
          && hold.contents().equals(other.hold.contents());
    }
  }

  /**
   * Returns the newest open hold of a run, and that of a cutover.
   *
   * @param building the number of the deployment that is being built, or null
   */
  public List<Hold> current(Version head, Long building) {
    Map<Long, Hold> newest = new LinkedHashMap<>();
    open(store.knownHolds(), head)
        .map(Entry::hold)
        .filter(hold -> isWanted(hold, building))
        .forEach(hold -> newest.put(hold.deployment(), hold));
    return List.copyOf(newest.values());
  }

  /**
   * Returns, by table, the sizes by which runs were held that were to follow a later version than
   * {@code version}, with batches beyond {@code inputVersion}. That later version need not be read.
   */
  public Map<String, Long> sizesJudgedAfter(long version, long inputVersion) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    parse(store.knownHolds()).stream()
        .filter(it -> it.isOf(null) && it.base > version && it.hold.inputVersion() > inputVersion)
        .flatMap(it -> it.hold.checks().stream())
        .filter(it -> it.largest() != null)
        .forEach(it -> sizes.merge(it.table(), it.largest(), Math::max));
    return sizes;
  }

  /**
   * Approves an open hold. To approve one again changes nothing, even once it is published.
   *
   * @param building as for {@link #current}
   */
  public Hold approve(String id, Long building) {
    // A rollback that another process has accepted may have closed the hold.
    var unused = store.accepted();
    Version head = store.head();
    AtomicReference<Hold> approved = new AtomicReference<>();
    store.updateHolds(
        saved -> {
          List<Entry> all = new ArrayList<>(parse(saved));
          Entry named =
              all.stream()
                  .filter(it -> it.hold.id().equals(id))
                  .filter(
                      it ->
                          hasSameBase(it, head)
                              ? isOpen(it, head)
                                  && isWanted(it.hold, building)
                                  && !precedesRollback(it)
                              : it.hold.approved())
                  .findAny()
                  .orElseThrow(
                      () ->
                          new DeltaForgeException(
                              ErrorCode.NOT_FOUND,
                              "There is no open hold '%s'. Nothing was approved. See `deltaforge status`."
                                  .formatted(id)));
          approved.set(named.hold.asApproved());
          all.set(all.indexOf(named), named.with(approved.get(), rowsOf(named, all)));
          return SavedJson.write(all);
        });
    return approved.get();
  }

  /**
   * Returns the open approval of a run that covers the most batches.
   *
   * @param job accepts the identity of the job whose result was approved
   */
  public Optional<Hold> approvedRun(Version head, Predicate<String> job) {
    return open(store.knownHolds(), head)
        .filter(it -> it.hold.approved() && it.isOf(null) && job.test(it.job))
        .map(Entry::hold)
        .reduce((one, later) -> one.inputVersion() > later.inputVersion() ? one : later);
  }

  /** Says whether a deployment's build has a reason to try its cutover. */
  public Standing standingOf(long deployment, Version head) {
    List<Entry> own = open(store.knownHolds(), head).filter(it -> it.isOf(deployment)).toList();
    if (own.isEmpty()) {
      return Standing.FREE;
    }
    Entry newest = own.get(own.size() - 1);
    if (newest.hold.approved()
        || own.stream().filter(it -> it.hold.approved()).count() > newest.approvals) {
      return Standing.FREE;
    }
    return head.inputVersion() > newest.hold.inputVersion() ? Standing.OUTDATED : Standing.HELD;
  }

  /** Returns whether an operator has approved any open hold of the deployment. */
  public boolean hasApproval(long deployment, Version head) {
    return surelyOpen(store.knownHolds(), head, deployment)
        .anyMatch(it -> it.hold.approved() && it.isOf(deployment));
  }

  /** Returns the file that describes the tables of a deployment's newest hold. */
  public Optional<String> candidateOf(long deployment, Version head) {
    return open(store.knownHolds(), head)
        .filter(it -> it.isOf(deployment))
        .reduce((earlier, later) -> later)
        .map(Entry::candidate);
  }

  /** Returns the approvals that count for a result of this job and input, after {@code base}. */
  Approvals approvalsFor(Version base, Long deployment, String job, long inputVersion) {
    return new Approvals(
        surelyOpen(store.knownHolds(), base, deployment)
            .filter(it -> it.hold.approved() && it.isOf(deployment) && it.isOfJob(job))
            .filter(it -> deployment != null || it.hold.inputVersion() <= inputVersion)
            .toList());
  }

  /** Returns whether a run that reached beyond this input version has an open hold. */
  public boolean isHeldBeyond(Version head, long inputVersion) {
    return open(store.knownHolds(), head)
        .anyMatch(it -> it.hold.deployment() == null && it.hold.inputVersion() > inputVersion);
  }

  /**
   * Takes the rows out of all holds but a waiting deployment's, and returns whether those show any.
   *
   * @param building as for {@link #current}
   */
  public boolean eraseExamples(Long building) {
    Predicate<Entry> stays = it -> building != null && it.isOf(building);
    Predicate<Entry> showsRows = it -> !it.hold.equals(it.hold.withoutExamples());
    if (parse(store.knownHolds()).stream().anyMatch(showsRows.and(stays.negate()))) {
      store.updateHolds(
          saved ->
              SavedJson.write(
                  parse(saved).stream()
                      .map(it -> stays.test(it) ? it : it.with(it.hold.withoutExamples(), it.rows))
                      .toList()));
    }
    return parse(store.knownHolds()).stream().anyMatch(showsRows.and(stays));
  }

  /** Makes a run. If that is held, it approves the hold and makes the run again. */
  public void approving(Runnable run) {
    try {
      run.run();
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.CHECK_FAILED) {
        throw e;
      }
      current(store.head(), null).forEach(hold -> approve(hold.id(), null));
      run.run();
    }
  }

  /**
   * Makes a hold the newest, and returns it. If an open hold has the same result, as after a retry
   * or an upgrade, that one's id and approval stay.
   */
  Hold add(Entry entry) {
    AtomicReference<Hold> added = new AtomicReference<>();
    store.updateHolds(
        saved -> {
          // A run that was paused may be far behind, and must not take newer holds for closed.
          Version head = store.head();
          List<Entry> open = surelyOpen(saved, head, entry.hold.deployment()).toList();
          added.set(
              open.stream()
                  .filter(entry::hasResultOf)
                  .findAny()
                  .map(it -> entry.hold.inPlaceOf(it.hold))
                  .orElse(entry.hold));
          List<Entry> all = new ArrayList<>(parse(saved));
          // A published approval stays, so that its repeat is recognised.
          all.removeIf(it -> !open.contains(it) && (!it.hold.approved() || hasSameBase(it, head)));
          all.removeIf(it -> it.hold.id().equals(added.get().id()));
          all.add(entry.with(added.get(), entry.rows));
          return SavedJson.write(newestOf(all, head));
        });
    return added.get();
  }

  /** Of several holds that found the same rows, only the newest keeps them. */
  private static Map<String, ShownRows> rowsOf(Entry entry, List<Entry> all) {
    Map<String, ShownRows> rows = new HashMap<>();
    all.forEach(it -> rows.putAll(it.rows));
    rows.putAll(entry.rows);
    rows.keySet().retainAll(entry.hold.checks().stream().map(Hold.FailedCheck::digest).toList());
    return rows;
  }

  /** Leaves out what is beyond the limits. The rows of open approvals always stay. */
  private static List<Entry> newestOf(List<Entry> all, Version head) {
    List<Entry> kept = new ArrayList<>();
    Map<List<Boolean>, Integer> byKind = new HashMap<>();
    Set<List<Object>> withRows = new HashSet<>();
    int rows = 0;
    for (int i = all.size() - 1; i >= 0; i--) {
      Entry entry = all.get(i);
      if (byKind.merge(List.of(entry.isOf(null), entry.hold.approved()), 1, Integer::sum) <= KEPT) {
        boolean keepsRows =
            hasSameBase(entry, head)
                && (entry.hold.approved()
                    || (rows < KEPT_ROWS
                        && withRows.add(Arrays.asList(entry.hold.deployment(), entry.rows))));
        rows += keepsRows ? entry.rows.values().stream().mapToInt(ShownRows::size).sum() : 0;
        kept.add(0, keepsRows ? entry : entry.with(entry.hold, Map.of()));
      }
    }
    return kept;
  }

  /** Costs no read, and so may miss a rollback whose entry in the log has been archived. */
  private Stream<Entry> open(Optional<byte[]> saved, Version head) {
    return parse(saved).stream().filter(entry -> isOpen(entry, head));
  }

  /** As {@link #open}, but for this deployment's approvals it searches the archive too. */
  private Stream<Entry> surelyOpen(Optional<byte[]> saved, Version head, Long deployment) {
    return open(saved, head)
        .filter(
            it ->
                deployment == null
                    || !it.isOf(deployment)
                    || !it.hold.approved()
                    || !precedesRollback(it));
  }

  private boolean precedesRollback(Entry entry) {
    return store.contentsOf("", entry.accepted).anyMatch(Holds::isRollback);
  }

  private boolean isOpen(Entry entry, Version head) {
    return hasSameBase(entry, head)
        && store.history().knownAfter(entry.accepted).orElse(List.of()).stream()
            .noneMatch(later -> later.input().isEmpty() && isRollback(later.content()));
  }

  /** The hold of a run ends with the next version, and that of a deployment with the next job. */
  private static boolean hasSameBase(Entry entry, Version head) {
    return entry.isOf(null)
        ? head.number() == entry.base
        : JobIdentity.areOfOneDeployment(head.job(), entry.baseJob);
  }

  private static boolean isRollback(String content) {
    return Batch.Kind.ofContent(content) == Batch.Kind.ROLLBACK;
  }

  private static boolean isWanted(Hold hold, Long building) {
    return hold.deployment() == null || hold.deployment().equals(building);
  }

  private static List<Entry> parse(Optional<byte[]> saved) {
    return saved.map(json -> List.of(SavedJson.read(json, Entry[].class))).orElse(List.of());
  }
}
