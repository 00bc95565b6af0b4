package dev.deltaforge.lifecycle.codehash;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.Pipeline;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The code that some functions can run, found by rapid type analysis, and its hash.
 *
 * <p>A virtual call reaches the methods of that name and descriptor in every class that the
 * reachable code instantiates, or of which the functions hold an object. A method that overrides
 * one of the JDK's or the API's is reachable as soon as its class is, since their code is not read.
 * Nor is that of the {@link Libraries} for logging and data binding.
 */
final class ReachableCode {
  private static final String INITIALIZER = "<clinit>()V";

  private static final String CAPTURE_IT = "read it in define(), and capture the value";
  private static final String READS_OUTSIDE = "reads from outside the jars; " + CAPTURE_IT;

  /** What some of the code can do. */
  enum Ability {
    LOGS,
    SHOWS_LINES,
    READS_ANY_SETTING,
    COPIES_SETTINGS,
    READS_FILES,
    CALLS_NATIVE_CODE,
    WRITES_FILES,
    WRITES_FILES_IN_OWN_CODE,
    CHANGES_COLLECTIONS
  }

  private static final Pattern WORD = Pattern.compile("[A-Za-z_][\\w.-]{0,80}");
  private static final int MOST_WORDS = 500;

  /** The literals of the job's own code that could name a setting. */
  private final Set<String> words = new HashSet<>();

  private final Jars jars;
  private final StaticWrites writes;
  private final Set<MethodNode> reached = new HashSet<>();
  private final List<CodeLocation> methods = new ArrayList<>();
  private final Deque<CodeLocation> unread = new ArrayDeque<>();
  private final Set<String> initialized = new HashSet<>();
  private final Set<String> instantiated = new HashSet<>();
  private final Set<String> mentioned = new HashSet<>();
  private final Map<String, Set<Member>> lambdas = new HashMap<>();
  private final Set<String> called = new HashSet<>();
  private final Map<String, List<ClassFile>> uncalled = new HashMap<>();
  private final Set<Member> staticsRead = new HashSet<>();
  private final Set<Long> facts = new HashSet<>();
  private final Set<ExternalRead> settingsRead = new HashSet<>();
  private final Set<Member> staticsUsed = new HashSet<>();
  private final Set<Ability> abilities = EnumSet.noneOf(Ability.class);
  private final NamedFiles files = new NamedFiles();
  private final Set<String> initializedByDefine;
  private final BoundClasses bound;

  /** The instruction that is being followed, or null while objects are added. */
  private CodeLocation current;

  private LoggedValues logged;
  private long lines;
  private boolean binds;
  private String reflection;
  private String unknownDependency;

  /**
   * @param initializedByDefine the classes whose initializers have run. These are not followed,
   *     because the caller hashes the values that they left
   */
  ReachableCode(Jars jars, StaticWrites writes, Set<String> initializedByDefine) {
    this.writes = writes;
    this.jars = jars;
    this.initializedByDefine = initializedByDefine;
    bound = new BoundClasses(jars, this);
  }

  /** Returns all that a job's constructor and its {@code define} can reach, functions included. */
  static ReachableCode ofJob(String jobClass, Jars jars) {
    String job = jobClass.replace('.', '/');
    ReachableCode reachable = new ReachableCode(jars, new StaticWrites(), Set.of());
    String define = Type.getMethodDescriptor(Type.VOID_TYPE, Type.getType(Pipeline.class));
    reachable.lambda(new Handle(Opcodes.H_NEWINVOKESPECIAL, job, "<init>", "()V", false));
    reachable.lambda(new Handle(Opcodes.H_INVOKEVIRTUAL, job, "define", define, false));
    reachable.finish();
    return reachable;
  }

  /** Follows all that has been added so far. */
  void finish() {
    while (!unread.isEmpty()) {
      CodeLocation method = unread.remove();
      logged = null;
      for (AbstractInsnNode instruction : LiveCode.of(codeOf(method), jars)) {
        current = method.at(instruction);
        follow(instruction);
      }
    }
    current = null;
  }

  /** The same, and also what Jackson or Gson can call by reflection. */
  void finishWithBoundClasses() {
    do {
      finish();
    } while (binds && bound.follow());
  }

  boolean binds() {
    return binds;
  }

  /** Returns a hash that does not depend on the order in which things were reached. */
  long hash() {
    boolean linesCount = can(Ability.SHOWS_LINES) || reachesAnyClass();
    return facts.stream().mapToLong(Long::longValue).sum() + (linesCount ? lines : 0);
  }

  boolean can(Ability ability) {
    return abilities.contains(ability);
  }

  /** A binder can, since the data may name a class. */
  boolean reachesAnyClass() {
    return binds || reflection != null;
  }

  NamedFiles files() {
    return files;
  }

  /** Returns the {@link #staticsRead}, without strings and numbers that are only logged. */
  Set<Member> staticsUsed() {
    return staticsUsed;
  }

  Set<Member> staticsRead() {
    return staticsRead;
  }

  /** Leaves out those that are only logged, and those by which a library finds its way about. */
  Set<ExternalRead> settingsRead() {
    Set<ExternalRead> all = new HashSet<>(settingsRead);
    if (can(Ability.READS_ANY_SETTING)) {
      // As a rule, a helper was given one of these.
      all.addAll(wordsAsSettings());
    }
    return all;
  }

  List<ExternalRead> wordsAsSettings() {
    return words.stream()
        .filter(word -> !JdkCalls.namesThisProcess(word))
        .sorted()
        .map(word -> new ExternalRead(ExternalRead.Kind.SETTING, "", word))
        .toList();
  }

  boolean reaches(ClassFile file, String selector) {
    return reached.contains(file.body(selector).code());
  }

  List<CodeLocation> methods() {
    return methods;
  }

  Set<String> instantiated() {
    return instantiated;
  }

  /** Returns the methods that the lambdas of each interface call. */
  Map<String, Set<Member>> lambdas() {
    return lambdas;
  }

  void noteLambda(String face, Handle body) {
    lambdas
        .computeIfAbsent(face, none -> new HashSet<>())
        .add(new Member(body.getOwner(), body.getName(), body.getDesc()));
  }

  Set<String> initialized() {
    return initialized;
  }

  Optional<String> reflection() {
    return Optional.ofNullable(reflection);
  }

  /** Must be asked once the code of all steps has been followed. */
  Optional<String> unknownDependency() {
    return Optional.ofNullable(unknownDependency)
        .or(
            () ->
                writes
                    .changedByOthers(staticsRead, reached)
                    .map(
                        field ->
                            "another step's code can change the static field %s; pass the value in the rows"
                                .formatted(field.shortName())));
  }

  void unknownDependency(String why) {
    unknownDependency = unknownDependency == null ? why : unknownDependency;
  }

  /** Notes a way in which the code can reach any class or resource. */
  void reflect(String how) {
    if (reflection == null) {
      reflection = current == null ? how : how + " at " + place().replaceFirst(",$", "");
    }
  }

  void initialize(String name) {
    if (initialized.add(name)) {
      jars.hierarchyOf(name).own().stream()
          .filter(file -> !initializedByDefine.contains(file.name()))
          .forEach(file -> reach(file, INITIALIZER));
      declare(name);
    }
  }

  void instantiate(String name) {
    if (!instantiated.add(name)) {
      return;
    }
    initialize(name);
    bound.add(name);
    Jars.Hierarchy hierarchy = jars.hierarchyOf(name);
    useBinder(name);
    for (ClassFile file : hierarchy.own()) {
      file.extensions().forEach(this::callBinder);
      for (String selector : file.selectors()) {
        if (called.contains(selector) || hierarchy.callbacks().contains(selector)) {
          reach(file, selector);
        } else {
          uncalled.computeIfAbsent(selector, none -> new ArrayList<>()).add(file);
        }
      }
    }
  }

  /** Adds a {@code Class} object. */
  void mention(String name) {
    bound.add(name);
    declare(name);
  }

  /** From the class of a record or an enum, a codec can make objects. */
  private void declare(String name) {
    if (!mentioned.add(name)) {
      return;
    }
    for (ClassFile file : jars.hierarchyOf(name).own()) {
      facts.add(file.headerHash());
      if (file.isEnum() || !file.recordSelectors().isEmpty()) {
        instantiate(file.name());
        reach(file, "values()[L" + file.name() + ";");
        file.recordSelectors().forEach(selector -> reach(file, selector));
        file.componentClasses().forEach(this::mention);
      }
    }
  }

  /** Adds the method that a lambda calls, and returns a name for it that edits elsewhere keep. */
  String lambda(Handle method) {
    constant(method);
    String selector = method.getName() + method.getDesc();
    return jars.find(method.getOwner())
        .filter(file -> file.isLambda(selector))
        .map(file -> file.name() + " " + file.body(selector).hash())
        .orElse(method.toString());
  }

  private void follow(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      boolean isVirtual = opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
      call(Member.of(call), isVirtual, JdkCalls.keyOf(call));
    } else if (instruction instanceof FieldInsnNode field && opcode <= Opcodes.PUTSTATIC) {
      if (opcode == Opcodes.GETSTATIC && isStartTime(field) && isOnlyLogged()) {
        initialize(field.owner);
      } else {
        useStatic(field.owner, field.name, opcode == Opcodes.GETSTATIC);
      }
    } else if (instruction instanceof TypeInsnNode type && opcode == Opcodes.NEW) {
      instantiate(type.desc);
    } else if (instruction instanceof TypeInsnNode type && opcode == Opcodes.ANEWARRAY) {
      makeArrayOf(type.desc);
    } else if (instruction instanceof MultiANewArrayInsnNode array) {
      makeArrayOf(array.desc);
    } else if (instruction instanceof LdcInsnNode load) {
      constant(load.cst);
    } else if (instruction instanceof InvokeDynamicInsnNode site) {
      link(site.bsm, Type.getReturnType(site.desc), site.bsmArgs);
    }
  }

  /** An array has the supertypes of its elements' class, even if no such element is ever made. */
  private void makeArrayOf(String type) {
    String element = type.replaceAll("^\\[+L|;$", "");
    bound.add(element);
    jars.hierarchyOf(element).own().forEach(file -> facts.add(file.headerHash()));
  }

  /** Any other field counts, since even a call whose result is dropped can throw because of it. */
  private boolean isStartTime(FieldInsnNode field) {
    return (field.desc.equals("J") || field.desc.startsWith("Ljava/time/"))
        && jars.find(field.owner).filter(file -> file.setsFromClock(field.name)).isPresent();
  }

  /** A lambda is an instance of its interfaces, which may have default methods. */
  private void link(Handle bootstrap, Type result, Object[] arguments) {
    if (!bootstrap.getOwner().startsWith("java/")) {
      constant(bootstrap);
    }
    for (Object argument : arguments) {
      constant(argument);
      if (argument instanceof Type marker && marker.getSort() == Type.OBJECT) {
        instantiate(marker.getInternalName());
      }
    }
    if (result.getSort() == Type.OBJECT) {
      instantiate(result.getInternalName());
      if (bootstrap.getOwner().equals("java/lang/invoke/LambdaMetafactory")
          && arguments[1] instanceof Handle body) {
        noteLambda(result.getInternalName(), body);
      }
    }
  }

  private void constant(Object value) {
    if (value instanceof Type type && type.getSort() == Type.OBJECT) {
      mention(type.getInternalName());
    } else if (value instanceof String text && isInOwnCode()) {
      files.add(text);
      if (words.size() < MOST_WORDS && WORD.matcher(text).matches()) {
        words.add(text);
      }
    } else if (value instanceof Type type && type.getSort() == Type.ARRAY) {
      constant(type.getElementType());
    } else if (value instanceof ConstantDynamic computed) {
      reflect("the dynamic constant " + computed.getName());
    } else if (value instanceof Handle handle) {
      int tag = handle.getTag();
      if (tag == Opcodes.H_GETSTATIC || tag == Opcodes.H_PUTSTATIC) {
        useStatic(handle.getOwner(), handle.getName(), true);
      } else if (tag >= Opcodes.H_INVOKEVIRTUAL) {
        if (tag == Opcodes.H_NEWINVOKESPECIAL) {
          instantiate(handle.getOwner());
        }
        call(
            new Member(handle.getOwner(), handle.getName(), handle.getDesc()),
            tag == Opcodes.H_INVOKEVIRTUAL || tag == Opcodes.H_INVOKEINTERFACE,
            Optional.empty());
      }
    }
  }

  private void call(Member method, boolean isVirtual, Optional<String> key) {
    String selector = method.selector();
    Optional<ClassFile> owner = jars.find(method.owner());
    noteIf(JdkCalls.showsLines(method), Ability.SHOWS_LINES);
    if (current == null) {
      // A held lambda is the binder's own, or else a class that made it is checked for this call.
      useBinder(method.owner());
    } else {
      callBinder(method.owner() + "." + method.name());
    }
    if (owner.isPresent()) {
      jars.hierarchyOf(method.owner())
          .loggerThatMayDeclare(selector)
          .ifPresent(it -> callOutside(new Member(it, method.name(), method.descriptor()), key));
    }
    if (owner.isEmpty()) {
      callOutside(method, key);
    } else if (owner.get().isLambda(selector) || method.name().equals("<init>")) {
      initialize(method.owner());
      reach(owner.get(), selector);
      return;
    } else if (!isVirtual) {
      initialize(method.owner());
      jars.hierarchyOf(method.owner()).own().forEach(file -> reach(file, selector));
    }
    if (isVirtual) {
      callOnAnyObject(selector);
    }
  }

  private void callOnAnyObject(String selector) {
    if (called.add(selector)) {
      uncalled.getOrDefault(selector, List.of()).forEach(file -> reach(file, selector));
    }
  }

  private void callOutside(Member method, Optional<String> key) {
    if (Libraries.readsLogSettings(method)) {
      unknownCall(method, "depends on how logging is set up; log with placeholders, and no guard");
    } else if (Libraries.isBinder(method.owner()) && JdkCalls.isGivenAPlace(method)) {
      unknownCall(method, READS_OUTSIDE);
    }
    noteIf(Libraries.writesLog(method), Ability.LOGS);
    noteIf(JdkCalls.readsFile(method), Ability.READS_FILES);
    noteIf(JdkCalls.writesFile(method) && isInOwnCode(), Ability.WRITES_FILES_IN_OWN_CODE);
    if (JdkCalls.mayWriteFile(method)) {
      abilities.add(Ability.WRITES_FILES);
      key.ifPresent(files::leaveOut);
    }
    noteIf(JdkCalls.changesCollection(method), Ability.CHANGES_COLLECTIONS);
    if (JdkCalls.readsClock(method, isInOwnCode()) && !isCallOnlyLogged()) {
      unknownCall(method, "reads the clock; only log the time, or pass it as a parameter");
    }
    List<ExternalRead> defaults = JdkCalls.defaultsReadBy(method);
    if (!defaults.isEmpty() && !isCallOnlyLogged()) {
      settingsRead.addAll(defaults);
    }
    switch (JdkCalls.effectOf(method)) {
      case REFLECTS -> {
        if (current != null && Libraries.reflectsOnlyOnItself(current.file().name())) {
          useLibrariesAndResources();
        } else {
          reflect(method.shortName());
        }
      }
      case READS_RESOURCE -> readResource(key);
      case READS_SETTING ->
          key.ifPresentOrElse(
              this::readSetting,
              () -> {
                unknownCall(method, "is given a computed name; " + CAPTURE_IT);
                noteIf(isInOwnCode() && !isCallOnlyLogged(), Ability.READS_ANY_SETTING);
                noteIf(method.descriptor().startsWith("()"), Ability.COPIES_SETTINGS);
              });
      case READS_OUTSIDE -> unknownCall(method, READS_OUTSIDE);
      case NONE -> {}
    }
  }

  private void noteIf(boolean has, Ability ability) {
    if (has) {
      abilities.add(ability);
    }
  }

  /** A function that is held, and so has no place, is the job's choice. */
  private boolean isInOwnCode() {
    return current == null || jars.isOwn(current.file().name());
  }

  private boolean isCallOnlyLogged() {
    return current != null && current.instruction() instanceof MethodInsnNode && isOnlyLogged();
  }

  private void callBinder(String use) {
    useBinder(use);
    if (Libraries.isUnreviewedBinding(use)) {
      unknownDependency("%s %s".formatted(place(), unreviewed(use)));
    }
  }

  static String unreviewed(String use) {
    return "uses %s, after which Jackson or Gson may call any code; use annotations on your own classes"
        .formatted(use.substring(use.lastIndexOf('/') + 1));
  }

  private void useBinder(String classOrMethod) {
    if (Libraries.isBinder(classOrMethod)) {
      binds = true;
    }
  }

  private void readResource(Optional<String> name) {
    if (name.isPresent()) {
      note("resource " + name.get(), jars.hashOfResource(name.get()));
    } else {
      // The name may be that of a class file.
      note("any resource", jars.hashOfEntries());
    }
  }

  private void useLibrariesAndResources() {
    note("libraries and resources", jars.hashOfLibrariesAndResources());
  }

  private void unknownCall(Member method, String which) {
    if (unknownDependency == null) {
      unknownDependency = "%s can call %s, which %s".formatted(place(), method.shortName(), which);
    }
  }

  private String place() {
    return current == null ? "its function" : current.describe(jars);
  }

  private boolean isOnlyLogged() {
    if (logged == null) {
      logged = new LoggedValues(jars, current.file().name(), codeOf(current));
    }
    return logged.contains(current.instruction());
  }

  private static MethodNode codeOf(CodeLocation location) {
    return location.file().body(location.selector()).code();
  }

  private void readSetting(String name) {
    if (!isCallOnlyLogged() && (isInOwnCode() || !JdkCalls.namesThisProcess(name))) {
      settingsRead.add(new ExternalRead(ExternalRead.Kind.SETTING, "", name));
    }
    if (!name.isEmpty() && isInOwnCode()) {
      Stream.of(System.getProperty(name), System.getenv(name))
          .filter(Objects::nonNull)
          .forEach(files::add);
    }
    ClassLoader job = Thread.currentThread().getContextClassLoader();
    note("setting " + name + " " + ExternalRead.setting(name, job), 0);
  }

  void useStatic(String owner, String name, boolean reads) {
    initialize(owner);
    useBinder(owner);
    for (ClassFile file : jars.hierarchyOf(owner).own()) {
      Optional<FieldNode> field = file.field(name).filter(it -> Modifier.isStatic(it.access));
      if (field.isPresent()) {
        Member member = new Member(file.name(), name, field.get().desc);
        if (current != null) {
          writes.note(member, codeOf(current), !reads);
        }
        if (reads && !staticsUsed.contains(member) && !isScalarOnlyLogged(member)) {
          staticsUsed.add(member);
        }
        if (reads && staticsRead.add(member)) {
          note(member + " = " + field.get().value, 0);
        }
      }
    }
  }

  private boolean isScalarOnlyLogged(Member field) {
    return (field.descriptor().length() == 1 || field.descriptor().equals("Ljava/lang/String;"))
        && current != null
        && current.instruction() instanceof FieldInsnNode
        && isOnlyLogged();
  }

  void reach(ClassFile file, String selector) {
    if (file.selectors().contains(selector) && reached.add(file.body(selector).code())) {
      ClassFile.Body body = file.body(selector);
      note(file.name() + "." + (file.isLambda(selector) ? "lambda" : selector), body.hash());
      lines += body.lines();
      unread.add(new CodeLocation(file, selector, null, current));
      methods.add(unread.getLast());
      if (Modifier.isNative(body.code().access)) {
        if (!Libraries.onlyCompresses(file.name())) {
          abilities.add(Ability.CALLS_NATIVE_CODE);
        }
        unknownDependency(
            "%s can call native code in %s".formatted(place(), file.name().replace('/', '.')));
      }
    }
  }

  void note(String what, long hash) {
    facts.add(Hashing.xxh3_64().hashStream().putString(what).putLong(hash).getAsLong());
  }
}
