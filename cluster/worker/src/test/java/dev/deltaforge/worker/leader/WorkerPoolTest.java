package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.worker.leader.WorkerPool.Member;
import dev.deltaforge.worker.link.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  @Test
  void partnersAreOfDifferentZonesInWhateverOrderTheyAreListed() {
    List<Member> listed =
        IntStream.range(0, 12)
            .mapToObj(n -> new Member(new Address("host-" + n, 1), "zone-" + n / 4, 2, 0))
            .collect(Collectors.toList());
    List<Member> workers = WorkerPool.inOrder(listed);
    Collections.shuffle(listed, new Random(1));
    List<Member> owners = new ArrayList<>();

    for (int shard = 0; shard < 24; shard++) {
      List<Member> own = WorkerPool.preferenceOf(shard, 24, workers);
      owners.add(own.get(0));
      assertThat(own).containsExactlyInAnyOrderElementsOf(workers);
      assertThat(own.get(1).zone()).isNotEqualTo(own.get(0).zone());
    }

    assertThat(WorkerPool.inOrder(listed)).isEqualTo(workers);
    assertThat(workers).allMatch(worker -> Collections.frequency(owners, worker) == 2);
  }
}
