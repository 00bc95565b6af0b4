package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The methods in a job's jars, read without loading their classes. Types have internal names. */
final class JarClasses {
  private static final String API = "dev/deltaforge/api/";

  private final JobLoader jars;
  private final Map<String, Optional<ClassNode>> types = new HashMap<>();
  private final Map<String, Map<Member, MethodNode>> methods = new HashMap<>();
  private final Map<Member, Body> bodies = new HashMap<>();

  record Member(String owner, String name, String descriptor) {
    String signature() {
      return name + descriptor;
    }

    Member in(String type) {
      return new Member(type, name, descriptor);
    }
  }

  /**
   * A method's code.
   *
   * @param hash covers its instructions and the resources that its strings name, but neither line
   *     numbers nor the numbers that the compiler gives to lambdas
   * @param staticsOf the types whose static fields it reads
   * @param variablesOf those of them of which it reads a field that is not final
   */
  record Body(long hash, List<Member> calls, List<String> staticsOf, List<String> variablesOf) {}

  JarClasses(JobLoader jars) {
    this.jars = jars;
  }

  boolean has(String type) {
    return typeNamed(type).isPresent();
  }

  /** Returns the type and its supertypes, up to and with the first that lie outside the jars. */
  Set<String> withSupertypes(String type) {
    Set<String> all = new LinkedHashSet<>();
    addWithSupertypes(type, all);
    return all;
  }

  Set<Member> methodsOf(String type) {
    return nodesOf(type).keySet();
  }

  boolean isSynthetic(Member method) {
    MethodNode node = nodesOf(method.owner).get(method);
    int lambda = Opcodes.ACC_SYNTHETIC | Opcodes.ACC_PRIVATE;
    return node != null && (node.access & lambda) == lambda;
  }

  /** Returns the method's signature, or for a lambda the hash of its body. */
  String stableName(Member method) {
    return isSynthetic(method) ? Long.toHexString(read(method).hash) : method.signature();
  }

  Body read(Member method) {
    if (!bodies.containsKey(method)) {
      // Another compiler's synthetic methods may refer to each other.
      bodies.put(method, new Body(0, List.of(), List.of(), List.of()));
      bodies.put(method, readAnew(method));
    }
    return bodies.get(method);
  }

  private Body readAnew(Member method) {
    MethodNode code = nodesOf(method.owner).get(method);
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    List<Member> calls = new ArrayList<>();
    List<String> staticsOf = new ArrayList<>();
    List<String> variablesOf = new ArrayList<>();
    for (AbstractInsnNode instruction : code.instructions) {
      if (instruction instanceof MethodInsnNode call) {
        calls.add(new Member(call.owner, call.name, call.desc));
      } else if (instruction instanceof FieldInsnNode field
          && field.getOpcode() == Opcodes.GETSTATIC) {
        staticsOf.add(field.owner);
        if (isVariable(field)) {
          variablesOf.add(field.owner);
        }
      } else if (instruction instanceof InvokeDynamicInsnNode site) {
        nameLambdasByCode(site.bsmArgs, calls);
      } else if (instruction instanceof LdcInsnNode load && load.cst instanceof String text) {
        String folder = method.owner.substring(0, method.owner.lastIndexOf('/') + 1);
        resource(text.replaceFirst("^/", "")).ifPresent(hash::putByteArray);
        resource(folder + text).ifPresent(hash::putByteArray);
      }
    }
    // In a class of its own, the method's constants are numbered in the order of their use.
    ClassWriter alone = new ClassWriter(0);
    alone.visit(Opcodes.V17, 0, method.owner, null, "java/lang/Object", null);
    String name = isSynthetic(method) ? "lambda" : method.name;
    code.accept(alone.visitMethod(0, name, method.descriptor, null, null));
    return new Body(
        hash.putByteArray(alone.toByteArray()).getAsLong(), calls, staticsOf, variablesOf);
  }

  private boolean isVariable(FieldInsnNode read) {
    return withSupertypes(read.owner).stream()
        .flatMap(type -> typeNamed(type).stream())
        .flatMap(node -> node.fields.stream())
        .anyMatch(field -> field.name.equals(read.name) && (field.access & Opcodes.ACC_FINAL) == 0);
  }

  private void nameLambdasByCode(Object[] arguments, List<Member> calls) {
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i] instanceof Handle handle) {
        Member target = new Member(handle.getOwner(), handle.getName(), handle.getDesc());
        calls.add(target);
        arguments[i] = target.owner + stableName(target);
      }
    }
  }

  private void addWithSupertypes(String type, Set<String> all) {
    if (all.add(type) && has(type)) {
      ClassNode node = typeNamed(type).orElseThrow();
      Optional.ofNullable(node.superName).ifPresent(name -> addWithSupertypes(name, all));
      node.interfaces.forEach(name -> addWithSupertypes(name, all));
    }
  }

  private Map<Member, MethodNode> nodesOf(String type) {
    return methods.computeIfAbsent(
        type,
        absent -> {
          Map<Member, MethodNode> all = new HashMap<>();
          typeNamed(type).stream()
              .flatMap(node -> node.methods.stream())
              .forEach(method -> all.put(new Member(type, method.name, method.desc), method));
          return all;
        });
  }

  private Optional<ClassNode> typeNamed(String type) {
    return types.computeIfAbsent(
        type,
        absent ->
            type.startsWith(API)
                ? Optional.empty()
                : resource(type + ".class").map(JarClasses::parse));
  }

  /** Returns null for a class that cannot be read, and so could not be run either. */
  private static ClassNode parse(byte[] classFile) {
    try {
      ClassNode node = new ClassNode();
      new ClassReader(classFile).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return node;
    } catch (IllegalArgumentException | IndexOutOfBoundsException unreadable) {
      return null;
    }
  }

  private Optional<byte[]> resource(String name) {
    URL url = jars.findResource(name);
    if (url == null) {
      return Optional.empty();
    }
    try (InputStream in = url.openStream()) {
      return Optional.of(in.readAllBytes()).filter(bytes -> bytes.length > 0);
    } catch (IOException e) {
      throw Origin.unreadable(e);
    }
  }
}
