package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.lifecycle.codehash.MethodFlow.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls in costly maps' functions whose results end up where a step can get them. In
 * {@code Labels.set(parse(read(file)))}, those are the calls of {@code read} and {@code parse}.
 *
 * <p>It follows values through the job's own methods, and through those of libraries that the job
 * calls itself.
 */
final class Handovers {
  private static final int MOST_CALLS_DEEP = 48;
  private static final int MOST_TARGETS = 16;

  private final Jars jars;
  private final ReachableCode steps;
  private final ReachableCode costly;
  private final Set<Member> readBySteps;
  private final Set<Member> holders;
  private final Predicate<String> isHeldByBoth;
  private final Map<String, List<CodeLocation>> bySelector = new HashMap<>();
  private final Map<Member, List<CodeLocation>> targets = new HashMap<>();
  private final Map<MethodNode, MethodFlow> flows = new IdentityHashMap<>();

  /** The fields of the functions' own whose values they pass on. */
  private final Set<Member> passedOn = new HashSet<>();

  private int depth;

  /**
   * @param holders the fields in which a function has an object that a step has too
   * @param isHeldByBoth whether a step and a function may hold the same object of this type
   */
  Handovers(
      Jars jars,
      ReachableCode steps,
      ReachableCode costly,
      Set<Member> readBySteps,
      Set<Member> holders,
      Predicate<String> isHeldByBoth) {
    this.holders = holders;
    this.jars = jars;
    this.steps = steps;
    this.costly = costly;
    this.readBySteps = readBySteps;
    this.isHeldByBoth = isHeldByBoth;
    for (CodeLocation method : costly.methods()) {
      bySelector.computeIfAbsent(method.selector(), none -> new ArrayList<>()).add(method);
    }
  }

  List<CodeLocation> calls() {
    List<CodeLocation> own =
        costly.methods().stream().filter(it -> jars.isOwn(it.file().name())).toList();
    Set<CodeLocation> calls = new HashSet<>();
    for (int before = -1; passedOn.size() > before; ) {
      before = passedOn.size();
      for (CodeLocation method : own) {
        flowOf(method)
            .stores()
            .forEach(
                (place, sources) -> {
                  if (reachesSteps(place, method)) {
                    sources.forEach(source -> passOn(source, method, calls));
                  }
                });
      }
    }
    return List.copyOf(calls);
  }

  private void passOn(Object source, CodeLocation method, Set<CodeLocation> calls) {
    if (source instanceof AbstractInsnNode call) {
      calls.add(new CodeLocation(method.file(), method.selector(), call, null));
    } else if (source instanceof Member field && !readBySteps.contains(field)) {
      passedOn.add(field);
    }
  }

  /** A step must have one of the objects on the way, and read each field from there on. */
  private boolean reachesSteps(Place place, CodeLocation method) {
    List<Member> path = place.path();
    if (passedOn.contains(path.isEmpty() ? place.root() : path.get(path.size() - 1))) {
      return true;
    }
    for (int i = path.size() - 1; i >= 0; i--) {
      boolean isOutlasting = place.root() instanceof Member || method.caller() == null;
      if (isOutlasting && holdsForBoth(path.get(i), i == path.size() - 1)) {
        return true;
      } else if (!readBySteps.contains(path.get(i))) {
        return false;
      }
    }
    return place.root() instanceof Integer parameter
        ? method.caller() == null && isHeldByBoth.test(typeOf(parameter, method))
        : readBySteps.contains(place.root())
            || (!steps.staticsRead().contains(place.root())
                && holdsForBoth((Member) place.root(), path.isEmpty()))
            || passedOn.contains(place.root());
  }

  /** To assign a field does not change the object that it had, such as an empty list. */
  private boolean holdsForBoth(Member field, boolean mayBeAssigned) {
    return holders.contains(field)
        && (!mayBeAssigned
            || jars.find(field.owner())
                .flatMap(file -> file.field(field.name()))
                .filter(it -> (it.access & Opcodes.ACC_FINAL) != 0)
                .isPresent());
  }

  private static String typeOf(int parameter, CodeLocation method) {
    MethodNode code = method.code();
    int argument = parameter - ((code.access & Opcodes.ACC_STATIC) == 0 ? 1 : 0);
    return argument < 0
        ? method.file().name()
        : Type.getArgumentTypes(code.desc)[argument].getInternalName();
  }

  boolean isReadBySteps(Member field) {
    return readBySteps.contains(field);
  }

  /** Returns the flows of the methods that a call may lead to, as far as they are followed. */
  List<MethodFlow> calledBy(CodeLocation caller, Member call) {
    if (!jars.isOwn(caller.file().name()) || depth > MOST_CALLS_DEEP) {
      return List.of();
    }
    List<CodeLocation> methods =
        targets.computeIfAbsent(
            call,
            first ->
                bySelector.getOrDefault(call.selector(), List.of()).stream()
                    .filter(method -> mayAnswer(method.file(), call))
                    .toList());
    return methods.size() > MOST_TARGETS
        ? List.of()
        : methods.stream().map(this::flowOf).filter(MethodFlow::isSimple).toList();
  }

  private boolean mayAnswer(ClassFile file, Member call) {
    if (file.name().equals(call.owner()) || call.name().equals("<init>")) {
      return file.name().equals(call.owner());
    }
    Jars.Hierarchy hierarchy = jars.hierarchyOf(file.name());
    return jars.hierarchyOf(call.owner()).own().contains(file)
        || hierarchy.own().stream().anyMatch(it -> it.name().equals(call.owner()))
        || (jars.isOwn(file.name()) && hierarchy.closed().contains(call.owner()));
  }

  /** A call of a method that is still being followed is not followed again. */
  private MethodFlow flowOf(CodeLocation method) {
    MethodFlow flow = flows.get(method.code());
    if (flow == null) {
      flow = new MethodFlow(jars, this, method, steps.reaches(method.file(), method.selector()));
      flows.put(method.code(), flow);
      depth++;
      flow.follow();
      depth--;
    }
    return flow;
  }
}
