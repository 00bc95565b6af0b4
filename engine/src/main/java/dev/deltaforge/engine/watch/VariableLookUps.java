package dev.deltaforge.engine.watch;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Tells whether a class does nothing with {@code System.getenv()} but look names up, at once or
 * through a local variable. {@link ReadHooks#looksUp} sees each of those names. Any instruction
 * that it does not know, while the map is on the stack, may pass the map on.
 */
final class VariableLookUps extends MethodVisitor {
  private static final Set<String> LOOK_UPS = Set.of("get", "getOrDefault", "containsKey");
  private static final int ABSENT = -1;

  private final Set<Integer> locals = new HashSet<>();
  private final Set<Label> handlers = new HashSet<>();

  /** How many values lie above the map on the stack. */
  private int above = ABSENT;

  private boolean isAtHandler;
  private boolean isPassedOn;

  private VariableLookUps() {
    super(Opcodes.ASM9);
  }

  static boolean areAllIn(Class<?> type) {
    VariableLookUps uses = new VariableLookUps();
    String file = Type.getInternalName(type) + ".class";
    try (InputStream in = type.getClassLoader().getResourceAsStream(file)) {
      new ClassReader(in)
          .accept(
              new ClassVisitor(Opcodes.ASM9) {
                @Override
                public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                  uses.locals.clear();
                  return uses;
                }
              },
              ClassReader.SKIP_DEBUG);
      return !uses.isPassedOn;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException unfit) {
      return false;
    }
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    int taken = Type.getArgumentCount(descriptor);
    if (owner.equals("java/lang/System") && name.equals("getenv") && taken == 0) {
      pushMap();
    } else if (owner.equals("java/util/Map") && LOOK_UPS.contains(name) && taken == above) {
      above = ABSENT;
    } else {
      call(taken + (opcode == Opcodes.INVOKESTATIC ? 0 : 1), descriptor);
    }
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    call(Type.getArgumentCount(descriptor), descriptor);
  }

  @Override
  public void visitVarInsn(int opcode, int variable) {
    if (opcode == Opcodes.ALOAD && locals.contains(variable)) {
      pushMap();
    } else if (opcode == Opcodes.ASTORE && above == 0) {
      locals.add(variable);
      above = ABSENT;
    } else if (opcode == Opcodes.ASTORE && isAtHandler) {
      // What is caught goes to a slot whose variable is out of scope.
      locals.remove(variable);
    } else if (opcode <= Opcodes.ALOAD) {
      replace(0, 1);
    } else {
      unknown();
    }
    isAtHandler = false;
  }

  @Override
  public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
    handlers.add(handler);
  }

  @Override
  public void visitLabel(Label label) {
    isAtHandler = handlers.contains(label);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if (opcode == Opcodes.GETSTATIC || opcode == Opcodes.GETFIELD) {
      replace(opcode == Opcodes.GETFIELD ? 1 : 0, 1);
    } else {
      unknown();
    }
  }

  @Override
  public void visitLdcInsn(Object value) {
    replace(0, 1);
  }

  @Override
  public void visitInsn(int opcode) {
    if (opcode == Opcodes.ACONST_NULL) {
      replace(0, 1);
    } else {
      unknown();
    }
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    unknown();
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    unknown();
  }

  @Override
  public void visitJumpInsn(int opcode, Label target) {
    unknown();
  }

  private void pushMap() {
    unknown();
    above = 0;
  }

  private void call(int taken, String descriptor) {
    replace(taken, descriptor.endsWith(")V") ? 0 : 1);
  }

  private void replace(int taken, int given) {
    if (taken > above) {
      unknown();
    } else if (above != ABSENT) {
      above += given - taken;
    }
  }

  private void unknown() {
    isPassedOn |= above != ABSENT;
    above = ABSENT;
  }
}
