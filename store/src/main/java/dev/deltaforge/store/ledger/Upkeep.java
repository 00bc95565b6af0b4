package dev.deltaforge.store.ledger;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * What clean-up may delete, and how far it has come. Pins and the fence share this one record, so
 * that a pin either comes before the fence and holds it back, or comes after it and sees it.
 *
 * @param oldestKept the version fence: all versions before it have expired
 * @param pins the leases that readers hold, by a name of their choice
 */
public record Upkeep(long oldestKept, Map<String, Lease> pins, Progress done, FoldedIds ids) {
  static final Upkeep NEW = new Upkeep(0, Map.of(), new Progress(0, 0, 0), FoldedIds.NONE);

  /** Keeps a version, and all after it, for a time. One that halts lets nothing be deleted. */
  public record Lease(long version, Instant until, boolean halts) {}

  /**
   * What need not be done again.
   *
   * @param oldestKept the files that only versions before this one name are gone
   * @param version the files of failed attempts at versions up to this one are gone
   * @param inputVersion the uploads of batches up to this one are gone
   */
  public record Progress(long oldestKept, long version, long inputVersion) {}

  /** Throws {@code EXPIRED} if the version is behind the fence. */
  public void checkKept(long version) {
    if (version < oldestKept) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "Version %d has been cleaned up; the oldest kept is %d. Read a newer version, and pin it first if the read is long."
              .formatted(version, oldestKept));
    }
  }

  /** Ends the leases that have run out, and moves the fence as near {@code wanted} as it may go. */
  public Upkeep expiringBefore(long wanted, Instant now) {
    Map<String, Lease> live = new HashMap<>(pins);
    live.values().removeIf(lease -> lease.until.isBefore(now));
    long allowed = live.values().stream().mapToLong(Lease::version).reduce(wanted, Math::min);
    return new Upkeep(Math.max(oldestKept, allowed), live, done, ids);
  }

  /** Returns whether a clean-up that finds this record must delete nothing. */
  public boolean haltsCleanUp() {
    return pins.values().stream().anyMatch(Lease::halts);
  }

  /** Adds or renews a lease, unless its version has expired. */
  public Upkeep withPin(String name, Lease lease) {
    if (lease.version < oldestKept) {
      return this;
    }
    Map<String, Lease> more = new HashMap<>(pins);
    more.put(name, lease);
    return new Upkeep(oldestKept, more, done, ids);
  }

  public Upkeep withoutPin(String name) {
    Map<String, Lease> fewer = new HashMap<>(pins);
    fewer.remove(name);
    return new Upkeep(oldestKept, fewer, done, ids);
  }

  /** Records progress, but never takes back another cleaner's. */
  public Upkeep having(Progress made) {
    Progress both =
        new Progress(
            Math.max(done.oldestKept, made.oldestKept),
            Math.max(done.version, made.version),
            Math.max(done.inputVersion, made.inputVersion));
    return new Upkeep(oldestKept, pins, both, ids);
  }

  /** Replaces the folded ids, unless another cleaner has since replaced {@code before}. */
  public Upkeep replacing(FoldedIds before, FoldedIds after) {
    return ids.equals(before) ? new Upkeep(oldestKept, pins, done, after) : this;
  }
}
