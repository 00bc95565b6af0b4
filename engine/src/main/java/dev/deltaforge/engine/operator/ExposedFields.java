package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The fields of a record that have an accessor of its own, and that other code reads directly. Such
 * a field can change in a way that the accessor hides, but the job sees.
 */
final class ExposedFields {
  /** Those of a plain accessor, which loads the record, reads the field and returns it. */
  private static final int PLAIN_INSTRUCTIONS = 3;

  private static final ClassValue<List<Exposed<?>>> OF =
      new ClassValue<>() {
        @Override
        protected List<Exposed<?>> computeValue(Class<?> type) {
          return find(type);
        }
      };

  private ExposedFields() {}

  static boolean differ(Object record, Object copy) {
    for (Exposed<?> field : OF.get(record.getClass())) {
      if (!Arrays.equals(field.bytesIn(record), field.bytesIn(copy))) {
        return true;
      }
    }
    return false;
  }

  private record Exposed<T>(Field field, Codec<T> codec) {
    /** Returns null for what cannot be saved, such as null. */
    @SuppressWarnings("unchecked") // The codec is the field's.
    byte[] bytesIn(Object record) {
      RowWriter out = new RowWriter();
      try {
        codec.write(out, (T) field.get(record));
        return out.toArray();
      } catch (RuntimeException unsavable) {
        return null;
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static List<Exposed<?>> find(Class<?> type) {
    String owner = Type.getInternalName(type);
    List<String> names =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList();
    Set<String> read = new HashSet<>();
    Set<String> plain = new HashSet<>();
    for (ClassNode member : nestOf(type)) {
      for (MethodNode method : member.methods) {
        Set<String> fields = fieldsReadBy(method, owner);
        if (!member.name.equals(owner)
            || !names.contains(method.name)
            || !method.desc.startsWith("()")) {
          read.addAll(fields);
        } else if (method.instructions.size() == PLAIN_INSTRUCTIONS
            && fields.contains(method.name)) {
          plain.add(method.name);
        }
      }
    }
    List<Exposed<?>> exposed = new ArrayList<>();
    for (Field field : type.getDeclaredFields()) {
      int place = names.indexOf(field.getName());
      if (place >= 0 && read.contains(field.getName()) && !plain.contains(field.getName())) {
        field.setAccessible(true);
        exposed.add(new Exposed<>(field, Codec.of(type.getRecordComponents()[place])));
      }
    }
    return exposed;
  }

  private static Set<String> fieldsReadBy(MethodNode method, String owner) {
    Set<String> names = new HashSet<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FieldInsnNode use
          && use.getOpcode() == Opcodes.GETFIELD
          && use.owner.equals(owner)) {
        names.add(use.name);
      }
    }
    return names;
  }

  /** Returns the classes that may read the type's private fields, without loading them. */
  private static List<ClassNode> nestOf(Class<?> type) {
    List<ClassNode> nest = new ArrayList<>();
    addWithMembers(Type.getInternalName(type.getNestHost()), type, nest);
    return nest;
  }

  private static void addWithMembers(String name, Class<?> user, List<ClassNode> nest) {
    ClassNode read = new ClassNode();
    try (InputStream in = user.getResourceAsStream("/" + name + ".class")) {
      new ClassReader(in).accept(read, ClassReader.SKIP_DEBUG);
    } catch (IOException | IllegalArgumentException notInTheJar) {
      return;
    }
    nest.add(read);
    if (read.nestMembers != null) {
      read.nestMembers.forEach(member -> addWithMembers(member, user, nest));
    }
  }
}
