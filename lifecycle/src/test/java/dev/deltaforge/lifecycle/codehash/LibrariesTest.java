package dev.deltaforge.lifecycle.codehash;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

class LibrariesTest {
  @Test
  void noRuleIsRenamedWhenOurOwnLibrariesAreShaded() throws IOException {
    ClassNode rules = new ClassNode();
    new ClassReader(Libraries.class.getName()).accept(rules, 0);
    List<String> strings = new ArrayList<>();
    for (MethodNode method : rules.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof LdcInsnNode load && load.cst instanceof String text) {
          strings.add(text);
        }
      }
    }

    assertThat(strings)
        .anyMatch(it -> it.contains("fasterxml"))
        .noneMatch(it -> it.matches("L?com[/.](fasterxml|google|github)[/.].*"));
  }
}
