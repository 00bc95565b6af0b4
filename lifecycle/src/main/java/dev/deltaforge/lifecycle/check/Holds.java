package dev.deltaforge.lifecycle.check;

import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The latest {@link Hold}s of a store, and their approvals. Several are kept, since batches may
 * arrive while an operator looks at one, and an approval covers only the one that it names.
 *
 * <p>A hold is never closed by a write. Whether it is still open follows from the store's logs, so
 * a crash leaves nothing to repair. Thread-safe.
 */
public record Holds(Store store) {
  private static final int KEPT = 64;

  /**
   * A hold as it is stored.
   *
   * @param base the version that the result was to follow
   * @param baseJob the job of that version
   * @param job the job of the result
   */
  record Entry(long base, String baseJob, String job, Hold hold) {}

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
                      it -> it.hold.approved() || (isOpen(it, head) && isWanted(it.hold, building)))
                  .findAny()
                  .orElseThrow(
                      () ->
                          new DeltaForgeException(
                              ErrorCode.NOT_FOUND,
                              "There is no open hold '%s'. Nothing was approved. See `deltaforge status`."
                                  .formatted(id)));
          approved.set(named.hold.asApproved());
          all.set(
              all.indexOf(named), new Entry(named.base, named.baseJob, named.job, approved.get()));
          return SavedJson.write(all);
        });
    return approved.get();
  }

  /**
   * Returns the open approval that covers the most batches.
   *
   * @param deployment that of a cutover, or null for a run
   * @param job accepts the identity of the job whose result was approved
   */
  public Optional<Hold> approval(Version head, Long deployment, Predicate<String> job) {
    return parse(store.knownHolds()).stream()
        .filter(it -> it.hold.approved() && Objects.equals(it.hold.deployment(), deployment))
        .filter(it -> job.test(it.job) && isOpen(it, head))
        .map(Entry::hold)
        .reduce((one, later) -> one.inputVersion() > later.inputVersion() ? one : later);
  }

  /** Returns whether a run that reached beyond this input version has an open hold. */
  public boolean isHeldBeyond(Version head, long inputVersion) {
    return open(store.knownHolds(), head)
        .anyMatch(it -> it.hold.deployment() == null && it.hold.inputVersion() > inputVersion);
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

  /** Returns a job's identity as its open holds have it, so that their ids outlast an upgrade. */
  String identityOf(String job, Version head) {
    return open(store.knownHolds(), head)
        .map(Entry::job)
        .filter(held -> JobIdentity.areOfOneDeployment(held, job))
        .findFirst()
        .orElse(job);
  }

  /** Makes a hold the newest, and forgets those that are closed. */
  void add(Version base, String job, Hold hold) {
    store.updateHolds(
        saved -> {
          // A run that was paused may be far behind, and must not take newer holds for closed.
          List<Entry> kept = new ArrayList<>(open(saved, store.head()).toList());
          kept.removeIf(it -> it.hold.id().equals(hold.id()) && !it.hold.approved());
          if (kept.size() >= KEPT) {
            kept.stream()
                .filter(
                    it ->
                        !it.hold.approved()
                            && Objects.equals(it.hold.deployment(), hold.deployment()))
                .findFirst()
                .ifPresentOrElse(kept::remove, () -> kept.remove(0));
          }
          if (kept.stream().noneMatch(it -> it.hold.id().equals(hold.id()))) {
            List<Hold> earlier = kept.stream().map(Entry::hold).toList();
            kept.add(new Entry(base.number(), base.job(), job, hold.after(earlier)));
          }
          return SavedJson.write(kept);
        });
  }

  private Stream<Entry> open(Optional<byte[]> saved, Version head) {
    return parse(saved).stream().filter(entry -> isOpen(entry, head));
  }

  /** The hold of a run ends with the next version, or once a rollback has undone its batches. */
  private boolean isOpen(Entry entry, Version head) {
    long upTo = entry.hold.inputVersion();
    if (entry.hold.deployment() != null) {
      return head.job().equals(entry.baseJob);
    }
    return head.number() == entry.base
        && store.history().knownAfter(upTo).orElse(List.of()).stream()
            .noneMatch(
                later ->
                    later.input().isEmpty()
                        && Batch.Kind.ofContent(later.content()) == Batch.Kind.ROLLBACK);
  }

  private static boolean isWanted(Hold hold, Long building) {
    return hold.deployment() == null || hold.deployment().equals(building);
  }

  private static List<Entry> parse(Optional<byte[]> saved) {
    return saved.map(json -> List.of(SavedJson.read(json, Entry[].class))).orElse(List.of());
  }
}
