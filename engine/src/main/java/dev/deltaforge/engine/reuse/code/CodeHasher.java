package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.JobCopy;
import java.lang.reflect.Field;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes {@link CodeHash}es for one job. Not thread-safe.
 *
 * <p>A static field counts in one of two ways. If {@code define} did not load its class, only the
 * class's initializer can have set it, and that is among the reachable code. Otherwise {@code
 * define} may have changed it, so its present value is hashed as well.
 */
public final class CodeHasher {
  private final JobCopy job;
  private final ClassLoader loader;
  private final Set<String> loadedByDefine;
  private final Jars jars;
  private final Predicate<String> isOwn;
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
            .collect(Collectors.toCollection(TreeSet::new));
    jars = new Jars(job.jars());
    isOwn = JvmSettings.ownedLike(job.className().replace('.', '/'));
    initializers = new Initializers(jars);
  }

  /** Returns a hash for each list of objects, such as the functions and codecs of each step. */
  public List<Hashed> hashEach(List<? extends List<?>> roots) {
    StaticWrites writes = new StaticWrites();
    try (var unused = ContextLoader.set(loader)) {
      List<Group> groups = roots.stream().map(own -> new Group(own, writes)).toList();
      groups.forEach(group -> group.attempt(group::addRoots));
      Set<String> initialized = new TreeSet<>();
      groups.forEach(group -> initialized.addAll(group.reach.initialized()));
      groups.forEach(group -> group.attempt(() -> group.addInitializersAmong(initialized)));
      List<String> defineCalls =
          loadedByDefine.stream()
              .flatMap(name -> jars.find(name).stream())
              .flatMap(file -> file.callsInto("java/").stream())
              .distinct()
              .toList();
      groups.forEach(group -> group.attempt(() -> group.checkWhatDefineLeft(defineCalls)));
      return groups.stream().map(Group::hash).toList();
    }
  }

  private interface Inspection {
    void run() throws ReflectiveOperationException;
  }

  /** One list of objects, and all that it is so far known to depend on. */
  private final class Group {
    private final List<?> roots;
    private final StaticWrites writes;
    private final Reach reach;
    private final ObjectWalk objects;
    private final Set<Member> hashedStatics = new HashSet<>();
    private final List<Reading> readings = new ArrayList<>();
    private long values;

    Group(List<?> roots, StaticWrites writes) {
      this.roots = roots;
      this.writes = writes;
      reach = new Reach(jars, writes);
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

    void addRoots() throws ReflectiveOperationException {
      roots.forEach(objects::add);
      values = objects.hash();
      addStatics();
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
    void checkWhatDefineLeft(List<String> defineCalls) throws ReflectiveOperationException {
      for (String call : defineCalls) {
        if (JdkCalls.INSTALLS_PROVIDER.matcher(call).matches()) {
          reach.doubt("define() may install code in the JDK with " + call.replace('/', '.'));
        } else if (reach.reflection().isPresent()
            && JdkCalls.SETS_PROPERTY.matcher(call).matches()) {
          reach.doubt("define() may set a system property, and the step uses reflection");
        }
      }
      for (Member field : sorted(reach.staticsRead())) {
        // What looks like a cache may be a block list, but in a library it is the library's own
        // state.
        boolean mayBeCache = writes.isChangedBySteps(field);
        if (!hashedStatics.contains(field) || (mayBeCache && !isOwn.test(field.owner()))) {
          continue;
        } else if (mayBeCache || job.agreesWithRunningJob(fieldOf(field))) {
          readings.add(
              new Reading(Reading.Kind.FIELD, field.owner().replace('/', '.'), field.name()));
        } else {
          reach.doubt(
              "the static field %s has another value each time that the job is loaded"
                  .formatted(field.shortName()));
        }
      }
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
        reach.finish();
        Set<Member> fields = new HashSet<>(reach.staticsRead());
        if (reach.reflection().isPresent()) {
          loadedByDefine.forEach(
              name -> fields.addAll(jars.find(name).orElseThrow().staticFields()));
        }
        fields.removeIf(field -> !loadedByDefine.contains(field.owner()));
        for (Member field : sorted(fields)) {
          if (hashedStatics.add(field)) {
            reach.initialize(field.owner());
            objects.addStatic(fieldOf(field));
          }
        }
      }
    }
  }

  private Field fieldOf(Member field) throws ReflectiveOperationException {
    return Class.forName(field.owner().replace('/', '.'), false, loader)
        .getDeclaredField(field.name());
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
