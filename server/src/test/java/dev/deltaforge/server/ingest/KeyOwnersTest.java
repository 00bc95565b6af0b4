package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.formats.ingest.KeptKeys;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyOwnersTest {
  private static final int PARTITIONS = 5;
  private static final int KEYS_OF_A_PARTITION = 4000;

  /** One owner needs two calls for a question, and the other one. */
  @Test
  void largeQuestionsAboutSeveralVersionsEachGetTheirOwnAnswers(@TempDir Path folder) {
    FileIO files = new LocalStorage(folder);
    var owner = KeyOwners.answeringFrom(files);
    KeyOwners owners =
        new KeyOwners(
            PARTITIONS,
            () -> List.of("a", "b"),
            (url, call) ->
                CompletableFuture.completedFuture(
                    WIRE.write(owner.apply(WIRE.read(call, KeptKeys.class)))),
            Duration.ofMinutes(1));
    List<KeptKeys> questions = IntStream.range(0, 4).mapToObj(it -> question(files, it)).toList();

    var answers =
        questions.stream()
            .map(
                it ->
                    CompletableFuture.supplyAsync(
                        () -> owners.ask(it), task -> new Thread(task).start()))
            .toList();

    try (SegmentReader reader = new SegmentReader(files)) {
      for (int i = 0; i < questions.size(); i++) {
        assertThat(answers.get(i).join()).isDeepEqualTo(questions.get(i).read(reader));
      }
    }
  }

  private static KeptKeys question(FileIO files, int version) {
    List<byte[]> keys = new ArrayList<>();
    List<Segment> records = new ArrayList<>();
    try (SegmentFile file = new SegmentFile(files, version + ".seg")) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        SegmentWriter rows = file.segment(SegmentWriter.Layout.PROBED);
        for (int key = 0; key < KEYS_OF_A_PARTITION; key++) {
          ByteBuffer row = ByteBuffer.allocate(32).position(Partitions.PREFIX).putInt(key);
          Partitions.set(row.array(), partition);
          keys.add(Arrays.copyOf(row.array(), row.position()));
          rows.add(row.putInt(version).putInt(keys.size()).array(), row.capacity(), 1);
        }
        records.add(rows.finish().orElseThrow());
      }
      file.finish();
    }
    return new KeptKeys(new KeptKeys.Sets(records, List.of(), List.of()), keys);
  }
}
