package dev.deltaforge.lifecycle.codehash;

import static org.objectweb.asm.ClassReader.SKIP_CODE;
import static org.objectweb.asm.ClassReader.SKIP_DEBUG;
import static org.objectweb.asm.ClassReader.SKIP_FRAMES;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;

/**
 * One class of a job. Its parts are hashed by writing each to a class file of its own, so that the
 * hash depends on neither line numbers nor the layout of the constant pool.
 */
final class ClassFile {
  private static final Pattern PIPELINE_TYPE =
      Pattern.compile("dev/deltaforge/api/(Pipeline|Rows|Groups|Keyed|Tried)(;|$)");
  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");
  private static final Pattern CLOCK =
      Pattern.compile("java/time/\\w+\\.now|java/lang/System\\.(currentTimeMillis|nanoTime)");
  private static final int CONSTANT_METHODREF = 10;
  private static final int CONSTANT_INTERFACE_METHODREF = 11;

  private final byte[] bytes;
  private final ClassReader reader;
  private final ClassNode outline = new ClassNode();
  private final Map<String, MethodNode> declared = new LinkedHashMap<>();
  private final Map<String, Body> bodies = new HashMap<>();
  private Long headerHash;

  /**
   * A method's instructions.
   *
   * @param hash leaves out the method's name, and has those of its variables, which the JVM puts in
   *     the messages of its exceptions
   * @param lines hashes what a stack trace shows of it
   */
  record Body(MethodNode code, long hash, long lines) {}

  /**
   * What reflection shows of a class, without its code.
   *
   * @param classes all that its declarations and annotations name
   */
  record Outline(long hash, List<String> selectors, Set<String> classes) {}

  ClassFile(byte[] bytes) {
    this.bytes = bytes;
    reader = new ClassReader(bytes);
    reader.accept(outline, SKIP_CODE);
    outline.methods.forEach(method -> declared.put(method.name + method.desc, method));
  }

  String name() {
    return outline.name;
  }

  /** Returns its interfaces and then its superclass, the order in which fields are resolved. */
  List<String> supertypes() {
    return Stream.concat(outline.interfaces.stream(), Stream.ofNullable(outline.superName))
        .toList();
  }

  /** Names its supertypes like calls, as in {@code a/B.<extends>}. */
  List<String> extensions() {
    return supertypes().stream().map(supertype -> supertype + ".<extends>").toList();
  }

  Set<String> selectors() {
    return declared.keySet();
  }

  boolean isEnum() {
    return (outline.access & Opcodes.ACC_ENUM) != 0;
  }

  List<Member> staticFields() {
    return outline.fields.stream()
        .filter(field -> (field.access & Opcodes.ACC_STATIC) != 0)
        .map(field -> new Member(name(), field.name, field.desc))
        .toList();
  }

  List<FieldNode> fields() {
    return outline.fields;
  }

  boolean isInterface() {
    return (outline.access & Opcodes.ACC_INTERFACE) != 0;
  }

  Optional<FieldNode> field(String name) {
    return outline.fields.stream().filter(field -> field.name.equals(name)).findFirst();
  }

  /** Returns the methods that its code names, as in {@code java/lang/System.getenv}. */
  List<String> callsInto(String packagePrefix) {
    List<String> calls = new ArrayList<>();
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int item = 1; item < reader.getItemCount(); item++) {
      int offset = reader.getItem(item);
      int tag = offset > 0 ? reader.readByte(offset - 1) : 0;
      if (tag == CONSTANT_METHODREF || tag == CONSTANT_INTERFACE_METHODREF) {
        String owner = reader.readClass(offset, buffer);
        int nameAndType = reader.getItem(reader.readUnsignedShort(offset + 2));
        if (owner.startsWith(packagePrefix)) {
          calls.add(owner + "." + reader.readUTF8(nameAndType, buffer));
        }
      }
    }
    return calls;
  }

  /** If it is a record, returns the methods that its codec calls. */
  List<String> recordSelectors() {
    List<RecordComponentNode> components = outline.recordComponents;
    if (components == null) {
      return "java/lang/Record".equals(outline.superName) ? List.of("<init>()V") : List.of();
    }
    String constructor =
        components.stream()
            .map(it -> it.descriptor)
            .collect(Collectors.joining("", "<init>(", ")V"));
    return Stream.concat(
            Stream.of(constructor), components.stream().map(it -> it.name + "()" + it.descriptor))
        .toList();
  }

  /** If it is a record, returns the classes of its components and of their elements. */
  List<String> componentClasses() {
    return Stream.ofNullable(outline.recordComponents)
        .flatMap(List::stream)
        .map(component -> Objects.requireNonNullElse(component.signature, component.descriptor))
        .flatMap(signature -> CLASS_IN_SIGNATURE.matcher(signature).results())
        .map(match -> match.group(1))
        .toList();
  }

  /** Returns whether the method is a lambda's body, whose name changes as others are added. */
  boolean isLambda(String selector) {
    MethodNode method = declared.get(selector);
    return method != null
        && (method.access & Opcodes.ACC_SYNTHETIC) != 0
        && method.name.startsWith("lambda$");
  }

  /** Hashes its name, supertypes, annotations, record components and instance fields. */
  long headerHash() {
    if (headerHash == null) {
      ClassNode header = new ClassNode();
      reader.accept(header, SKIP_CODE | SKIP_DEBUG);
      header.methods.clear();
      header.fields.removeIf(field -> (field.access & Opcodes.ACC_STATIC) != 0);
      header.innerClasses.removeIf(inner -> !inner.name.equals(name()));
      header.nestMembers = null;
      headerHash = hash(header);
    }
    return headerHash;
  }

  /** Hashes the whole class, but for methods that declare steps and the lambdas in those. */
  long hashWithoutDeclarations() {
    ClassNode rest = new ClassNode();
    reader.accept(rest, SKIP_CODE);
    rest.methods.removeIf(it -> isLambda(it.name + it.desc) || declaresSteps(it));
    HashStream64 out = Hashing.xxh3_64().hashStream().putLong(hash(rest));
    for (MethodNode method : rest.methods) {
      Body body = body(method.name + method.desc);
      out.putLong(body.hash).putLong(body.lines);
    }
    return out.getAsLong();
  }

  /** Returns the methods that it calls or refers to, outside of the methods that declare steps. */
  List<Member> callsWithoutDeclarations() {
    ClassNode all = new ClassNode();
    reader.accept(all, SKIP_DEBUG | SKIP_FRAMES);
    all.methods.removeIf(this::declaresSteps);
    List<Member> calls = new ArrayList<>();
    for (MethodNode method : all.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call) {
          calls.add(Member.of(call));
        } else if (instruction instanceof InvokeDynamicInsnNode site) {
          for (Object argument : site.bsmArgs) {
            if (argument instanceof Handle it) {
              calls.add(new Member(it.getOwner(), it.getName(), it.getDesc()));
            }
          }
        }
      }
    }
    return calls;
  }

  /** Leaves out the other methods, those that declare steps, and the classes nested with it. */
  Outline outline(Predicate<MethodNode> wanted) {
    ClassNode shown = new ClassNode();
    reader.accept(shown, SKIP_CODE);
    shown.methods.removeIf(
        it ->
            !wanted.test(it)
                || it.name.equals("<clinit>")
                || (it.name + it.desc).equals("main([Ljava/lang/String;)V")
                || isLambda(it.name + it.desc)
                || declaresSteps(it));
    shown.innerClasses.removeIf(inner -> !inner.name.equals(name()));
    long hash = hash(withoutNestMates(shown));
    shown.innerClasses.clear();
    Set<String> classes = new TreeSet<>();
    Remapper collector =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            classes.add(name);
            return name;
          }
        };
    shown.accept(new ClassRemapper(new ClassNode(), collector));
    return new Outline(hash, shown.methods.stream().map(it -> it.name + it.desc).toList(), classes);
  }

  private static ClassNode withoutNestMates(ClassNode node) {
    node.nestMembers = null;
    node.nestHostClass = null;
    node.outerClass = null;
    return node;
  }

  /** Returns whether any of its names or string constants contains this ASCII text. */
  boolean hasText(String text) {
    return new String(bytes, StandardCharsets.ISO_8859_1).contains(text);
  }

  /** Returns whether the method cannot be overridden, and does nothing but return a field. */
  boolean isGetter(String selector) {
    MethodNode method = declared.get(selector);
    if (method == null || ((outline.access | method.access) & Opcodes.ACC_FINAL) == 0) {
      return false;
    }
    var code = body(selector).code.instructions;
    return code.size() == 3 && code.get(1).getOpcode() == Opcodes.GETFIELD;
  }

  /** Returns whether this static field is final, and set only as in {@code A = Instant.now()}. */
  boolean setsFromClock(String field) {
    if (!declared.containsKey("<clinit>()V")
        || field(field).filter(it -> (it.access & Opcodes.ACC_FINAL) != 0).isEmpty()) {
      return false;
    }
    List<AbstractInsnNode> puts =
        Arrays.stream(body("<clinit>()V").code.instructions.toArray())
            .filter(it -> it.getOpcode() == Opcodes.PUTSTATIC)
            .filter(it -> it instanceof FieldInsnNode put && put.name.equals(field))
            .toList();
    return puts.size() == 1
        && puts.get(0).getPrevious() instanceof MethodInsnNode call
        && CLOCK.matcher(call.owner + "." + call.name).matches();
  }

  /** Returns the place of one of a {@link #body}'s instructions, such as {@code Geo.java:12}. */
  String lineOf(String selector, AbstractInsnNode instruction) {
    int line = outline.sourceFile == null ? -1 : lineNumberOf(selector, instruction);
    return line < 0
        ? name().replace('/', '.') + "." + declared.get(selector).name
        : outline.sourceFile + ":" + line;
  }

  /** Returns -1 if the class has no line numbers. */
  int lineNumberOf(String selector, AbstractInsnNode instruction) {
    int before = 0;
    for (AbstractInsnNode at = instruction; at != null; at = at.getPrevious()) {
      before += at.getOpcode() < 0 ? 0 : 1;
    }
    int line = -1;
    for (AbstractInsnNode at : parse(selector, SKIP_FRAMES).instructions) {
      if (at instanceof LineNumberNode number) {
        line = number.line;
      } else if (at.getOpcode() >= 0 && --before <= 0) {
        break;
      }
    }
    return line;
  }

  Body body(String selector) {
    Body body = bodies.get(selector);
    if (body == null) {
      MethodNode code = parse(selector, SKIP_DEBUG | SKIP_FRAMES);
      MethodNode debugged = parse(selector, SKIP_FRAMES);
      HashStream64 named = Hashing.xxh3_64().hashStream().putLong(hash(code));
      Stream.ofNullable(debugged.localVariables)
          .flatMap(List::stream)
          .forEach(variable -> named.putInt(variable.index).putString(variable.name));
      body = new Body(code, named.getAsLong(), hashOfLines(selector, debugged));
      bodies.put(selector, body);
    }
    return body;
  }

  private long hashOfLines(String selector, MethodNode method) {
    HashStream64 out = Hashing.xxh3_64().hashStream();
    out.putString(selector).putString(String.valueOf(outline.sourceFile));
    int position = 0;
    for (AbstractInsnNode at : method.instructions) {
      if (at instanceof LineNumberNode number) {
        out.putInt(position).putInt(number.line);
      }
      position += at.getOpcode() < 0 ? 0 : 1;
    }
    return out.getAsLong();
  }

  /** Such a method takes or returns a part of a pipeline and adds to it, so no step can call it. */
  private boolean declaresSteps(MethodNode method) {
    return PIPELINE_TYPE.matcher(method.desc).find()
        && Arrays.stream(body(method.name + method.desc).code.instructions.toArray())
            .anyMatch(
                it ->
                    it instanceof MethodInsnNode call && PIPELINE_TYPE.matcher(call.owner).find());
  }

  private MethodNode parse(String selector, int skipped) {
    MethodNode wanted = declared.get(selector);
    String stableName = wanted.name.startsWith("<") ? wanted.name : "method";
    MethodNode code = new MethodNode(wanted.access, stableName, wanted.desc, null, null);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return name.equals(wanted.name) && descriptor.equals(wanted.desc) ? code : null;
          }
        },
        skipped);
    return code;
  }

  /** A lambda that the method creates is named by the hash of its body. */
  private long hash(MethodNode method) {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(Opcodes.V17, 0, "class", null, null, null);
    method.accept(
        new MethodVisitor(
            Opcodes.ASM9, writer.visitMethod(method.access, method.name, method.desc, null, null)) {
          @Override
          public void visitInvokeDynamicInsn(
              String name, String descriptor, Handle bootstrap, Object... arguments) {
            Object[] named = Arrays.stream(arguments).map(ClassFile.this::stableName).toArray();
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, named);
          }
        });
    return Hashing.xxh3_64().hashBytesToLong(writer.toByteArray());
  }

  private Object stableName(Object constant) {
    return constant instanceof Handle method
            && method.getOwner().equals(name())
            && isLambda(method.getName() + method.getDesc())
        ? Long.valueOf(body(method.getName() + method.getDesc()).hash)
        : constant;
  }

  private static long hash(ClassNode node) {
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return Hashing.xxh3_64().hashBytesToLong(writer.toByteArray());
  }
}
