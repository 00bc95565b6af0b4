package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The code that some functions can run, found by rapid type analysis, and its hash.
 *
 * <p>A virtual call reaches the methods of that name and descriptor in every class that the
 * reachable code instantiates, or of which the functions hold an object. A method that overrides
 * one of the JDK's or the API's is reachable as soon as its class is, since their code is not read.
 */
final class Reach {
  private static final String INITIALIZER = "<clinit>()V";

  private final Jars jars;
  private final StaticWrites writes;
  private final Set<MethodNode> reached = new HashSet<>();
  private final Deque<MethodNode> unread = new ArrayDeque<>();
  private final Set<String> initialized = new HashSet<>();
  private final Set<String> instantiated = new HashSet<>();
  private final Set<String> mentioned = new HashSet<>();
  private final Set<String> called = new HashSet<>();
  private final Map<String, List<ClassFile>> uncalled = new HashMap<>();
  private final Set<Member> staticsRead = new HashSet<>();
  private final Set<Long> facts = new HashSet<>();
  private final Set<Reading> settingsRead = new HashSet<>();
  private MethodNode current;
  private String reflection;
  private String doubt;

  Reach(Jars jars, StaticWrites writes) {
    this.writes = writes;
    this.jars = jars;
  }

  /** Follows all that has been added so far. */
  void finish() {
    while (!unread.isEmpty()) {
      current = unread.remove();
      LiveCode.of(current, jars).forEach(this::follow);
    }
  }

  /** Returns a hash that does not depend on the order in which things were reached. */
  long hash() {
    return facts.stream().mapToLong(Long::longValue).sum();
  }

  Set<Member> staticsRead() {
    return staticsRead;
  }

  Set<Reading> settingsRead() {
    return settingsRead;
  }

  boolean reaches(ClassFile file, String selector) {
    return reached.contains(file.body(selector).code());
  }

  Set<String> initialized() {
    return initialized;
  }

  Optional<String> reflection() {
    return Optional.ofNullable(reflection);
  }

  /** Must be asked once the code of all steps has been followed. */
  Optional<String> doubt() {
    return Optional.ofNullable(doubt)
        .or(
            () ->
                writes
                    .changedByOthers(staticsRead, reached)
                    .map(
                        field ->
                            "another step's code can change the static field "
                                + field.shortName()));
  }

  void doubt(String why) {
    doubt = doubt == null ? why : doubt;
  }

  void initialize(String name) {
    if (initialized.add(name)) {
      jars.hierarchyOf(name).own().forEach(file -> reach(file, INITIALIZER));
      mention(name);
    }
  }

  void instantiate(String name) {
    if (!instantiated.add(name)) {
      return;
    }
    initialize(name);
    Jars.Hierarchy hierarchy = jars.hierarchyOf(name);
    for (ClassFile file : hierarchy.own()) {
      for (String selector : file.selectors()) {
        if (called.contains(selector) || hierarchy.callbacks().contains(selector)) {
          reach(file, selector);
        } else {
          uncalled.computeIfAbsent(selector, none -> new ArrayList<>()).add(file);
        }
      }
    }
  }

  /** Adds a {@code Class}. From that of a record or an enum, a codec can make objects. */
  void mention(String name) {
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
      call(new Member(call.owner, call.name, call.desc), isVirtual, JdkCalls.keyOf(call));
    } else if (instruction instanceof FieldInsnNode field && opcode <= Opcodes.PUTSTATIC) {
      useStatic(field.owner, field.name, opcode == Opcodes.GETSTATIC);
    } else if (instruction instanceof TypeInsnNode type && opcode == Opcodes.NEW) {
      instantiate(type.desc);
    } else if (instruction instanceof LdcInsnNode load) {
      constant(load.cst);
    } else if (instruction instanceof InvokeDynamicInsnNode site) {
      link(site.bsm, Type.getReturnType(site.desc), site.bsmArgs);
    }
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
    }
  }

  private void constant(Object value) {
    if (value instanceof Type type && type.getSort() == Type.OBJECT) {
      mention(type.getInternalName());
    } else if (value instanceof Type type && type.getSort() == Type.ARRAY) {
      constant(type.getElementType());
    } else if (value instanceof ConstantDynamic computed) {
      reflection = "the dynamic constant " + computed.getName();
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
    if (isVirtual && called.add(selector)) {
      uncalled.getOrDefault(selector, List.of()).forEach(file -> reach(file, selector));
    }
  }

  private void callOutside(Member method, Optional<String> key) {
    settingsRead.addAll(JdkCalls.defaultsReadBy(method));
    switch (JdkCalls.effectOf(method)) {
      case REFLECTS -> reflection = reflection == null ? method.shortName() : reflection;
      case READS_SETTING ->
          key.ifPresentOrElse(
              this::readSetting,
              () -> doubt("its code can call %s with any name".formatted(method.shortName())));
      case READS_OUTSIDE ->
          doubt(
              "its code can call %s, which reads from outside the jars"
                  .formatted(method.shortName()));
      case NONE -> {}
    }
  }

  private void readSetting(String name) {
    settingsRead.add(new Reading(Reading.Kind.SETTING, "", name));
    note("setting " + name + " " + JdkCalls.setting(name), 0);
  }

  private void useStatic(String owner, String name, boolean reads) {
    initialize(owner);
    for (ClassFile file : jars.hierarchyOf(owner).own()) {
      Optional<FieldNode> field = file.field(name).filter(it -> Modifier.isStatic(it.access));
      if (field.isPresent()) {
        Member member = new Member(file.name(), name, field.get().desc);
        writes.note(member, current, !reads);
        if (reads && staticsRead.add(member)) {
          note(member + " = " + field.get().value, 0);
        }
      }
    }
  }

  private void reach(ClassFile file, String selector) {
    if (file.selectors().contains(selector) && reached.add(file.body(selector).code())) {
      ClassFile.Body body = file.body(selector);
      note(file.name() + "." + (file.isLambda(selector) ? "lambda" : selector), body.hash());
      unread.add(body.code());
      if (Modifier.isNative(body.code().access)) {
        doubt("it can call native code in " + file.name().replace('/', '.'));
      }
    }
  }

  private void note(String what, long hash) {
    facts.add(Hashing.xxh3_64().hashStream().putString(what).putLong(hash).getAsLong());
  }
}
