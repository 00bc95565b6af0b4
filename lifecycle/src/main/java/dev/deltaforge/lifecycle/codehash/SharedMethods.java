package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.engine.watch.SharedCode.Fact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds the facts of a {@link SharedCode}, from what the steps and the costly functions reach. */
final class SharedMethods {
  private static final String INITIALIZER = "<clinit>()V";

  private static final Pattern STORES_IN_ITS_OBJECT =
      Pattern.compile(
          "java/util/[^.]*\\.(put|add|set$|compute|merge|replace$|load|offer|push|compareAndSet"
              + "|updateAndGet|getAndUpdate|lazySet|complete$|run$)"
              + "|(?!java/)[^.]*\\.put|java/lang/(ThreadLocal\\.[gs]et|ClassValue\\.get)");

  /** The types of fields in which no job keeps what it has read. */
  private static final Pattern HOLDS_NOTHING =
      Pattern.compile(
          "\\w|Ljava/(lang/(String|Integer|Long|Double|Boolean|Class|Object|System\\$Logger);|io/File;"
              + "|(nio/(file|charset)|net|time|text|math|util/(regex|logging|concurrent/locks))/.*|util/(Locale|Base64\\$\\w+);)"
              + "|Ljavax/xml/.*Factory;");

  private static final Pattern WITHOUT_STATE =
      Pattern.compile(
          "java/(lang/(Object|Record|Enum|Comparable|Cloneable|AutoCloseable)|io/(Serializable|Closeable)|util/function/\\w+)");

  /** Stands for an object that a method is given. */
  private static final Member GIVEN = new Member("", "", "");

  private final Jars jars;
  private final ReachableCode steps;
  private final ReachableCode costly;
  private final List<Long> facts = new ArrayList<>();
  private final Set<Member> assigned = new HashSet<>();
  private final Map<String, List<CodeLocation>> ofStepsBySelector = new HashMap<>();
  private final Map<String, Boolean> unchanging = new HashMap<>();

  SharedMethods(Jars jars, ReachableCode steps, ReachableCode costly) {
    this.jars = jars;
    this.steps = steps;
    this.costly = costly;
  }

  SharedCode code() {
    return new SharedCode(facts);
  }

  /** Unless all that the functions reach is known, they may call any method of the steps. */
  void addThoseThatKeep(boolean isCostlyKnown) {
    steps.methods().forEach(this::addAssigned);
    for (CodeLocation method : steps.methods()) {
      if (!isCostlyKnown || costly.reaches(method.file(), method.selector())) {
        addOfStep(method);
      }
    }
    for (CodeLocation method : costly.methods()) {
      if (!steps.reaches(method.file(), method.selector())
          && jars.isOwn(method.file().name())
          && !Collections.disjoint(targetsOf(method), steps.staticsUsed())) {
        add(Fact.LEAVES, method);
      }
    }
  }

  /**
   * Takes the objects that both the steps and the functions hold once the job is defined, and the
   * fields in which the functions hold them.
   */
  void addHandovers(List<Object> heldByBoth, Set<Member> holders) {
    Set<String> types = new HashSet<>();
    heldByBoth.stream()
        .filter(SharedMethods::mayBeFilled)
        .forEach(it -> addTypes(it.getClass(), types));
    types.remove("java/lang/Object");
    for (CodeLocation call :
        new Handovers(jars, steps, costly, readBySteps(), holders, types::contains).calls()) {
      int line = call.file().lineNumberOf(call.selector(), call.instruction());
      facts.add(Fact.HANDS_ON.about(classOf(call), nameOf(call), line));
    }
  }

  /** Of the JDK's objects, only those are taken that wait to be filled. */
  private static boolean mayBeFilled(Object value) {
    String type = value.getClass().getName();
    if (!type.startsWith("java.")) {
      return true;
    }
    return type.startsWith("java.util.concurrent.atomic.")
        || value instanceof CompletableFuture
        || (!type.matches(
                "java\\.util\\.(Immutable|Collections\\$(Empty|Unmod|Synch|Check|SetFrom)).*")
            && (value instanceof Map<?, ?> map
                ? map.isEmpty()
                : value instanceof Collection<?> all && all.isEmpty()))
        || type.matches("java\\.util\\.Collections\\$(Synch|SetFrom).*");
  }

  private static void addTypes(Class<?> type, Set<String> types) {
    if (type != null && types.add(Type.getInternalName(type))) {
      addTypes(type.getSuperclass(), types);
      Arrays.stream(type.getInterfaces()).forEach(it -> addTypes(it, types));
    }
  }

  /** A method that only adds to a field, as to a map of counters, gets nothing from it. */
  private Set<Member> readBySteps() {
    Set<Member> fields = new HashSet<>();
    for (CodeLocation method : steps.methods()) {
      Set<Member> only =
          jars.isOwn(method.file().name()) && method.selector().endsWith("V")
              ? targetsOf(method)
              : Set.of();
      fieldsOf(method, Opcodes.GETSTATIC, Opcodes.GETSTATIC)
          .filter(field -> !only.equals(Set.of(field)))
          .map(jars::declared)
          .filter(steps.staticsUsed()::contains)
          .forEach(fields::add);
      fieldsOf(method, Opcodes.GETFIELD, Opcodes.GETFIELD).map(jars::declared).forEach(fields::add);
    }
    return fields;
  }

  private void addOfStep(CodeLocation method) {
    boolean isOwn = jars.isOwn(method.file().name());
    if (method.selector().equals(INITIALIZER)) {
      add(Fact.LEAVES, method);
      return;
    } else if (isOwn) {
      add(Fact.REACHED, method);
    }
    Set<Member> targets = targetsOf(method);
    if (!targets.isEmpty()) {
      add(!isOwn && targets.equals(Set.of(GIVEN)) ? Fact.CACHES : Fact.KEEPS, method);
    } else if (isOwn && readsWhatChanges(method)) {
      add(Fact.LOOKS, method);
    }
  }

  private void addAssigned(CodeLocation method) {
    if (jars.isOwn(method.file().name()) && !method.selector().startsWith("<")) {
      fieldsOf(method, Opcodes.PUTSTATIC, Opcodes.PUTFIELD).forEach(assigned::add);
    }
  }

  /** Another method may do the storing, but one that loads on first use must ask if it has. */
  private boolean readsWhatChanges(CodeLocation method) {
    return fieldsOf(method, Opcodes.GETSTATIC, Opcodes.GETFIELD)
        .anyMatch(
            field ->
                assigned.contains(field)
                    || (jars.isOwn(field.owner()) && mayHoldData(field) && !isConstant(field)));
  }

  /** Returns whether it is given an immutable collection as its class is initialized. */
  private boolean isConstant(Member field) {
    return jars.find(field.owner()).filter(file -> file.selectors().contains(INITIALIZER)).stream()
        .flatMap(file -> Arrays.stream(file.body(INITIALIZER).code().instructions.toArray()))
        .anyMatch(
            it ->
                it.getOpcode() == Opcodes.PUTSTATIC
                    && fieldOf(it).equals(field)
                    && it.getPrevious() instanceof MethodInsnNode call
                    && (call.owner + "." + call.name)
                        .matches("java/util/(Map|List|Set)\\.(of|copyOf).*"));
  }

  private boolean mayHoldData(Member field) {
    String type = field.descriptor();
    return !field.name().startsWith("$")
        && !HOLDS_NOTHING.matcher(type).matches()
        && !Libraries.isClosed(type.substring(1, type.length() - 1))
        && !neverChanges(type.substring(1, type.length() - 1));
  }

  /** Returns whether no object of this type can take anything in once it is made, as a parser. */
  private boolean neverChanges(String type) {
    // A class that leads back to itself is not looked into.
    Boolean known = unchanging.putIfAbsent(type, false);
    if (known != null || jars.find(type).isEmpty()) {
      return known != null && known;
    }
    // A lambda is known only by its interface, and may hold anything.
    List<String> classes =
        Stream.concat(steps.instantiated().stream(), costly.instantiated().stream())
            .filter(
                it ->
                    jars.hierarchyOf(it).own().stream().anyMatch(file -> file.name().equals(type)))
            .toList();
    unchanging.put(type, !classes.isEmpty() && classes.stream().allMatch(this::hasOnlyFixedFields));
    return unchanging.get(type);
  }

  /**
   * The static fields that it has or gets at count too, since a cache may be a mere front for one.
   */
  private boolean hasOnlyFixedFields(String className) {
    Jars.Hierarchy hierarchy = jars.hierarchyOf(className);
    return !jars.find(className).orElseThrow().isInterface()
        && hierarchy.closed().stream().allMatch(WITHOUT_STATE.asMatchPredicate())
        && hierarchy.own().stream()
            .allMatch(file -> file.fields().stream().allMatch(it -> isFixed(file, it)))
        && withCallees(
                steps.methods().stream()
                    .filter(
                        it ->
                            hierarchy.own().contains(it.file())
                                && !it.selector().equals(INITIALIZER))
                    .toList())
            .flatMap(it -> fieldsOf(it, Opcodes.GETSTATIC, Opcodes.GETSTATIC))
            .noneMatch(it -> assigned.contains(it) || (mayHoldData(it) && !isConstant(it)));
  }

  /** Adds the steps' methods that these may call, directly or not, through a type of the jars. */
  private Stream<CodeLocation> withCallees(List<CodeLocation> first) {
    if (ofStepsBySelector.isEmpty()) {
      ofStepsBySelector.putAll(
          steps.methods().stream().collect(Collectors.groupingBy(CodeLocation::selector)));
    }
    List<CodeLocation> all = new ArrayList<>(first);
    Set<Member> calls = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      for (AbstractInsnNode instruction : all.get(i).code().instructions) {
        callOf(instruction)
            .filter(call -> calls.add(call) && jars.find(call.owner()).isPresent())
            .ifPresent(
                call ->
                    ofStepsBySelector.getOrDefault(call.selector(), List.of()).stream()
                        .filter(it -> Handovers.mayAnswer(jars, it.file(), call))
                        .forEach(all::add));
      }
    }
    return all.stream();
  }

  private static Optional<Member> callOf(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode lambda
        && lambda.bsmArgs.length > 1
        && lambda.bsmArgs[1] instanceof Handle body) {
      return Optional.of(new Member(body.getOwner(), body.getName(), body.getDesc()));
    }
    return instruction instanceof MethodInsnNode call
        ? Optional.of(Member.of(call))
        : Optional.empty();
  }

  private boolean isFixed(ClassFile file, FieldNode node) {
    Member field = new Member(file.name(), node.name, node.desc);
    boolean isStatic = (node.access & Opcodes.ACC_STATIC) != 0;
    return (node.access & Opcodes.ACC_FINAL) != 0
        && (isStatic
            ? node.desc.equals("L" + file.name() + ";") || isConstant(field) || !mayHoldData(field)
            : !node.desc.equals("Ljava/lang/Object;")
                && !node.name.startsWith("$")
                && !mayHoldData(field));
  }

  private static Stream<Member> fieldsOf(CodeLocation method, int opcode, int other) {
    return Arrays.stream(method.file().body(method.selector()).code().instructions.toArray())
        .filter(it -> it.getOpcode() == opcode || it.getOpcode() == other)
        .map(SharedMethods::fieldOf);
  }

  private void add(Fact fact, CodeLocation method) {
    facts.add(fact.about(classOf(method), nameOf(method)));
  }

  private static String classOf(CodeLocation method) {
    return method.file().name().replace('/', '.');
  }

  private static String nameOf(CodeLocation method) {
    return method.selector().substring(0, method.selector().indexOf('('));
  }

  /** Returns where a method stores anything, other than in the objects that it makes. */
  private static Set<Member> targetsOf(CodeLocation method) {
    MethodNode code = method.file().body(method.selector()).code();
    Set<Member> targets = new HashSet<>();
    try {
      Frame<SourceValue>[] frames = null;
      for (AbstractInsnNode instruction : code.instructions) {
        int depth = depthOfTarget(instruction);
        if (instruction.getOpcode() == Opcodes.PUTSTATIC) {
          targets.add(fieldOf(instruction));
        } else if (depth > 0) {
          if (frames == null) {
            frames = new Analyzer<>(new Origins()).analyze(method.file().name(), code);
          }
          Frame<SourceValue> frame = frames[code.instructions.indexOf(instruction)];
          if (frame != null) {
            addOrigins(frame.getStack(frame.getStackSize() - depth), targets);
          }
        }
      }
    } catch (AnalyzerException unfit) {
      targets.add(GIVEN);
    }
    if (code.name.equals("<init>")) {
      targets.remove(GIVEN);
    }
    return targets;
  }

  /** Returns how deep in the stack the object lies that an instruction changes, or else zero. */
  private static int depthOfTarget(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call
        && call.getOpcode() != Opcodes.INVOKESTATIC
        && STORES_IN_ITS_OBJECT.matcher(call.owner + "." + call.name).lookingAt()) {
      return Type.getArgumentCount(call.desc) + 1;
    }
    return instruction.getOpcode() == Opcodes.PUTFIELD
        ? 2
        : instruction.getOpcode() == Opcodes.AASTORE ? 3 : 0;
  }

  private static void addOrigins(SourceValue object, Set<Member> targets) {
    if (object.insns.isEmpty()) {
      targets.add(GIVEN);
    }
    for (AbstractInsnNode origin : object.insns) {
      if (origin.getOpcode() == Opcodes.GETSTATIC) {
        targets.add(fieldOf(origin));
      } else if (origin instanceof MethodInsnNode call && isAccessor(call)) {
        targets.add(GIVEN);
      }
    }
  }

  /** As {@code Registry.instance()} is. */
  private static boolean isAccessor(MethodInsnNode call) {
    return call.getOpcode() == Opcodes.INVOKESTATIC
        && call.desc.startsWith("()")
        && !call.owner.startsWith("java/")
        && !call.name.startsWith("new");
  }

  private static Member fieldOf(AbstractInsnNode instruction) {
    FieldInsnNode field = (FieldInsnNode) instruction;
    return new Member(field.owner, field.name, field.desc);
  }

  /** Gives a value the origin of the object from which it was taken. A parameter has none. */
  private static final class Origins extends SourceInterpreter {
    Origins() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      SourceValue result = super.unaryOperation(instruction, value);
      int opcode = instruction.getOpcode();
      return opcode == Opcodes.GETFIELD || opcode == Opcodes.CHECKCAST
          ? new SourceValue(result.size, value.insns)
          : result;
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> values) {
      SourceValue result = super.naryOperation(instruction, values);
      return instruction instanceof MethodInsnNode call
              && call.getOpcode() != Opcodes.INVOKESTATIC
              && call.name.matches("get|computeIfAbsent")
          ? new SourceValue(result.size, values.get(0).insns)
          : result;
    }
  }
}
