package dev.deltaforge.worker.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private record Node(Object value, long weight, short rare, List<Node> children)
      implements Serializable {}

  private record Local(int number) {}

  @Test
  void randomMessagesComeBackEqualAndInTheSameOrder() throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      Object message = value(new Random(seed), 4, new ArrayList<>());

      Object copy = MessageCodec.decode(MessageCodec.encode(message));

      assertThat(copy).as("seed " + seed).isEqualTo(message);
      assertThat(String.valueOf(copy)).as("seed " + seed).isEqualTo(String.valueOf(message));
    }
  }

  @Test
  void aSortedMapKeepsItsComparator() throws IOException {
    var map = new TreeMap<Integer, String>(Comparator.reverseOrder());
    map.put(1, "one");

    var copy = (TreeMap<?, ?>) MessageCodec.decode(MessageCodec.encode(map));

    assertThat(copy.comparator()).isEqualTo(Comparator.reverseOrder());
  }

  @Test
  void aRecordThatIsNotSerializableIsRefusedByItsSender() {
    assertThatThrownBy(() -> MessageCodec.encode(List.of(new Local(1))))
        .hasMessageContaining("Local");
  }

  private static Object value(Random random, int depth, List<Object> earlier) {
    Supplier<Object> child = () -> value(random, depth - 1, earlier);
    Object value =
        switch (random.nextInt(depth == 0 ? 9 : 14)) {
          case 0 -> null;
          case 1 -> random.nextBoolean();
          case 2 -> random.nextInt();
          case 3 -> Double.longBitsToDouble(random.nextLong());
          case 4 -> "é" + (char) random.nextInt(0xE000) + "x".repeat(random.nextInt(900));
          case 5 -> BitSet.valueOf(new long[] {random.nextLong()});
          case 6 -> TimeUnit.values()[random.nextInt(3)];
          case 7 -> Duration.ofNanos(random.nextLong());
          case 8 -> earlier.isEmpty() ? "" : earlier.get(random.nextInt(earlier.size()));
          case 9 -> Stream.generate(child).limit(random.nextInt(6)).toList();
          case 10 -> new LinkedHashSet<>(Stream.generate(child).limit(4).toList());
          case 11 -> Map.of("a", List.of(), "b", Arrays.asList(child.get(), 1L));
          case 12 ->
              new TreeMap<>(Map.of(2, "two", 1, new Node(child.get(), 0, (short) 0, List.of())));
          default ->
              new Node(
                  child.get(),
                  random.nextLong(),
                  (short) 7,
                  List.of(new Node(child.get(), 1, (short) 0, null)));
        };
    earlier.add(value);
    return value;
  }
}
