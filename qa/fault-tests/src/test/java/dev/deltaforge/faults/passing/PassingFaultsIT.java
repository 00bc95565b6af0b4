package dev.deltaforge.faults.passing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.deltaforge.faults.passing.Story.Act;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any request may arrive again much later, and any server's scratch disk may be full for a while.
 * Neither may change an outcome, and no stall may outlast its fault. Replay one case with {@code
 * -Dseed=N}, which fixes the steps and the faults, but not the servers' timing.
 */
@Tag("long")
@Tag("seeded")
class PassingFaultsIT {
  private static final int SERVERS = 3;
  private static final int ALL_SERVERS = (1 << SERVERS) - 1;
  private static final String CAN_RUN =
      "unshare --mount true && test -x " + Postgres.PROGRAMS + "/initdb";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static LongStream seeds() {
    Long only = Long.getLong("seed");
    return only == null
        ? LongStream.range(0, Integer.getInteger("seeds", 16))
            .filter(
                seed ->
                    seed % Integer.getInteger("seedShares", 1)
                        == Integer.getInteger("seedShare", 0))
        : LongStream.of(only);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOutcomeChanges(long seed) throws IOException {
    assumeThat(Shell.attempt(Map.of(), "sh", "-c", CAN_RUN).exitCode())
        .as("this needs root and PostgreSQL")
        .isZero();
    Shell.run("chmod", "a+x", folder);
    List<Integer> ports = Stream.generate(FreePorts::claim).limit(SERVERS + 1).toList();
    try (var postgres = new Postgres(folder.resolve("postgres"), ports.get(SERVERS));
        var servers = new Servers(folder, ports.subList(0, SERVERS))) {
      postgres.start();
      servers.start();
      var random = new Random(seed * 7919);
      var requests = new Requests(servers.urls());
      var story = new Story(servers, postgres, requests, random, folder.resolve("drop"));
      story.begin();
      for (Step step : steps(random)) {
        System.err.printf("Seed %d: %s%n", seed, step);
        requests.suffer(servers.fillScratchDisks(step.fullDisks()));
        story.take(step.act());
        requests.cure();
        story.check();
        // The number of copies depends on timing, which must not change the later steps.
        requests.sendLateCopies(new Random(random.nextLong()));
        story.check();
      }
      assertThat(requests.turnedAway()).as("requests that met a full disk").isPositive();
    }
  }

  private record Step(Act act, int fullDisks) {}

  /** Each act comes once with all disks full, and once with any. */
  private static List<Step> steps(Random random) {
    List<Step> steps = new ArrayList<>();
    for (Act act : Act.values()) {
      steps.add(new Step(act, ALL_SERVERS));
      steps.add(new Step(act, random.nextInt(ALL_SERVERS)));
    }
    Collections.shuffle(steps, random);
    return steps;
  }
}
