package dev.deltaforge.testkit;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.JobFiles;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.guard.Scratch;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Loads a test's job as a server would: in classes of its own, under the guard. */
final class JobUnderTest {
  private final Job job;
  private final JobSetup setup;
  private final boolean reloads;
  private final Scratch scratch = new Scratch();
  private JobCode loaded;

  private JobUnderTest(Job job, JobSetup setup, boolean reloads) {
    this.job = job;
    this.setup = setup;
    this.reloads = reloads;
  }

  /** Loads the job again, unless the object may hold something that the test has given it. */
  static JobUnderTest of(Job job, JobSetup setup) {
    return new JobUnderTest(job, setup, isAsDeployed(job.getClass()));
  }

  /** Leaves the job in the test's classes, which the guard cannot tell from the engine's. */
  static JobUnderTest inPlace(Job job, JobSetup setup) {
    return new JobUnderTest(job, setup, false);
  }

  /** Returns the job, which is loaded once more only after a failure. */
  JobCode load() {
    if (loaded == null || !reloads || JobClasses.areTainted(loaded.graph().loader())) {
      Graph graph =
          reloads
              ? reload()
              : Pipeline.graphOf(
                  job, setup.parameters(), new JobFiles(setup.files(), scratch::folder));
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

  private Graph reload() {
    Map<String, LocalCopy> copies = new TreeMap<>();
    Map<String, String> stored = new TreeMap<>();
    setup.files().forEach((name, path) -> copies.put(name, LocalCopy.snapshot(name, path)));
    copies.forEach((name, copy) -> stored.put(name, copy.stored().path()));
    var jars = new TestClassPath(job.getClass().getClassLoader());
    JobLoader loader = new JobLoader(setup.bundle(stored), jars, copies);
    return loader.graphOf(job.getClass().getName(), setup.parameters());
  }

  private static boolean isAsDeployed(Class<?> type) {
    Constructor<?>[] constructors = type.getDeclaredConstructors();
    return Modifier.isPublic(type.getModifiers())
        && constructors.length == 1
        && Modifier.isPublic(constructors[0].getModifiers())
        && constructors[0].getParameterCount() == 0
        && Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
            .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
            .allMatch(
                field ->
                    (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL | Modifier.PRIVATE))
                        != 0)
        && hasNoSetter(type);
  }

  /** A private field is the job's own, unless a method besides {@code define} could have set it. */
  private static boolean hasNoSetter(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
            .allMatch(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) != 0)
        || Stream.of(type.getDeclaredMethods())
            .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0)
            .filter(method -> method.getParameterCount() > 0 && !method.getName().equals("define"))
            .noneMatch(
                method -> method.getReturnType() == void.class || method.getReturnType() == type);
  }
}
