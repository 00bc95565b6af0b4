package dev.deltaforge.dist;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the calls that would fail to link on a class path, even those that no test makes. */
final class Linkage implements AutoCloseable {
  /** The classes that are in more than one of the folders. */
  final Set<String> clashes = new TreeSet<>();

  private final List<ZipFile> jars = new ArrayList<>();
  private final Map<String, ZipFile> jarsByClass = new HashMap<>();
  private final Map<String, Optional<ClassNode>> parsed = new HashMap<>();

  private record Member(String owner, String name, String descriptor) {}

  /** The class path is all the jars in these folders. */
  Linkage(Path... folders) throws IOException {
    for (Path folder : folders) {
      Map<String, ZipFile> found = new HashMap<>();
      try (var files = Files.newDirectoryStream(folder, "*.jar")) {
        for (Path file : files) {
          ZipFile jar = new ZipFile(file.toFile());
          jars.add(jar);
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.endsWith(".class"))
              .forEach(name -> found.put(name.replace(".class", ""), jar));
        }
      }
      found.forEach(
          (name, jar) -> {
            if (jarsByClass.putIfAbsent(name, jar) != null) {
              clashes.add(name);
            }
          });
    }
  }

  /** Returns the methods and fields that these classes use, and that do not exist. */
  List<String> missingFor(Predicate<String> callers) {
    return jarsByClass.keySet().stream()
        .filter(callers)
        .flatMap(name -> load(name).orElseThrow().methods.stream())
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .flatMap(Linkage::usedBy)
        .distinct()
        .filter(used -> !used.owner().matches("(java|\\[).*") && !has(used.owner(), used))
        .map(used -> used.owner() + "." + used.name() + used.descriptor())
        .toList();
  }

  @Override
  public void close() throws IOException {
    for (ZipFile jar : jars) {
      jar.close();
    }
  }

  private static Stream<Member> usedBy(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return Stream.of(new Member(call.owner, call.name, call.desc));
    } else if (instruction instanceof FieldInsnNode field) {
      return Stream.of(new Member(field.owner, field.name, field.desc));
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return Stream.of(lambda.bsmArgs)
          .flatMap(argument -> argument instanceof Handle handle ? Stream.of(handle) : Stream.of())
          .map(handle -> new Member(handle.getOwner(), handle.getName(), handle.getDesc()));
    }
    return Stream.of();
  }

  private boolean has(String owner, Member member) {
    ClassNode type = owner == null ? null : load(owner).orElse(null);
    if (type == null) {
      return false;
    }
    Stream<String> declared =
        Stream.concat(
            type.methods.stream().map(method -> method.name + method.desc),
            type.fields.stream().map(field -> field.name + field.desc));
    return declared.anyMatch((member.name() + member.descriptor())::equals)
        || (!member.name().equals("<init>")
            && (has(type.superName, member)
                || type.interfaces.stream().anyMatch(other -> has(other, member))));
  }

  private Optional<ClassNode> load(String name) {
    return parsed.computeIfAbsent(name, this::parse);
  }

  private Optional<ClassNode> parse(String name) {
    ZipFile jar = jarsByClass.get(name);
    String file = name + ".class";
    try (var in =
        jar == null
            ? ClassLoader.getPlatformClassLoader().getResourceAsStream(file)
            : jar.getInputStream(jar.getEntry(file))) {
      if (in == null) {
        return Optional.empty();
      }
      ClassNode type = new ClassNode();
      new ClassReader(in).accept(type, ClassReader.SKIP_DEBUG);
      return Optional.of(type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
