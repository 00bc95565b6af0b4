package dev.deltaforge.guard;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Writes the bytecode of hooks. The JDK cannot name our classes, so its methods find the rules in
 * the <i>bridge</i>, a class of two static fields that we define in {@code java.lang}:
 *
 * <pre>{@code
 * Object result = Bridge.rules[n].apply(first, second);
 * if (result != Bridge.proceed) return (T) result;   // or: first = (T) result;
 * }</pre>
 */
final class HookWriter implements Opcodes {
  static final String RULES = "rules";
  static final String PROCEED = "proceed";

  /** A test runner may load DeltaForge more than once, and each copy needs a bridge. */
  private static final String BRIDGE =
      "java/lang/DeltaForgeGuard".concat(Integer.toHexString(HookWriter.class.hashCode()));

  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String RULE = "java/util/function/BiFunction";
  private static final String RULE_ARRAY = "[L" + RULE + ";";

  private final List<Hook> hooks;
  private final boolean[] written;

  HookWriter(List<Hook> hooks) {
    this.hooks = hooks;
    this.written = new boolean[hooks.size()];
  }

  static byte[] bridge() {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V17, ACC_PUBLIC | ACC_FINAL, BRIDGE, null, "java/lang/Object", null);
    writer.visitField(ACC_PUBLIC | ACC_STATIC, RULES, RULE_ARRAY, null, null);
    writer.visitField(ACC_PUBLIC | ACC_STATIC, PROCEED, OBJECT, null, null);
    return writer.toByteArray();
  }

  /** Returns a class of the JDK with its hooks. */
  byte[] addHooks(String owner, byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    List<Integer> ofOwner = new ArrayList<>();
    for (int n = 0; n < hooks.size(); n++) {
      if (hooks.get(n).owner().equals(owner)) {
        ofOwner.add(n);
      }
    }
    reader.accept(
        new ClassVisitor(ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            MethodVisitor method =
                super.visitMethod(access, name, descriptor, signature, exceptions);
            for (int n : ofOwner) {
              Hook hook = hooks.get(n);
              if (hook.methods().contains(name) && descriptor.startsWith(hook.descriptor())) {
                List<Type> locals = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
                if ((access & ACC_STATIC) == 0) {
                  locals.add(0, Type.getObjectType(reader.getClassName()));
                }
                method = new Call(method, n, locals, Type.getReturnType(descriptor));
              }
            }
            return method;
          }
        },
        0);
    return writer.toByteArray();
  }

  /** Names the hooks that have fitted no method so far. */
  List<String> missing() {
    List<String> missing = new ArrayList<>();
    for (int n = 0; n < hooks.size(); n++) {
      if (!written[n]) {
        missing.add(hooks.get(n).owner() + "." + hooks.get(n).methods().get(0));
      }
    }
    return missing;
  }

  private final class Call extends MethodVisitor {
    private final int number;
    private final List<Type> locals;
    private final Type result;

    Call(MethodVisitor next, int number, List<Type> locals, Type result) {
      super(ASM9, next);
      this.number = number;
      this.locals = locals;
      this.result = result;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      Hook hook = hooks.get(number);
      if (hook.effect() == Hook.Effect.AFTERWARDS) {
        return;
      }
      callRule(hook.slots());

      Label goOn = new Label();
      visitInsn(DUP);
      visitFieldInsn(GETSTATIC, BRIDGE, PROCEED, OBJECT);
      visitJumpInsn(IF_ACMPEQ, goOn);
      if (hook.effect() == Hook.Effect.REPLACE) {
        int slot = hook.slots().get(0);
        visitInsn(DUP);
        visitTypeInsn(CHECKCAST, locals.get(slot).getInternalName());
        visitVarInsn(ASTORE, slot);
      } else if (result.equals(Type.VOID_TYPE)) {
        visitInsn(RETURN);
      } else if (result.getSort() >= Type.ARRAY) {
        visitTypeInsn(CHECKCAST, result.getInternalName());
        visitInsn(ARETURN);
      }
      visitLabel(goOn);
      visitFrame(F_SAME1, 0, null, 1, new Object[] {"java/lang/Object"});
      visitInsn(POP);
      written[number] = true;
    }

    @Override
    public void visitInsn(int opcode) {
      Hook hook = hooks.get(number);
      if (hook.effect() == Hook.Effect.AFTERWARDS && opcode >= IRETURN && opcode <= RETURN) {
        callRule(hook.slots());
        super.visitInsn(POP);
        written[number] = true;
      }
      super.visitInsn(opcode);
    }

    private void callRule(List<Integer> slots) {
      visitFieldInsn(GETSTATIC, BRIDGE, RULES, RULE_ARRAY);
      visitIntInsn(SIPUSH, number);
      visitInsn(AALOAD);
      if (slots.size() <= 2) {
        load(slots, 0);
        load(slots, 1);
      } else {
        visitIntInsn(BIPUSH, slots.size());
        visitTypeInsn(ANEWARRAY, "java/lang/Object");
        for (int i = 0; i < slots.size(); i++) {
          visitInsn(DUP);
          visitIntInsn(BIPUSH, i);
          load(slots, i);
          visitInsn(AASTORE);
        }
        visitInsn(ACONST_NULL);
      }
      visitMethodInsn(INVOKEINTERFACE, RULE, "apply", "(" + OBJECT + OBJECT + ")" + OBJECT, true);
    }

    private void load(List<Integer> slots, int index) {
      if (index >= slots.size()) {
        visitInsn(ACONST_NULL);
      } else if (locals.get(slots.get(index)).equals(Type.INT_TYPE)) {
        visitVarInsn(ILOAD, slots.get(index));
        visitMethodInsn(
            INVOKESTATIC, "java/lang/Integer", "valueOf", "(I)Ljava/lang/Integer;", false);
      } else {
        visitVarInsn(ALOAD, slots.get(index));
      }
    }
  }
}
