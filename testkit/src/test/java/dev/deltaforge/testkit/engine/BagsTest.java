package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Totals whose records each make many rows with one first field, which then travel in bags. */
class BagsTest {
  record Word(String tag, String text) {}

  record WordCount(String tag, String text, long count) {}

  record Reversed(@Descending String tag, @Descending String text) {}

  record WordSum(@Descending String tag, @Descending String text, long count, long sum) {}

  record Commonest(String tag, long count) {}

  record ManyWords() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Item> left = pipeline.input(Input.of("left", Item.class, "id"));
      Rows<Item> right = pipeline.input(Input.of("right", Item.class, "id"));
      // A join gives rows of other weights than 1 and -1.
      Rows<Item> joined =
          left.map(Item.class, item -> new Item(item.id() % 3, item.tag(), item.id() % 2))
              .groupBy(Long.class, Item::id)
              .join("pairs", right.groupBy(Long.class, Item::id), Item.class, (one, other) -> one);
      Rows<Word> words = left.union(right).union(joined).flatMap(Word.class, BagsTest::words);
      Rows<WordCount> counts =
          words.groupBy(Word.class, word -> word).totals("counts", WordCount.class);
      pipeline.output("counts", counts, "tag", "text");
      pipeline.output(
          "sums",
          words
              .groupBy(Reversed.class, word -> new Reversed(word.tag(), word.text()))
              .totals("sums", WordSum.class, word -> word.text().hashCode()),
          "tag",
          "text");
      pipeline.output(
          "commonest",
          counts
              .groupBy(String.class, WordCount::tag)
              .reduce("commonest", Reducers.max(Long.class, WordCount::count))
              .map(Commonest.class, Commonest::new),
          "tag");
    }
  }

  /**
   * An item's words repeat, overlap with those of its other versions, and may be empty or too long
   * for a bag. Some have another tag, which starts like the item's.
   */
  private static void words(Item item, Consumer<Word> out) {
    Random random = new Random(item.id());
    for (int i = 0; i < Math.floorMod(item.amount(), 40); i++) {
      String tag = random.nextInt(8) == 0 ? item.tag() + random.nextInt(3) : item.tag();
      int length = random.nextInt(16) == 0 ? 240 + random.nextInt(20) : random.nextInt(4);
      out.accept(new Word(tag, Character.toString(random.nextInt(64)).repeat(length)));
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    RandomPipelinesTest.checkTenVersions(new ManyWords(), seed, folder, Random::nextBoolean);
  }
}
