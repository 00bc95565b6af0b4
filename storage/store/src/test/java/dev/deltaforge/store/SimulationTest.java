package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Three servers with wrong clocks write, run, read and clean, while steps fail, replies are lost,
 * commits land late, and the power fails. A server may pause at any step while the others go on.
 * All of it happens on one thread.
 */
class SimulationTest extends OnAnyDisk {
  private static final int SERVERS = 3;
  private static final int MOST_KEPT = 12;

  private Random random;
  private Disk disk;
  private Server[] servers;
  private Map<String, Long> places;
  private Map<Long, List<String>> versionsRead;
  private Set<Integer> paused;
  private long newestSeen;
  private int ids;
  private boolean rollsBack;
  private boolean hasTable;

  private record Server(FaultyStorage storage, Store store) {}

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void allThatAnybodyWasToldStaysTrue(@ForAll long seed) {
    simulate(seed);
  }

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void alsoAmidRollbacks(@ForAll long seed) {
    rollsBack = true;
    simulate(seed);
  }

  /** Cleaners keep more versions here, and readers go further back, some of them with a pin. */
  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void alsoWhenOldVersionsAreReadFromNewerFiles(@ForAll long seed) {
    hasTable = true;
    simulate(seed);
  }

  private void simulate(long seed) {
    random = new Random(seed);
    disk = newDisk(seed);
    servers = new Server[SERVERS];
    places = new HashMap<>();
    versionsRead = new HashMap<>();
    paused = new HashSet<>();
    newestSeen = 0;
    ids = 0;
    Store created = Store.create(disk.connect(), 1);
    if (hasTable) {
      Fixtures.runWithTable(created);
    }

    act(150);

    disk.losePower();
    Store store = openLater(disk);
    List<String> order = wordsOf(store, run(store).number());
    assertThat(order).doesNotHaveDuplicates().hasSizeGreaterThan(32);
    places.forEach((id, place) -> assertThat(order.get(place.intValue() - 1)).isEqualTo(id));
    versionsRead
        .values()
        .forEach(words -> assertThat(order.subList(0, words.size())).isEqualTo(words));
    if (hasTable) {
      store.clean(MOST_KEPT);
      for (long kept = store.kept().oldest(); kept <= store.head().number(); kept++) {
        assertThat(order).containsAll(wordsOf(store, kept));
      }
    }
    store.clean(1);
    assertNoGarbage(store, disk);
  }

  private void act(int times) {
    for (int i = 0; i < times; i++) {
      int chosen = random.nextInt(SERVERS);
      if (paused.add(chosen)) {
        try {
          actAs(server(chosen));
        } catch (Crash crash) {
          servers[chosen] = null;
        } catch (DeltaForgeException e) {
          assertThat(e.code())
              .as(e.getMessage())
              .isIn(ErrorCode.UNAVAILABLE, ErrorCode.LOST_RACE, ErrorCode.EXPIRED);
        }
        paused.remove(chosen);
      }
    }
  }

  private void actAs(Server server) {
    switch (random.nextInt(60)) {
      case 0 -> server.storage.faults().crashAt(random.nextInt(30));
      case 1 -> server.storage.faults().pauseAt(random.nextInt(30), disk::losePower);
      case 2 -> server.storage.askDeposedServer();
      case 3, 4 -> server.storage.faults().pauseAt(random.nextInt(30), disk::deliverLateRequests);
      case 5, 6, 7, 8, 9, 10 ->
          server
              .storage
              .faults()
              .pauseAt(random.nextInt(40), () -> act(paused.size() == 1 ? 60 : 8));
      default -> {}
    }
    if (rollsBack && random.nextInt(4) == 0) {
      rollBack(server.store);
    }
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> write(server.store, "b" + ids++);
      case 3 -> write(server.store, "b" + random.nextInt(ids + 1));
      case 4, 5 -> {
        long published = run(server.store).number();
        newestSeen = Math.max(newestSeen, published);
      }
      case 6 -> server.store.clean(1 + random.nextInt(hasTable ? MOST_KEPT : 4));
      default -> read(server.store);
    }
  }

  private void write(Store store, String id) {
    boolean known = places.containsKey(id);
    Accepted accepted = submit(store, id);
    assertThat(accepted.duplicate() || !known).isTrue();
    assertThat(places.computeIfAbsent(id, first -> accepted.inputVersion()))
        .isEqualTo(accepted.inputVersion());
  }

  /** The id tells the request, so one that is drawn again is a repeat. */
  private void rollBack(Store store) {
    long version = Math.max(0, store.head().number() - random.nextInt(4));
    boolean confirmed = random.nextBoolean();
    String id = (confirmed ? "confirmed" : Fixtures.UNCONFIRMED) + version;
    boolean known = places.containsKey(id);
    RolledBack accepted;
    try {
      accepted = store.rollBack(id, version, confirmed);
    } catch (DeltaForgeException e) {
      assertThat(!known || e.code() == ErrorCode.UNAVAILABLE).as(e.getMessage()).isTrue();
      if (confirmed || e.code() != ErrorCode.BAD_USAGE) {
        throw e;
      }
      return;
    }
    assertThat(accepted.duplicate() || !known).isTrue();
    assertThat(places.computeIfAbsent(id, first -> accepted.inputVersion()))
        .isEqualTo(accepted.inputVersion());
  }

  private void read(Store store) {
    long seenBefore = newestSeen;
    long head = store.head().number();
    assertThat(head).isGreaterThanOrEqualTo(seenBefore);
    newestSeen = Math.max(newestSeen, head);
    long version = Math.max(0, head - random.nextInt(hasTable ? 6 : 3));
    if (hasTable && random.nextInt(3) == 0) {
      // Never closed: the servers' wrong clocks end it.
      Pin unused = store.kept().pin(version, Duration.ofHours(1));
    }
    List<String> words = wordsOf(store, version);
    assertThat(versionsRead.computeIfAbsent(version, first -> words)).isEqualTo(words);
  }

  private Server server(int number) {
    if (servers[number] == null) {
      FaultyStorage storage = disk.connect();
      Clock wrong = Clock.offset(Clock.systemUTC(), Duration.ofHours(random.nextInt(40) - 20));
      servers[number] = new Server(storage, Store.open(storage, wrong));
      storage.faults().fail(0.003);
      storage.faults().loseReplies(0.1);
      storage.faults().delayCommits(0.1);
      storage.faults().repeatPuts(0.1);
    }
    return servers[number];
  }
}
