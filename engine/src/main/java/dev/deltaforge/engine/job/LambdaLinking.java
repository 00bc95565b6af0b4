package dev.deltaforge.engine.job;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Makes a class link its lambdas through {@link Lambdas}, by renaming one class in its constant
 * pool (JVM specification, section 4.4). Fields, methods and strings stay as they are.
 */
final class LambdaLinking {
  private static final byte[] JDK_FACTORY = ascii("java/lang/invoke/LambdaMetafactory");
  private static final byte[] OUR_FACTORY = ascii(Lambdas.class.getName().replace('.', '/'));
  private static final int COUNT_OFFSET = 8;
  private static final int MOST_CONSTANTS = 0xFFFF;
  private static final byte UTF8 = 1;
  private static final byte LONG = 5;
  private static final byte DOUBLE = 6;
  private static final byte CLASS = 7;

  private LambdaLinking() {}

  /** Returns the class file, redirected if it has lambdas. */
  static byte[] redirect(byte[] classFile) {
    ByteBuffer in = ByteBuffer.wrap(classFile).position(COUNT_OFFSET);
    int count = in.getChar();
    List<Integer> factoryNames = new ArrayList<>();
    List<Integer> classOffsets = new ArrayList<>();
    for (int index = 1; index < count; index++) {
      byte tag = in.get();
      int size = tag == UTF8 ? in.getChar() : sizeOf(tag);
      int start = in.position();
      if (tag == CLASS) {
        classOffsets.add(start);
      } else if (tag == LONG || tag == DOUBLE) {
        index++; // These take two slots.
      } else if (Arrays.equals(
          classFile, start, start + size, JDK_FACTORY, 0, JDK_FACTORY.length)) {
        factoryNames.add(index);
      }
      in.position(start + size);
    }
    if (factoryNames.isEmpty() || count == MOST_CONSTANTS) {
      return classFile;
    }
    // The new name goes at the end of the pool, since a string literal may share the old one.
    ByteBuffer out = ByteBuffer.allocate(classFile.length + 3 + OUR_FACTORY.length);
    out.put(classFile, 0, in.position());
    out.put(UTF8).putChar((char) OUR_FACTORY.length).put(OUR_FACTORY).put(in);
    out.putChar(COUNT_OFFSET, (char) (count + 1));
    for (int offset : classOffsets) {
      if (factoryNames.contains((int) out.getChar(offset))) {
        out.putChar(offset, (char) count);
      }
    }
    return out.array();
  }

  private static int sizeOf(byte tag) {
    return switch (tag) {
      case CLASS, 8, 16, 19, 20 -> 2; // An index.
      case 15 -> 3; // A method handle.
      case 3, 4, 9, 10, 11, 12, 17, 18 -> 4; // An int, a float or two indexes.
      case LONG, DOUBLE -> 8;
      default -> throw new ClassFormatError("A constant has the unknown tag " + tag + ".");
    };
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
