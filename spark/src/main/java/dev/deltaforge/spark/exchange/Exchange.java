package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.exchange.LaneRdd.Piece;
import dev.deltaforge.spark.placement.Shuffles;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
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

  /** The output that holds mail after its first hop, and the route of the second. */
  private record Halfway(Output output, Route secondHop) {}

  private final SparkContext spark;
  private final int lanes;
  private final int lanesPerHome;
  private final Routing routing;
  private final IntFunction<List<String>> homes;
  private final Shuffles shuffles;
  private final NavigableMap<Integer, List<Mail>> waiting = new TreeMap<>();

  /** By the stage that it is for, the mail that an earlier stage's tasks took halfway. */
  private final NavigableMap<Integer, List<Halfway>> halfway = new TreeMap<>();

  private final List<Output> outputs = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private Delivery delivery;
  private long relayTasks;

  public Exchange(
      SparkContext spark,
      int lanes,
      int lanesPerHome,
      Routing routing,
      IntFunction<List<String>> homes,
      Shuffles shuffles) {
    this.spark = spark;
    this.lanes = lanes;
    this.lanesPerHome = lanesPerHome;
    this.routing = routing;
    this.homes = homes;
    this.shuffles = shuffles;
  }

  /** Returns the output of a stage whose tasks do {@code work} on what was sent to them. */
  public <R extends Serializable> Output plan(Stage<R> stage, Work<Task<R>> work) {
    if (delivery == null || delivery.stage() != stage.number()) {
      delivery = deliver(stage.number());
      waiting.headMap(stage.number(), true).clear();
      halfway.headMap(stage.number(), true).clear();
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
        new Output(
            tasks, new Addresses(stage.sendsTo(), lanes), delivery.sources(), replication()));
  }

  /** Notes what each task of a finished stage sent to each of {@code stages}. */
  public void sent(Output output, List<Integer> stages, List<List<Traffic>> byTask) {
    Addresses addresses = new Addresses(stages, lanes);
    for (int i = 0; i < addresses.trays(); i++) {
      int tray = i;
      Mail mail =
          new Mail(output, tray * lanes, byTask.stream().map(sent -> sent.get(tray)).toList());
      output.bytes += mail.bytes();
      waiting.computeIfAbsent(addresses.stageOf(tray), stage -> new ArrayList<>()).add(mail);
    }
  }

  /** Returns how many tasks it has added, to make first hops. */
  public long relayTasks() {
    return relayTasks;
  }

  @Override
  public void close() {
    for (Output output : outputs) {
      drop(output);
      spark.env().mapOutputTracker().unregisterShuffle(output.shuffle().shuffleId());
    }
    outputs.clear();
    waiting.clear();
    halfway.clear();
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
   * first. For that its tasks must be laid out as a relay's are, one for each lane in their order.
   * A stage that sends nothing is left alone, since it may be a dry run.
   */
  private Optional<Integer> stageToRelayFor(Stage<?> stage, List<? extends Piece<?>> pieces) {
    boolean fits =
        !stage.sendsTo().isEmpty()
            && pieces.size() == lanes
            && pieces.stream().allMatch(piece -> piece.index() == piece.lane());
    return waiting.keySet().stream()
        .filter(later -> fits && waiting.get(later).stream().anyMatch(this::takesTwoHops))
        .findFirst();
  }

  /** As {@link #plan}, for tasks that also make the first hop of the mail for a later stage. */
  private <R extends Serializable> Output planWithFirstHop(
      Stage<R> stage, Work<Task<R>> work, List<Piece<Task<R>>> pieces, int later) {
    List<Mail> mails = waiting.get(later).stream().filter(this::takesTwoHops).toList();
    waiting.get(later).removeIf(this::takesTwoHops);
    Addresses addresses = new Addresses(stage.sendsTo(), lanes).withTransitTray();
    Groups groups = new Groups(lanes);
    Transit transit = new Transit(firstHops(mails, groups), addresses.transitTray());
    LaneRdd<?> tasks = new LaneRdd<>(spark, work, delivery.routes(), transit, pieces, homes);
    List<Output> sources =
        Stream.concat(delivery.sources().stream(), mails.stream().map(Mail::output)).toList();
    Output output = new Output(tasks, addresses, sources, replication());
    output.bytes = mails.stream().mapToLong(Mail::bytes).sum();
    Route secondHop = new Route.FromTransit(output.shuffle(), transit.tray() * lanes, groups);
    halfway.computeIfAbsent(later, first -> new ArrayList<>()).add(new Halfway(output, secondHop));
    return keep(output);
  }

  private boolean takesTwoHops(Mail mail) {
    return !mail.isWithDriver() && routing.takesTwoHops(mail, lanes);
  }

  private Delivery deliver(int stage) {
    Frames[] carried = Stream.generate(Frames::new).limit(lanes).toArray(Frames[]::new);
    List<Route> routes = new ArrayList<>();
    List<Output> sources = new ArrayList<>();
    List<Mail> relayed = new ArrayList<>();
    for (Mail mail : waiting.getOrDefault(stage, List.of())) {
      if (mail.isWithDriver()) {
        for (Traffic sent : mail.traffic()) {
          Frames.split(sent.parcels, 0, parcel -> carried[Parcels.lane(parcel)].add(parcel));
        }
      } else if (takesTwoHops(mail)) {
        relayed.add(mail);
      } else {
        routes.add(new Route.Direct(mail.output().shuffle(), mail.offset()));
        sources.add(mail.output());
      }
    }
    for (Halfway mail : halfway.getOrDefault(stage, List.of())) {
      routes.add(mail.secondHop());
      sources.add(mail.output());
    }
    if (!relayed.isEmpty()) {
      Groups groups = new Groups(lanes);
      Output relay = relay(relayed, groups);
      routes.add(new Route.SecondHop(relay.shuffle(), groups));
      sources.add(relay);
    }
    return new Delivery(
        stage, routes, sources, relayed.stream().map(Mail::output).toList(), carried);
  }

  /** Returns the output of a task in each lane, which gathers a share of its group's parcels. */
  private Output relay(List<Mail> mails, Groups groups) {
    List<Piece<Void>> pieces =
        IntStream.range(0, lanes)
            .mapToObj(lane -> new Piece<Void>(lane, lane, null, new byte[0]))
            .toList();
    LaneRdd<?> tasks =
        new LaneRdd<>(spark, new Relay(), firstHops(mails, groups), Transit.NONE, pieces, homes);
    Output relay =
        new Output(tasks, groups, mails.stream().map(Mail::output).toList(), replication());
    relay.bytes = mails.stream().mapToLong(Mail::bytes).sum();
    relayTasks += lanes;
    return keep(relay);
  }

  private static List<Route> firstHops(List<Mail> mails, Groups groups) {
    List<Route> routes = new ArrayList<>();
    for (Mail mail : mails) {
      int senders = mail.traffic().size();
      routes.add(new Route.FirstHop(mail.output().shuffle(), mail.offset(), senders, groups));
    }
    return routes;
  }

  /** Output that has been used is needed only to make again what a lost executor held. */
  private void dropUnneeded() {
    Set<Output> unread = new HashSet<>(delivery.sources());
    waiting.values().stream()
        .flatMap(List::stream)
        .filter(mail -> !mail.isWithDriver())
        .forEach(mail -> unread.add(mail.output()));
    halfway.values().stream().flatMap(List::stream).forEach(mail -> unread.add(mail.output()));
    unread.addAll(delivery.relayed());
    Set<Output> lineage = new HashSet<>();
    unread.forEach(output -> output.addLineageTo(lineage));
    long bytes = lineage.stream().filter(Output::isKept).mapToLong(output -> output.bytes).sum();
    Set<Output> needed = shuffles.haveRoomFor(ROOM_TO_KEEP * bytes) ? lineage : unread;
    outputs.stream().filter(output -> !needed.contains(output)).forEach(this::drop);
  }

  private Replication replication() {
    return routing.replication().forStageAt(Duration.ofNanos(System.nanoTime() - startNanos));
  }

  private Output keep(Output output) {
    outputs.add(output);
    shuffles.keep(output.shuffle().shuffleId());
    return output;
  }

  /** Spark's scheduler still knows of it, and would die if it did not. */
  private void drop(Output output) {
    output.markDropped();
    shuffles.drop(output.shuffle().shuffleId());
  }
}
