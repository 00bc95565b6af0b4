package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContextLoaderTest {
  /** Every piece of this job throws unless it runs under its own class loader. */
  private static final String SOURCE =
      """
      public class Mine implements Job {
        static { own(0); }

        static <T> T own(T value) {
          if (Thread.currentThread().getContextClassLoader() != Mine.class.getClassLoader()) {
            throw new IllegalStateException("not the job's class loader");
          }
          return value;
        }

        static class Late { static final long ONE = own(1L); }

        record Row(String id, long n) {
          Row { own(0); }
          public long n() { return own(n); }
        }

        static class Sum implements Reducer.Invertible<Row, Long, Long> {
          public Codec<Long> values() { return own(Codec.of(Long.class)); }
          public Codec<Long> results() { return values(); }
          public Long valueOf(Row row) { return row.n() * Late.ONE; }
          public Long zero() { return own(0L); }
          public Long add(Long a, Long b) { return own(a + b); }
          public Long negate(Long a) { return own(-a); }
          public Long result(Long sum, long rows) { return own(sum); }
        }

        public void define(Pipeline job) {
          Rows<Row> rows = job.input(own(Input.of("rows", Row.class, "id"))
              .checkingKeys(key -> own(Optional.empty()))
              .checkingRecords(row -> own(Optional.empty())));
          var all = rows.map(Row.class, Mine::own).groupBy(String.class, row -> own("all"));
          job.output("sum", all.reduce("sum", new Sum()).map(Row.class, Row::new), "id");
          job.output("most", all.reduce("most", Reducers.merging(Long.class, Row::n, (a, b) -> own(Math.max(a, b))))
              .map(Row.class, Row::new), "id");
          job.output("whole", all.reduceWhole("whole", Row.class, (key, group, out) -> group.forEach(row -> out.accept(own(row)))), "id");
          job.output("pairs", all.join("pairs", all, Row.class, (a, b) -> own(a)), "id");
        }
      }""";

  @TempDir Path folder;
  private final Set<ClassLoader> loadersOfStorage = ConcurrentHashMap.newKeySet();

  @Test
  void theJobRunsUnderItsOwnLoaderAndTheStorageUnderOurs() throws IOException {
    ClassLoader ours = Thread.currentThread().getContextClassLoader();
    Path jar = JobJars.build(folder, folder.resolve("mine.jar"), SOURCE);
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), 2);
        Ingest ingest = Jobs.ingest(store, 2);
        var runner = new ThreadRunner((FileIO) watched(FileIO.class, store.storage()), 2)) {
      JobCode job = Jobs.deploy(store, "Mine", List.of(jar));
      Engine engine = Lifecycle.engine(store, runner);

      ingest.submit(Submission.fresh(), List.of(batch(1)));
      engine.run(job, Mode.FULL);
      ingest.submit(
          JointBatch.of(Submission.fresh(), List.of(batch(2).toString())), Optional.of(runner));

      assertThat(engine.run(job, Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
      assertThat(engine.verify(job, 2).ok()).isTrue();
      assertThat(engine.explain(job).steps()).isNotEmpty();
    }
    assertThat(loadersOfStorage).containsExactly(ours);
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(ours);
  }

  private Path batch(int n) throws IOException {
    String lines = "{\"id\":\"a\",\"n\":%d}\n{\"id\":\"b%d\",\"n\":5}".formatted(n, n);
    return Files.writeString(folder.resolve(n + ".jsonl"), lines);
  }

  /** Notes the context class loader at each call to the storage, and to the files that it opens. */
  private Object watched(Class<?> type, Object real) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          loadersOfStorage.add(Thread.currentThread().getContextClassLoader());
          Object result = method.invoke(real, arguments);
          Class<?> returned = method.getReturnType();
          return returned.isInterface() ? watched(returned, result) : result;
        });
  }
}
