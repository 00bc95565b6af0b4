package dev.deltaforge.engine.watch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Puts a call of {@link ReadHooks} before each call by which the JDK is given a file or a setting.
 */
final class ReadNotes extends MethodVisitor {
  private static final String HOOKS = Type.getInternalName(ReadHooks.class);

  private static final Pattern MAKES_TEMPORARY =
      Pattern.compile("java/(io/File|nio/file/Files)\\.createTemp");

  private static final Pattern LOOKS_UP =
      Pattern.compile(
          "java/util/(Map|Properties)\\.(get|getOrDefault|getProperty|containsKey|keySet|entrySet|keys|forEach|\\w*ropertyNames)\\(");

  /** A library's maps have such names too. */
  private static final Pattern PICKS =
      Pattern.compile(
          "[^.]*(Map|Properties|Hashtable)\\.(get|getOrDefault|getProperty|containsKey)"
              + "\\((Ljava/lang/(Object|String);){1,2}\\)");

  private static final Pattern COMPILES =
      Pattern.compile(
          "javax/xml/(xpath/XPath\\.compile|validation/Schema(Factory\\.newSchema|\\.newValidator)"
              + "|transform/(Templates|(sax/SAX)?TransformerFactory)"
              + "\\.new(Templates|Transformer(Handler)?|XMLFilter))\\(");

  /** What a call does with its first operands. The first that matches its descriptor holds. */
  enum Use {
    SETTING(
        "java/lang/(System\\.get(env|Property)|Integer\\.getInteger|Long\\.getLong"
            + "|Boolean\\.getBoolean)\\(L"),
    LITERAL_SETTING("(?!)"),
    ALL_PROPERTIES("java/lang/System\\.getProperties\\("),
    ALL_VARIABLES("java/lang/System\\.getenv\\(\\)"),
    LOADS_CLASSES("java/net/URLClassLoader\\.(<init>|newInstance|addURL)\\("),
    OPENS(
        "java/(io/RandomAccessFile\\.<init>|nio/channels/\\w*FileChannel\\.open"
            + "|nio/file/Files\\.newByteChannel)"),
    COPIES("java/nio/file/Files\\.copy\\("),
    MOVES("java/(nio/file/Files\\.move|io/File\\.renameTo)\\("),
    CREATES("java/(io/File\\.(createNew|mkdir)|nio/file/Files\\.create(?!Temp))"),
    WRITES(
        "java/(io/(FileOutputStream|FileWriter|Print\\w+)|util/(Formatter|logging/FileHandler))"
            + "\\.<init>\\(Ljava/(io/File|lang/String);"
            + "|java/io/File\\.delete"
            + "|java/nio/file/Files\\.(write|newBufferedWriter|newOutputStream|delete)"
            + "|javax/[^.]*(Result|OutputStream)\\.<init>\\(Ljava/(io/File|lang/String);"),
    FINDS(
        "java/(io/File\\.(exists|isFile|isDirectory|canRead)"
            + "|nio/file/Files\\.(exists|notExists|isRegularFile|isDirectory|isReadable))\\("),
    LISTS("java/(io/File\\.list(Files)?|nio/file/Files\\.(list|newDirectoryStream))\\("),
    WALKS("java/nio/file/Files\\.(walk\\w*|find)\\("),
    READS(
        "java/(io/(FileInputStream|FileReader)|util/(zip/ZipFile|jar/JarFile))\\.<init>"
            + "|java/nio/file/Files\\.(read(All|String)|lines|newBufferedReader|newInputStream)"
            + "|java/net/URL\\.(open|getContent)"
            + "|(java/(util/Scanner|security/KeyStore|nio/file/FileSystems|net/http/[^.]*Publishers)"
            + "|javax/[^.]*)\\.(?!create)[^(]*\\(Ljava/(io/File|nio/file/Path|net/UR[IL]);"
            + "|(javax|org)/xml/[^(]*(\\.parse|Source\\.<init>)\\(Ljava/lang/String;"),
    STARTS_PROGRAM("java/lang/(ProcessBuilder\\.start|Runtime\\.exec)");

    private final Pattern calls;

    Use(String calls) {
      this.calls = Pattern.compile(calls);
    }
  }

  /** How many of the latest instructions have pushed constants, from a string literal on. */
  private int constants;

  private boolean hasNote;

  private final boolean asksForAllSettings;

  /** False for a method that would get too large with a note at each look-up in a map. */
  private final boolean hasRoom;

  ReadNotes(MethodVisitor next, boolean asksForAllSettings, boolean hasRoom) {
    super(Opcodes.ASM9, next);
    this.asksForAllSettings = asksForAllSettings && hasRoom;
    this.hasRoom = hasRoom;
  }

  /** Returns whether a class may call {@code System.getenv()} or {@code getProperties()}. */
  static boolean asksForAllSettings(byte[] classFile) {
    String text = new String(classFile, StandardCharsets.ISO_8859_1);
    return text.contains("java/lang/System")
        && (text.contains("getenv") || text.contains("getProperties"));
  }

  static boolean notes(String owner, String name, String descriptor) {
    String call = owner + "." + name + descriptor;
    return isJdk(owner)
        && (useOf(call).isPresent()
            || MAKES_TEMPORARY.matcher(call).lookingAt()
            || (owner.startsWith("java/util/") && PICKS.matcher(call).lookingAt()));
  }

  private static boolean isJdk(String owner) {
    return owner.startsWith("java") || owner.startsWith("org/xml/");
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    boolean isJdk = isJdk(owner);
    String call = isJdk ? owner + "." + name + descriptor : "";
    boolean hasReceiver = opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
    if (hasRoom
        && hasReceiver
        && (name.startsWith("get") || name.equals("containsKey"))
        && PICKS.matcher(owner + "." + name + descriptor).lookingAt()) {
      notePick(descriptor);
    }
    boolean compiles = hasReceiver && isJdk && COMPILES.matcher(call).lookingAt();
    if (asksForAllSettings
        && opcode != Opcodes.INVOKESPECIAL
        && LOOKS_UP.matcher(call).lookingAt()) {
      hasNote =
          copyFirstTwo(
              mv,
              Collections.nCopies(
                  Type.getArgumentCount(descriptor) + 1, Type.getObjectType(owner)));
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, HOOKS, "looksUp", "(Ljava/lang/Object;Ljava/lang/Object;)V", false);
    } else if (isJdk) {
      List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
      boolean isOfPlace =
          owner.equals("java/io/File")
              || owner.equals("java/net/URL")
              || owner.equals("java/lang/ProcessBuilder");
      if (isOfPlace && opcode == Opcodes.INVOKEVIRTUAL) {
        operands.add(0, Type.getObjectType(owner));
      }
      useOf(call).ifPresent(use -> note(use, operands));
    }
    constants = 0;
    if (compiles) {
      beforeCompiling(Type.getArgumentTypes(descriptor));
    }
    boolean walks = isJdk && Use.WALKS.calls.matcher(call).lookingAt();
    super.visitMethodInsn(opcode, walks ? HOOKS : owner, name, descriptor, isInterface);
    if (compiles) {
      super.visitInsn(Opcodes.DUP_X1);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          HOOKS,
          "compiled",
          "(Ljava/lang/Object;Ljava/lang/Object;)V",
          false);
    }
    boolean starts = isJdk && Use.STARTS_PROGRAM.calls.matcher(call).lookingAt();
    if (starts || (isJdk && MAKES_TEMPORARY.matcher(call).lookingAt())) {
      hasNote = true;
      super.visitInsn(Opcodes.DUP);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          HOOKS,
          starts ? "started" : "madeTemporary",
          "(Ljava/lang/Object;)V",
          false);
    }
  }

  private void notePick(String descriptor) {
    Type object = Type.getType(Object.class);
    hasNote = copyFirstTwo(mv, Collections.nCopies(Type.getArgumentCount(descriptor) + 1, object));
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, HOOKS, "picks", "(Ljava/lang/Object;Ljava/lang/Object;)V", false);
  }

  /**
   * Leaves the hook's result below the call's operands, and replaces its argument if it has one.
   */
  private void beforeCompiling(Type[] arguments) {
    String object = "Ljava/lang/Object;";
    hasNote = copyFirstTwo(mv, Collections.nCopies(arguments.length + 1, Type.getType(object)));
    super.visitInsn(Opcodes.POP);
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, HOOKS, "compiles", "(" + object + ")" + object, false);
    if (arguments.length == 0) {
      super.visitInsn(Opcodes.SWAP);
    } else {
      super.visitInsn(Opcodes.DUP_X2);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, HOOKS, "toCompile", "(" + object + object + ")" + object, false);
      super.visitTypeInsn(Opcodes.CHECKCAST, arguments[0].getInternalName());
    }
  }

  private static Optional<Use> useOf(String call) {
    return Arrays.stream(Use.values()).filter(it -> it.calls.matcher(call).lookingAt()).findFirst();
  }

  private void note(Use use, List<Type> operands) {
    boolean isLiteral = use == Use.SETTING && constants >= operands.size();
    if (copyFirstTwo(mv, operands)) {
      hasNote = true;
      super.visitIntInsn(Opcodes.BIPUSH, (isLiteral ? Use.LITERAL_SETTING : use).ordinal());
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, HOOKS, "before", "(Ljava/lang/Object;Ljava/lang/Object;I)V", false);
    }
  }

  /**
   * Pushes the first two of the operands that are on the stack, or null for one that is no object.
   * It needs no variable, and three more slots. Returns false if they lie too deep.
   */
  static boolean copyFirstTwo(MethodVisitor out, List<Type> operands) {
    String shape =
        String.join(
            "",
            operands.stream()
                .map(it -> it.getSize() == 2 ? "2" : it.getSort() >= Type.ARRAY ? "L" : "1")
                .toList());
    List<Integer> code;
    if (shape.isEmpty()) {
      code = List.of(Opcodes.ACONST_NULL, Opcodes.ACONST_NULL);
    } else if (shape.equals("L")) {
      code = List.of(Opcodes.DUP, Opcodes.ACONST_NULL);
    } else if (shape.equals("L2")) {
      code = List.of(Opcodes.DUP2_X1, Opcodes.POP2, Opcodes.DUP_X2, Opcodes.ACONST_NULL);
    } else if (shape.matches("L[L1]")) {
      code = List.of(Opcodes.DUP2);
    } else if (shape.matches("L[L1]{2}")) {
      code = List.of(Opcodes.DUP_X2, Opcodes.POP, Opcodes.DUP2_X1);
    } else if (shape.matches("L[L1]{3}")) {
      code = List.of(Opcodes.DUP2_X2, Opcodes.POP2, Opcodes.DUP2_X2);
    } else {
      return false;
    }
    code.forEach(out::visitInsn);
    if (shape.startsWith("L1")) {
      out.visitInsn(Opcodes.POP);
      out.visitInsn(Opcodes.ACONST_NULL);
    }
    return true;
  }

  @Override
  public void visitLdcInsn(Object value) {
    constants = constants > 0 || value instanceof String ? constants + 1 : 0;
    super.visitLdcInsn(value);
  }

  @Override
  public void visitInsn(int opcode) {
    constants = constants > 0 && opcode <= Opcodes.DCONST_1 ? constants + 1 : 0;
    super.visitInsn(opcode);
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    constants = constants > 0 && opcode != Opcodes.NEWARRAY ? constants + 1 : 0;
    super.visitIntInsn(opcode, operand);
  }

  @Override
  public void visitVarInsn(int opcode, int variable) {
    constants = 0;
    super.visitVarInsn(opcode, variable);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    constants = 0;
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    constants = 0;
    super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
  }

  @Override
  public void visitLabel(Label label) {
    constants = 0;
    super.visitLabel(label);
  }

  @Override
  public void visitMaxs(int stack, int locals) {
    super.visitMaxs(hasNote ? stack + 3 : stack, locals);
  }
}
