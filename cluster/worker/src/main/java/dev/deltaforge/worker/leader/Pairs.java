package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.link.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The owner of each shard of a small run. The owners of shards 0 and 1 are partners, and so on:
 * each runs its own shard, and caches both.
 */
record Pairs(List<Address> owners) {
  static final Pairs NONE = new Pairs(List.of());

  /**
   * Gives neighbours different zones, or at least different workers, as far as that is possible.
   */
  static Pairs of(List<Member> workers, int shards) {
    Map<Member, Integer> free = new HashMap<>();
    Map<String, Integer> freeInZone = new HashMap<>();
    for (Member worker : workers) {
      free.put(worker, worker.threads());
      freeInZone.merge(worker.zone(), worker.threads(), Integer::sum);
    }

    List<Member> chosen = new ArrayList<>();
    Comparator<Member> leastUsed =
        Comparator.<Member>comparingInt(it -> -freeInZone.get(it.zone()))
            .thenComparingInt(it -> -free.get(it))
            .thenComparing(it -> it.address().host())
            .thenComparingInt(it -> it.address().port());
    while (chosen.size() < shards) {
      Member last = chosen.isEmpty() ? null : chosen.get(chosen.size() - 1);
      Member next =
          workers.stream()
              .filter(it -> free.get(it) > 0)
              .min(
                  Comparator.comparingInt((Member it) -> it.sharedFate(last))
                      .thenComparing(leastUsed))
              .orElseThrow();
      chosen.add(next);
      free.merge(next, -1, Integer::sum);
      freeInZone.merge(next.zone(), -1, Integer::sum);
    }
    return new Pairs(chosen.stream().map(Member::address).toList());
  }

  int shards() {
    return owners.size();
  }

  /** Returns the owner of a shard, and then its partner if that is another worker. */
  List<Address> of(int shard) {
    Address owner = owners.get(shard);
    Address partner = owners.get((shard ^ 1) < shards() ? shard ^ 1 : Math.max(0, shard - 1));
    return owner.equals(partner) ? List.of(owner) : List.of(owner, partner);
  }

  /** Returns the shard that has the middle of one of {@code count} other ranges. */
  int shardAt(int range, int count) {
    return (int) ((2L * range + 1) * shards() / (2L * count));
  }

  Pairs replacing(Address gone, Address heir) {
    return new Pairs(owners.stream().map(it -> it.equals(gone) ? heir : it).toList());
  }
}
