package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.JobCopy;
import dev.deltaforge.engine.job.ValueHasher;
import java.lang.reflect.Field;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes {@link CodeHash}es for one job. Not thread-safe.
 *
 * <p>A static field counts in one of two ways. If {@code define} did not load its class, only the
 * class's initializer can have set it, and that is among the reachable code. Otherwise {@code
 * define} may have changed it, so its present value is hashed. If the initializer has run by then,
 * that value is all that counts: a step does not depend on a logger or a start time merely because
 * it is declared in the same class.
 */
public final class CodeHasher {
  private final JobCopy job;
  private final ClassLoader loader;
  private final Set<String> loadedByDefine;
  private final Set<String> initializedByDefine = new HashSet<>();
  private final boolean defineUsedJackson;
  private final Jars jars;
  private final Initializers initializers;

  /**
   * What one list of objects depends on.
   *
   * @param withoutDefaults covers what {@code hash} does, but for the JVM's locale, time zone and
   *     character set. Empty if the objects hold a function whose code cannot be found
   * @param readings the settings that it reads, and the static fields that {@code define} may have
   *     set
   */
  public record Hashed(CodeHash hash, OptionalLong withoutDefaults, List<Reading> readings) {}

  /** Must be given a copy on which nothing but {@code define} has run. */
  public CodeHasher(JobCopy job) {
    this.job = job;
    loader = job.graph().loader();
    loadedByDefine =
        job.loadedClasses().stream()
            .map(name -> name.replace('.', '/'))
            .filter(name -> !Libraries.isClosed(name))
            .collect(Collectors.toCollection(TreeSet::new));
    for (String name : loadedByDefine) {
      try {
        if (JdkInternals.isInitialized(Class.forName(name.replace('/', '.'), false, loader))) {
          initializedByDefine.add(name);
        }
      } catch (ClassNotFoundException | LinkageError failedInDefineToo) {
        // Its initializer is followed, like that of a class which define did not use.
      }
    }
    defineUsedJackson =
        job.loadedClasses().stream().anyMatch(name -> name.startsWith(Libraries.DATABIND));
    jars = new Jars(job.jars(), job.className());
    initializers = new Initializers(jars);
  }

  /**
   * Returns a hash for each list of objects, such as the functions and codecs of each step.
   *
   * @param running the same lists from the job that makes the state
   */
  public List<Hashed> hashEach(List<? extends List<?>> roots, List<? extends List<?>> running) {
    StaticWrites writes = new StaticWrites();
    try (var unused = ContextLoader.set(loader)) {
      List<Group> groups =
          IntStream.range(0, roots.size())
              .mapToObj(i -> new Group(roots.get(i), running.get(i), writes))
              .toList();
      DefineCalls defineCalls = defineCalls();
      groups.forEach(group -> group.attempt(() -> group.addRoots(defineCalls)));
      Set<String> initialized = new TreeSet<>();
      groups.forEach(group -> initialized.addAll(group.reach.initialized()));
      groups.forEach(group -> group.attempt(() -> group.addInitializersAmong(initialized)));
      groups.forEach(group -> group.attempt(() -> group.checkWhatDefineLeft(defineCalls)));
      return groups.stream().map(Group::hash).toList();
    }
  }

  /** The calls that matter, among those in the classes that {@code define} has loaded. */
  private record DefineCalls(List<String> all, boolean mayReadOutside) {}

  private DefineCalls defineCalls() {
    List<String> calls =
        loadedByDefine.stream()
            .flatMap(name -> jars.find(name).stream())
            .flatMap(file -> file.callsInto("").stream())
            .filter(call -> call.startsWith("java") || Libraries.isBinder(call))
            .distinct()
            .toList();
    return new DefineCalls(calls, calls.stream().anyMatch(JdkCalls::mayLeadOutside));
  }

  private boolean agreesWithRunningJob(Member field) throws ReflectiveOperationException {
    return ValueHasher.hashOfStatic(fieldOf(field, loader), job.className())
        == ValueHasher.hashOfStatic(fieldOf(field, job.runningLoader()), job.className());
  }

  private long exactHash(Member field, ClassLoader of) throws ReflectiveOperationException {
    try (var unused = ContextLoader.set(of)) {
      Object value = JdkInternals.valueOf(fieldOf(field, of), null);
      return exactHash(Collections.singletonList(value), of);
    }
  }

  private long exactHash(List<?> objects, ClassLoader of) {
    ObjectWalk walk = new ObjectWalk(of, new Reach(jars, new StaticWrites(), Set.of()));
    objects.forEach(walk::add);
    return walk.hash();
  }

  private interface Inspection {
    void run() throws ReflectiveOperationException;
  }

  /** One list of objects, and all that it is so far known to depend on. */
  private final class Group {
    private final List<?> roots;
    private final List<?> running;
    private final StaticWrites writes;
    private final Reach reach;
    private final ObjectWalk objects;
    private final Set<Member> hashedStatics = new HashSet<>();
    private final List<Reading> readings = new ArrayList<>();
    private long values;

    Group(List<?> roots, List<?> running, StaticWrites writes) {
      this.running = running;
      this.roots = roots;
      this.writes = writes;
      reach = new Reach(jars, writes, initializedByDefine);
      objects = new ObjectWalk(loader, reach);
    }

    void attempt(Inspection inspection) {
      try {
        inspection.run();
      } catch (ThreadDeath stopped) {
        throw stopped;
      } catch (ReflectiveOperationException | RuntimeException | Error e) {
        // Reading a static field runs its class's initializer, which can throw anything.
        reach.doubt("its code cannot be inspected (" + e.getClass().getName() + ")");
      }
    }

    void addRoots(DefineCalls defineCalls) throws ReflectiveOperationException {
      roots.forEach(objects::add);
      values = objects.hash();
      addStatics();
      if (reach.binds() && defineUsedJackson) {
        if (defineCalls.all.stream().anyMatch(Libraries::choosesAccessors)) {
          reach.reflect("Jackson with accessors of the job's own choice");
        }
        // A new mapper shows what all of them share, such as the default date format.
        objects.add(
            loader.loadClass(Libraries.DATABIND + "ObjectMapper").getConstructor().newInstance());
        addStatics();
      }
    }

    /** Adds the classes that only other steps use, but whose initializers affect this one. */
    void addInitializersAmong(Set<String> classes) throws ReflectiveOperationException {
      for (int before = -1; reach.initialized().size() > before; ) {
        before = reach.initialized().size();
        for (String name : classes) {
          if (!reach.initialized().contains(name)
              && initializers.mayChange(name, reach.staticsRead())) {
            reach.initialize(name);
          }
        }
        addStatics();
      }
    }

    /** Doubts what {@code define} may have left in the JDK, or in only one copy of the job. */
    void checkWhatDefineLeft(DefineCalls defineCalls) throws ReflectiveOperationException {
      for (String call : defineCalls.all) {
        if (JdkCalls.INSTALLS_PROVIDER.matcher(call).matches()) {
          reach.doubt("define() may install code in the JDK with " + call.replace('/', '.'));
        } else if (reach.reflection().isPresent()
            && JdkCalls.SETS_PROPERTY.matcher(call).matches()) {
          reach.doubt("define() may set a system property, and the step uses reflection");
        } else if (reach.binds() && Libraries.setsBinderDefault(call)) {
          reach.doubt("define() may change Jackson's defaults; set them on the mapper's factory");
        }
      }
      if (defineCalls.mayReadOutside && values != exactHash(running, job.runningLoader())) {
        reach.doubt("its functions hold other values each time that the job is loaded");
      }
      // A file that define reads may have changed since the running job read it. Only then are
      // caches and libraries' objects compared too, since the running job may have filled them.
      Set<Member> differing = new HashSet<>();
      for (Member field : defineCalls.mayReadOutside ? sorted(hashedStatics) : List.<Member>of()) {
        if (isComparable(field)
            && exactHash(field, loader) != exactHash(field, job.runningLoader())) {
          differing.add(field);
          doubtValueOf(field);
        }
      }
      for (Member field : sorted(reach.staticsRead())) {
        // What looks like a cache may be a block list, but in a library it is the library's own
        // state.
        boolean mayBeCache = writes.isChangedBySteps(field);
        if (!hashedStatics.contains(field) || (mayBeCache && !jars.isOwn(field.owner()))) {
          continue;
        } else if (mayBeCache || (!differing.contains(field) && agreesWithRunningJob(field))) {
          readings.add(
              new Reading(Reading.Kind.FIELD, field.owner().replace('/', '.'), field.name()));
        } else {
          doubtValueOf(field);
        }
      }
    }

    /** Reflection alone is no reason to run a class's initializer early in the running job. */
    private boolean isComparable(Member field) {
      return initializedByDefine.contains(field.owner())
          || (reach.staticsRead().contains(field) && !writes.isChangedBySteps(field));
    }

    private void doubtValueOf(Member field) {
      reach.doubt(
          "the static field %s has another value each time that the job is loaded; only log it, or pass it as a parameter"
              .formatted(field.shortName()));
    }

    Hashed hash() {
      HashStream64 code = Hashing.xxh3_64().hashStream();
      code.putLong(objects.hash()).putLong(reach.hash());
      HashStream64 portable = code.copy();
      code.putString(defaults());
      if (reach.reflection().isPresent()) {
        attempt(
            () ->
                Stream.of(code, portable)
                    .forEach(it -> it.putLong(jars.hashOfAll(loadedByDefine))));
      }
      reach.settingsRead().stream()
          .sorted(Comparator.comparing(Reading::toString))
          .forEach(readings::add);
      return new Hashed(
          new CodeHash(
              values, code.getAsLong(), reach.reflection().orElse(""), reach.doubt().orElse("")),
          objects.metClosedFunction()
              ? OptionalLong.empty()
              : OptionalLong.of(portable.getAsLong()),
          List.copyOf(readings));
    }

    /** A static field can hold objects, whose code reads further static fields. */
    private void addStatics() throws ReflectiveOperationException {
      for (int before = -1; hashedStatics.size() > before; ) {
        before = hashedStatics.size();
        reach.finishWithBoundClasses();
        Set<Member> fields = new HashSet<>(reach.staticsRead());
        if (reach.reflection().isPresent()) {
          loadedByDefine.forEach(
              name -> fields.addAll(jars.find(name).orElseThrow().staticFields()));
        }
        fields.removeIf(field -> !loadedByDefine.contains(field.owner()));
        for (Member field : sorted(fields)) {
          if (hashedStatics.add(field)) {
            reach.initialize(field.owner());
            objects.addStatic(fieldOf(field, loader));
          }
        }
      }
    }
  }

  private static Field fieldOf(Member field, ClassLoader of) throws ReflectiveOperationException {
    return Class.forName(field.owner().replace('/', '.'), false, of).getDeclaredField(field.name());
  }

  private static List<Member> sorted(Set<Member> fields) {
    return fields.stream()
        .sorted(Comparator.comparing(Member::owner).thenComparing(Member::name))
        .toList();
  }

  /** The JDK's own settings, which {@code define} may have changed. */
  private static String defaults() {
    return String.join(
        " ",
        Locale.getDefault().toString(),
        Locale.getDefault(Locale.Category.FORMAT).toString(),
        TimeZone.getDefault().getID(),
        Charset.defaultCharset().name());
  }
}
