package dev.deltaforge.spark.shuffle;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.placement.DiskSpace;
import dev.deltaforge.spark.shuffle.ShardRdd.TaskPartition;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;

/**
 * Tracks, on the driver, what each stage of one workflow has sent, and builds the RDD of each stage
 * from that. Confined to one thread.
 */
public final class ShufflePlanner implements AutoCloseable {
  /** Output that has been used is kept while the disks have room for so many times as much. */
  private static final int ROOM_TO_KEEP = 4;

  /** How one stage's tasks get their bundles. */
  private record Delivery(
      int stage,
      List<ShuffleRange> ranges,
      List<ShuffleStage> sources,
      List<ShuffleStage> relayed) {}

  private final SparkContext spark;
  private final int shards;
  private final int shardsPerWorker;

  private final IntFunction<List<String>> locations;
  private final DiskSpace disks;
  private final NavigableMap<Integer, List<StageOutput>> waiting = new TreeMap<>();
  private final Map<Integer, TaskOrder> orders = new HashMap<>();

  private final List<ShuffleStage> outputs = new ArrayList<>();

  private Delivery delivery;
  private long relayTasks;

  public ShufflePlanner(
      SparkContext spark,
      int shards,
      int shardsPerWorker,
      IntFunction<List<String>> locations,
      DiskSpace disks) {
    this.spark = spark;
    this.shards = shards;
    this.shardsPerWorker = shardsPerWorker;

    this.locations = locations;
    this.disks = disks;
  }

  /** Returns the output of a stage whose tasks do {@code work} on what was sent to them. */
  public <R extends Serializable> ShuffleStage plan(Stage<R> stage, TaskFunction<Task<R>> work) {
    if (delivery == null || delivery.stage() != stage.number()) {
      delivery = deliver(stage.number());
      waiting.headMap(stage.number(), true).clear();

      dropUnneeded();
    }
    List<TaskPartition<Task<R>>> partitions = new ArrayList<>();
    for (Task<R> task : ordered(stage.number(), stage.tasks())) {
      partitions.add(new TaskPartition<>(partitions.size(), task.shard(), new Checksummed<>(task)));
    }
    Optional<Integer> later = stageToRelayFor(stage, partitions);
    if (later.isPresent()) {
      return planWithFirstHop(stage, work, partitions, later.get());
    }
    // Or one host without a route to the service would get the same calls in every run.
    boolean calls = stage.tasks().stream().anyMatch(Task::hasExternalEffects);
    ShardRdd<?> tasks =
        new ShardRdd<>(
            spark,
            work,
            delivery.ranges(),
            InlineRelay.NONE,
            partitions,
            calls ? shard -> List.of() : locations);
    return keep(
        new ShuffleStage(
            tasks, new ShuffleLayout(stage.sendsTo(), shards).partitions(), delivery.sources()));
  }

  /** Notes what each task of a finished stage sent to each of {@code stages}. */
  public void sent(ShuffleStage output, List<Integer> stages, List<Sent> byTask) {
    ShuffleLayout layout = new ShuffleLayout(stages, shards);
    for (int i = 0; i < layout.destinations(); i++) {
      int destination = i;
      Map<Boolean, List<Traffic>> byHops = new TreeMap<>();
      for (Sent sent : byTask) {
        Traffic traffic = sent.destinations().get(destination);
        if (traffic.bytes() > 0) {
          byHops
              .computeIfAbsent(sent.twoHops().get(destination), first -> new ArrayList<>())
              .add(traffic);
          output.bytes += traffic.bytes();
          orderOf(layout.stageOf(destination)).add(traffic);
        }
      }
      byHops.forEach(
          (twoHops, traffic) ->
              waiting
                  .computeIfAbsent(layout.stageOf(destination), stage -> new ArrayList<>())
                  .add(
                      new StageOutput(
                          output, twoHops, layout.offset(destination, twoHops), traffic)));
    }
  }

  /** Returns how many tasks it has added, to make first hops. */
  public long relayTasks() {
    return relayTasks;
  }

  @Override
  public void close() {
    // Even those that were dropped before, since Spark may have made them again.
    outputs.forEach(ShuffleStage::drop);
    outputs.clear();
    waiting.clear();

    delivery = null;
  }

  private <T extends Task<?>> List<T> ordered(int stage, List<T> tasks) {
    return tasks.stream()
        .sorted(Comparator.comparing(Task::shard, orderOf(stage).ofShards()))
        .toList();
  }

  private TaskOrder orderOf(int stage) {
    return orders.computeIfAbsent(stage, first -> new TaskOrder(shards, shardsPerWorker));
  }

  /**
   * Returns the next later stage that has two-hop input waiting, if this stage can make the first
   * hop. For that it must have a task in each shard. A stage that sends nothing is left alone,
   * since it may be a dry run.
   */
  private Optional<Integer> stageToRelayFor(
      Stage<?> stage, List<? extends TaskPartition<?>> partitions) {
    boolean fits = !stage.sendsTo().isEmpty() && partitions.size() == shards;
    return waiting.keySet().stream()
        .filter(later -> fits && waiting.get(later).stream().anyMatch(StageOutput::takesTwoHops))
        .findFirst();
  }

  /** As {@link #plan}, for tasks that also make the first hop of a later stage's input. */
  private <R extends Serializable> ShuffleStage planWithFirstHop(
      Stage<R> stage,
      TaskFunction<Task<R>> work,
      List<TaskPartition<Task<R>>> partitions,
      int later) {
    List<StageOutput> parts =
        waiting.get(later).stream().filter(StageOutput::takesTwoHops).toList();
    waiting.get(later).removeIf(StageOutput::takesTwoHops);
    int offset = new ShuffleLayout(stage.sendsTo(), shards).partitions();
    InlineRelay inlineRelay = new InlineRelay(rangesOf(parts), offset);
    ShardRdd<?> tasks =
        new ShardRdd<>(spark, work, delivery.ranges(), inlineRelay, partitions, locations);
    List<ShuffleStage> sources =
        Stream.concat(delivery.sources().stream(), parts.stream().map(StageOutput::source))
            .toList();
    ShuffleStage output = new ShuffleStage(tasks, offset + shards, sources);
    output.bytes = parts.stream().mapToLong(StageOutput::bytes).sum();
    waiting.get(later).add(new StageOutput(output, /* takesTwoHops= */ false, offset, List.of()));
    return keep(output);
  }

  private Delivery deliver(int stage) {
    List<ShuffleRange> ranges = new ArrayList<>();
    List<ShuffleStage> sources = new ArrayList<>();
    List<StageOutput> relayed = new ArrayList<>();
    for (StageOutput part : waiting.getOrDefault(stage, List.of())) {
      if (part.takesTwoHops()) {
        relayed.add(part);
      } else {
        ranges.add(part.range());
        sources.add(part.source());
      }
    }
    if (!relayed.isEmpty()) {
      ShuffleStage relay = relay(relayed);
      ranges.add(new ShuffleRange(relay.shuffle(), 0));
      sources.add(relay);
    }
    return new Delivery(stage, ranges, sources, relayed.stream().map(StageOutput::source).toList());
  }

  /** Returns the output of a task in each shard, which gathers a share of its group's bundles. */
  private ShuffleStage relay(List<StageOutput> parts) {
    List<TaskPartition<Void>> partitions =
        IntStream.range(0, shards)
            .mapToObj(shard -> new TaskPartition<Void>(shard, shard, new Checksummed<>(null)))
            .toList();
    ShardRdd<?> tasks =
        new ShardRdd<>(
            spark, new Relay(), rangesOf(parts), InlineRelay.NONE, partitions, locations);
    ShuffleStage relay =
        new ShuffleStage(tasks, shards, parts.stream().map(StageOutput::source).toList());
    relay.bytes = parts.stream().mapToLong(StageOutput::bytes).sum();
    relayTasks += shards;
    return keep(relay);
  }

  private static List<ShuffleRange> rangesOf(List<StageOutput> parts) {
    return parts.stream().map(StageOutput::range).toList();
  }

  /** Output that has been used is needed only to make again what a lost executor held. */
  private void dropUnneeded() {
    Set<ShuffleStage> unread = new HashSet<>(delivery.sources());
    waiting.values().stream().flatMap(List::stream).forEach(part -> unread.add(part.source()));

    unread.addAll(delivery.relayed());
    Set<ShuffleStage> lineage = new HashSet<>();
    unread.forEach(output -> output.addLineageTo(lineage));
    long bytes =
        lineage.stream().filter(ShuffleStage::isKept).mapToLong(output -> output.bytes).sum();
    Set<ShuffleStage> needed = disks.haveRoomFor(ROOM_TO_KEEP * bytes) ? lineage : unread;
    outputs.stream()
        .filter(output -> output.isKept() && !needed.contains(output))
        .forEach(ShuffleStage::drop);
  }

  private ShuffleStage keep(ShuffleStage output) {
    outputs.add(output);

    return output;
  }
}
