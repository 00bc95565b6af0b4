package dev.deltaforge.server;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SINK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.connect.Connectors;
import dev.deltaforge.connect.deliver.Sinks;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.Revisions;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** How servers keep sinks and consumers. Real targets are tested in qa/connector-tests. */
class SinksTest extends ServerCase {
  private final MemorySink.Target target = new MemorySink.Target();
  private final ConnectorSpec sink = ConnectorSpec.sink("search", target.url);

  @Test
  void theLeaderKeepsASinkGoingAndTheNextLeaderGoesOnWithoutALoad() throws Exception {
    Server first = rig.start();
    Client client = Rig.client(first);
    client.addConnector(sink, null);
    publish(client, "red hen");
    await(() -> client.consumers().get(0).version() == 1);
    first.close();

    Client second = Rig.client(rig.start());
    publish(second, "grey hen");
    await(() -> second.status().connectors().get(0).position().version() == 2);

    assertThat(target.tables.get("words")).containsOnlyKeys("grey", "hen");
    assertThat(target.loads).hasValue(1);
    assertThat(target.changes).hasValue(4);
  }

  @Test
  void aSinkThatHangsHoldsUpNeitherRunsNorOtherSinks() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    var hanging = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    target.onWrite =
        () -> {
          hanging.complete(null);
          release.join();
        };
    client.addConnector(sink, null);
    client.addConnector(ConnectorSpec.sink("other", new MemorySink.Target().url), null);
    publish(client, "red");
    hanging.join();

    publish(client, "grey");
    await(() -> client.consumers().get(0).version() == 2);

    assertThat(client.consumers().get(1).lagVersions()).isEqualTo(2);
    assertThat(Rig.raw(server, "GET /metrics").body())
        .contains("deltaforge_consumer_lag_versions{consumer=\"search\"} 2.0");
    release.complete(null);
    assertThat(client.syncConnector(SINK, "search", Resume.NONE).position().lagVersions()).isZero();
    assertThat(target.tables.get("words")).containsOnlyKeys("grey");
  }

  @Test
  void aFrozenTargetLetsGoOfTheWorkersAndItsStepStillCounts() {
    publish(Rig.client(rig.start()), "a b c d e f g h i j k l");
    var writers = new AtomicInteger();
    var hanging = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    target.onWrite =
        () -> {
          if (writers.incrementAndGet() == 2) {
            hanging.complete(null);
          }
          release.join();
        };
    var other = new MemorySink.Target();
    record Item(String id) {}
    JobCode job =
        JobCode.of(
            "items", it -> it.output("items", it.input(Input.of("items", Item.class, "id")), "id"));
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")));
        Runner workers = new TwoShards(new ThreadRunner(store.storage(), 2));
        var connectors =
            new Connectors(
                store,
                Map.of(SINK, new Sinks(store, () -> workers, () -> job, 1)),
                variable -> null)) {
      rig.close();
      connectors.add(sink, null, Revisions.ALL_SEEN);
      connectors.add(ConnectorSpec.sink("other", other.url), null, Revisions.ALL_SEEN);
      CompletableFuture<?> load =
          CompletableFuture.runAsync(
              () ->
                  connectors.sync(SINK, "search", SyncRequest.of(Resume.NONE), Revisions.ALL_SEEN),
              work -> new Thread(work).start());
      CompletableFuture.anyOf(load, hanging).join();

      connectors.sync(SINK, "other", SyncRequest.of(Resume.NONE), Revisions.ALL_SEEN);

      release.complete(null);
      load.join();
    }
    assertThat(target.tables).isEqualTo(other.tables);
    assertThat(target.changes).hasValue(other.changes.get());
  }

  @Test
  void aSinkThatLosesRaceAfterRaceGoesOnOnceItsRivalIsGone() throws Exception {
    Client client = Rig.client(rig.start());
    var tries = new AtomicInteger();
    var goesOn = new CompletableFuture<Void>();
    target.onWrite =
        () -> {
          if (tries.incrementAndGet() <= 4) {
            throw new DeltaForgeException(ErrorCode.LOST_RACE, "overtaken");
          }
          goesOn.complete(null);
        };
    client.addConnector(sink, null);
    publish(client, "red");

    goesOn.get();

    await(() -> client.consumers().get(0).version() == 1);
    assertThat(target.tables.get("words")).containsOnlyKeys("red");
  }

  private record TwoShards(Runner real) implements Runner {
    @Override
    public int shards(long inputBytes, int partitions) {
      return 2;
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return real.open(job, shards);
    }

    @Override
    public void close() {
      real.close();
    }
  }

  @Test
  void aSinkShowsItsFailureAndIsLoadedAgainOnlyPastItsLimit() throws Exception {
    rig.keep = 1;
    Client client = Rig.client(rig.start());
    client.addConnector(sink, new ConsumerLimit(2, 3600));
    publish(client, "red");
    client.syncConnector(SINK, "search", Resume.NONE);

    for (int lag = 2; lag <= 3; lag++) {
      target.onWrite =
          () -> {
            throw new IllegalStateException("the target is down");
          };
      for (int i = 1; i <= lag; i++) {
        publish(client, "word" + lag + i);
      }
      await(() -> client.connectors(SINK).get(0).failure() != null);
      assertThat(client.connectors(SINK).get(0).failure().message()).contains("the target is down");
      boolean isPastItsLimit = lag == 3;
      // Each try pins the version for a moment.
      await(
          () -> {
            client.clean(1, Optional.empty());
            return client.consumers().get(0).expired() == isPastItsLimit;
          });
      target.onWrite = () -> {};

      assertThat(client.syncConnector(SINK, "search", Resume.NONE).failure()).isNull();
      assertThat(target.tables.get("words")).containsOnlyKeys("word" + lag + lag);
      assertThat(target.loads).hasValue(lag - 1);
    }
  }

  @Test
  void aConsumerKeepsItsVersionUntilItMovesOnOrIsRemoved() {
    Client client = Rig.client(rig.start());
    publish(client, "red");
    String first = client.status().versionId();
    client.saveConsumer("reader", 1, first, null);
    publish(client, "grey");
    String second = client.status().versionId();
    publish(client, "blue");

    assertThat(client.clean(1, Optional.empty()).oldestKept()).isEqualTo(1);
    assertRefused(ErrorCode.EXPIRED, () -> client.saveConsumer("reader", 2, first, null));
    assertThat(client.saveConsumer("reader", 2, second, null).lagVersions()).isEqualTo(1);
    assertThat(client.clean(1, Optional.empty()).oldestKept()).isEqualTo(2);
    assertRefused(ErrorCode.EXPIRED, () -> client.saveConsumer("reader", 1, first, null));
    assertThat(client.removeConsumer("reader")).isTrue();
    assertThat(client.clean(1, Optional.empty()).oldestKept()).isEqualTo(3);
  }

  @Test
  void aConsumerKeepsNothingOnceItHasLaggedForLongerThanItsLimit() {
    Client client = Rig.client(rig.start());
    publish(client, "red");
    client.saveConsumer("reader", 1, client.status().versionId(), null);
    publish(client, "grey");

    var later = Clock.offset(Clock.systemUTC(), Duration.ofDays(2));
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")), later)) {
      assertThat(store.clean(1).oldestKept()).isEqualTo(2);
    }
  }

  @Test
  void aBackupHasTheSinkButLeavesItsTargetAloneUntilItIsSynced() {
    Client client = Rig.client(rig.start());
    client.addConnector(sink, null);
    publish(client, "red");
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      store.copyTo(new LocalStorage(folder.resolve("copy")));
    }
    publish(client, "grey");
    client.syncConnector(SINK, "search", Resume.NONE);
    rig.close();

    try (Store copy = Store.open(new LocalStorage(folder.resolve("copy")));
        LocalService service = LocalService.withoutRunner(copy, () -> null)) {
      assertThat(service.connectors(SINK).get(0).paused()).isTrue();
      assertThat(service.syncConnector(SINK, "search", Resume.NONE).paused()).isFalse();
    }
    assertThat(target.tables.get("words")).containsOnlyKeys("red");
  }

  @Test
  void anOriginalPausesOnceItsCopyHasTakenOverTheTarget() throws Exception {
    Client client = Rig.client(rig.start());
    client.addConnector(sink, null);
    publish(client, "red");
    client.syncConnector(SINK, "search", Resume.NONE);
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      store.copyTo(new LocalStorage(folder.resolve("copy")));
    }
    try (Store copy = Store.open(new LocalStorage(folder.resolve("copy")));
        LocalService service = LocalService.withoutRunner(copy, () -> null)) {
      service.syncConnector(SINK, "search", Resume.NONE);
    }

    publish(client, "grey");

    await(() -> client.connectors(SINK).get(0).paused());
    assertThat(target.tables.get("words")).containsOnlyKeys("red");
  }

  @Test
  void aDefinitionThatCannotWorkIsRefused() {
    Client client = Rig.client(rig.start());
    publish(client, "red");
    client.addConnector(sink, null);
    client.addConnector(sink, null);

    for (String url :
        List.of(
            "memory://me:hunter2@host",
            "memory://me:hunter2?@host",
            "memory://host?Password=hunter2")) {
      assertRefused(
              ErrorCode.BAD_USAGE,
              () -> client.addConnector(ConnectorSpec.sink("my-db", url), null))
          .hasMessageContaining("DELTAFORGE_SINK_MY_DB_PASSWORD")
          .hasMessageNotContaining("hunter2");
    }
    Map.of(
            ConnectorSpec.sink("search", "memory:other"),
            "Remove it first",
            ConnectorSpec.sink("Bad", target.url),
            "cannot be a name",
            ConnectorSpec.sink("a", "solr:x"),
            "memory:",
            ConnectorSpec.sink("a", target.url, "word"),
            "Did you mean 'words'?",
            new ConnectorSpec(SINK, "a", target.url, null, Map.of("words", List.of("cuont")), null),
            "Did you mean 'count'?",
            new ConnectorSpec(SINK, "a", target.url, null, null, Map.of("writer", "1")),
            "Did you mean 'writers'?")
        .forEach(
            (spec, advice) ->
                assertThatThrownBy(() -> client.addConnector(spec, null))
                    .hasMessageContaining(advice));
    assertRefused(ErrorCode.BAD_USAGE, () -> client.removeConsumer("search"));

    assertThat(client.removeConnector(SINK, "search")).isTrue();
    assertThat(client.connectors(SINK)).isEmpty();
    assertThat(client.consumers()).isEmpty();
  }

  private static void publish(Client client, String text) {
    Rig.submit(client, "only", text);
    client.run("auto");
  }
}
