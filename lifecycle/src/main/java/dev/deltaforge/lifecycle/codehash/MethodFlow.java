package dev.deltaforge.lifecycle.codehash;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * What one method stores where, itself or by the methods that it calls. It disregards the order of
 * instructions.
 *
 * <p>A value is known by its origins: instructions, the numbers of parameters, and fields.
 */
final class MethodFlow {
  private static final int LONGEST_PATH = 4;
  private static final int MOST_PLACES = 64;

  private static final Pattern STORES =
      Pattern.compile(
          "(put|add|set|lazySet|compute|merge|load|offer|push|append|insert|register|complete"
              + "|compareAnd|getAnd|update|readFrom)([A-Z]\\w*)?");

  private static final Pattern FILLS_AN_ARGUMENT =
      Pattern.compile("read(Fully|NBytes)?|arraycopy|copy|transferTo|addAll|fill");

  private static final Pattern RETURNS_A_PART =
      Pattern.compile("get\\w*|computeIfAbsent|asMap|append|orElse\\w*|requireNonNull");

  private static final Pattern ONLY_COUNTS =
      Pattern.compile("java/util/concurrent/atomic/\\w+\\.(add|getAndAdd)\\w*");

  /** No call stores anything in these, whatever its name. */
  private static final Pattern IMMUTABLE =
      Pattern.compile(
          "java/(lang/(String|Integer|Long|Double|Boolean|Class)|(math|time)/\\w+|io/File|net/UR[IL]"
              + "|nio/(charset/Charset|file/Path)|util/(Locale|regex/Pattern))"
              + "|\\[Ljava/nio/file/\\w+Option;");

  /** Nothing tells where these put what they are given. */
  private static final Pattern REFLECTS =
      Pattern.compile(
          "java/lang/(reflect/(Method|Field)|invoke/(Method|Var)Handle)"
              + "\\.(invoke|set(?!Accessible)|compareAnd|getAndSet)\\w*");

  private static final Pattern FINDS_GETTER =
      Pattern.compile(
          "java/(lang/reflect/RecordComponent\\.getAccessor|beans/PropertyDescriptor\\.getReadMethod)");

  /** Stands for a static field that any step may read. */
  static final Member ANYWHERE = new Member("", "anywhere", "");

  /**
   * An object that outlives the call, or a field of it.
   *
   * @param root a static field, or the number of a parameter
   * @param path the fields that lead to it from there
   */
  record Place(Object root, List<Member> path) {
    Place then(List<Member> more) {
      return new Place(
          root, Stream.concat(path.stream(), more.stream()).limit(LONGEST_PATH).toList());
    }
  }

  /** Says that a value lies in another, behind these fields. */
  private record Part(Object whole, List<Member> path) {}

  private record Store(Set<Object> target, List<Member> path, Set<Object> value) {}

  private final Jars jars;
  private final Handovers all;
  private final CodeLocation method;
  private final boolean isOfSteps;

  private final Map<AbstractInsnNode, List<Set<Object>>> operands = new HashMap<>();
  private final Map<Object, Set<Object>> madeFrom = new HashMap<>();
  private final Map<Object, Set<Part>> partOf = new HashMap<>();
  private final Set<Store> found = new LinkedHashSet<>();

  private final Map<Place, Set<Object>> stores = new HashMap<>();
  private final Set<Place> returnedPlaces = new HashSet<>();
  private final Set<Object> returnedFields = new HashSet<>();
  private boolean isSimple;

  MethodFlow(Jars jars, Handovers all, CodeLocation method, boolean isOfSteps) {
    this.jars = jars;
    this.all = all;
    this.method = method;
    this.isOfSteps = isOfSteps;
  }

  /** Returns the calls, parameters and fields from which the value in each place is made. */
  Map<Place, Set<Object>> stores() {
    return stores;
  }

  Set<Place> returnedPlaces() {
    return returnedPlaces;
  }

  Set<Object> returnedFields() {
    return returnedFields;
  }

  /** Callers copy no other, or the places in a large program would multiply with each call. */
  boolean isSimple() {
    return isSimple;
  }

  void follow() {
    MethodNode code = method.code();
    try {
      new Analyzer<>(new Operands()).analyze(method.file().name(), code);
    } catch (AnalyzerException unfit) {
      return;
    }
    Set<Object> returned = new HashSet<>();
    for (AbstractInsnNode instruction : code.instructions) {
      List<Set<Object>> given = operands.getOrDefault(instruction, List.of());
      int opcode = instruction.getOpcode();
      if (Opcodes.IRETURN <= opcode && opcode <= Opcodes.ARETURN) {
        returned.addAll(union(given));
      } else if (operands.containsKey(instruction)) {
        follow(instruction, given);
      }
    }
    Map<Set<Object>, Set<Object>> sourcesOfValues = new HashMap<>();
    // An object that the method makes takes what is stored in it wherever it goes.
    for (Store store : found) {
      for (Part part : wholesOf(store.target, store.path)) {
        if (part.whole instanceof AbstractInsnNode) {
          feed(part.whole, store.value);
        }
      }
    }
    for (Store store : found) {
      for (Place place : placesOf(store.target, store.path)) {
        stores
            .computeIfAbsent(place, none -> new HashSet<>())
            .addAll(sourcesOfValues.computeIfAbsent(store.value, this::sourcesOf));
      }
    }
    returnedPlaces.addAll(placesOf(returned, List.of()));
    sourcesOf(returned).stream().filter(Member.class::isInstance).forEach(returnedFields::add);
    operands.clear();
    madeFrom.clear();
    partOf.clear();
    found.clear();
    isSimple = stores.size() + returnedPlaces.size() <= MOST_PLACES;
  }

  private void follow(AbstractInsnNode instruction, List<Set<Object>> given) {
    int opcode = instruction.getOpcode();
    feed(instruction, union(given));
    if (instruction instanceof FieldInsnNode use) {
      Member field = jars.declared(new Member(use.owner, use.name, use.desc));
      switch (opcode) {
        case Opcodes.PUTSTATIC -> found.add(new Store(Set.of(field), List.of(), given.get(0)));
        case Opcodes.PUTFIELD -> found.add(new Store(given.get(0), List.of(field), given.get(1)));
        case Opcodes.GETSTATIC -> liesIn(instruction, Set.of(field), List.of());
        default -> liesIn(instruction, given.get(0), List.of(field));
      }
      if (!all.isReadBySteps(field)) {
        feed(instruction, Set.of(field));
      }
    } else if (Opcodes.IASTORE <= opcode && opcode <= Opcodes.SASTORE) {
      found.add(new Store(given.get(0), List.of(), union(given.subList(1, 3))));
    } else if (opcode == Opcodes.AALOAD) {
      liesIn(instruction, given.get(0), List.of());
    } else if (instruction instanceof MethodInsnNode call) {
      call(call, Member.of(call), opcode != Opcodes.INVOKESTATIC, given);
      for (Object origin : union(given)) {
        if (origin instanceof InvokeDynamicInsnNode lambda) {
          callBack(call, lambda, given);
        }
      }
    }
  }

  /** A lambda may be called with anything that its taker is given, or reads. */
  private void callBack(
      MethodInsnNode call, InvokeDynamicInsnNode lambda, List<Set<Object>> given) {
    if (lambda.bsmArgs.length > 1 && lambda.bsmArgs[1] instanceof Handle body) {
      int tag = body.getTag();
      boolean hasObject = tag != Opcodes.H_INVOKESTATIC;
      // Stands for what the lambda is given, which lies in none of the operands.
      Object argument = new Object();
      feed(argument, Set.of(call));
      List<Set<Object>> arguments = new ArrayList<>(operands.getOrDefault(lambda, List.of()));
      if (tag == Opcodes.H_NEWINVOKESPECIAL) {
        arguments.add(0, Set.of(call));
      }
      while (arguments.size() < Type.getArgumentCount(body.getDesc()) + (hasObject ? 1 : 0)) {
        arguments.add(Set.of(argument));
      }
      call(call, new Member(body.getOwner(), body.getName(), body.getDesc()), hasObject, arguments);
    }
  }

  private void call(MethodInsnNode site, Member call, boolean hasObject, List<Set<Object>> given) {
    List<MethodFlow> callees = all.calledBy(method, call);
    callees.forEach(callee -> take(callee, site, given));
    all.deferred(method, call).ifPresent(it -> defer(it, site, given));
    if (isOwn()
        && REFLECTS.matcher(call.owner() + "." + call.name()).matches()
        && !(hasObject && isGetter(given.get(0)))) {
      found.add(new Store(Set.of(ANYWHERE), List.of(), union(given)));
    }
    if (given.isEmpty()
        || (!callees.isEmpty() && jars.isOwn(call.owner()))
        || Libraries.isLogging(call.owner())
        || ONLY_COUNTS.matcher(call.owner() + "." + call.name()).matches()) {
      return;
    }
    if (hasObject
        && (call.name().equals("<init>")
            || (STORES.matcher(call.name()).matches()
                && canChange(Type.getObjectType(call.owner()))))) {
      found.add(new Store(given.get(0), List.of(), Set.of(site)));
    }
    if (FILLS_AN_ARGUMENT.matcher(call.name()).matches()) {
      Type[] types = Type.getArgumentTypes(call.descriptor());
      for (int i = 0; i < types.length; i++) {
        if (canChange(types[i])) {
          found.add(new Store(given.get(i + (hasObject ? 1 : 0)), List.of(), Set.of(site)));
        }
      }
    }
    if (RETURNS_A_PART.matcher(call.name()).matches()) {
      liesIn(site, given.get(0), List.of());
    }
  }

  /** Returns whether a {@code Method} of these origins can only be a getter. */
  private static boolean isGetter(Set<Object> origins) {
    return !origins.isEmpty()
        && origins.stream()
            .allMatch(
                it ->
                    it instanceof MethodInsnNode call
                        && FINDS_GETTER.matcher(call.owner + "." + call.name).matches());
  }

  /** Puts what a called method does in terms of this one's values. */
  private void take(MethodFlow callee, MethodInsnNode site, List<Set<Object>> given) {
    callee.stores.forEach(
        (place, sources) -> {
          Set<Object> value = new HashSet<>();
          boolean isForItself = callee.keepsOnlyForItself(sources);
          for (Object source : sources) {
            if (source instanceof Integer parameter) {
              value.addAll(isForItself ? Set.of() : originsOf(parameter, given));
            } else if (!(place.root instanceof Member && callee.isOwn())) {
              // Otherwise the callee's own calls are found, which tell more.
              value.add(source instanceof Member ? source : site);
            }
          }
          if (!value.isEmpty()) {
            found.add(new Store(originsOf(place.root, given), place.path, value));
          }
        });
    callee.returnedPlaces.forEach(it -> liesIn(site, originsOf(it.root, given), it.path));
    feed(site, callee.returnedFields);
  }

  private void defer(DeferredCall call, MethodInsnNode site, List<Set<Object>> given) {
    Type[] types = Type.getArgumentTypes(call.call().descriptor());
    boolean returnsObject = canChange(Type.getReturnType(call.call().descriptor()));
    for (int i = 0; i < given.size(); i++) {
      found.add(new Store(Set.of(call.operand(i)), List.of(), given.get(i)));
      int argument = i - (given.size() - types.length);
      if (argument < 0 || canChange(types[argument])) {
        found.add(new Store(given.get(i), List.of(call.storedIn(i)), Set.of(site)));
        liesIn(site, returnsObject ? given.get(i) : Set.of(), List.of(call.returnedFrom(i)));
      }
    }
    liesIn(site, returnsObject ? Set.of(call.returnedObject()) : Set.of(), List.of());
    feed(site, Set.of(call.fieldsRead()));
  }

  private static boolean canChange(Type type) {
    return type.getSort() >= Type.ARRAY && !IMMUTABLE.matcher(type.getInternalName()).matches();
  }

  private boolean isOwn() {
    return jars.isOwn(method.file().name());
  }

  /** A step's function of one value may have a memo or a buffer, which changes no result. */
  boolean keepsOnlyForItself(Set<Object> sources) {
    MethodNode code = method.code();
    int first = (code.access & Opcodes.ACC_STATIC) == 0 ? 1 : 0;
    String name = method.selector().substring(0, method.selector().indexOf('('));
    return isOfSteps
        && !code.desc.endsWith("V")
        && !STORES.matcher(name).matches()
        && sources.stream().filter(it -> it instanceof Integer n && n >= first).count() <= 1;
  }

  private static Set<Object> originsOf(Object root, List<Set<Object>> given) {
    if (root instanceof Integer parameter) {
      return parameter < given.size() ? given.get(parameter) : Set.of();
    }
    return Set.of(root);
  }

  private void feed(Object value, Set<Object> from) {
    madeFrom.computeIfAbsent(value, none -> new HashSet<>()).addAll(from);
  }

  private void liesIn(Object value, Set<Object> wholes, List<Member> path) {
    wholes.forEach(
        it -> partOf.computeIfAbsent(value, none -> new HashSet<>()).add(new Part(it, path)));
  }

  /** Returns the objects that change with these, each with one path to the change. */
  private Collection<Part> wholesOf(Set<Object> origins, List<Member> path) {
    Map<Object, Part> passed = new HashMap<>();
    List<Part> wholes = new ArrayList<>();
    Deque<Part> next = new ArrayDeque<>();
    origins.forEach(it -> next.add(new Part(it, path)));
    while (!next.isEmpty()) {
      Part part = next.remove();
      wholes.add(part);
      if (passed.putIfAbsent(part.whole, part) == null) {
        for (Part outer : partOf.getOrDefault(part.whole, Set.of())) {
          next.add(new Part(outer.whole, new Place(0, outer.path).then(part.path).path));
        }
      }
    }
    return wholes;
  }

  private List<Place> placesOf(Set<Object> origins, List<Member> path) {
    return wholesOf(origins, path).stream()
        .filter(it -> it.whole instanceof Member || it.whole instanceof Integer)
        .map(it -> new Place(it.whole, it.path))
        .toList();
  }

  private Set<Object> sourcesOf(Set<Object> origins) {
    Set<Object> sources = new HashSet<>(origins);
    for (Deque<Object> next = new ArrayDeque<>(origins); !next.isEmpty(); ) {
      madeFrom.getOrDefault(next.remove(), Set.of()).stream()
          .filter(sources::add)
          .forEach(next::add);
    }
    sources.removeIf(
        it -> !(it instanceof MethodInsnNode || it instanceof Member || it instanceof Integer));
    return sources;
  }

  private static Set<Object> union(List<Set<Object>> values) {
    Set<Object> union = new HashSet<>();
    values.forEach(union::addAll);
    return union;
  }

  /** Notes the origins of each instruction's operands. A copy has those of its original. */
  private final class Operands extends SourceInterpreter {
    private int parameters;

    Operands() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      // No other origin is such an instruction, since a load only copies.
      return new SourceValue(type.getSize(), new VarInsnNode(Opcodes.ALOAD, parameters++));
    }

    @Override
    public SourceValue newOperation(AbstractInsnNode instruction) {
      note(instruction, List.of());
      return super.newOperation(instruction);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      note(instruction, List.of(value));
      return instruction.getOpcode() == Opcodes.CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode instruction, SourceValue first, SourceValue second) {
      note(instruction, List.of(first, second));
      return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode instruction, SourceValue first, SourceValue second, SourceValue third) {
      note(instruction, List.of(first, second, third));
      return super.ternaryOperation(instruction, first, second, third);
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> values) {
      note(instruction, values);
      return super.naryOperation(instruction, values);
    }

    private void note(AbstractInsnNode instruction, List<? extends SourceValue> values) {
      List<Set<Object>> given = operands.computeIfAbsent(instruction, none -> new ArrayList<>());
      for (int i = 0; i < values.size(); i++) {
        if (given.size() == i) {
          given.add(new HashSet<>());
        }
        for (AbstractInsnNode origin : values.get(i).insns) {
          given.get(i).add(origin instanceof VarInsnNode load ? (Object) load.var : origin);
        }
      }
    }
  }
}
