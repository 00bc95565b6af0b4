package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One jar whose parameters choose among many jobs, so that a deployment needs no compiler. */
record Variants(Path jar) {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        public record Plain(String id) {}
        public record AsLong(String id, Optional<Long> lang) {}
        public record AsText(String id, Optional<String> lang) {}
        public record Wider(String id, Optional<Long> lang, Optional<Long> size) {}
        public record Sized(String id, Optional<String> size) {}
        public record Numbered(long id) {}
        public record Picky(String id, String text) {
          public Picky { if (text.isBlank()) throw new IllegalArgumentException("needs a text"); }
        }
        static final ThreadLocal<Plain> LOCAL = ThreadLocal.withInitial(() -> new Plain("x"));
        static Class<? extends Record> type(String name) {
          for (Class<?> type : Mine.class.getDeclaredClasses()) {
            if (type.getSimpleName().equals(name)) return type.asSubclass(Record.class);
          }
          throw new IllegalStateException(name);
        }
        static <T extends Record> Rows<T> copy(Pipeline job, Input<T> input, String table) {
          Rows<T> rows = job.input(input);
          job.output(table, rows, "id");
          return rows;
        }
        public void define(Pipeline job) {
          var given = job.parameters();
          String tripwire = given.string("tripwire", "");
          if (!tripwire.isEmpty() && Outside.exists(tripwire)) throw new AssertionError("tripped");
          var rows = Input.of("rows", type(given.string("rows", "Plain")), "id");
          Rows<?> all = copy(job, rows.deletedWhen(given.string("marker", "deleted")), "copy");
          String memos = given.string("memos", "");
          String marker = given.string("memoMarker", "deleted");
          if (!memos.isEmpty()) copy(job, Input.of("memos", type(memos), "id").deletedWhen(marker), "memos");
          if (!given.string("local", "").isEmpty()) job.output("local", all.map(Plain.class, row -> LOCAL.get()), "id");
          if (!given.string("costly", "").isEmpty()) {
            var model = dev.deltaforge.api.costly.CostlyMap.<String, Long>of(
                "score", String.class, Long.class, text -> Long.parseLong(text)).attempts(1).version("1");
            job.output("scores", all.costlyMap(model, Object::toString, Numbered.class, (row, score) -> new Numbered(score)), "id");
          }
        }
      }""";

  static Variants in(Path folder) throws IOException {
    return new Variants(JobJars.build(folder, folder.resolve("variants.jar"), SOURCE));
  }

  /** Deploys the job with parameters such as {@code rows=AsLong}. */
  JobCode deploy(Store store, String... parameters) {
    return Jobs.deploy(store, "Mine", List.of(jar), parse(parameters));
  }

  JobCode preview(Store store, String... parameters) {
    return Jobs.preview(
        store,
        new CandidateJob(JobOrigin.of("Mine", JobSpec.of(List.of(jar), parse(parameters)))),
        "");
  }

  private static Map<String, String> parse(String... parameters) {
    return Stream.of(parameters)
        .map(it -> it.split("=", 2))
        .collect(Collectors.toMap(it -> it[0], it -> it[1]));
  }
}
