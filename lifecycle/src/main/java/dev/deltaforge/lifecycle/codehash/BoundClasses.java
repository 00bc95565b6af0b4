package dev.deltaforge.lifecycle.codehash;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The classes on which Jackson or Gson plainly reflects in one step. The data can name any other,
 * so such a step depends on all the jars anyway. These are followed to find what they read outside.
 *
 * <p>In {@code mapper.readValue(text, Order.class)}, those are {@code Order}, the types of its
 * fields, the deserializers that its annotations name, and so on. We do not track which classes
 * reach the mapper, so every class literal and object of the step is a starting point. A class of
 * the job's own counts whole, with its supertypes, as does one with a binder's annotations.
 *
 * <p>All other classes count by their bytes and by the static fields that {@code define} left, so
 * what they compute is covered whichever of their methods a binder calls. Their accessors and
 * annotated methods are followed only to find files and settings. If the others were followed too,
 * a parser's unused {@code connect} would count as an unknown dependency.
 */
final class BoundClasses {
  private static final Pattern BY_CONVENTION =
      Pattern.compile("(get|is|set|with).+|<init>|build|valueOf|fromString");

  private final Jars jars;
  private final ReachableCode reachable;
  private final Set<String> seen = new HashSet<>();
  private final Deque<String> unread = new ArrayDeque<>();

  BoundClasses(Jars jars, ReachableCode reachable) {
    this.jars = jars;
    this.reachable = reachable;
  }

  /** Notes a class of which the step has a literal or an object. */
  void add(String name) {
    if (seen.add(name)) {
      unread.add(name);
    }
  }

  /** Adds those noted so far to the step's code, and returns whether there were any. */
  boolean follow() {
    boolean found = !unread.isEmpty();
    while (!unread.isEmpty()) {
      Set<ClassFile> hierarchy = jars.hierarchyOf(unread.remove()).own();
      boolean isWhole = hierarchy.stream().anyMatch(this::isOwnOrAnnotated);
      hierarchy.forEach(file -> bind(file, isWhole));
    }
    return found;
  }

  private boolean isOwnOrAnnotated(ClassFile file) {
    return jars.isOwn(file.name()) || Libraries.BINDER_ANNOTATIONS.stream().anyMatch(file::hasText);
  }

  private void bind(ClassFile file, boolean isWhole) {
    ClassFile.Outline outline =
        file.outline(
            method ->
                isWhole
                    || method.visibleAnnotations != null
                    || BY_CONVENTION.matcher(method.name).matches());
    reachable.instantiate(file.name());
    reachable.note("bound " + file.name(), outline.hash());
    outline.selectors().forEach(selector -> reachable.reach(file, selector));
    outline.classes().forEach(this::add);
    if (jars.isOwn(file.name())) {
      // Gson can be told to write these too.
      file.staticFields().forEach(field -> reachable.useStatic(field.owner(), field.name(), true));
    }
    if (file.hasText("/JsonTypeInfo$Id;") && (file.hasText("CLASS") || file.hasText("CUSTOM"))) {
      reachable.reflect("@JsonTypeInfo on " + file.name().replace('/', '.'));
    }
  }
}
