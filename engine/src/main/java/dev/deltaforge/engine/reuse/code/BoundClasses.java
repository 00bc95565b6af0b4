package dev.deltaforge.engine.reuse.code;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The classes on which Jackson or Gson can reflect in one step.
 *
 * <p>In {@code mapper.readValue(text, Order.class)}, those are {@code Order}, the types of its
 * fields, the deserializers that its annotations name, and so on. We do not track which classes
 * reach the mapper, so every class literal and object of the step is a starting point. A class of
 * the job's own counts whole, as does one with a binder's annotations. Other libraries' bytes are
 * all hashed anyway, and only the methods that a binder calls by convention are followed, so that a
 * parser's unused {@code connect} is no doubt.
 */
final class BoundClasses {
  private static final Pattern BY_CONVENTION =
      Pattern.compile("(get|is|set|with).+|<init>|build|valueOf|fromString");

  private final Jars jars;
  private final Reach reach;
  private final Set<String> seen = new HashSet<>();
  private final Set<ClassFile> bound = new LinkedHashSet<>();
  private final Deque<String> unread = new ArrayDeque<>();

  /** A mix-in lends its annotations to the methods with the same names and parameters. */
  private final Set<String> mixedIn = new HashSet<>();

  private boolean namesClasses;

  BoundClasses(Jars jars, Reach reach) {
    this.jars = jars;
    this.reach = reach;
  }

  /** Notes a class of which the step has a literal or an object. */
  void add(String name) {
    if (seen.add(name)) {
      unread.add(name);
    }
  }

  /** Notes the literal {@code Class.class}, with which the data can name any class. */
  void addAnyClass() {
    namesClasses = true;
  }

  /** Adds those noted so far to the step's code, and returns whether there were any. */
  boolean follow() {
    if (namesClasses) {
      reach.reflect("a Class that the data can name");
    }
    boolean found = !unread.isEmpty();
    while (!unread.isEmpty()) {
      String name = unread.remove();
      jars.hierarchyOf(name).own().stream().filter(bound::add).forEach(this::bind);
    }
    for (ClassFile file : bound) {
      file.selectors().stream()
          .filter(selector -> mixedIn.contains(withoutResult(selector)))
          .filter(selector -> !jars.isOwn(file.name()))
          .forEach(selector -> reach.reach(file, selector));
    }
    return found;
  }

  private static String withoutResult(String selector) {
    return selector.substring(0, selector.indexOf(')'));
  }

  private boolean bundlesAnnotations(String name) {
    return jars.find(name).filter(file -> file.hasText("/JacksonAnnotationsInside;")).isPresent();
  }

  private void bind(ClassFile file) {
    boolean isOwn = jars.isOwn(file.name());
    boolean isAnnotated = Libraries.BINDER_ANNOTATIONS.stream().anyMatch(file::hasText);
    boolean isWhole = isOwn || isAnnotated;
    ClassFile.Outline outline =
        file.outline(method -> isWhole || BY_CONVENTION.matcher(method.name).matches());
    reach.instantiate(file.name());
    reach.note("bound " + file.name(), outline.hash());
    outline.selectors().forEach(selector -> reach.reach(file, selector));
    outline.classes().forEach(this::add);
    if (isAnnotated || outline.classes().stream().anyMatch(this::bundlesAnnotations)) {
      outline.selectors().forEach(selector -> mixedIn.add(withoutResult(selector)));
    }
    if (isOwn) {
      // Gson can be told to write these too.
      file.staticFields().forEach(field -> reach.useStatic(field.owner(), field.name(), true));
    }
    // Libraries have final fields and arguments of type Class for their own ends.
    namesClasses |=
        isWhole ? outline.classes().contains("java/lang/Class") : file.hasSettableClassField();
    if (file.hasText("/JsonTypeInfo$Id;") && (file.hasText("CLASS") || file.hasText("CUSTOM"))) {
      reach.reflect("@JsonTypeInfo on " + file.name().replace('/', '.'));
    }
  }
}
