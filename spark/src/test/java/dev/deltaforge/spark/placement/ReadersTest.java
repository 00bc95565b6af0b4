package dev.deltaforge.spark.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadersTest {
  @Test
  void nearlyEveryPieceIsReadWhereItLiesAndNoLaneGetsMoreThanItsShare() {
    Random random = new Random(1);
    List<Set<String>> holders =
        Stream.generate(
                () ->
                    random.ints(0, 250).distinct().limit(3).mapToObj(i -> "h" + i).collect(toSet()))
            .limit(1200)
            .toList();

    int[] lanes = Readers.choose(holders, homes(250));

    assertThat(IntStream.range(0, 1200).filter(i -> holders.get(i).contains("h" + lanes[i])))
        .hasSizeGreaterThan(1080);
    assertThat(Arrays.stream(lanes).boxed().collect(groupingBy(lane -> lane, counting())).values())
        .allMatch(pieces -> pieces <= 5);
  }

  @Test
  void piecesThatAllLieOnOneHostAreSharedAllTheSame() {
    assertThat(Readers.choose(Collections.nCopies(6, Set.of("h1")), homes(3)))
        .containsExactly(1, 1, 0, 2, 0, 2);
  }

  @Test
  void piecesThatLieAtNoHomeAreDealtInTurn() {
    assertThat(Readers.choose(Collections.nCopies(5, Set.of("elsewhere")), homes(3)))
        .containsExactly(0, 1, 2, 0, 1);
  }

  private static List<List<String>> homes(int lanes) {
    return IntStream.range(0, lanes).mapToObj(lane -> List.of("h" + lane)).toList();
  }
}
