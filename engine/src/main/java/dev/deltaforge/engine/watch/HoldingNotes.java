package dev.deltaforge.engine.watch;

import java.util.List;
import java.util.Set;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Puts calls of {@link HoldingHooks} around those that register something with the JVM, and tells
 * {@link JobPools} of each pool, timer or direct buffer that is made.
 */
final class HoldingNotes extends MethodVisitor {
  private static final String HOOKS = Type.getInternalName(HoldingHooks.class);
  private static final String OF_ONE = "(Ljava/lang/Object;)V";

  private static final Set<String> POOLS =
      Set.of(
          "java/util/Timer",
          "java/util/concurrent/ThreadPoolExecutor",
          "java/util/concurrent/ScheduledThreadPoolExecutor",
          "java/util/concurrent/ForkJoinPool");

  /** How many were allocated and duplicated, as compilers do, and await their constructors. */
  private int unconstructed;

  private boolean justAllocated;
  private boolean hasNote;

  HoldingNotes(MethodVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    justAllocated = opcode == Opcodes.NEW && POOLS.contains(type);
    super.visitTypeInsn(opcode, type);
  }

  @Override
  public void visitInsn(int opcode) {
    unconstructed += justAllocated && opcode == Opcodes.DUP ? 1 : 0;
    justAllocated = false;
    super.visitInsn(opcode);
  }

  @Override
  public void visitVarInsn(int opcode, int variable) {
    justAllocated = false;
    super.visitVarInsn(opcode, variable);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    justAllocated = false;
    boolean constructs = unconstructed > 0 && name.equals("<init>") && POOLS.contains(owner);
    unconstructed -= constructs ? 1 : 0;
    String after = before(owner, name, descriptor, constructs);
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    if (after != null) {
      super.visitInsn(Opcodes.DUP);
      call(after, OF_ONE);
    }
  }

  /** Writes what comes before a call, and returns the hook that gets its result, or null. */
  private String before(String owner, String name, String descriptor, boolean constructs) {
    if (constructs || (owner.equals("java/util/concurrent/Executors") && name.startsWith("new"))) {
      return "madePool";
    }
    switch (name) {
      case "start" -> {
        if (owner.equals("java/lang/Thread")) {
          super.visitInsn(Opcodes.DUP);
          call("madePool", OF_ONE);
        }
      }
      case "addShutdownHook" -> {
        if (owner.equals("java/lang/Runtime")) {
          super.visitInsn(Opcodes.DUP);
          call("addsShutdownHook", "(Ljava/lang/Thread;)V");
        }
      }
      case "registerDriver" -> {
        if (owner.equals("java/sql/DriverManager")) {
          copy(
              Type.getArgumentCount(descriptor) == 1
                  ? List.of(Opcodes.DUP)
                  : List.of(Opcodes.DUP2, Opcodes.POP));
          String lookup = "Ljava/lang/invoke/MethodHandles$Lookup;";
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC,
              "java/lang/invoke/MethodHandles",
              "lookup",
              "()" + lookup,
              false);
          call("registersDriver", "(Ljava/sql/Driver;" + lookup + ")V");
        }
      }
      case "allocateDirect" -> {
        if (owner.equals("java/nio/ByteBuffer")) {
          return "madeDirectBuffer";
        }
      }
      case "registerMBean" -> {
        if (owner.equals("javax/management/MBeanServer")) {
          super.visitInsn(Opcodes.DUP);
          call("beforeBean", OF_ONE);
          return "afterBean";
        }
      }
      default -> {}
    }
    return null;
  }

  private void copy(List<Integer> opcodes) {
    opcodes.forEach(super::visitInsn);
  }

  private void call(String hook, String descriptor) {
    hasNote = true;
    super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOKS, hook, descriptor, false);
  }

  @Override
  public void visitMaxs(int stack, int locals) {
    super.visitMaxs(hasNote ? stack + 3 : stack, locals);
  }
}
