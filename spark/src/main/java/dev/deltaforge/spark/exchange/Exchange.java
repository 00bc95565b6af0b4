package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.exchange.LaneRdd.Piece;
import dev.deltaforge.spark.exchange.Mail.Way;
import dev.deltaforge.spark.placement.DiskSpace;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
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

/** The driver's account of one workflow's mail, from which it wires up each stage. One thread. */
public final class Exchange implements AutoCloseable {
  /** Output that has been used is kept while the disks have room for so many times as much. */
  private static final int ROOM_TO_KEEP = 4;

  /** How one stage's tasks get their parcels. */
  private record Delivery(
      int stage,
      List<Route> routes,
      List<Output> sources,
      List<Output> relayed,
      Frames[] carried) {}

  private final SparkContext spark;
  private final int lanes;
  private final int lanesPerHome;

  private final IntFunction<List<String>> homes;
  private final DiskSpace disks;
  private final NavigableMap<Integer, List<Mail>> waiting = new TreeMap<>();

  private final List<Output> outputs = new ArrayList<>();

  private Delivery delivery;
  private long relayTasks;

  public Exchange(
      SparkContext spark,
      int lanes,
      int lanesPerHome,
      IntFunction<List<String>> homes,
      DiskSpace disks) {
    this.spark = spark;
    this.lanes = lanes;
    this.lanesPerHome = lanesPerHome;

    this.homes = homes;
    this.disks = disks;
  }

  /** Returns the output of a stage whose tasks do {@code work} on what was sent to them. */
  public <R extends Serializable> Output plan(Stage<R> stage, Work<Task<R>> work) {
    if (delivery == null || delivery.stage() != stage.number()) {
      delivery = deliver(stage.number());
      waiting.headMap(stage.number(), true).clear();

      dropUnneeded();
    }
    List<Piece<Task<R>>> pieces = new ArrayList<>();
    for (Task<R> task : inTurns(stage.tasks())) {
      byte[] carried = delivery.carried()[task.lane()].toByteArray();
      pieces.add(new Piece<>(pieces.size(), task.lane(), task, carried));
    }
    Optional<Integer> later = stageToRelayFor(stage, pieces);
    if (later.isPresent()) {
      return planWithFirstHop(stage, work, pieces, later.get());
    }
    LaneRdd<?> tasks = new LaneRdd<>(spark, work, delivery.routes(), Transit.NONE, pieces, homes);
    return keep(
        new Output(tasks, new Addresses(stage.sendsTo(), lanes).partitions(), delivery.sources()));
  }

  /** Notes what each task of a finished stage sent to each of {@code stages}. */
  public void sent(Output output, List<Integer> stages, List<Sent> byTask) {
    Addresses addresses = new Addresses(stages, lanes);
    for (int i = 0; i < addresses.trays(); i++) {
      int tray = i;
      boolean isWithDriver =
          byTask.stream().allMatch(sent -> sent.trays().get(tray).parcels != null);
      Map<Way, List<Traffic>> byWay = new EnumMap<>(Way.class);
      for (Sent sent : byTask) {
        Traffic traffic = sent.trays().get(tray);
        if (traffic.bytes > 0) {
          Way shuffled = sent.twoHops().get(tray) ? Way.TWO_HOPS : Way.ONE_HOP;
          byWay
              .computeIfAbsent(isWithDriver ? Way.DRIVER : shuffled, way -> new ArrayList<>())
              .add(traffic);
          output.bytes += traffic.bytes;
        }
      }
      byWay.forEach(
          (way, traffic) ->
              waiting
                  .computeIfAbsent(addresses.stageOf(tray), stage -> new ArrayList<>())
                  .add(
                      new Mail(output, way, addresses.offset(tray, way == Way.TWO_HOPS), traffic)));
    }
  }

  /** Returns how many tasks it has added, to make first hops. */
  public long relayTasks() {
    return relayTasks;
  }

  @Override
  public void close() {
    // Even those that were dropped before, since Spark may have made them again.
    outputs.forEach(Output::drop);
    outputs.clear();
    waiting.clear();

    delivery = null;
  }

  /**
   * Puts each home's first lane before any second, so that the idle help whoever is most behind.
   */
  private <T extends Task<?>> List<T> inTurns(List<T> tasks) {
    return tasks.stream()
        .sorted(Comparator.comparingInt(task -> task.lane() % lanesPerHome))
        .toList();
  }

  /**
   * Returns the next later stage for which mail waits to take two hops, if this stage can make the
   * first. For that it must have a task in each lane. A stage that sends nothing is left alone,
   * since it may be a dry run.
   */
  private Optional<Integer> stageToRelayFor(Stage<?> stage, List<? extends Piece<?>> pieces) {
    boolean fits = !stage.sendsTo().isEmpty() && pieces.size() == lanes;
    return waiting.keySet().stream()
        .filter(later -> fits && waiting.get(later).stream().anyMatch(Mail::takesTwoHops))
        .findFirst();
  }

  /** As {@link #plan}, for tasks that also make the first hop of the mail for a later stage. */
  private <R extends Serializable> Output planWithFirstHop(
      Stage<R> stage, Work<Task<R>> work, List<Piece<Task<R>>> pieces, int later) {
    List<Mail> mails = waiting.get(later).stream().filter(Mail::takesTwoHops).toList();
    waiting.get(later).removeIf(Mail::takesTwoHops);
    int offset = new Addresses(stage.sendsTo(), lanes).partitions();
    Transit transit = new Transit(routesOf(mails), offset);
    LaneRdd<?> tasks = new LaneRdd<>(spark, work, delivery.routes(), transit, pieces, homes);
    List<Output> sources =
        Stream.concat(delivery.sources().stream(), mails.stream().map(Mail::output)).toList();
    Output output = new Output(tasks, offset + lanes, sources);
    output.bytes = mails.stream().mapToLong(Mail::bytes).sum();
    waiting.get(later).add(new Mail(output, Way.ONE_HOP, offset, List.of()));
    return keep(output);
  }

  private Delivery deliver(int stage) {
    Frames[] carried = Stream.generate(Frames::new).limit(lanes).toArray(Frames[]::new);
    List<Route> routes = new ArrayList<>();
    List<Output> sources = new ArrayList<>();
    List<Mail> relayed = new ArrayList<>();
    for (Mail mail : waiting.getOrDefault(stage, List.of())) {
      if (mail.way() == Way.DRIVER) {
        for (Traffic sent : mail.traffic()) {
          Frames.split(sent.parcels, 0, parcel -> carried[Parcels.lane(parcel)].add(parcel));
        }
      } else if (mail.takesTwoHops()) {
        relayed.add(mail);
      } else {
        routes.add(mail.route());
        sources.add(mail.output());
      }
    }
    if (!relayed.isEmpty()) {
      Output relay = relay(relayed);
      routes.add(new Route(relay.shuffle(), 0));
      sources.add(relay);
    }
    return new Delivery(
        stage, routes, sources, relayed.stream().map(Mail::output).toList(), carried);
  }

  /** Returns the output of a task in each lane, which gathers a share of its group's parcels. */
  private Output relay(List<Mail> mails) {
    List<Piece<Void>> pieces =
        IntStream.range(0, lanes)
            .mapToObj(lane -> new Piece<Void>(lane, lane, null, new byte[0]))
            .toList();
    LaneRdd<?> tasks =
        new LaneRdd<>(spark, new Relay(), routesOf(mails), Transit.NONE, pieces, homes);
    Output relay = new Output(tasks, lanes, mails.stream().map(Mail::output).toList());
    relay.bytes = mails.stream().mapToLong(Mail::bytes).sum();
    relayTasks += lanes;
    return keep(relay);
  }

  private static List<Route> routesOf(List<Mail> mails) {
    return mails.stream().map(Mail::route).toList();
  }

  /** Output that has been used is needed only to make again what a lost executor held. */
  private void dropUnneeded() {
    Set<Output> unread = new HashSet<>(delivery.sources());
    waiting.values().stream()
        .flatMap(List::stream)
        .filter(mail -> mail.way() != Way.DRIVER)
        .forEach(mail -> unread.add(mail.output()));

    unread.addAll(delivery.relayed());
    Set<Output> lineage = new HashSet<>();
    unread.forEach(output -> output.addLineageTo(lineage));
    long bytes = lineage.stream().filter(Output::isKept).mapToLong(output -> output.bytes).sum();
    Set<Output> needed = disks.haveRoomFor(ROOM_TO_KEEP * bytes) ? lineage : unread;
    outputs.stream()
        .filter(output -> output.isKept() && !needed.contains(output))
        .forEach(Output::drop);
  }

  private Output keep(Output output) {
    outputs.add(output);

    return output;
  }
}
