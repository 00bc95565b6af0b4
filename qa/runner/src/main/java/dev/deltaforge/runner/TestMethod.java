package dev.deltaforge.runner;

import java.util.List;
import java.util.Set;
import org.junit.platform.engine.UniqueId;

/** A test method, with all its parameters, by JUnit's unique id. */
record TestMethod(String id, Set<String> tags) {
  static TestMethod parse(String line) {
    List<String> words = List.of(line.split("\t"));
    return new TestMethod(words.get(0), Set.copyOf(words.subList(1, words.size())));
  }

  String line() {
    return id + "\t" + String.join("\t", tags);
  }

  /** Returns the full name of the outermost class. */
  String className() {
    return UniqueId.parse(id).getSegments().get(1).getValue();
  }

  /** Returns {@code CLASS#METHOD}, without the parameters. */
  String fullName() {
    return className() + "#" + UniqueId.parse(id).getLastSegment().getValue().split("\\(")[0];
  }

  /** Whether the class has this simple name, in which a star stands for any characters. */
  boolean matches(String pattern) {
    return simpleClassName().matches(pattern.replace("*", ".*"));
  }

  String simpleClassName() {
    return className().replaceAll(".*\\.", "");
  }
}
