package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.lifecycle.codehash.CodeHasher;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Finds the steps that get the very same objects, if one of them may change those.
 *
 * <p>Suppose that a map parses a page, and that two steps read the tree. One removes the navigation
 * from it, which the other then misses. That breaks a rule, but each run gives the same rows. So
 * neither step is rebuilt without the other.
 */
final class SharedRows {
  private static final Pattern VALUE =
      Pattern.compile(
          "String|Long|Integer|Short|Byte|Double|Float|Boolean|Character|Big(Decimal|Integer)|UUID"
              + "|Instant|Duration|Local(Date|Time|DateTime)");

  /** What code can change in a row. */
  private enum Changeable {
    NOTHING,
    COLLECTIONS,
    ANYTHING
  }

  /** A node, and what reads its rows: directly, through maps and unions, and in the end. */
  private record Readers(Node<?> node, Set<Object> direct, List<Object> all, List<String> steps) {}

  private final Set<Object> saving = identitySet();
  private final Map<Node<?>, Readers> readers = new IdentityHashMap<>();
  private final List<Readers> inOrder = new ArrayList<>();
  private final CodeHasher hasher;

  private SharedRows(CodeHasher hasher) {
    this.hasher = hasher;
  }

  /**
   * Returns each group of steps, by their names in the plan's order.
   *
   * @param functions gives the functions of a node or a table, without those upstream
   */
  static List<List<String>> among(
      List<PlannedStep> steps, CodeHasher hasher, Function<Object, List<Object>> functions) {
    SharedRows shared = new SharedRows(hasher);
    steps.forEach(step -> shared.saving.add(step.declaration()));
    steps.forEach(shared::add);
    return shared.inOrder.stream()
        .filter(
            it -> it.direct.size() > 1 && it.steps.size() > 1 && shared.mayChange(it, functions))
        .map(Readers::steps)
        .distinct()
        .toList();
  }

  private void add(PlannedStep step) {
    Set<Node<?>> seen = identitySet();
    List<Object> unread = new ArrayList<>(List.of(step.declaration()));
    while (!unread.isEmpty()) {
      Object reader = unread.remove(unread.size() - 1);
      for (Node<?> node : sourcesOf(reader)) {
        Readers of = readers.computeIfAbsent(node, this::newReaders);
        if (of.direct.add(reader)) {
          of.all.add(reader);
        }
        if (seen.add(node)) {
          of.steps.add(step.name());
          if (!saving.contains(node)) {
            unread.add(node);
          }
        }
      }
    }
  }

  private Readers newReaders(Node<?> node) {
    inOrder.add(new Readers(node, identitySet(), new ArrayList<>(), new ArrayList<>()));
    return inOrder.get(inOrder.size() - 1);
  }

  private boolean mayChange(Readers of, Function<Object, List<Object>> functions) {
    Changeable changeable = changeableIn(of.node);
    if (changeable != Changeable.COLLECTIONS) {
      return changeable == Changeable.ANYTHING;
    }
    List<Object> downstream = new ArrayList<>(of.all);
    Set<Object> seen = identitySet();
    List<Object> code = new ArrayList<>();
    for (int i = 0; i < downstream.size(); i++) {
      Object reader = downstream.get(i);
      if (seen.add(reader)) {
        code.addAll(functions.apply(reader));
        if (reader instanceof Node<?> node && !saving.contains(node)) {
          downstream.addAll(readers.get(node).all);
        }
      }
    }
    return hasher.mayChangeCollections(code);
  }

  /** A map is named after the class of its rows. */
  private Changeable changeableIn(Node<?> node) {
    if (node instanceof Node.Source<?> source) {
      return changeableIn(source.input().type(), new HashSet<>());
    } else if (node instanceof Node.Union || node.name().startsWith("filtered ")) {
      return most(node.sources().stream().map(this::changeableIn).toList());
    } else if (!(node instanceof Node.FlatMap)) {
      // It makes its results of saved rows, and no node says of which class they are.
      return Changeable.COLLECTIONS;
    }
    String name = node.name().replaceFirst("^tried ", "");
    List<Class<?>> classes = hasher.classesNamed(name);
    if (classes.isEmpty()) {
      return VALUE.matcher(name).matches() ? Changeable.NOTHING : Changeable.ANYTHING;
    }
    return most(classes.stream().map(type -> changeableIn(type, new HashSet<>())).toList());
  }

  private static Changeable changeableIn(Type type, Set<Type> seen) {
    List<Changeable> parts = new ArrayList<>();
    if (type instanceof ParameterizedType generic) {
      Type raw = generic.getRawType();
      parts.add(
          raw == Optional.class
              ? Changeable.NOTHING
              : List.<Type>of(List.class, Set.class, Map.class).contains(raw)
                  ? Changeable.COLLECTIONS
                  : Changeable.ANYTHING);
      for (Type argument : generic.getActualTypeArguments()) {
        parts.add(changeableIn(argument, seen));
      }
    } else if (type instanceof Class<?> record && record.isRecord()) {
      if (seen.add(type)) {
        for (RecordComponent component : record.getRecordComponents()) {
          parts.add(changeableIn(component.getGenericType(), seen));
        }
      }
    } else if (!(type instanceof Class<?> plain && isValue(plain))) {
      return Changeable.ANYTHING;
    }
    return most(parts);
  }

  private static boolean isValue(Class<?> type) {
    return type.isPrimitive()
        || type.isEnum()
        || (type.getName().startsWith("java.") && VALUE.matcher(type.getSimpleName()).matches());
  }

  private static Changeable most(List<Changeable> parts) {
    return parts.stream().max(Comparator.naturalOrder()).orElse(Changeable.NOTHING);
  }

  private static List<? extends Node<?>> sourcesOf(Object declaration) {
    if (declaration instanceof Graph.Table<?> table) {
      return List.of(table.rows());
    }
    return declaration instanceof Node<?> node ? node.sources() : List.of();
  }

  private static <T> Set<T> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
