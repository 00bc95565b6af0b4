package dev.deltaforge.faults.load;

import com.google.common.util.concurrent.RateLimiter;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event;
import dev.deltaforge.faults.history.Event.Began;
import dev.deltaforge.faults.history.Event.Ended;
import dev.deltaforge.faults.history.Event.Sent;
import dev.deltaforge.faults.history.Event.Status;
import dev.deltaforge.faults.history.Event.Stuck;
import dev.deltaforge.faults.history.Recorder;
import dev.deltaforge.faults.oracle.Poison;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.StoreAccess;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Missed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * All the clients of one store, from its first crawl until {@link #finish}.
 *
 * <p>Each server has a writer, a reader and an auditor of its own, so that one silent server cannot
 * hold up all, and as many again pick a server anew for each request.
 */
public final class Load implements AutoCloseable {
  public static final Duration TIME_TO_FINISH = Duration.ofMinutes(2);

  private static final long WRITE_PAUSE_MILLIS = 250;
  private static final long READ_PAUSE_MILLIS = 30;
  private static final long RUN_PAUSE_MILLIS = 1000;
  private static final long ADMIN_PAUSE_MILLIS = 10_000;
  private static final int INGEST_WRITERS = 3;
  private static final int CROWD = 12;
  private static final Duration TIME_TO_CROWD = Duration.ofSeconds(20);
  private static final int BAD_USAGE = 400;
  private static final int STEADY_READERS_OF_EACH_SERVER = 48;

  private final Recorder recorder;
  private final Calls calls;
  private final Began began;
  private final Web web;
  private final Pages pages;
  private final Auditor auditor;
  private final Sent firstCrawl;
  private final Random seeds;
  private final List<Writer> writers = new ArrayList<>();
  private final List<Stager> stagers = new ArrayList<>();
  private final List<Operator> operators = new ArrayList<>();
  private final ClientGroup adminTasks = new ClientGroup();
  private final ClientGroup writing = new ClientGroup();
  private final ClientGroup reading = new ClientGroup();

  /** Null unless the load has repairs. */
  private Repairers repairers;

  private Operator deployer;

  /** Submits a first crawl, and returns once it is published and the clients are at work. */
  public Load(List<String> servers, Http http, long seed, Pages pages, Path historyFile)
      throws IOException {
    recorder = new Recorder(historyFile);
    calls = new Calls(servers, http, recorder);
    Status base = firstStatus();
    String tag = "load" + seed + "at" + base.accepted() + "x";
    began = calls.record(new Began(Clock.nowUs(), tag, base.accepted() > 0));
    web = new Web(tag, pages);
    this.pages = pages;
    auditor = new Auditor(calls, base.head().version());
    firstCrawl = calls.record(new Sent(Clock.nowUs(), tag + "-first", web.firstCrawl()));
    Clock.await(
        "an acknowledgement",
        () -> ClientGroup.succeeds(() -> calls.submit(calls.anyServer(), firstCrawl)));
    Clock.await(
        "a first version", () -> ClientGroup.succeeds(() -> calls.run(calls.anyServer(), "auto")));

    seeds = new Random(seed);
    for (String server : servers) {
      start(() -> server);
      start(calls::anyServer);
    }
    // Asking for the delta path keeps a fallback to full runs from hiding a broken one.
    Random modes = new Random(seeds.nextLong());
    writing.start(
        RUN_PAUSE_MILLIS,
        () -> calls.run(calls.anyServer(), modes.nextInt(40) == 0 ? "full" : "incremental"));
    Random changes = new Random(seeds.nextLong());
    writing.start(
        WRITE_PAUSE_MILLIS,
        stager(id -> new Sent(Clock.nowUs(), id, web.orderedChanges(changes)))::step);
  }

  /** Adds writers that send to the ingest processes. */
  public void addIngestWriters(long seed) {
    Random own = new Random(~seed);
    for (int i = 0; i < INGEST_WRITERS; i++) {
      startWriter(calls::anyIngestProcess, own.nextLong());
    }
    Stager stager =
        new Stager(
            calls,
            id -> new Sent(Clock.nowUs(), id, web.orderedChanges(own)),
            began.tag() + "-staged-apart",
            calls::anyIngestProcess,
            own.nextLong());
    stagers.add(stager);
    writing.start(WRITE_PAUSE_MILLIS, stager::step);
  }

  /** Adds snapshots, which delete all rows but this load's, and pins, which need true clocks. */
  public void addSnapshotsAndPins() {
    Random contents = new Random(seeds.nextLong());
    adminTasks.start(
        ADMIN_PAUSE_MILLIS,
        stager(id -> new Sent(Clock.nowUs(), id, web.snapshot(contents), true))::step);
    String unconfirmed = began.tag() + "-unconfirmed?snapshot=true";
    adminTasks.start(
        ADMIN_PAUSE_MILLIS,
        () -> calls.misuse(calls.anyServer(), unconfirmed, web.forbiddenLine(), BAD_USAGE));
    Reads reads = new Reads(calls, began, calls::anyServer);
    adminTasks.start(
        RUN_PAUSE_MILLIS, new Pinner(calls, reads, new Random(seeds.nextLong()))::step);
  }

  /**
   * Adds rollbacks, quarantines, releases, cancellations, snapshots and a poison page, on a store
   * that has no other load. Its servers must quarantine what exceeds {@link Poison#BUDGET}.
   */
  public void addRepairs() {
    repairers = new Repairers(new Reads(calls, began, calls::anyServer), web, seeds);
    Random contents = new Random(seeds.nextLong());
    Supplier<String> lines = () -> web.snapshot(contents) + repairers.quarantinedPages();
    repairers.joinIn(adminTasks, stager(id -> new Sent(Clock.nowUs(), id, lines.get(), true)));
  }

  /** Returns the clients that {@link #addRepairs} added. */
  public Repairers repairers() {
    return repairers;
  }

  /** Adds backups and deployments, on a store that has no other load. */
  public void addOperator(StoreAccess store, Path scratch) {
    Executor turn = repairers == null ? Runnable::run : repairers.apartFromPoison();
    Operator operator = new Operator(calls, store, scratch, firstCrawl, pages, turn);
    operators.add(operator);
    adminTasks.start(ADMIN_PAUSE_MILLIS, operator::backUp);
    adminTasks.start(2 * ADMIN_PAUSE_MILLIS, () -> turn.execute(operator::deploy));
  }

  /** Deploys a job with other rows, does something at once, and waits until that job is live. */
  public void deploy(StoreAccess store, Path scratch, Runnable meanwhile) {
    if (deployer == null) {
      deployer = new Operator(calls, store, scratch, firstCrawl, pages, Runnable::run);
    }
    deployer.beginDeployment();
    meanwhile.run();
    Clock.await("the new job to go live", deployer::deploymentHasEnded);
  }

  /**
   * Adds reads of one row, at a steady rate. While a server is silent, the others get its share.
   */
  public void addReads(int perSecond) {
    RateLimiter pace = RateLimiter.create(perSecond);
    for (String server : calls.servers()) {
      Reads reads = new Reads(calls, began, () -> server);
      for (int i = 0; i < STEADY_READERS_OF_EACH_SERVER; i++) {
        Reader reader = new Reader(reads, web, new Random(seeds.nextLong()));
        reading.start(0, () -> reader.readOneRow(pace));
      }
    }
  }

  /** Adds to the history what happened outside the clients. */
  public void note(Event event) {
    calls.record(event);
  }

  /** Strikes while several more writers send to one process without a pause. */
  public <T> T whileCrowding(String process, Supplier<T> strike) {
    var hasStruck = new AtomicBoolean();
    var acknowledged = new AtomicInteger();
    for (int i = 0; i < CROWD; i++) {
      Writer writer = newWriter(() -> process, seeds.nextLong());
      writing.once(
          () -> {
            while (!hasStruck.get()) {
              writer.step();
              acknowledged.incrementAndGet();
            }
          });
    }
    try {
      Missed.unless(
          Clock.within(TIME_TO_CROWD, () -> acknowledged.get() >= CROWD), "it took no uploads");
      return strike.get();
    } finally {
      hasStruck.set(true);
    }
  }

  /** Has earlier requests arrive again, whether they were accepted, refused or never answered. */
  public Cure sendLateCopies() {
    return calls.lateCopies().deliver(new Random(seeds.nextLong()));
  }

  public void awaitAcknowledgement() {
    long before = calls.newestAcknowledged();
    Clock.await("a batch to be acknowledged", () -> calls.newestAcknowledged() > before);
  }

  /** Waits until a batch is acknowledged, and then until it is published. */
  public void awaitProgress() {
    awaitAcknowledgement();
    long acknowledged = calls.newestAcknowledged();
    Clock.await("a new version", () -> calls.newestPublished() >= acknowledged);
  }

  /** As {@link #awaitProgress}, under a fault that may well forbid it. */
  public void allowProgress(Duration timeout) {
    long next = calls.newestAcknowledged() + 1;
    Clock.within(timeout, () -> calls.newestPublished() >= next);
  }

  /** Stops writing, and lets the system finish. If it does not, the history shows that. */
  public void finish(Duration timeout) {
    adminTasks.stop();
    if (repairers != null) {
      repairers.finish(timeout);
    }
    if (!eventually(timeout, () -> operators.forEach(Operator::backUp))) {
      calls.record(new Stuck("No backup could be made, even after the faults."));
    }
    if (!Clock.within(timeout, () -> operators.stream().allMatch(Operator::deploymentHasEnded))) {
      calls.record(new Stuck("A new job did not go live, even after the faults."));
    }
    long stoppedUs = Clock.nowUs();
    writing.stop();
    if (eventually(timeout, () -> writers.forEach(Writer::finish))
        && eventually(timeout, () -> stagers.forEach(Stager::finish))
        && eventually(timeout, () -> calls.run(calls.anyServer(), "auto"))) {
      Clock.within(timeout, auditor::hasCaughtUp);
      Reads reads = new Reads(calls, began, calls::anyServer);
      eventually(
          timeout,
          () -> reads.whole(reads.describe(calls.status(calls.anyServer()).head().version())));
    }
    reading.stop();
    if (repairers != null) {
      repairers.listBatches(timeout);
    }
    if (pages == Pages.NOISY && calls.noiseLines() == 0) {
      calls.record(new Stuck("No line was taken for noise."));
    }
    calls.record(new Ended(stoppedUs));
  }

  @Override
  public void close() throws IOException {
    try (recorder) {
      adminTasks.stop();
      writing.stop();
      reading.stop();
    }
  }

  private void startWriter(Supplier<String> server, long seed) {
    writing.start(WRITE_PAUSE_MILLIS, newWriter(server, seed)::step);
  }

  private Writer newWriter(Supplier<String> server, long seed) {
    Writer writer = new Writer(calls, web, began.tag() + "-" + writers.size(), server, seed);
    writers.add(writer);
    return writer;
  }

  private void start(Supplier<String> server) {
    startWriter(server, seeds.nextLong());
    Reads reads = new Reads(calls, began, server);
    reading.start(READ_PAUSE_MILLIS, new Reader(reads, web, new Random(seeds.nextLong()))::step);
    reading.start(READ_PAUSE_MILLIS, () -> auditor.step(reads));
  }

  private Stager stager(Function<String, Sent> batchNamed) {
    String name = began.tag() + "-staged" + stagers.size();
    Stager stager = new Stager(calls, batchNamed, name, calls::anyServer, seeds.nextLong());
    stagers.add(stager);
    return stager;
  }

  private Status firstStatus() {
    List<Status> seen = new ArrayList<>();
    Clock.await(
        "a status", () -> ClientGroup.succeeds(() -> seen.add(calls.status(calls.anyServer()))));
    return seen.get(0);
  }

  static boolean eventually(Duration timeout, Runnable step) {
    return Clock.within(timeout, () -> ClientGroup.succeeds(step));
  }
}
