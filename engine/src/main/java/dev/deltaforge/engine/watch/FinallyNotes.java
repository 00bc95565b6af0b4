package dev.deltaforge.engine.watch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Shows {@link JobHooks#given} what enters a {@code finally}, which may let a task go on before the
 * JDK has seen that its thread lacked memory. It is only for code that may work on another thread,
 * since the call may overflow a full stack, and so skip the block.
 */
final class FinallyNotes extends MethodNode {
  private static final Pattern FUTURES =
      Pattern.compile(
          "java/util/concurrent/\\w*(Future|Executor|ForkJoin|Completion|Recursive|Latch|Semaphore|Phaser|Barrier)");

  private final MethodVisitor next;

  FinallyNotes(MethodVisitor next, String descriptor) {
    super(Opcodes.ASM9, 0, "", descriptor, null, null);
    this.next = next;
  }

  /** Returns whether any method of this class may be a future's work. */
  static boolean namesFutures(byte[] classFile) {
    return FUTURES.matcher(new String(classFile, ISO_8859_1)).find();
  }

  /** Returns whether this method may be a future's work, in whatever class. */
  static boolean isWork(String name, String descriptor) {
    return descriptor.startsWith("()") && (name.equals("run") || name.equals("call"));
  }

  @Override
  public void visitEnd() {
    // A call that could leave a monitor locked would keep the JVM from compiling the method.
    if (instructions.size() > 0
        && Stream.of(instructions.toArray())
            .noneMatch(it -> it.getOpcode() == Opcodes.MONITORENTER)) {
      tryCatchBlocks.stream()
          .filter(it -> it.type == null)
          .map(it -> it.handler)
          .distinct()
          .forEach(this::noteInFinally);
    }
    accept(next);
  }

  /** A handler must not cover its own hook, or it would catch a stack's overflow for ever. */
  private void noteInFinally(LabelNode handler) {
    if (!(firstFrom(handler) instanceof VarInsnNode store) || store.getOpcode() != Opcodes.ASTORE) {
      return;
    }
    int at = instructions.indexOf(store);
    List<TryCatchBlockNode> own =
        tryCatchBlocks.stream()
            .filter(it -> it.handler == handler)
            .filter(it -> instructions.indexOf(it.start) < at && at < instructions.indexOf(it.end))
            .toList();
    if (own.stream().allMatch(it -> firstFrom(it.end) == firstFrom(store.getNext()))) {
      LabelNode stored = new LabelNode();
      own.forEach(it -> it.end = stored);
      InsnList note = new InsnList();
      note.add(stored);
      note.add(new VarInsnNode(Opcodes.ALOAD, store.var));
      note.add(hook());
      instructions.insert(store, note);
    }
  }

  /** Passes over labels, lines and frames. */
  private static AbstractInsnNode firstFrom(AbstractInsnNode node) {
    AbstractInsnNode first = node;
    while (first != null && first.getOpcode() < 0) {
      first = first.getNext();
    }
    return first;
  }

  private static MethodInsnNode hook() {
    String owner = Type.getInternalName(JobHooks.class);
    return new MethodInsnNode(Opcodes.INVOKESTATIC, owner, "given", "(Ljava/lang/Throwable;)V");
  }
}
