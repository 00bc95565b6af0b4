package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.Query;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two servers divide a table that is larger than the cache of either. */
class DividedTablesTest extends ServerCase {
  private static final List<String> WORDS = IntStream.range(0, 16).mapToObj(i -> "w" + i).toList();
  private static final Runnable FAIL =
      () -> {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server reads no file.");
      };

  private Server first;
  private Server second;

  @Test
  void aServerAsksTheOtherForThatOnesKeysOnly() throws Exception {
    start(4, FAIL, () -> {});
    await(() -> statusesAt(first, "").contains(200));
    assertThat(statusesAt(first, "")).contains(503);
  }

  @Test
  void aTableThatFitsIsNotDivided() throws Exception {
    start(1 << 20, FAIL, () -> {});
    assertThat(statusesAt(first, "")).containsOnly(503);
  }

  @Test
  void everyVersionIsReadRightAlsoOnceTheOwnerIsGone() throws Exception {
    start(4, () -> {}, () -> {});
    for (int version = 1; version < 4; version++) {
      assertCounts(first, version);
      assertCounts(second, version);
      publish("more" + version);
    }
    assertThat(Rig.client(first).rows(Query.of("words", "w1").at(2)).version()).isEqualTo(2);
    second.close();
    assertCounts(first, 4);
  }

  @Test
  void aRememberedAnswerExpiresWithItsVersion() throws Exception {
    start(4, FAIL, () -> {});
    await(() -> statusesAt(first, "&version=1").contains(200));
    publish("more");
    Rig.client(first).clean(1, Optional.empty());
    await(() -> statusesAt(first, "").contains(200));
    assertThat(statusesAt(first, "&version=1")).containsOnly(410);
  }

  @Test
  void anOwnerThatFailsCostsNoAnswer() throws Exception {
    start(4, () -> {}, FAIL);
    assertCounts(first, 1);
  }

  @Test
  void anOwnerThatHangsCostsNoAnswer() throws Exception {
    var back = new CompletableFuture<Void>();
    try {
      start(4, () -> {}, back::join);
      assertCounts(first, 1);
    } finally {
      back.complete(null);
    }
  }

  private void start(long cacheBytes, Runnable onFirstOpen, Runnable onSecondOpen)
      throws Exception {
    List<StoreElection> elections = List.of(rig.election(), rig.election());
    first = start(elections.get(0), cacheBytes, onFirstOpen);
    second = start(elections.get(1), cacheBytes, onSecondOpen);
    await(() -> elections.stream().allMatch(it -> it.members().size() == 2));
    publish("first");
  }

  private Server start(StoreElection election, long cacheBytes, Runnable onOpen) {
    return rig.start(
        election,
        it ->
            new Server.Backend(
                it.store(),
                new Cache(it.files(), cacheBytes, onOpen),
                it.ingest(),
                Optional.empty(),
                it.job(),
                it.runners(),
                Optional.empty()));
  }

  private void publish(String id) {
    Rig.submit(Rig.client(first), id, String.join(" ", WORDS));
    Rig.client(first).run("auto");
  }

  private static void assertCounts(Server server, int count) throws IOException {
    Client client = Rig.client(server);
    for (String word : WORDS) {
      Query query = Query.of("words", word);
      assertThat(List.of(client.rows(query), client.rowsAtLeast(count, query)))
          .allMatch(page -> page.rows().get(0).get("count").asInt() == count);
      // So small a table is soon in memory. An escaped path skips that, and so asks the owner.
      var page = Rig.raw(server, "GET /v1/tables/word%73/rows?key=" + word).json();
      assertThat(page.at("/rows/0/count").asInt()).isEqualTo(count);
    }
  }

  private static List<Integer> statusesAt(Server server, String parameters) throws IOException {
    List<Integer> statuses = new ArrayList<>();
    for (String word : WORDS) {
      statuses.add(Rig.raw(server, "GET /v1/tables/words/rows?key=" + word + parameters).status());
    }
    return statuses;
  }

  private record Cache(FileIO files, long cacheBytes, Runnable onOpen) implements FileIO {
    @Override
    public NewFile create(String path) {
      return files.create(path);
    }

    @Override
    public OpenFile open(String path) {
      onOpen.run();
      return files.open(path);
    }
  }
}
