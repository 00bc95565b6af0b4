package dev.deltaforge.spark.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Spool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeTest {
  @TempDir Path folder;

  @ParameterizedTest(name = "{0} shards, with a task in one of {1}")
  @CsvSource({"1, 1", "7, 1", "50, 3", "125, 1", "250, 2"})
  void relaysBringEveryPieceWithAboutTwiceTheRootOfParcelsForEachWorker(int shards, int step)
      throws InterruptedException {
    List<Address> hosts =
        IntStream.range(0, shards).mapToObj(id -> new Address(id + "", "::1", id)).toList();
    Map<Address, Exchange> workers = new HashMap<>();
    List<Parcel> sent = new ArrayList<>();
    hosts.forEach(
        own ->
            workers.put(own, new Exchange(1, own, new Spool(folder, new AtomicLong()), sent::add)));
    BitSet senders = new BitSet();
    IntStream.range(0, shards).filter(shard -> shard % step == 0).forEach(senders::set);
    Grid grid = Grid.of(2, hosts, senders);

    for (int from : senders.stream().toArray()) {
      List<Piece> made =
          IntStream.range(0, shards)
              .mapToObj(to -> new Piece(new Piece.Name(from, 1, to), List.of()))
              .toList();
      workers.get(hosts.get(from)).push(made, from, grid);
    }
    for (int i = 0; i < sent.size(); i++) {
      workers.get(sent.get(i).to()).receive(sent.get(i));
    }

    for (Address host : hosts) {
      var names = senders.stream().mapToObj(from -> new Piece.Name(from, 1, host.port())).toList();
      assertThat(workers.get(host).await(names, Duration.ZERO)).hasSameSizeAs(names);
    }
    assertThat(sent).hasSizeLessThanOrEqualTo((int) (2 * Math.sqrt(shards) * shards));
  }
}
