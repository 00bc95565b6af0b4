package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.engine.watch.SharedCode.Fact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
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
              + "|(nio/(file|charset)|net|time|text|math|util/(regex|logging|concurrent/locks))/.*|util/Locale;)");

  /** Stands for an object that a method is given. */
  private static final Member GIVEN = new Member("", "", "");

  private final Jars jars;
  private final ReachableCode steps;
  private final ReachableCode costly;
  private final List<Long> facts = new ArrayList<>();
  private final Set<Member> assigned = new HashSet<>();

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

  private static boolean mayHoldData(Member field) {
    String type = field.descriptor();
    return !field.name().startsWith("$")
        && !HOLDS_NOTHING.matcher(type).matches()
        && !Libraries.isClosed(type.substring(1, type.length() - 1));
  }

  private static Stream<Member> fieldsOf(CodeLocation method, int opcode, int other) {
    return Arrays.stream(method.file().body(method.selector()).code().instructions.toArray())
        .filter(it -> it.getOpcode() == opcode || it.getOpcode() == other)
        .map(SharedMethods::fieldOf);
  }

  private void add(Fact fact, CodeLocation method) {
    String name = method.selector().substring(0, method.selector().indexOf('('));
    facts.add(fact.about(method.file().name().replace('/', '.'), name));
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
