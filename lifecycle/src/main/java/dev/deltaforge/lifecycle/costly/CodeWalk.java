package dev.deltaforge.lifecycle.costly;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Hashes the methods of a job's jars that a function can call. It errs towards too many: if the
 * function can have an object of a class, all of that class's instance methods count. At any call
 * into the JDK that is not known to be plain, such as reflection, the walk gives up.
 */
final class CodeWalk {
  /** These can run the job's code only through objects that they are given. */
  private static final Pattern PLAIN_OWNER =
      Pattern.compile(
          "\\[.*|dev/deltaforge/api/.*|javax/(crypto|net)/.*"
              + "|java/(io|math|net|nio|security|text|time|util|lang/ref|lang/runtime)/.*"
              + "|java/lang/([^/]+|invoke/(LambdaMetafactory|StringConcatFactory))");

  /** Those among them that find classes, resources or programs by name, or read annotations. */
  private static final Pattern FINDS_BY_NAME =
      Pattern.compile(
          ".*/(Class|\\w*ClassLoader|Module\\w*|Package|Process\\w*|Runtime|StackWalker"
              + "|ServiceLoader|\\w*ResourceBundle|Object(In|Out)put\\w*|api/codec/Codec)");

  private static final Set<String> HARMLESS =
      Set.of("desiredAssertionStatus", "getName", "getSimpleName", "availableProcessors");

  private static final Pattern READS_SETTING =
      Pattern.compile(
          "java/lang/(System\\.(getenv|getProperty|getProperties)"
              + "|Boolean\\.getBoolean|Integer\\.getInteger|Long\\.getLong)");

  private static final Pattern STEPS = Pattern.compile("dev/deltaforge/api/(Rows|Keyed|Groups)");

  private static final Pattern CLASS_IN_DESCRIPTOR = Pattern.compile("L([^;<]+)");

  /** A static field, by the internal name of the class that declares it. */
  record StaticField(String owner, String name) {}

  private final ClassLoader loader;
  private final boolean ofDefinition;
  private final HashStream64 hash;
  private final Map<String, Optional<ClassNode>> classes = new HashMap<>();
  private final Set<String> instantiated = new HashSet<>();
  private final Set<String> used = new HashSet<>();
  private final Set<String> initialized;
  private final Map<MethodNode, Integer> numbers = new IdentityHashMap<>();
  private final Deque<MethodNode> waiting = new ArrayDeque<>();
  private final List<StaticField> fields = new ArrayList<>();
  private final Set<String> settings = new TreeSet<>();
  private boolean readsAnySetting;
  private boolean gaveUp;

  private CodeWalk(
      ClassLoader loader, Set<String> initialized, boolean ofDefinition, HashStream64 hash) {
    this.loader = loader;
    this.initialized = initialized;
    this.ofDefinition = ofDefinition;
    this.hash = hash;
  }

  /** Starts a walk that leaves out {@code define}, and the initializers that {@code define} ran. */
  static CodeWalk ofFunction(ClassLoader loader, Set<String> initialized, HashStream64 hash) {
    return new CodeWalk(loader, initialized, false, hash);
  }

  /** Starts a walk that leaves out the lambdas which {@code define} hands straight to a step. */
  static CodeWalk ofDefinition(ClassLoader loader, HashStream64 hash) {
    return new CodeWalk(loader, Set.of(), true, hash);
  }

  /** Hashes what has been added, and returns the static fields that the new methods read. */
  List<StaticField> walk() {
    while (!gaveUp && !waiting.isEmpty()) {
      hashMethod(waiting.remove());
    }
    List<StaticField> found = List.copyOf(fields);
    fields.clear();
    return found;
  }

  /** Returns whether the function may use anything in the jars. */
  boolean gaveUp() {
    return gaveUp;
  }

  /** Returns whether the function may read the variable or property of this name. */
  boolean mayRead(String setting) {
    return gaveUp || readsAnySetting || settings.contains(setting);
  }

  /** Returns whether reading a static field of this class would run code of the job's. */
  boolean awaitsInitializer(String name) {
    return !initialized.contains(name)
        && hierarchyOf(name).stream()
            .anyMatch(
                type ->
                    !initialized.contains(type.name)
                        && (type.name.equals(name) || (type.access & Opcodes.ACC_INTERFACE) == 0)
                        && type.methods.stream().anyMatch(it -> it.name.equals("<clinit>")));
  }

  /** Adds all that can be called on an object of a class, or on the objects in its fields. */
  void addClass(String name) {
    for (ClassNode type : use(name)) {
      if (instantiated.add(type.name)) {
        for (FieldNode field : type.fields) {
          addClassesIn(field.desc + field.signature);
          if ((field.access & Opcodes.ACC_ENUM) != 0) {
            // A value may be decoded to any constant, which may have a class of its own.
            fields.add(new StaticField(type.name, field.name));
          }
        }
        for (MethodNode method : type.methods) {
          boolean isDefine = method.desc.startsWith("(Ldev/deltaforge/api/Pipeline;)");
          boolean isVirtual = (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0;
          if (method.name.equals("<init>") || (isVirtual && (ofDefinition || !isDefine))) {
            add(method);
          }
        }
      }
    }
  }

  /** Adds a method, and returns a name for it that stays the same if other lambdas are added. */
  String addMethod(String owner, String name, String descriptor) {
    addClassesIn(descriptor);
    if (classOf(owner).isEmpty()) {
      readsAnySetting |= READS_SETTING.matcher(owner + "." + name).matches();
      gaveUp |=
          !PLAIN_OWNER.matcher(owner).matches()
              || (FINDS_BY_NAME.matcher(owner).matches() && !HARMLESS.contains(name));
    }
    String stable = name;
    for (ClassNode type : use(owner)) {
      for (MethodNode method : type.methods) {
        if (method.name.equals(name) && method.desc.equals(descriptor)) {
          add(method);
          stable = name.startsWith("lambda$") ? "lambda$" + numbers.get(method) : name;
        }
      }
    }
    return stable;
  }

  private void add(MethodNode method) {
    if (numbers.putIfAbsent(method, numbers.size()) == null) {
      waiting.add(method);
    }
  }

  private void addClassesIn(String descriptor) {
    CLASS_IN_DESCRIPTOR.matcher(descriptor).results().forEach(it -> addClass(it.group(1)));
  }

  /** Returns a class and its supertypes, whose initializers any use of the class may run. */
  private List<ClassNode> use(String name) {
    List<ClassNode> hierarchy = hierarchyOf(name);
    for (ClassNode type : hierarchy) {
      if (used.add(type.name)) {
        hash.putString(type.name + type.superName + type.interfaces);
        type.methods.stream()
            .filter(it -> it.name.equals("<clinit>") && !initialized.contains(type.name))
            .forEach(this::add);
      }
    }
    return hierarchy;
  }

  /** A class file of just this method has no trace of the constants of other methods. */
  private void hashMethod(MethodNode method) {
    gaveUp |= (method.access & Opcodes.ACC_NATIVE) != 0;
    method.instructions.forEach(this::follow);
    ClassWriter alone = new ClassWriter(0);
    alone.visit(Opcodes.V17, 0, "Alone", null, null, null);
    String name = method.name.startsWith("lambda$") ? "lambda" : method.name;
    method.accept(alone.visitMethod(method.access, name, method.desc, null, null));
    hash.putByteArray(alone.toByteArray());
  }

  private void follow(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      if (!readsNamedSetting(call)) {
        var unused = addMethod(call.owner, call.name, call.desc);
      }
      if (call.name.equals("<init>")) {
        addClass(call.owner);
      }
    } else if (ofDefinition
        && instruction instanceof InvokeDynamicInsnNode lambda
        && goesToAStep(lambda)) {
      lambda.bsmArgs = new Object[0];
    } else if (instruction instanceof InvokeDynamicInsnNode site) {
      var unused = followConstant(site.bsm);
      for (int i = 0; i < site.bsmArgs.length; i++) {
        site.bsmArgs[i] = followConstant(site.bsmArgs[i]);
      }
      addClassesIn(site.desc);
    } else if (instruction instanceof LdcInsnNode constant) {
      constant.cst = followConstant(constant.cst);
    } else if (instruction instanceof FieldInsnNode field) {
      addField(field.owner, field.name);
    }
  }

  /** Returns whether a lambda is an argument of a step, with only simple arguments after it. */
  private static boolean goesToAStep(InvokeDynamicInsnNode lambda) {
    int above = 0;
    AbstractInsnNode next = lambda.getNext();
    for (; ; next = next.getNext()) {
      if (next instanceof InvokeDynamicInsnNode other
          && Type.getArgumentCount(other.desc) <= above) {
        above += 1 - Type.getArgumentCount(other.desc);
      } else if (next.getOpcode() >= Opcodes.ACONST_NULL && next.getOpcode() <= Opcodes.ALOAD) {
        above++;
      } else {
        break;
      }
    }
    return lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        && next instanceof MethodInsnNode call
        && STEPS.matcher(call.owner).matches()
        && above < Type.getArgumentCount(call.desc);
  }

  private void addField(String owner, String name) {
    for (ClassNode type : use(owner)) {
      for (FieldNode field : type.fields) {
        if (field.name.equals(name) && (field.access & Opcodes.ACC_STATIC) != 0) {
          hash.putString(String.valueOf(field.value));
          fields.add(new StaticField(type.name, name));
        }
      }
    }
  }

  /** Notes a call such as {@code getenv("RATE")}, if all its arguments are constants. */
  private boolean readsNamedSetting(MethodInsnNode call) {
    if (!READS_SETTING.matcher(call.owner + "." + call.name).matches()) {
      return false;
    }
    AbstractInsnNode first = call;
    for (int left = Type.getArgumentCount(call.desc); left > 0; left--) {
      first = first.getPrevious();
      if (!(first instanceof LdcInsnNode)) {
        return false;
      }
    }
    if (first instanceof LdcInsnNode constant && constant.cst instanceof String name) {
      settings.add(name);
      return true;
    }
    return false;
  }

  private Object followConstant(Object constant) {
    if (constant instanceof Handle member && member.getTag() <= Opcodes.H_PUTSTATIC) {
      addField(member.getOwner(), member.getName());
    } else if (constant instanceof Handle method) {
      if (method.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
        addClass(method.getOwner());
      }
      String name = addMethod(method.getOwner(), method.getName(), method.getDesc());
      return new Handle(
          method.getTag(), method.getOwner(), name, method.getDesc(), method.isInterface());
    } else if (constant instanceof Type type) {
      addClassesIn(type.getDescriptor());
    }
    gaveUp |= constant instanceof ConstantDynamic || "java.class.path".equals(constant);
    return constant;
  }

  private List<ClassNode> hierarchyOf(String name) {
    List<ClassNode> all = new ArrayList<>();
    classOf(name)
        .ifPresent(
            type -> {
              all.add(type);
              all.addAll(hierarchyOf(type.superName));
              type.interfaces.forEach(it -> all.addAll(hierarchyOf(it)));
            });
    return all;
  }

  /** Returns nothing for a class of the JDK or of our API, or one that no jar has. */
  private Optional<ClassNode> classOf(String name) {
    return classes.computeIfAbsent(name, unread -> read(name + ".class"));
  }

  private Optional<ClassNode> read(String file) {
    if (file.startsWith("dev/deltaforge/api/")
        || ClassLoader.getPlatformClassLoader().getResource(file) != null) {
      return Optional.empty();
    }
    try (InputStream in = loader.getResourceAsStream(file)) {
      if (in == null) {
        return Optional.empty();
      }
      ClassNode type = new ClassNode();
      new ClassReader(in).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Optional.of(type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
