package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.worker.link.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when the {@link Pairs} change. A spare worker may take the place of one that has left,
 * which moves no other shard. To cut the ranges anew empties every cache, so that takes a change of
 * more than an eighth. Not thread-safe.
 */
final class Pairing {
  /** A worker that has left may be restarting, and its partner does its work meanwhile. */
  static final Duration BEFORE_A_SPARE = Duration.ofMinutes(1);

  static final Duration BEFORE_A_NEW_CUT = Duration.ofMinutes(5);
  private static final int TOLERATED_SHARE = 8;

  /** Beyond this, one more worker adds more files and messages than it takes work off the rest. */
  private static final int MOST_FOR_SPEED = 512;

  private static final long BYTES_FOR_SPEED = 512L << 20;

  /** What a worker's cache can hold beside its partner's share. */
  private static final long MOST_BYTES = 4L << 30;

  private final int partitions;
  private final OptionalInt fixedWorkers;
  private final int fewestWorkers;
  private final Map<Address, Long> awaySinceNanos = new HashMap<>();
  private Pairs pairs;
  private long storeBytes;

  /** Whether any cache may have been filled by these pairs. */
  private boolean isSettled;

  Pairing(Pairs recorded, int partitions, OptionalInt fixedWorkers, int fewestWorkers) {
    this.partitions = partitions;
    this.fixedWorkers = fixedWorkers;
    this.fewestWorkers = fewestWorkers;
    pairs = recorded.shards() <= mostShards() ? recorded : Pairs.NONE;
    isSettled = pairs.shards() > 0;
  }

  /** Notes a size that the store has, or is about to have. */
  void growTo(long bytes) {
    storeBytes = Math.max(storeBytes, bytes);
  }

  void settle() {
    isSettled = pairs.shards() > 0;
  }

  boolean isSettled() {
    return isSettled;
  }

  /** Returns how many workers the store deserves. It is a power of two, so it seldom changes. */
  int workers() {
    int count = fewestWorkers;
    while (count < partitions
        && count * (count < MOST_FOR_SPEED ? BYTES_FOR_SPEED : MOST_BYTES) < storeBytes) {
      count *= 2;
    }
    return fixedWorkers.orElse(count);
  }

  /** Returns the pairs from now on. A worker is here if it is listed or answers. */
  Pairs update(List<Member> listed, Predicate<Address> answers, long nowNanos) {
    Map<Address, Member> members =
        listed.stream().collect(Collectors.toMap(Member::address, it -> it, (one, same) -> one));
    Set<Address> away =
        pairs.owners().stream()
            .filter(it -> !members.containsKey(it) && !answers.test(it))
            .collect(Collectors.toSet());
    awaySinceNanos.keySet().retainAll(away);
    away.forEach(it -> awaySinceNanos.putIfAbsent(it, nowNanos));
    if (listed.isEmpty()) {
      return pairs;
    }

    for (Address gone : away) {
      boolean isDue = nowNanos - awaySinceNanos.get(gone) > BEFORE_A_SPARE.toNanos();
      heirOf(gone, members, isDue).ifPresent(heir -> pairs = pairs.replacing(gone, heir));
    }
    long vacant =
        pairs.owners().stream()
            .filter(away::contains)
            .filter(it -> nowNanos - awaySinceNanos.get(it) > BEFORE_A_NEW_CUT.toNanos())
            .count();

    List<Member> workers = List.copyOf(members.values());
    int mostOfOne = workers.stream().mapToInt(Member::threads).max().orElseThrow();
    int wanted = shardsOn((long) workers() * mostOfOne);
    int possible = shardsOn(workers.stream().mapToLong(Member::threads).sum());
    int tolerated = pairs.shards() / TOLERATED_SHARE;
    if (!isSettled
        || Math.min(wanted, possible) > pairs.shards() + tolerated
        || (fixedWorkers.isPresent() && wanted < pairs.shards())
        || vacant > tolerated) {
      pairs = Pairs.of(workers, Math.min(wanted, possible));
    }
    return pairs;
  }

  /** One on the same host finds the cache there, so it need not wait. */
  private Optional<Address> heirOf(Address gone, Map<Address, Member> members, boolean isDue) {
    List<Address> pair = pairs.of(pairs.owners().indexOf(gone));
    Member partner = members.get(pair.get(pair.size() - 1));
    Set<Address> seated = Set.copyOf(pairs.owners());
    Predicate<Member> isThere = it -> it.address().host().equals(gone.host());
    return members.values().stream()
        .filter(it -> !seated.contains(it.address()) && (isDue || isThere.test(it)))
        .min(
            Comparator.comparing((Member it) -> !isThere.test(it))
                .thenComparingInt(it -> it.sharedFate(partner)))
        .map(Member::address);
  }

  private int shardsOn(long threads) {
    return Shards.fewest((int) Math.min(threads, mostShards()), partitions);
  }

  /** Large work is known by having more. */
  private int mostShards() {
    return Math.max(1, partitions / 2);
  }
}
