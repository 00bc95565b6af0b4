package dev.deltaforge.examples.wordcount;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import java.util.Locale;
import java.util.regex.Pattern;

/** Counts the words of documents that come, change and go. */
public final class WordCount implements Job {
  private static final Pattern GAP = Pattern.compile("\\P{L}+");

  record Document(String id, String text) {}

  record Word(String word, long count) {}

  @Override
  public void define(Pipeline pipeline) {
    Rows<Word> counts =
        pipeline
            .input(Input.of("documents", Document.class, "id"))
            .flatMap(
                String.class, (document, out) -> GAP.splitAsStream(document.text()).forEach(out))
            .filter(word -> !word.isEmpty())
            .groupBy(String.class, word -> word.toLowerCase(Locale.ROOT))
            .reduce("count words", Reducers.count())
            .map(Word.class, Word::new);
    pipeline.output("words", counts, "word");
  }
}
