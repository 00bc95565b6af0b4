package dev.deltaforge.server;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.guard.Outside;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;

/** Jobs that a test deploys from a jar, to the store of a {@link Rig}. */
public final class Deployable {
  private Deployable() {}

  record Document(String id, String text) {}

  record Text(String text, long count) {}

  record Length(long length, long count) {}

  /** Has a costly map, a distinct count, and totals that are their own table. */
  public static final class Lengths implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var documents = pipeline.input(Input.of("documents", Document.class, "id"));
      var measure =
          CostlyMap.of("measure", String.class, Long.class, text -> (long) text.length())
              .version("1");
      var lengths =
          documents
              .costlyMap(measure, Document::text, Long.class, (document, length) -> length)
              .groupBy(Long.class, length -> length)
              .totals("by length", Length.class);
      pipeline.output("lengths", lengths, "length");
      var texts =
          documents
              .groupBy(String.class, Document::text)
              .countDistinct("by text", String.class, Document::id);
      pipeline.output("texts", texts.map(Text.class, Text::new), "text");
    }
  }

  /** Has 24 steps in a row, each of which also reads the input. */
  public static final class Rounds implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var first =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .map(Text.class, it -> new Text(it.text(), 1));
      var texts = first;
      for (int round = 1; round <= 24; round++) {
        texts =
            texts
                .union(first)
                .groupBy(String.class, Text::text)
                .reduce("round " + round, Reducers.count())
                .map(Text.class, Text::new);
      }
      pipeline.output("texts", texts, "text");
    }
  }

  /** Fails behind a reducer, where no record is to blame, and quotes the text. */
  public static final class Broken implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var texts =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .groupBy(String.class, Document::text)
              .reduce("by text", Reducers.count())
              .map(Text.class, (text, count) -> new Text(text, Long.parseLong(text)));
      pipeline.output("texts", texts, "text");
    }
  }

  /** Waits for as long as the file that a document's text names exists. */
  public static final class Held implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var texts =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .map(
                  Text.class,
                  document -> {
                    while (Outside.exists(document.text())) {
                      LockSupport.parkNanos(10_000_000);
                    }
                    return new Text(document.text(), 1);
                  });
      pipeline.output("texts", texts, "text");
    }
  }

  /** Calls a costly function that takes only numbers. */
  public static final class Parsed implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var parse =
          CostlyMap.of("parse", String.class, Long.class, text -> Long.parseLong(text))
              .version("1")
              .attempts(1);
      var texts =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .costlyMap(
                  parse, Document::text, Text.class, (document, n) -> new Text(document.id(), n));
      pipeline.output("texts", texts, "text");
    }
  }

  record Typed(long number, LocalDate day, byte[] bytes, Map<String, Long> words, Set<UUID> ids) {}

  record Summary(long documents, long letters) {}

  /** Takes documents whose ids are numbers. Has the everyday types, and tables without a key. */
  public static final class Everyday implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var documents = pipeline.input(Input.of("documents", Document.class, "id"));
      pipeline.output(
          "typed", documents.map(Typed.class, Everyday::typed), "number", "day", "bytes");
      pipeline.output(
          "summary",
          documents
              .groupAll()
              .aggregate(
                  "add up",
                  Summary.class,
                  Reducers.count(),
                  Reducers.sum(document -> document.text().length())));
      pipeline.output("best", documents.groupAll().top("two", 2, Document.class, it -> it));
    }

    private static Typed typed(Document document) {
      long number = Long.parseLong(document.id());
      return new Typed(
          number,
          LocalDate.of(2027, 1, 31),
          new byte[] {-5, -1},
          Stream.of(document.text().split(" ")).collect(groupingBy(word -> word, counting())),
          Set.of(new UUID(0, number)));
    }
  }

  /** Has a decimal key for each place in a text, with the word in that place. */
  public static final class DecimalKeys implements Job {
    public record Word(BigDecimal place, String word) {}

    @Override
    public void define(Pipeline pipeline) {
      var words =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .flatMap(
                  Word.class,
                  (document, out) -> {
                    int place = 0;
                    for (String word : document.text().split(" ", -1)) {
                      out.accept(new Word(BigDecimal.valueOf(place++, 2), word));
                    }
                  });
      pipeline.output("places", words, "place");
    }
  }

  /** Has each document's text in an optional field of the key, and in a required one. */
  public static final class OptionalKeys implements Job {
    public record Text(String group, Optional<String> optional, String required) {}

    @Override
    public void define(Pipeline pipeline) {
      var texts =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .map(Text.class, it -> new Text("all", Optional.of(it.text()), it.text()));
      pipeline.output("texts", texts, "group", "optional", "required");
    }
  }

  /** Deploys to {@code folder/store}. */
  static void deploy(Class<? extends Job> job, Path folder) throws IOException {
    Path jar = folder.resolve("jobs.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> member : Deployable.class.getNestMembers()) {
        String name = member.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (var in = Deployable.class.getResourceAsStream("/" + name)) {
          in.transferTo(out);
        }
      }
    }
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      new Deployer(job.getName(), JobSpec.of(List.of(Outside.addTo(jar)), Map.of()))
          .deployTo(store);
    }
  }
}
