package dev.deltaforge.runner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The test methods that one JVM runs, and how long they are expected to take. */
record Shard(Suite suite, List<TestMethod> methods, int seconds) {
  /** A slower class is divided by its methods, so that no one JVM sets the time of the whole. */
  private static final int LONGEST_SECONDS = 120;

  /** Quick classes share a JVM for about this long, to pay for its start. */
  private static final int SHARED_SECONDS = 30;

  /** With all its seeds, a class tagged {@code seeded} runs in so many JVMs, each with a share. */
  private static final int SEED_SHARES = 16;

  private static final int SEED_SHARE_SECONDS = 300;

  /**
   * Puts each test into exactly one shard, given the seconds of the slower classes. A method that
   * is listed too has its own shard, and is no part of its class's seconds.
   */
  static List<Shard> divide(Suite suite, List<TestMethod> methods, Map<String, Integer> known) {
    List<Shard> shards = new ArrayList<>();
    List<TestMethod> shared = new ArrayList<>();
    int sharedSeconds = 0;
    for (TestMethod method : methods) {
      if (known.containsKey(method.fullName())) {
        shards.add(new Shard(suite, List.of(method), known.get(method.fullName())));
      }
    }
    for (List<TestMethod> ofClass :
        methods.stream()
            .filter(method -> !known.containsKey(method.fullName()))
            .collect(groupingBy(TestMethod::className, TreeMap::new, toList()))
            .values()) {
      int seconds = known.getOrDefault(ofClass.get(0).className(), suite.integration() ? 60 : 4);
      if (ofClass.get(0).tags().contains("seeded")
          && (suite.integration() || suite.jvmOptions().contains("-DallSeeds=true"))) {
        for (int share = 0; share < SEED_SHARES; share++) {
          Suite ofShare = suite.withOptions("-DseedShares=" + SEED_SHARES, "-DseedShare=" + share);
          shards.add(new Shard(ofShare, ofClass, SEED_SHARE_SECONDS));
        }
        continue;
      }
      if (suite.integration() || seconds >= SHARED_SECONDS) {
        shards.addAll(new Shard(suite, ofClass, seconds).slices());
        continue;
      }
      shared.addAll(ofClass);
      sharedSeconds += seconds;
      if (sharedSeconds >= SHARED_SECONDS) {
        shards.add(new Shard(suite, shared, sharedSeconds));
        shared = new ArrayList<>();
        sharedSeconds = 0;
      }
    }
    if (!shared.isEmpty()) {
      shards.add(new Shard(suite, shared, sharedSeconds));
    }
    return shards;
  }

  private List<Shard> slices() {
    int count = hasTag("ordered") ? 1 : Math.min(methods.size(), 1 + seconds / LONGEST_SECONDS);
    List<Shard> slices = new ArrayList<>();
    for (int first = 0; first < count; first++) {
      var indexes = IntStream.iterate(first, i -> i < methods.size(), i -> i + count);
      slices.add(new Shard(suite, indexes.mapToObj(methods::get).toList(), seconds / count));
    }
    return slices;
  }

  boolean hasTag(String tag) {
    return methods.stream().anyMatch(method -> method.tags().contains(tag));
  }

  String name() {
    return methods.stream()
        .map(TestMethod::simpleClassName)
        .distinct()
        .collect(joining(" ", suite.module().getFileName() + ": ", ""));
  }
}
