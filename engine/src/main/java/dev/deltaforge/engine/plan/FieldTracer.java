package dev.deltaforge.engine.plan;

import dev.deltaforge.engine.job.Lambdas;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Proves that a function only moves its row's fields about, by following its bytecode with the
 * fields' indexes in place of values. It knows loads, calls, boxing and records. Any other
 * instruction, such as a branch or a constant, makes the function {@link Opaque}.
 */
final class FieldTracer implements Opcodes {
  private static final int MOST_CALLS = 200;

  private final Map<Class<?>, ClassNode> classes = new HashMap<>();
  private int calls;

  /** The row's field with this index. */
  record Field(int index) {}

  /** The row, or a record that the function makes. */
  static final class Instance {
    private final Map<String, Object> fields = new HashMap<>();

    /** Null for the row, until the function first uses it. */
    private Class<?> type;
  }

  /** Says that a function may do more than move fields. */
  static final class Opaque extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Returns what a {@link Function} or a {@link ToLongFunction} makes of a row. */
  Object resultOf(Object function) throws Opaque {
    Class<?> type = function.getClass();
    Instance row = new Instance();
    MethodHandleInfo lambda = Lambdas.methodOf(type).orElse(null);
    if (lambda == null && function instanceof ToLongFunction) {
      require(!(function instanceof Function));
      return call(type, "applyAsLong", "(Ljava/lang/Object;)J", List.of(type, row));
    } else if (lambda == null) {
      return call(type, "apply", "(Ljava/lang/Object;)Ljava/lang/Object;", List.of(type, row));
    }
    boolean capturesNothing = type.getDeclaredFields().length == 0;
    require(capturesNothing && lambda.getReferenceKind() != H_NEWINVOKESPECIAL);
    String descriptor = lambda.getMethodType().descriptorString();
    return call(lambda.getDeclaringClass(), lambda.getName(), descriptor, List.of(row));
  }

  /** Returns whether each record in a type gives back the very fields that it is made of. */
  static boolean keepsFields(java.lang.reflect.Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments()).allMatch(FieldTracer::keepsFields);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      return keepsOwnFields(record)
          && Stream.of(record.getRecordComponents())
              .allMatch(it -> keepsFields(it.getGenericType()));
    }
    return true;
  }

  /** The same for one record, whatever the records in it do. */
  static boolean keepsOwnFields(Class<?> record) {
    try {
      new FieldTracer().asRecord(new Instance(), record);
      return true;
    } catch (Opaque | LinkageError e) {
      return false;
    }
  }

  /** Returns what the accessors of a record give. */
  List<Object> componentsOf(Instance record) throws Opaque {
    require(record.type != null);
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : record.type.getRecordComponents()) {
      String descriptor = Type.getMethodDescriptor(component.getAccessor());
      values.add(call(record.type, component.getName(), descriptor, List.of(record)));
    }
    return values;
  }

  static void require(boolean condition) throws Opaque {
    if (!condition) {
      throw new Opaque();
    }
  }

  /** The arguments begin with the receiver, if there is one. A function is given as its class. */
  private Object call(Class<?> owner, String name, String descriptor, List<Object> arguments)
      throws Opaque {
    require(++calls <= MOST_CALLS);
    if (isBoxing(owner, name, descriptor) || (owner == Record.class && name.equals("<init>"))) {
      return arguments.get(0);
    }
    Type[] parameters = Type.getArgumentTypes(descriptor);
    int receivers = arguments.size() - parameters.length;
    List<Object> locals = new ArrayList<>();
    if (receivers > 0) {
      // The receiver's class must be known exactly, or the method could be overridden.
      locals.add(owner.equals(arguments.get(0)) ? owner : asRecord(arguments.get(0), owner));
    }
    for (int i = 0; i < parameters.length; i++) {
      for (int slot = 0; slot < parameters[i].getSize(); slot++) {
        locals.add(arguments.get(receivers + i));
      }
    }
    return run(owner, methodOf(owner, name, descriptor), locals);
  }

  private Object run(Class<?> owner, MethodNode method, List<Object> locals) throws Opaque {
    require(method.tryCatchBlocks.isEmpty());
    List<Object> stack = new ArrayList<>();
    for (AbstractInsnNode step : method.instructions) {
      switch (step.getOpcode()) {
        case ALOAD, ILOAD, LLOAD, FLOAD, DLOAD -> stack.add(locals.get(((VarInsnNode) step).var));
        case DUP -> stack.add(stack.get(stack.size() - 1));
        case CHECKCAST -> {}
        case NEW -> {
          Instance made = new Instance();
          made.type = load(((TypeInsnNode) step).desc, owner);
          stack.add(made);
        }
        case GETFIELD, PUTFIELD -> access((FieldInsnNode) step, owner, stack);
        case INVOKESTATIC, INVOKEVIRTUAL, INVOKESPECIAL ->
            invoke((MethodInsnNode) step, owner, stack);
        case ARETURN, IRETURN, LRETURN, FRETURN, DRETURN -> {
          return pop(stack, 1).get(0);
        }
        case RETURN -> {
          return null;
        }
        default -> throw new Opaque();
      }
    }
    throw new Opaque();
  }

  private void access(FieldInsnNode field, Class<?> user, List<Object> stack) throws Opaque {
    boolean puts = field.getOpcode() == PUTFIELD;
    List<Object> operands = pop(stack, puts ? 2 : 1);
    Map<String, Object> fields = asRecord(operands.get(0), load(field.owner, user)).fields;
    if (puts) {
      fields.put(field.name, operands.get(1));
    } else {
      require(fields.containsKey(field.name));
      stack.add(fields.get(field.name));
    }
  }

  private void invoke(MethodInsnNode method, Class<?> caller, List<Object> stack) throws Opaque {
    int count = Type.getArgumentCount(method.desc) + (method.getOpcode() == INVOKESTATIC ? 0 : 1);
    Object result = call(load(method.owner, caller), method.name, method.desc, pop(stack, count));
    if (!method.desc.endsWith(")V")) {
      stack.add(result);
    }
  }

  /**
   * The row is decoded, and perhaps copied between modules, before the function sees it. So its
   * constructor and its accessors must leave each field as it is.
   */
  private Instance asRecord(Object value, Class<?> type) throws Opaque {
    require(value instanceof Instance && type.isRecord());
    Instance record = (Instance) value;
    if (record.type == null) {
      record.type = type;
      List<Object> fields = new ArrayList<>();
      MethodType constructor = MethodType.methodType(void.class);
      for (RecordComponent component : type.getRecordComponents()) {
        fields.add(new Field(fields.size()));
        constructor = constructor.appendParameterTypes(component.getType());
      }
      List<Object> arguments = Stream.concat(Stream.of(record), fields.stream()).toList();
      call(type, "<init>", constructor.descriptorString(), arguments);
      require(componentsOf(record).equals(fields));
    }
    require(record.type == type);
    return record;
  }

  private static boolean isBoxing(Class<?> box, String name, String descriptor) {
    MethodType unbox = MethodType.methodType(box).unwrap();
    Class<?> primitive = unbox.returnType();
    if (primitive == box || primitive == void.class) {
      return false;
    }
    String call = name + descriptor;
    return call.equals("valueOf" + MethodType.methodType(box, primitive).descriptorString())
        || call.equals(primitive + "Value" + unbox.descriptorString());
  }

  private MethodNode methodOf(Class<?> owner, String name, String descriptor) throws Opaque {
    if (!classes.containsKey(owner)) {
      try (InputStream in =
          owner.getResourceAsStream("/" + Type.getInternalName(owner) + ".class")) {
        ClassNode read = new ClassNode();
        new ClassReader(in).accept(read, ClassReader.SKIP_DEBUG);
        classes.put(owner, read);
      } catch (IOException | IllegalArgumentException unreadable) {
        throw new Opaque();
      }
    }
    return classes.get(owner).methods.stream()
        .filter(it -> it.name.equals(name) && it.desc.equals(descriptor))
        .findAny()
        .orElseThrow(Opaque::new);
  }

  private static Class<?> load(String name, Class<?> user) throws Opaque {
    try {
      return Class.forName(name.replace('/', '.'), false, user.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new Opaque();
    }
  }

  private static List<Object> pop(List<Object> stack, int count) {
    List<Object> top = stack.subList(stack.size() - count, stack.size());
    List<Object> values = List.copyOf(top);
    top.clear();
    return values;
  }
}
