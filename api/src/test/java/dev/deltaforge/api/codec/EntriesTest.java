package dev.deltaforge.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntriesTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "16384, 1", "16385, 1", "100000, 1", "100000, 1000"})
  void aLongMapIsSortedAndKeepsTheLastValues(int entries, int values) {
    Random random = new Random(entries);
    Map<Long, Long> last = new TreeMap<>();
    RowWriter out = new RowWriter();
    out.writeString("before");
    int start = out.length();
    for (int i = 0; i < entries; i++) {
      long key = random.nextInt(50_000) - 100;
      last.put(key, (long) random.nextInt(values));
      write(key, last.get(key), out);
    }
    RowWriter expected = new RowWriter();
    expected.writeString("before");
    last.forEach((key, value) -> write(key, value, expected));
    expected.writeBoolean(false);

    boolean agree =
        Entries.endMap(new Shape.MapOf(Shape.Scalar.LONG, Shape.Scalar.LONG), out, start);

    assertThat(out.toArray()).isEqualTo(expected.toArray());
    assertThat(agree).isEqualTo(values == 1);
  }

  private static void write(long key, long value, RowWriter out) {
    out.writeBoolean(true);
    out.writeLong(key);
    out.writeLong(value);
  }
}
