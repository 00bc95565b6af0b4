package dev.deltaforge.testkit;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.JobFiles;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.guard.Guard;
import dev.deltaforge.guard.Scratch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Loads a test's job as a server would: in classes of its own, under the guard. */
final class JobUnderTest {
  private final Job job;
  private final JobSetup setup;
  private final Loading loading;
  private final Scratch scratch = new Scratch();
  private JobCode loaded;

  private enum Loading {
    GUARDED,
    UNGUARDED,
    /** The engine's own tests need no labels on their costly maps. */
    UNCHECKED
  }

  private JobUnderTest(Job job, JobSetup setup, Loading loading) {
    this.job = job;
    this.setup = setup;
    this.loading = loading;
  }

  /** Loads the job again, unless the test says otherwise or no server could load it. */
  static JobUnderTest of(Job job, JobSetup setup) {
    if (setup.isUnguarded() || !JobObjects.isDeployable(job.getClass())) {
      return new JobUnderTest(job, setup, Loading.UNGUARDED);
    } else if (!JobObjects.isAsDeployed(job, () -> constructsUnderGuard(job, setup))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          This object of %s may hold something that the test has given it, which a test under the \
          guard would lose. To test this very object, pass JobSetup.NONE.unguarded(). To test what \
          a server would run, pass a job class whose only constructor has no arguments."""
              .formatted(job.getClass().getName()));
    }
    return new JobUnderTest(job, setup, Loading.GUARDED);
  }

  /** Leaves the job in the test's classes, which the guard cannot tell from the engine's. */
  static JobUnderTest inPlace(Job job, JobSetup setup) {
    return new JobUnderTest(job, setup, Loading.UNCHECKED);
  }

  /** Returns the job, which is loaded once more only after a failure. */
  JobCode load() {
    boolean reloads = loading == Loading.GUARDED;
    if (loaded == null || !reloads || JobClasses.areTainted(loaded.graph().loader())) {
      Graph graph =
          reloads
              ? loaderOf(job, setup).graphOf(job.getClass().getName(), setup.parameters())
              : Pipeline.graphOf(
                  job, setup.parameters(), new JobFiles(setup.files(), scratch::folder));
      if (loading != Loading.UNCHECKED) {
        CostlyVersions.checkLabels(graph);
      }
      loaded =
          new JobCode(
              "under-test",
              graph,
              job.getClass().getName(),
              List.of(),
              PlanFingerprint.NONE,
              setup.parameters());
    }
    return loaded;
  }

  /** Returns a record as an object of {@code type}, which may be another load of its class. */
  static <T extends Record> T as(Class<T> type, Record record) {
    if (type.isInstance(record) || !type.getName().equals(record.getClass().getName())) {
      return type.cast(record);
    }
    return Codec.of(type).read(new RowReader().reset(encode(record.getClass(), record), 0));
  }

  private static <T> byte[] encode(Class<T> type, Object record) {
    RowWriter row = new RowWriter();
    Codec.of(type).write(row, type.cast(record));
    return row.bytes();
  }

  private static JobLoader loaderOf(Job job, JobSetup setup) {
    Map<String, LocalCopy> copies = new TreeMap<>();
    Map<String, String> stored = new TreeMap<>();
    setup.files().forEach((name, path) -> copies.put(name, LocalCopy.snapshot(name, path)));
    copies.forEach((name, copy) -> stored.put(name, copy.stored().path()));
    var jars = new TestClassPath(job.getClass().getClassLoader());
    return new JobLoader(setup.bundle(stored), jars, copies);
  }

  /** The constructor may set up a real service, so it is tried under the guard first. */
  private static boolean constructsUnderGuard(Job job, JobSetup setup) {
    JobLoader loader = loaderOf(job, setup);
    try (var unused = ContextLoader.set(loader)) {
      loader.loadClass(job.getClass().getName()).getConstructor().newInstance();
      return loader.refusal().isEmpty();
    } catch (ReflectiveOperationException | LinkageError e) {
      return false;
    } finally {
      loader.pools().close();
      var unused = Guard.takeRefusalOnThisThread();
    }
  }
}
