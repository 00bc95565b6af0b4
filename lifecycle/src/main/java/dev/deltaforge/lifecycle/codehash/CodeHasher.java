package dev.deltaforge.lifecycle.codehash;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.engine.job.JobCopy;
import dev.deltaforge.engine.job.ValueHasher;
import dev.deltaforge.engine.watch.JdkInternals;
import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.lifecycle.codehash.ReachableCode.Ability;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Collectors;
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
  private final Jars jars;
  private final Initializers initializers;
  private final MachineSized machineSized;
  private Boolean readsOutside;

  /**
   * What one list of objects depends on.
   *
   * @param withoutDefaults covers what {@code hash} does, but for the JVM's locale, time zone and
   *     character set. Empty if the objects hold a function whose code cannot be found
   * @param reads the settings and files that it reads, and the static fields that {@code define}
   *     may have set
   * @param mayRead further ones, for which there is too little evidence to stop a run
   */
  public record Hashed(
      CodeHash hash,
      OptionalLong withoutDefaults,
      List<ExternalRead> reads,
      List<ExternalRead> mayRead) {}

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
    jars = new Jars(job.jars(), job.className());
    initializers = new Initializers(jars);
    machineSized = new MachineSized(job.className(), loader);
  }

  /** Returns a hash for each list of objects, such as the functions and codecs of each step. */
  public List<Hashed> hashEach(List<? extends List<?>> roots) {
    return hashEach(roots, initializedByDefine);
  }

  /**
   * For callers that ignore unknown dependencies. All initializers are followed, since the objects
   * that they left may be impossible to inspect.
   */
  public Hashed hashWithInitializers(List<?> roots) {
    return hashEach(List.of(roots), Set.of()).get(0);
  }

  /** Returns the code by which costly maps' functions may leave something for these steps. */
  public SharedCode sharedCode(List<?> ofSteps, List<?> functions) {
    try (var unused = ContextLoader.set(loader)) {
      Group steps = new Group(ofSteps, new StaticWrites(), initializedByDefine);
      Group costly = new Group(functions, new StaticWrites(), initializedByDefine);
      steps.attempt(steps::addRoots);
      costly.attempt(costly::addRoots);
      SharedMethods shared = new SharedMethods(jars, steps.reachable, costly.reachable);
      shared.addThoseThatKeep(costly.isKnownWhole());
      shared.addHandovers(
          steps.objects.metAlsoBy(costly.objects), costly.objects.fieldsInto(steps.objects));
      return shared.code();
    }
  }

  /** Returns whether these functions may change a list, a set or a map that they are given. */
  public boolean mayChangeCollections(List<?> functions) {
    try (var unused = ContextLoader.set(loader)) {
      Group group = new Group(functions, new StaticWrites(), loadedByDefine);
      group.attempt(group::addRoots);
      ReachableCode code = group.reachable;
      return code.can(Ability.CHANGES_COLLECTIONS)
          || code.reachesAnyClass()
          || code.unknownDependency().isPresent();
    }
  }

  /**
   * Returns whether a class that {@code define} has loaded reads a file or a setting. If none does,
   * its values differ between processes only by chance, as a process's number or a set's order
   * does.
   */
  public boolean defineMayReadOutside() {
    if (readsOutside == null) {
      readsOutside = defineCalls().stream().anyMatch(JdkCalls::mayLeadOutside);
    }
    return readsOutside;
  }

  /** Workers do not compare a transient field, and nobody those of a machine-sized class. */
  private boolean isComparedInPart(Member field) {
    try {
      return loadedByDefine.contains(field.owner())
          && (isTransient(field) || machineSized.test(fieldOf(field, loader).getDeclaringClass()));
    } catch (ReflectiveOperationException | LinkageError e) {
      return true;
    }
  }

  private boolean isTransient(Member field) {
    return jars.isOwn(field.owner())
        && jars.find(field.owner())
            .flatMap(file -> file.field(field.name()))
            .filter(it -> Modifier.isTransient(it.access))
            .isPresent();
  }

  /** Returns the classes that {@code define} has used and that have this simple name. */
  public List<Class<?>> classesNamed(String simpleName) {
    List<Class<?>> found = new ArrayList<>();
    for (String name : job.loadedClasses()) {
      if (name.replaceFirst(".*[.$]\\d*", "").equals(simpleName)) {
        try {
          found.add(Class.forName(name, false, loader));
        } catch (ClassNotFoundException | LinkageError failedInDefineToo) {
          // So no row is of that class.
        }
      }
    }
    return found;
  }

  private List<Hashed> hashEach(List<? extends List<?>> roots, Set<String> notFollowed) {
    StaticWrites writes = new StaticWrites();
    try (var unused = ContextLoader.set(loader)) {
      List<Group> groups = roots.stream().map(it -> new Group(it, writes, notFollowed)).toList();
      List<String> defineCalls = defineCalls();
      groups.forEach(group -> group.attempt(group::addRoots));
      Set<String> initialized = new TreeSet<>();
      groups.forEach(group -> initialized.addAll(group.reachable.initialized()));
      groups.forEach(group -> group.attempt(() -> group.addInitializersAmong(initialized)));
      groups.forEach(group -> group.attempt(() -> group.checkWhatDefineLeft(defineCalls)));
      return groups.stream().map(Group::hash).toList();
    }
  }

  /** The calls that matter, among those in the classes that {@code define} has loaded. */
  private List<String> defineCalls() {
    return loadedByDefine.stream()
        .flatMap(name -> jars.find(name).stream())
        .flatMap(file -> Stream.concat(file.callsInto("").stream(), file.extensions().stream()))
        .filter(call -> call.startsWith("java") || Libraries.isClosed(call))
        .distinct()
        .toList();
  }

  private boolean agreesWithRunningJob(Member field) throws ReflectiveOperationException {
    return ValueHasher.hashOfStatic(fieldOf(field, loader), job.className())
        == ValueHasher.hashOfStatic(fieldOf(field, job.runningLoader()), job.className());
  }

  private interface Inspection {
    void run() throws ReflectiveOperationException;
  }

  /** One list of objects, and all that it is so far known to depend on. */
  private final class Group {
    private final List<?> roots;
    private final StaticWrites writes;
    private final ReachableCode reachable;
    private final ObjectWalk objects;
    private final Set<Member> hashedStatics = new HashSet<>();
    private final List<ExternalRead> reads = new ArrayList<>();
    private final List<ExternalRead> mayRead = new ArrayList<>();
    private long values;
    private boolean hasFailed;

    Group(List<?> roots, StaticWrites writes, Set<String> notFollowed) {
      this.roots = roots;
      this.writes = writes;
      reachable = new ReachableCode(jars, writes, notFollowed);
      objects = new ObjectWalk(loader, reachable);
    }

    void attempt(Inspection inspection) {
      try {
        inspection.run();
      } catch (ThreadDeath stopped) {
        throw stopped;
      } catch (ReflectiveOperationException | RuntimeException | Error e) {
        hasFailed = true;
        // Reading a static field runs its class's initializer, which can throw anything.
        reachable.unknownDependency(
            "its code cannot be inspected (" + e.getClass().getName() + ")");
      }
    }

    /** Returns whether it can run no code but that which was found. */
    boolean isKnownWhole() {
      return !hasFailed
          && !reachable.reachesAnyClass()
          && !objects.metClosedFunction()
          && !objects.metClosedObjectOr(type -> false);
    }

    void addRoots() throws ReflectiveOperationException {
      roots.forEach(objects::add);
      values = objects.hash();
      addStatics();
    }

    /** Adds the classes that only other steps use, but whose initializers affect this one. */
    void addInitializersAmong(Set<String> classes) throws ReflectiveOperationException {
      for (int before = -1; reachable.initialized().size() > before; ) {
        before = reachable.initialized().size();
        for (String name : classes) {
          if (!reachable.initialized().contains(name)
              && initializers.mayChange(name, reachable.staticsRead())) {
            reachable.initialize(name);
          }
        }
        addStatics();
      }
    }

    /**
     * Reports an unknown dependency if {@code define} may have left state in the JDK, or in only
     * one copy of the job.
     */
    void checkWhatDefineLeft(List<String> defineCalls) throws ReflectiveOperationException {
      for (String call : defineCalls) {
        if (JdkCalls.INSTALLS_PROVIDER.matcher(call).matches()) {
          reachable.unknownDependency(
              "define() may install code in the JDK with " + call.replace('/', '.'));
        } else if (reachable.reflection().isPresent()
            && JdkCalls.SETS_PROPERTY.matcher(call).matches()) {
          reachable.unknownDependency(
              "define() may set a system property, and the step uses reflection");
        } else if (reachable.can(Ability.LOGS) && Libraries.setsUpLogging(call)) {
          unknownLog("define() may call " + call.replace('/', '.'));
        } else if (reachable.binds() && Libraries.isUnreviewedBinding(call)) {
          reachable.unknownDependency(
              "a class that define() loads " + ReachableCode.unreviewed(call));
        }
      }
      if (reachable.can(Ability.LOGS)) {
        reachable.note("logging", jars.hashOfLogging());
        jars.anyLogExtension().ifPresent(this::unknownLog);
      }
      reachable.reflection().ifPresent(how -> unknownThrough(how, jars.anyOutsideRead()));
      if (reachable.binds()) {
        unknownThrough("a class that the data names", jars.anyOwnOutsideRead());
      }
      for (Member field : sorted(reachable.staticsRead())) {
        // What looks like a cache may be a block list, but in a library it is the library's own
        // state.
        if (hashedStatics.contains(field)
            && !writes.isChangedBySteps(field)
            && !agreesWithRunningJob(field)) {
          reachable.unknownDependency(
              "the static field %s has another value each time that the job is loaded; only log it, or pass it as a parameter"
                  .formatted(field.shortName()));
        }
      }
    }

    private void unknownLog(String how) {
      reachable.unknownDependency(
          "it logs, and %s, so the log may feed its rows; set logging up in a resource"
              .formatted(how));
    }

    private void unknownThrough(String how, Optional<String> outsideRead) {
      outsideRead.ifPresent(
          call ->
              reachable.unknownDependency(
                  "through %s it can reach %s, which reads from outside the jars; look the class up in define(), and capture the object"
                      .formatted(how, call)));
    }

    /** Lists all that another process, or this one later, may have another value of. */
    private void addReads() {
      for (Member field : sorted(hashedStatics)) {
        boolean isOwn = jars.isOwn(field.owner());
        // Reflection alone is no reason to run a class's initializer early in the running job.
        boolean isSet = initializedByDefine.contains(field.owner());
        if (Libraries.reflectsOnlyOnItself(field.owner())) {
          continue;
        } else if (!reachable.staticsRead().contains(field)) {
          if (isOwn && isSet && reachable.reflection().isPresent()) {
            mayRead.add(readOf(field));
          }
        } else if (reachable.staticsUsed().contains(field)
            && (isSet || !writes.isChangedBySteps(field))) {
          (defineMayReadOutside() && !isTransient(field) ? reads : mayRead).add(readOf(field));
        }
      }
      if (reachable.reflection().isPresent()
          || objects.metClosedObjectOr(machineSized)
          || reachable.staticsUsed().stream().anyMatch(CodeHasher.this::isComparedInPart)) {
        mayRead.add(ExternalRead.CLOSED);
      }
      reachable.settingsRead().stream()
          .sorted(Comparator.comparing(ExternalRead::toString))
          .forEach(reads::add);
      if (reachable.can(Ability.COPIES_SETTINGS)) {
        // A library may look one of these up in its copy.
        mayRead.addAll(reachable.wordsAsSettings());
      }
      // Too many calls ask for it to list them.
      mayRead.add(new ExternalRead(ExternalRead.Kind.TIME_ZONE, "", ""));
      if (reachable.reachesAnyClass()) {
        jars.ownSettings()
            .forEach(name -> mayRead.add(new ExternalRead(ExternalRead.Kind.SETTING, "", name)));
      }
      // A file that the step writes itself, such as a log, changes in every run.
      if ((reachable.can(Ability.READS_FILES) || reachable.can(Ability.CALLS_NATIVE_CODE))
          && !reachable.can(Ability.WRITES_FILES_IN_OWN_CODE)) {
        // Native code may do either.
        boolean onlyReads =
            reachable.can(Ability.READS_FILES) && !reachable.can(Ability.WRITES_FILES);
        List<ExternalRead> ofExisting = onlyReads ? reads : mayRead;
        reachable.files().existing().forEach(path -> ofExisting.add(fileAt(path)));
        reachable.files().missing().forEach(path -> mayRead.add(fileAt(path)));
      }
    }

    Hashed hash() {
      HashStream64 code = Hashing.xxh3_64().hashStream();
      code.putLong(objects.hash()).putLong(reachable.hash());
      HashStream64 portable = code.copy();
      code.putString(defaults());
      if (reachable.reachesAnyClass()) {
        attempt(
            () ->
                Stream.of(code, portable)
                    .forEach(it -> it.putLong(jars.hashOfAll(loadedByDefine))));
      }
      addReads();
      return new Hashed(
          new CodeHash(
              values,
              code.getAsLong(),
              reachable.reflection().orElse(reachable.binds() ? "a class that the data names" : ""),
              reachable.unknownDependency().orElse("")),
          objects.metClosedFunction()
              ? OptionalLong.empty()
              : OptionalLong.of(portable.getAsLong()),
          List.copyOf(reads),
          List.copyOf(mayRead));
    }

    /** A static field can hold objects, whose code reads further static fields. */
    private void addStatics() throws ReflectiveOperationException {
      for (int before = -1; hashedStatics.size() > before; ) {
        before = hashedStatics.size();
        reachable.finishWithBoundClasses();
        Set<Member> fields = new HashSet<>(reachable.staticsRead());
        for (String name : loadedByDefine) {
          if (reachable.reachesAnyClass()) {
            fields.addAll(jars.find(name).orElseThrow().staticFields());
          }
        }
        fields.removeIf(field -> !loadedByDefine.contains(field.owner()));
        for (Member field : sorted(fields)) {
          if (hashedStatics.add(field)) {
            reachable.initialize(field.owner());
            objects.addStatic(fieldOf(field, loader));
          }
        }
      }
    }
  }

  private static ExternalRead readOf(Member field) {
    return new ExternalRead(ExternalRead.Kind.FIELD, field.owner().replace('/', '.'), field.name());
  }

  private static ExternalRead fileAt(String path) {
    return new ExternalRead(ExternalRead.Kind.FILE, "", path);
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
