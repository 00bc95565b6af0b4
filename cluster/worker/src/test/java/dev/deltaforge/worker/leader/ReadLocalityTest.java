package dev.deltaforge.worker.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.FilePosition;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadLocalityTest {
  @Test
  void nearlyEverySplitIsReadWhereItLiesAndNoShardGetsMoreThanItsShare() {
    Random random = new Random(1);
    List<Set<String>> holders =
        Stream.generate(
                () ->
                    random.ints(0, 250).distinct().limit(3).mapToObj(i -> "h" + i).collect(toSet()))
            .limit(1200)
            .toList();

    int[] shards = ReadLocality.choose(holders, preferredWorkers(250));

    assertThat(IntStream.range(0, 1200).filter(i -> holders.get(i).contains("h" + shards[i])))
        .hasSizeGreaterThan(1080);
    assertThat(
            Arrays.stream(shards).boxed().collect(groupingBy(shard -> shard, counting())).values())
        .allMatch(pieces -> pieces <= 5);
  }

  @Test
  void piecesThatAllLieOnOneHostAreSharedAllTheSame() {
    assertThat(ReadLocality.choose(Collections.nCopies(6, Set.of("h1")), preferredWorkers(3)))
        .containsExactly(1, 1, 0, 2, 0, 2);
  }

  @Test
  void splitsWithNoLocalReplicaAreAssignedRoundRobin() {
    assertThat(
            ReadLocality.choose(Collections.nCopies(5, Set.of("elsewhere")), preferredWorkers(3)))
        .containsExactly(0, 1, 2, 0, 1);
  }

  @Test
  void inABucketAPackHasFewReadersButALargeUploadHasMany() {
    List<FilePosition> splits =
        Stream.of("a.2", "b.2", "c.2", "a.2", "c.2", "b.2", "d.1", "d.1", "d.1")
            .map(name -> new FilePosition("uploads/1-275jcw134fwm" + name + ".pack", 0, 1))
            .toList();

    assertThat(ReadLocality.choose(splits, Collections.nCopies(9, Set.of()), preferredWorkers(3)))
        .containsExactly(0, 1, 2, 0, 2, 1, 0, 1, 2);
  }

  @Test
  void theUploadsOfAPackGoToOneOfItsHolders() {
    List<FilePosition> splits =
        Stream.of("a.2", "b.2", "a.2", "c.2", "c.2", "b.2")
            .map(name -> new FilePosition("uploads/1-275jcw134fwm" + name + ".pack", 0, 1))
            .toList();
    Set<String> everywhere = new TreeSet<>(List.of("h0", "h1", "h2"));

    assertThat(ReadLocality.choose(splits, Collections.nCopies(6, everywhere), preferredWorkers(3)))
        .containsExactly(0, 1, 0, 2, 2, 1);
  }

  private static List<List<String>> preferredWorkers(int shards) {
    return IntStream.range(0, shards).mapToObj(shard -> List.of("h" + shard)).toList();
  }
}
