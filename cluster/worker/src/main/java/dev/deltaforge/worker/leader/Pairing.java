package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.worker.link.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  private static final Duration WITHOUT_OWNERS = Duration.ofSeconds(10);
  private static final int TOLERATED_SHARE = 8;

  private final int partitions;
  private final OptionalInt fixedWorkers;
  private final Map<Address, Long> awaySinceNanos = new HashMap<>();
  private Pairs pairs;
  private int deserved;
  private boolean awaitsNobody;
  private boolean ownersReturn = true;

  /** Whether any cache may have been filled by these pairs. */
  private boolean isSettled;

  Pairing(Pairs recorded, int partitions, OptionalInt fixedWorkers) {
    this.partitions = partitions;
    this.fixedWorkers = fixedWorkers;
    pairs = recorded.shards() <= partitions ? recorded : Pairs.NONE;
    isSettled = pairs.shards() > 0;
  }

  /** Notes how many workers the store deserves, or is about to. */
  void growTo(int workers) {
    deserved = Math.max(deserved, workers);
  }

  /** Says that no owner comes back, and that the next list has all the workers that will come. */
  void awaitNobody() {
    awaitsNobody = true;
    ownersReturn = false;
  }

  void settle() {
    isSettled = pairs.shards() > 0;
  }

  boolean isSettled() {
    return isSettled;
  }

  /** Returns the pairs from now on. A worker is here if it is listed or answers. */
  Pairs update(List<Member> listed, Predicate<Address> answers, long nowNanos) {
    Map<Address, Member> members =
        listed.stream().collect(Collectors.toMap(Member::address, it -> it, (one, same) -> one));
    Set<Address> away =
        pairs.owners().stream()
            .filter(it -> !members.containsKey(it) && !answers.test(it))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    awaySinceNanos.keySet().retainAll(away);
    if (listed.isEmpty()) {
      return pairs;
    }
    long since = awaitsNobody ? nowNanos - BEFORE_A_NEW_CUT.toNanos() - 1 : nowNanos;
    away.forEach(it -> awaySinceNanos.putIfAbsent(it, since));
    awaitsNobody = false;

    // One on the same host finds the cache there, so it need not wait.
    away.forEach(gone -> replace(gone, members, it -> it.address().host().equals(gone.host())));
    away.stream()
        .filter(
            gone -> !ownersReturn || nowNanos - awaySinceNanos.get(gone) > BEFORE_A_SPARE.toNanos())
        .forEach(gone -> replace(gone, members, any -> true));
    long vacant =
        pairs.owners().stream()
            .filter(away::contains)
            .filter(it -> nowNanos - awaySinceNanos.get(it) > BEFORE_A_NEW_CUT.toNanos())
            .count();

    List<Member> workers = List.copyOf(members.values());
    int mostOfOne = workers.stream().mapToInt(Member::threads).max().orElseThrow();
    int wanted = shardsOn((long) fixedWorkers.orElse(deserved) * mostOfOne);
    int possible = shardsOn(workers.stream().mapToLong(Member::threads).sum());
    boolean isDeserted =
        away.containsAll(pairs.owners())
            && awaySinceNanos.values().stream()
                .allMatch(it -> nowNanos - it > WITHOUT_OWNERS.toNanos());
    int tolerated = pairs.shards() / TOLERATED_SHARE;
    if (!isSettled
        || Math.min(wanted, possible) > pairs.shards() + tolerated
        || (fixedWorkers.isPresent() && wanted < pairs.shards())
        || vacant > tolerated
        || isDeserted) {
      pairs = Pairs.of(workers, Math.min(wanted, possible));
    }
    return pairs;
  }

  private void replace(Address gone, Map<Address, Member> members, Predicate<Member> mayInherit) {
    Set<Address> seated = Set.copyOf(pairs.owners());
    if (seated.contains(gone)) {
      List<Address> pair = pairs.of(pairs.owners().indexOf(gone));
      Member partner = members.get(pair.get(pair.size() - 1));
      members.values().stream()
          .filter(mayInherit.and(it -> !seated.contains(it.address())))
          .min(Comparator.comparingInt(it -> it.sharedFate(partner)))
          .ifPresent(heir -> pairs = pairs.replacing(gone, heir.address()));
    }
  }

  private int shardsOn(long threads) {
    return Shards.fewest((int) Math.min(threads, partitions), partitions);
  }
}
