package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.Tried;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every consumer sees a row as it was emitted, whatever the row is made of. */
class SharedRowsTest {
  record Text(long id, List<String> words) {}

  record Box(Object content) {}

  record Line(String text) {}

  /** Its constructor does not give the same record when it is called on its own parts. */
  record Suffixed(List<String> words) {
    Suffixed {
      words = new ArrayList<>(words);
      words.add("!");
    }
  }

  /** Something mutable that holds one word. */
  enum Holder {
    LIST(ArrayList::new),
    LINKED_LIST(LinkedList::new),
    SET(HashSet::new),
    SORTED_SET(TreeSet::new),
    DEQUE(ArrayDeque::new),
    MAP(HashMap::new),
    SORTED_MAP(TreeMap::new),
    DOUBLES(() -> new double[1]),
    NESTED_ARRAYS(() -> new Object[] {new double[1]}),
    OPTIONAL(() -> Optional.of(new ArrayList<>())),
    RECORD(() -> new Box(new double[1])),
    UNKNOWN_CLASS(StringBuilder::new),
    HUGE_ARRAY(() -> new double[3 << 20]);

    private final Supplier<Object> empty;

    Holder(Supplier<Object> empty) {
      this.empty = empty;
    }

    Box of(String word) {
      Box box = new Box(empty.get());
      swap(box, word);
      return box;
    }
  }

  @ParameterizedTest
  @EnumSource
  void noConsumerSeesWhatAnotherDidToTheRowOfAMap(Holder holder) {
    assertThat(lines(texts -> readThrice(texts.map(Box.class, text -> holder.of("a")))))
        .containsExactly("a", "a", "a");
  }

  @ParameterizedTest
  @EnumSource(names = {"DOUBLES", "UNKNOWN_CLASS"})
  void norToARowThatFiltersAndUnionsPassOn(Holder holder) {
    assertThat(
            lines(
                texts -> {
                  Rows<Box> boxes = texts.map(Box.class, text -> holder.of("a"));
                  return readThrice(boxes.filter(box -> true).union(boxes));
                }))
        .hasSize(6)
        .containsOnly("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"DOUBLES", "UNKNOWN_CLASS"})
  void norToTheRowOfAJoinAGroupOrATriedMap(Holder holder) {
    assertThat(
            lines(
                texts -> {
                  Groups<Long, Text> byId = texts.groupBy(Long.class, Text::id);
                  Tried<Text, Box> tried = texts.tryMap(Box.class, text -> holder.of("c"));
                  return readThrice(byId.join("j", byId, Box.class, (a, b) -> holder.of("a")))
                      .union(
                          readThrice(
                              byId.reduceWhole(
                                  "w", Box.class, (id, all, out) -> out.accept(holder.of("b")))))
                      .union(readThrice(tried.results()))
                      .union(tried.failures(Line.class, (text, why) -> new Line(why)));
                }))
        .containsExactlyInAnyOrder("a", "a", "a", "b", "b", "b", "c", "c", "c");
  }

  @Test
  void norToAReducersResultInALibrarysCollection() {
    assertThat(
            lines(
                texts -> {
                  var merged =
                      texts
                          .union(texts)
                          .groupAll()
                          .reduce(
                              "m",
                              Reducers.<Text, Text>merging(
                                  Text.class,
                                  text -> text,
                                  (a, b) ->
                                      new Text(a.id(), new CopyOnWriteArrayList<>(a.words()))));
                  return merged
                      .map(Line.class, (all, text) -> new Line(firstThenCleared(text.words())))
                      .union(
                          merged.map(
                              Line.class, (all, text) -> new Line(firstThenCleared(text.words()))));
                }))
        .containsExactly("a", "a");
  }

  @Test
  void aReducersMapWithItsOwnLookUpsIsMadeAgainAndNotReplaced() {
    record Headers(Map<String, String> byName) {}
    @SuppressWarnings("serial")
    class AnyKey extends HashMap<String, String> {
      @Override
      public String get(Object key) {
        return "found";
      }
    }
    Reducer<Text, Headers> headers =
        new Reducer.Ordered<Text, Long, Headers>() {
          @Override
          public Codec<Headers> results() {
            return Codec.of(Headers.class);
          }

          @Override
          public Codec<Long> values() {
            return Codec.of(Long.class);
          }

          @Override
          public Long valueOf(Text text) {
            return text.id();
          }

          @Override
          public int limit() {
            return 1;
          }

          @Override
          public Headers result(List<Long> first) {
            return new Headers(new AnyKey());
          }
        };
    Function<Rows<Text>, Rows<Line>> steps =
        texts -> {
          var merged = texts.groupAll().reduce("m", headers);
          Rows<Line> first =
              merged.map(Line.class, (all, it) -> new Line("" + it.byName().get("a")));
          return first.union(
              merged.map(Line.class, (all, it) -> new Line("" + it.byName().get("b"))));
        };

    assertThat(lines(steps)).containsExactly("found", "found");
  }

  private static String firstThenCleared(List<String> words) {
    return words instanceof CopyOnWriteArrayList ? swap(words, "z") : words.get(0);
  }

  @Test
  void aRecordIsNotAlteredByItsOwnConstructor() {
    assertThat(
            lines(
                texts -> {
                  Rows<Suffixed> rows =
                      texts.map(Suffixed.class, text -> new Suffixed(text.words()));
                  Function<Suffixed, Line> show = row -> new Line(String.join("", row.words()));
                  return rows.map(Line.class, show).union(rows.map(Line.class, show));
                }))
        .containsExactly("abc!", "abc!");
  }

  @Test
  void norByOneThatWorksInPlace() {
    record Halved(double[] values) {
      Halved {
        values[0] /= 2;
      }
    }

    assertThat(
            lines(
                texts ->
                    readTwice(
                        texts.map(Halved.class, text -> new Halved(new double[] {8})),
                        row -> "" + row.values()[0])))
        .containsExactly("4.0", "4.0");
  }

  @Test
  void norIsAnInputsRecord() {
    record Tagged(long id, List<String> tags) {
      Tagged {
        tags = new ArrayList<>(tags);
        tags.add("!");
      }
    }
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                readTwice(
                    pipeline.input(Input.of("tagged", Tagged.class, "id")),
                    row -> String.join("", row.tags())),
                "text");
    Tagged sent = new Tagged(1, List.of());
    sent.tags().set(0, "a");

    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("tagged", List.of(Change.upsert(sent)));
      driver.run();

      assertThat(driver.rows("lines", Line.class)).containsExactly(new Line("a!"), new Line("a!"));
    }
  }

  @Test
  void aSavedRecordsConstructorMayCopyItsArrays() {
    record Blocks(List<byte[]> all) {
      Blocks {
        all = all.stream().map(byte[]::clone).toList();
      }
    }

    assertThat(
            lines(
                texts ->
                    readTwice(
                        texts
                            .map(Blocks.class, text -> new Blocks(List.of(new byte[] {7})))
                            .groupAll()
                            .semiJoin("kept", texts.groupAll()),
                        row -> "" + row.all().get(0)[0]++)))
        .containsExactly("7", "7");
  }

  @Test
  void aReadOnlyViewFindsWhatTheMapBehindItFinds() {
    record Headers(Map<String, List<String>> byName) {}
    BiConsumer<Text, Consumer<Headers>> parse =
        (text, out) -> {
          Map<String, List<String>> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
          byName.put("ETag", new ArrayList<>(text.words()));
          out.accept(new Headers(Collections.unmodifiableMap(byName)));
        };
    Function<Headers, String> tag = headers -> "" + headers.byName().get("etag");

    assertThat(lines(texts -> readTwice(texts.flatMap(Headers.class, parse), tag)))
        .containsExactly("[a, b, c]", "[a, b, c]");
    assertThatThrownBy(() -> tried(Headers.class, parse, tag))
        .hasMessageContaining("hides how it compares its keys");
  }

  @Test
  void aTriedFunctionThatPassesOnASavedMapAndSetIsCalledOnce() {
    record Labels(Map<String, byte[]> byName, Set<String> names) {}
    Labels labels = new Labels(Map.of("a", new byte[1]), Set.of("a"));
    AtomicInteger calls = new AtomicInteger();
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                pipeline
                    .input(Input.of("texts", Text.class, "id"))
                    .map(Labels.class, text -> labels)
                    .distinct()
                    .<Labels>tryFlatMap(
                        Labels.class,
                        (saved, out) -> {
                          calls.incrementAndGet();
                          out.accept(saved);
                        })
                    .results()
                    .map(Line.class, saved -> new Line("" + saved.names())),
                "text");

    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of()))));
      driver.run();

      assertThat(driver.rows("lines", Line.class)).containsExactly(new Line("[a]"));
      assertThat(calls).hasValue(1);
    }
  }

  @Test
  void noPairOfAJoinSeesWhatAnotherDidToAHugeArray() {
    record Image(byte[] pixels) {}

    assertThat(
            lines(
                texts ->
                    texts
                        .map(Image.class, text -> new Image(new byte[4 << 20]))
                        .groupAll()
                        .join(
                            "uses",
                            texts
                                .<Integer>flatMap(
                                    Integer.class,
                                    (text, out) -> IntStream.range(0, 160).forEach(out::accept))
                                .groupAll(),
                            Line.class,
                            (image, use) -> {
                              if (use == 150 || use == 153) {
                                image.pixels()[0] = (byte) (use == 150 ? 9 : 0);
                              }
                              return new Line("" + image.pixels()[0]);
                            })))
        .hasSize(160)
        .containsOnlyOnce("9");
  }

  @Test
  void aTriedFunctionMayRefillWhatItsResultsHold() {
    record Held(
        List<String> list, Set<String> set, Map<String, String> map, Optional<byte[]> bytes) {}
    BiConsumer<Text, Consumer<Held>> refill =
        (text, out) -> {
          Held held =
              new Held(
                  new ArrayList<>(), new TreeSet<>(), new HashMap<>(), Optional.of(new byte[1]));
          for (String word : text.words()) {
            List.of(held.list(), held.set(), held.map()).forEach(it -> swap(it, word));
            held.bytes().get()[0] = (byte) word.charAt(0);
            out.accept(held);
          }
        };

    assertThat(
            tried(
                Held.class,
                refill,
                it -> "" + it.list() + it.set() + it.map().values() + (char) it.bytes().get()[0]))
        .containsExactlyInAnyOrder("[a][a][a]a", "[b][b][b]b", "[c][c][c]c");
  }

  @Test
  void aTriedResultNeedsACodec() {
    assertThatThrownBy(() -> tried(Bean.class, (text, out) -> {}, bean -> bean.word))
        .hasMessageContainingAll("tryFlatMap", "tryMap", "Bean");
  }

  @Test
  void aTriedResultThatCannotBeCopiedIsRefusedAndBlamesNoRecord() {
    BiConsumer<Text, Consumer<Text>> unknown =
        (text, out) -> out.accept(new Text(1, new CopyOnWriteArrayList<>()));

    assertThatThrownBy(() -> tried(Text.class, unknown, it -> ""))
        .isNotInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll("CopyOnWriteArrayList", "List.copyOf");
    assertThatThrownBy(() -> blinking(4 << 20, 100))
        .isNotInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll("too large", "tryMap");
  }

  @Test
  void anEmptyArrayInATriedResultKeepsItsIdentity() {
    record Body(byte[] bytes, List<byte[]> refilled) {}
    byte[] missing = new byte[0];
    BiConsumer<Text, Consumer<Body>> mark =
        (text, out) -> {
          List<byte[]> refilled = new ArrayList<>(List.of(new byte[0]));
          out.accept(new Body(missing, refilled));
          refilled.set(0, missing);
          out.accept(new Body(missing, refilled));
          out.accept(new Body(new byte[0], refilled));
        };
    Function<Body, String> show =
        body -> (body.bytes() == missing) + " " + (body.refilled().get(0) == missing);

    assertThat(tried(Body.class, mark, show))
        .containsExactlyInAnyOrder("true false", "true true", "false true");
  }

  @Test
  void aLaterStepMaySpoilABufferThatATriedFunctionFillsAlikeForEachResult() {
    byte[] scratch = new byte[1];
    BiConsumer<Text, Consumer<byte[]>> fill =
        (text, out) -> {
          for (int i = 0; i < 2; i++) {
            scratch[0] = 7;
            out.accept(scratch);
          }
        };

    assertThat(tried(byte[].class, fill, bytes -> "" + bytes[0]++)).containsOnly("7");
  }

  @Test
  void orTheListBehindAReadOnlyView() {
    BiConsumer<Text, Consumer<Text>> grow =
        (text, out) -> {
          List<String> soFar = new ArrayList<>();
          for (String word : text.words()) {
            soFar.add(word);
            out.accept(new Text(1, Collections.unmodifiableList(soFar)));
          }
        };

    assertThat(
            lines(
                texts ->
                    texts
                        .tryFlatMap(Text.class, grow)
                        .results()
                        .map(Line.class, text -> new Line(String.join("", text.words())))))
        .containsExactlyInAnyOrder("a", "ab", "abc");
  }

  @Test
  void aTriedFunctionThatThrowsLeavesNoResults() {
    BiConsumer<Text, Consumer<Text>> fail =
        (text, out) -> {
          out.accept(text);
          out.accept(new Text(1, new CopyOnWriteArrayList<>()));
          throw new IllegalArgumentException();
        };

    assertThat(tried(Text.class, fail, it -> "")).isEmpty();
  }

  @Test
  void aDescendingSetKeepsItsClassAndItsComparator() {
    record Tags(NavigableSet<String> sorted, Set<String> plain) {}
    BiConsumer<Text, Consumer<Tags>> parse =
        (text, out) -> {
          TreeSet<String> tags = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
          tags.addAll(text.words());
          out.accept(new Tags(tags.descendingSet(), tags.descendingSet()));
        };
    Function<Tags, String> show = tags -> tags.sorted().first() + tags.plain().contains("A");

    assertThat(lines(texts -> readTwice(texts.flatMap(Tags.class, parse), show)))
        .containsExactly("ctrue", "ctrue");
  }

  @Test
  void aMapThatAConstructorHasThinnedOutKeepsItsOrder() {
    record Thinned(Map<Integer, Integer> counts) {
      Thinned {
        counts = new HashMap<>(counts);
        counts.keySet().retainAll(Set.of(3, 64));
      }
    }
    Map<Integer, Integer> all = new HashMap<>();
    IntStream.range(0, 100).forEach(n -> all.put(n, n));

    assertThat(
            lines(
                texts ->
                    readTwice(
                        texts.map(Thinned.class, text -> new Thinned(all)),
                        row -> "" + row.counts().keySet())))
        .containsExactly("[3, 64]", "[3, 64]");
  }

  @Test
  void mapsKeepTheirOrderWhenTheirReadersUseThem() {
    record Maps(Map<Integer, Integer> hashed, Map<Integer, Integer> byAccess) {}
    Function<Text, Maps> make =
        text -> {
          Maps maps = new Maps(new HashMap<>(), new LinkedHashMap<>(16, 1, true));
          maps.hashed().put(2, 2);
          maps.byAccess().put(1, 1);
          maps.byAccess().put(2, 2);
          return maps;
        };
    Function<Maps, String> use =
        maps -> {
          maps.hashed().put(1, maps.byAccess().get(1));
          return "" + maps.hashed().keySet() + maps.byAccess().keySet();
        };

    assertThat(lines(texts -> readTwice(texts.map(Maps.class, make), use)))
        .containsExactly("[1, 2][2, 1]", "[1, 2][2, 1]");
  }

  static final class Fixed {
    final String word;

    Fixed(String word) {
      this.word = word;
    }
  }

  static final class Bean {
    String word;

    Bean(String word) {
      this.word = word;
    }
  }

  @Test
  void anImmutableObjectIsSharedByAnyNumberOfBranches() {
    AtomicInteger made = new AtomicInteger();
    Function<Text, Fixed> make =
        text -> {
          made.incrementAndGet();
          return new Fixed(text.words().get(0));
        };

    assertThat(
            lines(
                texts ->
                    branches(texts.map(Fixed.class, make), row -> true)
                        .map(Line.class, row -> new Line(row.word))))
        .containsExactly("a");
    assertThat(made).hasValueLessThan(20);
  }

  @Test
  void aRowThatCannotBeCopiedForSoManyBranchesIsRefused() {
    assertThatThrownBy(
            () ->
                lines(
                    texts ->
                        branches(texts.map(Bean.class, text -> new Bean("a")), row -> true)
                            .map(Line.class, row -> new Line(row.word))))
        .isNotInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll("Bean", "4096 paths", "immutable record");
  }

  private static <T> Rows<T> branches(Rows<T> first, Predicate<T> test) {
    Rows<T> rows = first;
    for (int i = 0; i < 13; i++) {
      rows = rows.filter(test).union(rows.filter(test.negate()));
    }
    return rows;
  }

  @Test
  void eachReaderGetsItsOwnResultOfAReducerWithItsOwnCodec() {
    Codec<Bean> beans =
        Codec.from(
            Codec.of(String.class).shape(),
            (out, bean) -> out.writeString(bean.word),
            in -> new Bean(in.readString()));
    Reducer<Text, Bean> least =
        new Reducer.Mergeable<Text, Bean, Bean>() {
          @Override
          public Codec<Bean> values() {
            return beans;
          }

          @Override
          public Codec<Bean> results() {
            return beans;
          }

          @Override
          public Bean valueOf(Text text) {
            return new Bean(text.words().get(0));
          }

          @Override
          public Bean merge(Bean a, Bean b) {
            return a.word.compareTo(b.word) < 0 ? a : b;
          }

          @Override
          public Bean result(Bean merged) {
            return merged;
          }
        };

    assertThat(
            lines(
                texts -> {
                  var results = texts.groupAll().reduce("least", least);
                  return results
                      .map(Line.class, (all, bean) -> new Line(bean.word += "!"))
                      .union(results.map(Line.class, (all, bean) -> new Line(bean.word += "!")));
                }))
        .containsExactly("a!", "a!");
  }

  @Test
  void aMapThatManyRowsPointToIsNotCopiedForEach() {
    record Token(Map<Integer, Integer> counts) {}
    Set<Object> seen =
        Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
    BiConsumer<Text, Consumer<Token>> split =
        (text, out) -> {
          Map<Integer, Integer> counts = new HashMap<>();
          IntStream.range(0, 2000).forEach(n -> counts.put(n, n));
          IntStream.range(0, 1000).forEach(n -> out.accept(new Token(counts)));
        };

    Function<Token, String> note =
        token -> {
          seen.add(token.counts());
          return "read";
        };
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                readTwice(
                    pipeline.input(Input.of("texts", Text.class, "id")).flatMap(Token.class, split),
                    note),
                "text");
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of()))));
      driver.run();

      assertThat(driver.rows("lines", Line.class)).hasSize(2000);
    }
    assertThat(seen.size()).isLessThan(1000);
  }

  @Test
  void noLaterStepRunsInsideATriedFunction() {
    ThreadLocal<StringBuilder> scratch = ThreadLocal.withInitial(StringBuilder::new);
    BiConsumer<Text, Consumer<String>> letters =
        (text, out) -> {
          StringBuilder buffer = scratch.get().delete(0, 9).append(String.join("", text.words()));
          IntStream.range(0, text.words().size())
              .forEach(i -> out.accept(buffer.substring(i, i + 1)));
        };

    assertThat(
            tried(String.class, letters, it -> "" + scratch.get().delete(0, 9).append("<<<" + it)))
        .containsExactlyInAnyOrder("<<<a", "<<<b", "<<<c");
  }

  @Test
  void aTriedFunctionMayUndoItsChangeToAHugeArrayThatManyResultsHold() {
    assertThat(blinking(2 << 20, 20)).containsOnlyOnce("1");
  }

  /** Emits one array many times, and once with a change that is then undone. */
  private static List<String> blinking(int bytes, int results) {
    BiConsumer<Text, Consumer<byte[]>> blink =
        (text, out) -> {
          byte[] pixels = new byte[bytes];
          for (int i = 0; i < results; i++) {
            pixels[0] = (byte) (i == results - 10 ? 1 : 0);
            out.accept(pixels);
          }
        };
    return tried(byte[].class, blink, pixels -> "" + pixels[0]);
  }

  private static <T> List<String> tried(
      Class<T> type, BiConsumer<Text, Consumer<T>> function, Function<T, String> show) {
    return lines(
        texts ->
            texts
                .tryFlatMap(type, function)
                .results()
                .map(Line.class, row -> new Line(show.apply(row))));
  }

  record Refund(long cents) {
    @Override
    public long cents() {
      return -cents;
    }
  }

  record Gross(long cents) {
    Gross {
      cents *= 2;
    }
  }

  record Basket(@Descending List<Gross> items) {}

  private static <T> Rows<Line> saved(Rows<T> rows, Class<T> type, String where) {
    BiFunction<Object, Object, Line> show = (a, b) -> new Line(a + " " + b);
    return switch (where) {
      case "join" -> rows.groupAll().join("saved", rows.groupAll(), Line.class, show::apply);
      case "semiJoin" ->
          rows.groupAll()
              .semiJoin("saved", rows.groupAll())
              .map(Line.class, it -> new Line("" + it));
      case "key" ->
          rows.groupBy(type, it -> it).reduce("saved", Reducers.count()).map(Line.class, show);
      case "min" ->
          rows.groupAll().reduce("saved", Reducers.min(type, it -> it)).map(Line.class, show);
      case "value" ->
          rows.costlyMap(
              CostlyMap.of("saved", type, String.class, it -> "" + it).version("1"),
              it -> it,
              Line.class,
              show);
      default -> throw new AssertionError(where);
    };
  }

  private static <T> List<String> saved(Class<T> type, Function<Text, T> make, String where) {
    return lines(texts -> saved(texts.map(type, make), type, where));
  }

  private static void assertNotSaved(ThrowingCallable run, String record) {
    assertThatThrownBy(run)
        .isNotInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll(record, "constructor or accessors");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "semiJoin", "key", "min", "value"})
  void aRecordThatWouldComeBackChangedIsNotSaved(String where) {
    assertNotSaved(() -> saved(Refund.class, text -> new Refund(2), where), "Refund");
    assertNotSaved(() -> saved(Gross.class, text -> new Gross(2), where), "Gross");
    assertNotSaved(
        () -> saved(Basket.class, text -> new Basket(List.of(new Gross(2))), where), "Gross");
  }

  @Test
  void norIsOneThatOnlyAMergeMakes() {
    record Bonus(long units) {
      Bonus {
        units = units > 1 ? units + 10 : units;
      }
    }

    assertNotSaved(
        () ->
            lines(
                texts ->
                    texts
                        .<String>flatMap(String.class, (text, out) -> text.words().forEach(out))
                        .groupAll()
                        .reduce(
                            "merged",
                            Reducers.merging(
                                Bonus.class, word -> new Bonus(1), (a, b) -> new Bonus(2)))
                        .map(Line.class, (all, bonus) -> new Line("" + bonus))),
        "Bonus");
  }

  @Test
  void norIsSuchAValueOrAnswerOfACostlyMap() {
    var ask = CostlyMap.of("ask", String.class, Gross.class, it -> new Gross(2)).version("1");
    var tell = CostlyMap.of("tell", Gross.class, String.class, it -> "" + it).version("1");
    BiFunction<Text, Object, Line> show = (text, answer) -> new Line("" + answer);

    assertNotSaved(() -> lines(all -> all.costlyMap(ask, it -> "", Line.class, show)), "Gross");
    assertNotSaved(
        () -> lines(all -> all.costlyMap(tell, it -> new Gross(2), Line.class, show)), "Gross");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "semiJoin", "key", "min", "value"})
  void aRecordMayCheckCopyAndNormalizeItsFields(String where) {
    record Tidy(String name, String note, List<String> tags, BigDecimal price) {
      Tidy {
        name = name.strip();
        tags = List.copyOf(tags);
        price = price.setScale(2);
        note = note == null ? "" : note;
      }
    }

    assertThat(saved(Tidy.class, it -> new Tidy(" x ", null, it.words(), BigDecimal.ONE), where))
        .singleElement()
        .asString()
        .contains("name=x,", "price=1.00");
  }

  @Test
  void aJoinsKeyIsNeverReadBackAndSoMayBeAnyRecord() {
    assertThat(
            lines(
                texts -> {
                  var groups = texts.groupBy(Gross.class, it -> new Gross(2));
                  return groups.join("self", groups, Line.class, (a, b) -> new Line("met"));
                }))
        .containsExactly("met");
  }

  @Test
  void soMayThatOfASemiOrAntiJoin() {
    assertThat(
            lines(
                texts -> {
                  var groups = texts.groupBy(Gross.class, it -> new Gross(2));
                  return groups
                      .semiJoin("semi", groups)
                      .map(Line.class, it -> new Line("met"))
                      .union(
                          groups.antiJoin("anti", groups).map(Line.class, it -> new Line("alone")));
                }))
        .containsExactly("met");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "semiJoin", "key", "min", "value"})
  void aFieldThatIsReadPastItsAccessorMustComeBackToo(String where) {
    record Sale(long cents, List<byte[]> codes) {
      @Override
      public long cents() {
        return Math.abs(cents);
      }

      @Override
      public List<byte[]> codes() {
        return List.copyOf(codes);
      }

      @Override
      public String toString() {
        return (cents < 0 ? "refund of " : "sale of ") + codes.size();
      }
    }

    assertNotSaved(() -> saved(Sale.class, text -> new Sale(-5, List.of()), where), "Sale");
    assertThat(saved(Sale.class, text -> new Sale(5, List.of(new byte[1])), where))
        .singleElement()
        .asString()
        .contains("sale of 1");
  }

  @Test
  void andSoMustOneThatOnlyItsGeneratedMethodsRead() {
    record Sale(long cents) {
      @Override
      public long cents() {
        return Math.abs(cents);
      }
    }

    assertNotSaved(() -> saved(Sale.class, text -> new Sale(-5), "semiJoin"), "Sale");
  }

  /** Is slow when it is first made from its bytes, which is as it is checked. */
  record SlowToCheck(List<String> words) {
    static final AtomicInteger READS = new AtomicInteger();

    SlowToCheck {
      if (!(words instanceof LinkedList) && READS.getAndIncrement() == 0) {
        var unused = new SlowToCopy(new ArrayList<>());
      }
    }
  }

  @Test
  @SuppressWarnings("JdkObsolete") // No codec makes this class.
  void theTimeOfTheCheckIsNotChargedToItsRecord(@TempDir Path folder) {
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                saved(
                    pipeline
                        .input(Input.of("texts", Text.class, "id"))
                        .map(SlowToCheck.class, text -> new SlowToCheck(new LinkedList<>())),
                    SlowToCheck.class,
                    "key"),
                "text");
    SlowToCheck.READS.set(0);

    assertThat(linesUnderABudget(job, folder)).hasSize(1);
  }

  /** Only the copier calls its constructor with an {@code ArrayList}. */
  record SlowToCopy(List<String> words) {
    SlowToCopy {
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      long end = threads.getCurrentThreadCpuTime() + Duration.ofSeconds(3).toNanos();
      while (words instanceof ArrayList && threads.getCurrentThreadCpuTime() < end) {
        Thread.onSpinWait();
      }
    }
  }

  @Test
  void theTimeOfACopyIsNotChargedToItsRecord(@TempDir Path folder) {
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                readTwice(
                    pipeline
                        .input(Input.of("texts", Text.class, "id"))
                        .map(SlowToCopy.class, text -> new SlowToCopy(Arrays.asList("a"))),
                    row -> row.words().get(0)),
                "text");

    assertThat(linesUnderABudget(job, folder)).hasSize(2);
  }

  private static List<Line> linesUnderABudget(Job job, Path folder) {
    Store store = Drivers.newStore(folder, 1);
    try (JobDriver driver =
        new JobDriver(
            job,
            store,
            new ThreadRunner(store.storage(), 1).withRecordBudget(Duration.ofMillis(1500)))) {
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of()))));
      driver.run();
      return driver.rows("lines", Line.class);
    }
  }

  private static <T> Rows<Line> readTwice(Rows<T> rows, Function<T, String> show) {
    Function<T, Line> read = row -> new Line(show.apply(row));
    return rows.map(Line.class, read).union(rows.map(Line.class, read));
  }

  private static Rows<Line> readThrice(Rows<Box> boxes) {
    return read(boxes).union(read(boxes)).union(read(boxes));
  }

  /** Reads each box's word, and spoils the box. */
  private static Rows<Line> read(Rows<Box> boxes) {
    return boxes.map(Line.class, box -> new Line(swap(box, "z")));
  }

  /** Puts a word of one letter into a holder, and returns the word that was there. */
  @SuppressWarnings("unchecked")
  private static String swap(Object holder, String word) {
    String before;
    if (holder instanceof Box box) {
      before = swap(box.content(), word);
    } else if (holder instanceof Optional<?> maybe) {
      before = swap(maybe.get(), word);
    } else if (holder instanceof Object[] array) {
      before = swap(array[0], word);
    } else if (holder instanceof Map<?, ?> map) {
      before = ((Map<String, String>) map).put("word", word);
    } else if (holder instanceof double[] array) {
      before = String.valueOf((char) array[0]);
      Arrays.fill(array, 0, 1, word.charAt(0));
    } else if (holder instanceof StringBuilder text) {
      before = text.toString();
      text.replace(0, 1, word);
    } else {
      Collection<String> words = (Collection<String>) holder;
      before = words.stream().findFirst().orElse("");
      words.clear();
      words.add(word);
    }
    return before;
  }

  /** Returns the lines for one text, which has replaced another. */
  private static List<String> lines(Function<Rows<Text>, Rows<Line>> steps) {
    Job job =
        pipeline ->
            pipeline.output(
                "lines", steps.apply(pipeline.input(Input.of("texts", Text.class, "id"))), "text");
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of("x", "y")))));
      driver.run();
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of("a", "b", "c")))));
      driver.run();
      driver.checkAgainstRerun();
      return driver.rows("lines", Line.class).stream().map(Line::text).toList();
    }
  }
}
