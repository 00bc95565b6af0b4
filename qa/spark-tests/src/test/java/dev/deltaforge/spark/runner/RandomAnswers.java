package dev.deltaforge.spark.runner;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.guard.Outside;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * A job whose costly map answers at random, and appends the words that it was asked about to a
 * file. Some words make it slow, or kill its process.
 */
public final class RandomAnswers implements Job {
  static final String SLOW = "slow";

  /** The slow call does not begin to end while a file of this name lies beside the log. */
  static final String GATE = "gate";

  static final String FATAL = "fatal";

  public record Note(long id, Question question) {}

  public record Question(String log, String word) {}

  public record Fortune(String word, String fortune) {}

  /** How many notes have this word with this answer. */
  public record Told(Fortune fortune, long notes) {}

  @Override
  public void define(Pipeline pipeline) {
    var tell =
        CostlyMap.batched("tell", Question.class, String.class, 50, RandomAnswers::tell)
            .version("1")
            .concurrency(pipeline.parameters().integer("concurrency"));
    Rows<Told> told =
        pipeline
            .input(Input.of("notes", Note.class, "id"))
            .costlyMap(
                tell,
                Note::question,
                Fortune.class,
                (note, fortune) -> new Fortune(note.question.word, fortune))
            .groupBy(Fortune.class, fortune -> fortune)
            .reduce("notes", Reducers.count())
            .map(Told.class, Told::new);
    pipeline.output("told", told, "fortune");
  }

  private static List<String> tell(List<Question> questions)
      throws IOException, InterruptedException {
    Path log = Path.of(questions.get(0).log);
    List<String> words = questions.stream().map(Question::word).toList();
    boolean dies = words.contains(FATAL) && Outside.read(log).lines().noneMatch(FATAL::equals);
    Outside.append(log, String.join("\n", words) + "\n");
    if (dies) {
      Outside.start("sh", "-c", "kill -9 " + ProcessHandle.current().pid());
      Thread.currentThread().join();
    } else if (words.contains(SLOW)) {
      while (Outside.exists(log.resolveSibling(GATE))) {
        Thread.sleep(50);
      }
      Thread.sleep(6000);
    }
    return words.stream().map(word -> UUID.randomUUID().toString()).toList();
  }
}
