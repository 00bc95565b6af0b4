package dev.deltaforge.lifecycle.codehash;

import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * An instruction, and one way in which a step gets to it.
 *
 * @param caller where its method was first reached from; null if the step holds the method
 */
record CodeLocation(
    ClassFile file, String selector, AbstractInsnNode instruction, CodeLocation caller) {
  CodeLocation at(AbstractInsnNode other) {
    return new CodeLocation(file, selector, other, caller);
  }

  MethodNode code() {
    return file.body(selector).code();
  }

  /** Names the job's own line, and the library if any, as in "Geo.java:12, through a.b.Reader,". */
  String describe(Jars jars) {
    String library = "";
    for (CodeLocation location = this; location != null; location = location.caller) {
      if (jars.isOwn(location.file.name())) {
        String line = location.file.lineOf(location.selector, location.instruction);
        return library.isEmpty() ? line : "%s, through %s,".formatted(line, library);
      }
      library = location.file.name().replace('/', '.');
    }
    return "the library class " + library;
  }
}
