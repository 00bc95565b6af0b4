package dev.deltaforge.engine.watch;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles.Lookup;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Lets {@link ReadNotes} see a method reference such as {@code Files::readString}, whose call is in
 * a class of the JDK's making.
 */
public final class ReadBridges {
  private static final String MARK = "$$Read";
  private static final AtomicInteger MADE = new AtomicInteger();

  private ReadBridges() {}

  static boolean isBridge(Class<?> type) {
    return type.getName().contains(MARK);
  }

  /** Returns a method beside the caller that makes the same call, if that needs a note. */
  public static Optional<MethodHandle> to(MethodHandle method, Lookup caller) {
    MethodHandleInfo target = caller.revealDirect(method);
    String descriptor = target.getMethodType().toMethodDescriptorString();
    Class<?> declaring = target.getDeclaringClass();
    boolean isReplaced = declaring == JvmHooks.class && target.getName().equals("getProperty");
    String owner = Type.getInternalName(isReplaced ? System.class : declaring);
    if (!ReadNotes.notes(owner, target.getName(), descriptor)) {
      return Optional.empty();
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    String name = Type.getInternalName(caller.lookupClass()) + MARK + MADE.incrementAndGet();
    writer.visit(Opcodes.V17, Opcodes.ACC_SYNTHETIC, name, null, "java/lang/Object", null);
    String type = method.type().toMethodDescriptorString();
    MethodVisitor code = writer.visitMethod(Opcodes.ACC_STATIC, "call", type, null, null);
    int opcode =
        switch (target.getReferenceKind()) {
          case MethodHandleInfo.REF_invokeStatic -> Opcodes.INVOKESTATIC;
          case MethodHandleInfo.REF_newInvokeSpecial -> Opcodes.INVOKESPECIAL;
          default -> declaring.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        };
    if (opcode == Opcodes.INVOKESPECIAL) {
      code.visitTypeInsn(Opcodes.NEW, owner);
      code.visitInsn(Opcodes.DUP);
    }
    int slot = 0;
    for (Type operand : Type.getArgumentTypes(type)) {
      code.visitVarInsn(operand.getOpcode(Opcodes.ILOAD), slot);
      slot += operand.getSize();
    }
    code.visitMethodInsn(opcode, owner, target.getName(), descriptor, declaring.isInterface());
    code.visitInsn(Type.getReturnType(type).getOpcode(Opcodes.IRETURN));
    code.visitMaxs(0, 0);
    try {
      Class<?> bridge = caller.defineClass(JobRewriter.rewrite(writer.toByteArray()));
      return Optional.of(caller.findStatic(bridge, "call", method.type()));
    } catch (ReflectiveOperationException e) {
      throw new AssertionError("The caller may use a class of its own package.", e);
    }
  }
}
