package dev.deltaforge.server;

import static dev.deltaforge.server.Crawler.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Accepted;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.server.Crawler.Line;
import dev.deltaforge.server.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A thousand writers upload at the same moment to three servers, while runs go on. */
class OnlyNewCrowdIT extends ServerCase {
  private static final int WRITERS = 1000;
  private static final int PAGES = 100;
  private static final int CHANGED = 2;

  private final Map<Long, List<Line>> log = new ConcurrentSkipListMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(WRITERS);
  private List<Client> servers;

  @BeforeEach
  void startServers() {
    rig.schedule = Schedule.parse("now");
    Server leader = rig.start();
    rig.schedule = Schedule.OFF;
    servers = List.of(Rig.client(leader), Rig.client(rig.start()), Rig.client(rig.start()));
  }

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void writersOfTheirOwnKeysSendOnlyWhatChanged() throws Exception {
    crawl(0, 0, writer -> true);

    assertThat(crawl(1, 0, writer -> true)).containsOnly((long) PAGES - CHANGED);
  }

  @Test
  void writersThatSendEverythingDoNotForceTheOthersTo() throws Exception {
    crawl(0, 0, writer -> true);

    assertThat(crawl(1, 0, writer -> writer % 2 == 0)).containsOnly((long) PAGES - CHANGED);
  }

  @Test
  void writersThatFightOverKeysResendOnlyThose() throws Exception {
    crawl(0, 2, writer -> true);

    assertThat(crawl(1, 2, writer -> writer % 10 != 0))
        .allSatisfy(omitted -> assertThat(omitted).isGreaterThanOrEqualTo(PAGES - CHANGED));
  }

  /** Has all writers submit at once, checks the result, and returns how much each one omitted. */
  private List<Long> crawl(int round, int sharedPages, IntPredicate isOnlyNew) throws Exception {
    CyclicBarrier start = new CyclicBarrier(WRITERS);
    List<Callable<Accepted>> uploads = new ArrayList<>();
    for (int writer : IntStream.range(0, WRITERS).toArray()) {
      uploads.add(
          () -> {
            List<Line> lines = pagesOf(writer, round, sharedPages);
            Client client = servers.get(writer % servers.size());
            NewBatch batch = NewBatch.of("documents");
            start.await();
            Accepted accepted =
                isOnlyNew.test(writer)
                    ? client.submitOnlyNew(batch, fetch(lines), folder.resolve("cache" + writer))
                    : client.submit(batch, fetch(lines));
            log.put(accepted.inputVersion(), lines);
            return accepted;
          });
    }
    List<Future<Accepted>> answers = threads.invokeAll(uploads);
    List<Long> omitted = new ArrayList<>();
    for (int writer = 0; writer < WRITERS; writer++) {
      Accepted accepted = answers.get(writer).get();
      if (isOnlyNew.test(writer)) {
        omitted.add(accepted.omitted());
      }
    }
    servers.get(0).run("auto");
    assertThat(words(servers.get(0))).isEqualTo(Crawler.wordsAfter(log.values()));
    return omitted;
  }

  /** About ten writers have each shared page, and they do not agree on its text. */
  private static List<Line> pagesOf(int writer, int round, int sharedPages) {
    List<Line> lines = new ArrayList<>();
    for (int page = 0; page < PAGES; page++) {
      lines.add(new Line(writer + "/" + page, writer + "-" + (page < CHANGED ? round : 0)));
    }
    Random random = new Random(writer);
    for (int page = 0; page < sharedPages; page++) {
      String id = "shared" + page + "/" + random.nextInt(WRITERS / 10);
      lines.add(new Line(id, id + "-" + random.nextInt(3)));
    }
    return lines;
  }
}
