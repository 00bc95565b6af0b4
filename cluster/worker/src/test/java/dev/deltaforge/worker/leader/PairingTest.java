package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PairingTest {
  private static final long GIB = 1L << 30;
  private static final WorkerSource SOURCE = List::of;

  private Pairing pairing = pairingOf(Pairs.NONE);
  private long nanos;

  @Test
  void partnersAreOfDifferentZonesInWhateverOrderTheyAreListed() {
    List<Member> listed = workers(13, 2);
    Pairs pairs = update(listed);
    Collections.shuffle(listed, new Random(1));

    assertThat(update(listed)).isEqualTo(pairs);
    assertThat(listed).allMatch(it -> Collections.frequency(pairs.owners(), it.address()) == 2);
    for (int shard = 0; shard < pairs.shards(); shard++) {
      assertThat(pairs.of(shard).stream().map(it -> it.port() % 3).distinct()).hasSize(2);
    }
  }

  @Test
  void aStoreGetsAsManyShardsAsItDeserves() {
    List<Member> listed = workers(1000, 1);
    assertThat(update(listed).shards()).isEqualTo(32);
    pairing.settle();

    pairing.growTo(SOURCE.deservedBy(100 * GIB));
    assertThat(update(listed).shards()).isEqualTo(250);
    pairing.growTo(SOURCE.deservedBy(2000 * GIB));
    assertThat(update(listed).shards()).isEqualTo(500);
    pairing.growTo(SOURCE.deservedBy(4000 * GIB));
    assertThat(update(listed).shards()).isEqualTo(1000);
  }

  @Test
  void aSpareTakesThePlaceOfAWorkerThatStaysAwayAndNoOtherShardMoves() {
    List<Member> listed = workers(40, 1);
    Pairs before = update(listed);
    pairing.settle();
    Address gone = before.owners().get(5);
    listed.removeIf(it -> it.address().equals(gone));

    assertThat(update(listed)).isEqualTo(before);
    pass(Pairing.BEFORE_A_SPARE);
    Pairs after = update(listed);

    Address heir = after.owners().get(5);
    assertThat(heir).isNotIn(before.owners());
    assertThat(heir.port() % 3).isNotEqualTo(before.owners().get(4).port() % 3);
    assertThat(after).isEqualTo(before.replacing(gone, heir));
  }

  @Test
  void onlyALastingChangeOfMoreThanAnEighthCutsTheRangesAnew() {
    List<Member> listed = workers(25, 1);
    Pairs first = update(listed.subList(0, 16));
    pairing.settle();

    assertThat(update(listed.subList(0, 18))).isEqualTo(first);
    assertThat(update(listed.subList(0, 14))).isEqualTo(first);
    pass(Pairing.BEFORE_A_NEW_CUT);
    assertThat(update(listed.subList(0, 14))).isEqualTo(first);
    assertThat(update(listed.subList(0, 10))).isEqualTo(first);
    pass(Pairing.BEFORE_A_NEW_CUT);
    assertThat(update(listed.subList(0, 10)).shards()).isEqualTo(10);
    assertThat(update(listed).shards()).isEqualTo(25);
  }

  @Test
  void aNewLeaderKeepsTheRecordedPairsThoughSomeAreDown(@TempDir Path folder) {
    List<Member> listed = workers(12, 1);
    Pairs pairs = update(listed);
    try (Storage storage = Storage.at(folder.toString())) {
      var record = new PairsRecord(storage, Folders.PAIRS);
      assertThat(record.read()).isEqualTo(Pairs.NONE);
      assertThat(record.write(Pairs.of(listed, 3)) && record.write(pairs)).isTrue();
      assertThat(storage.list(Folders.PAIRS)).hasSize(1);

      pairing = pairingOf(record.read());
      assertThat(update(listed.subList(4, 12))).isEqualTo(pairs);

      storage.putIfAbsent(Folders.PAIRS + "/9-3", new byte[] {1, 2, 3});
      assertThat(record.read()).isEqualTo(Pairs.NONE);
    }
  }

  @Test
  void aNewApplicationsExecutorsTakeTheShardsThatTheirHostsHad() {
    List<Member> listed = workers(17, 1);
    Pairs before = update(listed.subList(0, 16));
    pairing = pairingOf(before);
    pairing.awaitNobody();
    listed.replaceAll(it -> new Member(new Address(it.address().host(), 999), "", 1, 0));

    Pairs after = update(listed.subList(1, 17));

    assertThat(after.owners().stream().map(Address::host))
        .containsExactlyElementsOf(
            before.owners().stream().map(it -> it.host().replace("host-0", "host-16")).toList());
  }

  private static Pairing pairingOf(Pairs recorded) {
    var made = new Pairing(recorded, 2000, OptionalInt.empty());
    made.growTo(SOURCE.deservedBy(0));
    return made;
  }

  private Pairs update(List<Member> listed) {
    return pairing.update(listed, any -> false, nanos);
  }

  private void pass(Duration time) {
    nanos += time.toNanos() + 1;
  }

  /** A worker's port tells its zone. */
  private static List<Member> workers(int count, int threads) {
    return IntStream.range(0, count)
        .mapToObj(n -> new Member(new Address("host-" + n, n), "zone-" + n % 3, threads, 0))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
