package dev.deltaforge.engine.reuse.code;

import static org.objectweb.asm.ClassReader.SKIP_CODE;
import static org.objectweb.asm.ClassReader.SKIP_DEBUG;
import static org.objectweb.asm.ClassReader.SKIP_FRAMES;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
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
  private static final int CONSTANT_METHODREF = 10;

  private final ClassReader reader;
  private final ClassNode outline = new ClassNode();
  private final Map<String, MethodNode> declared = new LinkedHashMap<>();
  private final Map<String, Body> bodies = new HashMap<>();
  private Long headerHash;

  /** A method's instructions, and their hash, which leaves out the method's name. */
  record Body(MethodNode code, long hash) {}

  ClassFile(byte[] bytes) {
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

  Optional<FieldNode> field(String name) {
    return outline.fields.stream().filter(field -> field.name.equals(name)).findFirst();
  }

  /** Returns the methods that its code names, as in {@code java/lang/System.getenv}. */
  List<String> callsInto(String packagePrefix) {
    List<String> calls = new ArrayList<>();
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int item = 1; item < reader.getItemCount(); item++) {
      int offset = reader.getItem(item);
      if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_METHODREF) {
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
    rest.methods.forEach(method -> out.putLong(body(method.name + method.desc).hash));
    return out.getAsLong();
  }

  Body body(String selector) {
    Body body = bodies.get(selector);
    if (body == null) {
      MethodNode code = parse(selector);
      body = new Body(code, hash(code));
      bodies.put(selector, body);
    }
    return body;
  }

  /** Such a method takes or returns a part of a pipeline and adds to it, so no step can call it. */
  private boolean declaresSteps(MethodNode method) {
    return PIPELINE_TYPE.matcher(method.desc).find()
        && Arrays.stream(body(method.name + method.desc).code.instructions.toArray())
            .anyMatch(
                it ->
                    it instanceof MethodInsnNode call && PIPELINE_TYPE.matcher(call.owner).find());
  }

  private MethodNode parse(String selector) {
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
        SKIP_DEBUG | SKIP_FRAMES);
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
