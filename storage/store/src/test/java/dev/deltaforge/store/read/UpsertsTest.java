package dev.deltaforge.store.read;

import static dev.deltaforge.store.read.Publisher.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each key has one line, however it is spelled and whatever becomes of its table's fields. */
class UpsertsTest {
  private Publisher publisher;
  private TableReader tables;

  record Priced(BigDecimal price, int id) {}

  record Sold(String shop, BigDecimal price) {}

  record Narrow(int id, String text) {}

  record Wide(int id, String text, int size) {}

  record Longer(long id, String text) {}

  record Named(String id, String text) {}

  record Swapped(String text, int id) {}

  @BeforeEach
  void open(@TempDir Path folder) {
    publisher = new Publisher(folder, 2_000, 40);
    tables = new TableReader(publisher.store, publisher.store.storage(), 64, Long.MAX_VALUE);
  }

  @AfterEach
  void close() {
    tables.close();
    publisher.close();
  }

  @ParameterizedTest
  @CsvSource({"1.5,1.50,0", "1.5,1.50,3000", "0,0.00,3000", "-2.0,-2,3000", "1.5,1.50,70000"})
  void twoSpellingsOfADecimalAreOneKey(String one, String other, int others) throws IOException {
    Stream<Priced> rest =
        IntStream.range(0, others).mapToObj(it -> new Priced(BigDecimal.valueOf(it + 10), 0));
    publish(Priced.class, 1, Stream.concat(Stream.of(priced(one, 1)), rest));
    publisher.add(Priced.class, 1, Map.of(priced(other, 2), 1L));
    publisher.add(Priced.class, 1, Map.of(priced(one, 1), -1L));
    publisher.add(Priced.class, 1, Map.of(priced(other, 2), -1L));

    assertThat(upserts(0, 1)).hasSize(others + 1);
    assertThatThrownBy(() -> upserts(0, 2)).hasMessageContaining("2 rows have the key");
    assertThatThrownBy(() -> upserts(1, 2)).hasMessageContaining("2 rows have the key");
    String stays = "{op:upsert,row:{price:%s,id:2}}".formatted(other);
    assertThat(upserts(1, 3)).containsExactly(stays);
    assertThat(upserts(2, 3)).containsExactly(stays);
    assertThat(upserts(2, 4)).singleElement().asString().startsWith("{op:delete");
    assertThat(upserts(3, 4)).containsExactly("{op:delete,key:{price:%s}}".formatted(other));
  }

  @Test
  void aDecimalInALaterFieldIsComparedOnlyUnderTheEarlierOnes() throws IOException {
    publish(Sold.class, 2, Stream.of(sold("a", "1.5"), sold("b", "1.50"), sold("c", "1.5")));
    publish(Sold.class, 2, Stream.of(sold("a", "1.50"), sold("b", "1.50"), sold("c", "1.55")));

    assertThat(upserts(1, 2))
        .containsExactlyInAnyOrder(
            "{op:upsert,row:{shop:a,price:1.50}}",
            "{op:delete,key:{shop:c,price:1.5}}",
            "{op:upsert,row:{shop:c,price:1.55}}");
  }

  @Test
  void aNewFieldDeletesOnlyTheKeysThatWent() throws IOException {
    publish(Narrow.class, 1, Stream.of(new Narrow(1, "a"), new Narrow(2, "a"), new Narrow(3, "a")));
    publish(Wide.class, 1, Stream.of(new Wide(1, "a", 7), new Wide(2, "b", 7)));

    assertThat(upserts(1, 2))
        .containsExactlyInAnyOrder(
            "{op:delete,key:{id:3}}",
            "{op:upsert,row:{id:1,text:a,size:7}}",
            "{op:upsert,row:{id:2,text:b,size:7}}");
    assertThat(upserts(1, 2, "text"))
        .containsExactly("{op:delete,key:{id:3}}", "{op:upsert,row:{id:2,text:b}}");
    assertThat(upserts(1, 2, "size")).hasSize(3);
    assertThat(upserts(2, 1)).hasSize(3).allMatch(line -> line.contains("upsert"));
  }

  @Test
  void aKeyOfAnotherTypeStaysIfItReadsTheSame() throws IOException {
    publish(Narrow.class, 1, Stream.of(new Narrow(1, "a"), new Narrow(2, "a")));
    publish(Longer.class, 1, Stream.of(new Longer(1, "a"), new Longer(1L << 40, "a")));
    publish(Named.class, 1, Stream.of(new Named("1", "a")));
    publish(Narrow.class, 2, Stream.of(new Narrow(1, "a"), new Narrow(2, "a")));
    publish(Swapped.class, 2, Stream.of(new Swapped("a", 1)));

    assertThat(deletes(1, 2)).containsExactly("{op:delete,key:{id:2}}");
    assertThat(deletes(2, 1)).containsExactly("{op:delete,key:{id:1099511627776}}");
    assertThat(deletes(1, 3)).hasSize(2);
    assertThat(deletes(4, 1)).hasSize(2);
    assertThat(deletes(4, 5)).containsExactly("{op:delete,key:{text:a,id:2}}");
  }

  @Test
  void theOneRowOfATableWithoutAKeyIsNotDeletedForANewField() throws IOException {
    publish(Narrow.class, 0, Stream.of(new Narrow(1, "a")));
    publish(Wide.class, 0, Stream.of(new Wide(2, "a", 7)));
    publish(Wide.class, 0, Stream.of());

    assertThat(upserts(1, 2)).containsExactly("{op:upsert,row:{id:2,text:a,size:7}}");
    assertThat(upserts(1, 3)).containsExactly("{op:delete,key:{}}");
  }

  private static Priced priced(String price, int id) {
    return new Priced(new BigDecimal(price), id);
  }

  private static Sold sold(String shop, String price) {
    return new Sold(shop, new BigDecimal(price));
  }

  private <T extends Record> void publish(Class<T> type, int keyFields, Stream<T> rows) {
    publisher.fullRun(type, keyFields, rows.collect(toMap(Function.identity(), row -> 1L)));
  }

  private List<String> deletes(long from, long to) throws IOException {
    return upserts(from, to).stream().filter(line -> line.contains("delete")).toList();
  }

  private List<String> upserts(long from, long to, String... fields) throws IOException {
    var out = new ByteArrayOutputStream();
    tables.changes(TABLE, from, to).writeUpsertsTo(out, List.of(fields));
    return out.toString(UTF_8).replace("\"", "").lines().toList();
  }
}
