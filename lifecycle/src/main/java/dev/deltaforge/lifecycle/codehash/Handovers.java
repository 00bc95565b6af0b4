package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.lifecycle.codehash.MethodFlow.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls in costly maps' functions whose results end up where a step can get them. In
 * {@code Labels.set(parse(read(file)))}, those are the calls of {@code read} and {@code parse}.
 *
 * <p>It follows values through the job's own methods, and through those of libraries that the job
 * calls itself. The limits below lose no value: a call beyond one is a {@link DeferredCall}.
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
  private final Map<Member, List<CodeLocation>> lambdas = new HashMap<>();
  private final Map<MethodNode, MethodFlow> flows = new IdentityHashMap<>();
  private final Map<MethodNode, Map<DeferredCall, CodeLocation>> deferredTo =
      new IdentityHashMap<>();
  private final Set<CodeLocation> calls = new HashSet<>();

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
    this.readBySteps = new HashSet<>(readBySteps);
    this.readBySteps.add(MethodFlow.ANYWHERE);
    this.isHeldByBoth = isHeldByBoth;
    for (CodeLocation method : costly.methods()) {
      bySelector.computeIfAbsent(method.selector(), none -> new ArrayList<>()).add(method);
    }
  }

  List<CodeLocation> calls() {
    Map<MethodNode, CodeLocation> methods = new IdentityHashMap<>();
    for (CodeLocation method : costly.methods()) {
      if (jars.isOwn(method.file().name())) {
        methods.put(method.code(), method);
        flowOf(method);
      }
    }
    for (Map<DeferredCall, CodeLocation> callers : deferredTo.values()) {
      callers.values().forEach(method -> methods.put(method.code(), method));
    }
    for (int before = -1; passedOn.size() + readBySteps.size() > before; ) {
      before = passedOn.size() + readBySteps.size();
      methods.values().forEach(this::passOnStores);
    }
    return List.copyOf(calls);
  }

  private void passOnStores(CodeLocation method) {
    MethodFlow flow = flowOf(method);
    Set<DeferredCall> callers = deferredTo.getOrDefault(method.code(), Map.of()).keySet();
    flow.stores()
        .forEach(
            (place, sources) -> {
              if (reachesSteps(place, method)) {
                sources.forEach(source -> passOn(source, method));
                if (!callers.isEmpty() && !flow.keepsOnlyForItself(sources)) {
                  callers.forEach(call -> passOnOperands(sources, call, method));
                }
              }
            });
    callers.forEach(call -> resolve(call, method));
  }

  private void passOnOperands(Set<Object> sources, DeferredCall call, CodeLocation target) {
    for (Object source : sources) {
      if (source instanceof Integer parameter) {
        readBySteps.add(call.operand(operandOf(parameter, call, target)));
      }
    }
  }

  /** Marks the call's made-up fields that a step can see, because of what this target does. */
  private void resolve(DeferredCall call, CodeLocation target) {
    MethodFlow flow = flowOf(target);
    Set<Object> read = new HashSet<>(flow.returnedFields());
    flow.stores()
        .forEach(
            (place, sources) -> {
              if (place.root() instanceof Integer parameter
                  && readBySteps.containsAll(place.path())) {
                read.addAll(passedOn.contains(call.fieldsRead()) ? sources : Set.of());
                readBySteps.add(call.storedIn(operandOf(parameter, call, target)));
              }
            });
    for (Place place : flow.returnedPlaces()) {
      if (reachesSteps(place, target)) {
        readBySteps.add(call.returnedObject());
      } else if (place.root() instanceof Integer parameter
          && readBySteps.containsAll(place.path())) {
        readBySteps.add(call.returnedFrom(operandOf(parameter, call, target)));
      }
    }
    if (passedOn.contains(call.fieldsRead())) {
      read.stream().filter(Member.class::isInstance).forEach(field -> passOn(field, target));
    }
  }

  /** A lambda's first parameters are what it has captured, and so parts of the receiver. */
  private static int operandOf(int parameter, DeferredCall call, CodeLocation target) {
    if (target.selector().equals(call.call().selector())) {
      return parameter;
    }
    MethodNode code = target.code();
    int parameters =
        Type.getArgumentCount(code.desc) + ((code.access & Opcodes.ACC_STATIC) == 0 ? 1 : 0);
    return Math.max(
        0, parameter + Type.getArgumentCount(call.call().descriptor()) + 1 - parameters);
  }

  private void passOn(Object source, CodeLocation method) {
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
    boolean isOutlasting =
        place.root() instanceof Member
            || method.caller() == null
            || deferredTo.containsKey(method.code());
    for (int i = path.size() - 1; i >= 0; i--) {
      if (isOutlasting && holdsForBoth(path.get(i), i == path.size() - 1)) {
        return true;
      } else if (!readBySteps.contains(path.get(i))) {
        return false;
      } else if (i > 0
          && DeferredCall.isMadeUp(path.get(i))
          && passedOn.contains(path.get(i - 1))) {
        return true;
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

  /** Returns the flows that a caller can copy, of the methods that its call may lead to. */
  List<MethodFlow> calledBy(CodeLocation caller, Member call) {
    return jars.isOwn(caller.file().name())
        ? targetsOf(call).stream().filter(it -> canCopy(call, it)).map(this::flowOf).toList()
        : List.of();
  }

  /** Returns what stands for all other methods that it may lead to, if there are any. */
  Optional<DeferredCall> deferred(CodeLocation caller, Member call) {
    if (!jars.isOwn(caller.file().name())) {
      return Optional.empty();
    }
    List<CodeLocation> others =
        Stream.concat(
                targetsOf(call).stream().filter(it -> !canCopy(call, it)),
                lambdas.computeIfAbsent(call, this::lambdasOf).stream())
            .toList();
    DeferredCall deferred = new DeferredCall(call);
    others.forEach(
        it -> deferredTo.computeIfAbsent(it.code(), none -> new HashMap<>()).put(deferred, it));
    return others.isEmpty() ? Optional.empty() : Optional.of(deferred);
  }

  private boolean canCopy(Member call, CodeLocation target) {
    return depth <= MOST_CALLS_DEEP
        && targetsOf(call).size() <= MOST_TARGETS
        && flowOf(target).isSimple();
  }

  private List<CodeLocation> targetsOf(Member call) {
    return targets.computeIfAbsent(
        call,
        first ->
            bySelector.getOrDefault(call.selector(), List.of()).stream()
                .filter(method -> mayAnswer(jars, method.file(), call))
                .toList());
  }

  /** Returns the job's own methods that a lambda of the call's interface may run. */
  private List<CodeLocation> lambdasOf(Member call) {
    return costly.lambdas().entrySet().stream()
        .filter(it -> mayImplement(it.getKey(), call))
        .flatMap(it -> it.getValue().stream())
        .flatMap(body -> targetsOf(body).stream())
        .filter(method -> jars.isOwn(method.file().name()))
        .toList();
  }

  private boolean mayImplement(String face, Member call) {
    Jars.Hierarchy hierarchy = jars.hierarchyOf(face);
    return hierarchy.own().stream().anyMatch(it -> it.name().equals(call.owner()))
        || (hierarchy.closed().contains(call.owner()) && !call.owner().equals("java/lang/Object"))
        // The hierarchy does not list the supertypes of the JDK's interfaces.
        || (call.owner().startsWith("java/util/function/")
            && hierarchy.callbacks().contains(call.selector()));
  }

  static boolean mayAnswer(Jars jars, ClassFile file, Member call) {
    if (file.name().equals(call.owner()) || call.name().equals("<init>")) {
      return file.name().equals(call.owner());
    }
    Jars.Hierarchy hierarchy = jars.hierarchyOf(file.name());
    return jars.hierarchyOf(call.owner()).own().contains(file)
        || hierarchy.own().stream().anyMatch(it -> it.name().equals(call.owner()))
        || (jars.isOwn(file.name()) && hierarchy.closed().contains(call.owner()));
  }

  /** A method that is still being followed is not simple yet, so a recursive call is deferred. */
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
