package dev.deltaforge.lifecycle.backfill;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobCopy;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.ValueHasher;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.backfill.Readings.Reading;
import dev.deltaforge.lifecycle.codehash.CodeHash;
import dev.deltaforge.lifecycle.codehash.CodeHasher;
import dev.deltaforge.lifecycle.codehash.CodeHasher.Hashed;
import dev.deltaforge.lifecycle.codehash.ExternalRead;
import dev.deltaforge.lifecycle.codehash.ExternalRead.Hashes;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Computes the signatures of a job's steps. */
public final class Signatures {
  /** By the job's class loader. A job is inspected once, and only if it has to build state. */
  private static final Map<ClassLoader, Inspection> KNOWN =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static final String UNSTABLE = "it holds other values each time that the job is loaded";

  /**
   * All that an inspection finds. It is empty if the job cannot be inspected.
   *
   * @param steps one for each of the plan's steps, in order
   * @param readings what the steps read, with the values that a newly loaded job has
   * @param together the groups of {@link SharedRows}
   */
  public record Found(
      List<StepSignature> steps,
      List<Reading> readings,
      List<List<String>> together,
      List<CostlyFunctions.Signature> functions) {
    static final Found NOTHING = new Found(List.of(), List.of(), List.of(), List.of());

    /**
     * Hashes the encoded values. A deployment's revision is made from this, so it must not depend
     * on the names of classes or fields, as {@code toString()} does.
     */
    public long hash() {
      RowWriter encoded = new RowWriter();
      Codec.of(Found.class).write(encoded, this);
      return Hashing.xxh3_64().hashBytesToLong(encoded.toArray());
    }

    public boolean hasUnknownDependency() {
      return steps.isEmpty()
          || steps.stream().anyMatch(step -> !step.hash().unknownDependency().isEmpty());
    }
  }

  private final Graph graph;
  private final Plan plan;
  private final Map<Object, PlannedStep> steps = new IdentityHashMap<>();

  private Signatures(Graph graph) {
    this.graph = graph;
    plan = Plan.of(graph);
    plan.steps().forEach(step -> steps.put(step.declaration(), step));
  }

  /** The shared code is no part of {@link Found}, whose hash must stay as it is for a job. */
  private record Inspection(Found found, SharedCode shared) {
    static final Inspection NONE = new Inspection(Found.NOTHING, SharedCode.ANY);
  }

  public static Found of(JobCode job) {
    return inspect(job).found;
  }

  static SharedCode sharedCodeOf(JobCode job) {
    return inspect(job).shared;
  }

  private static Inspection inspect(JobCode job) {
    return KNOWN.computeIfAbsent(job.graph().loader(), loader -> compute(job));
  }

  private static Inspection compute(JobCode job) {
    try {
      return JobCopy.of(job)
          .map(copy -> new Signatures(copy.graph()).all(job, copy))
          .orElse(Inspection.NONE);
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(Signatures.class)
          .warn("A change of this job will rebuild all of its steps. {}", e.getMessage());
      return Inspection.NONE;
    }
  }

  private Inspection all(JobCode job, JobCopy copy) {
    CodeHasher hasher = new CodeHasher(copy);
    try (var unused = ContextLoader.set(graph.loader())) {
      List<Hashed> hashes = hasher.hashEach(parts());
      List<List<String>> together = SharedRows.among(plan.steps(), hasher, this::functionsOf);
      var values = new ValuesOfCopy(job, copy.asJob(), hasher.defineMayReadOutside());
      List<StepSignature> signatures = new ArrayList<>();
      for (int i = 0; i < hashes.size(); i++) {
        PlannedStep step = plan.steps().get(i);
        CodeHash hash = hashes.get(i).hash();
        if (!values.add(step.name(), hashes.get(i)) && hash.unknownDependency().isEmpty()) {
          hash = new CodeHash(hash.values(), hash.code(), hash.reflection(), UNSTABLE);
        }
        signatures.add(signatureOf(step, hash, together));
      }
      Found found = new Found(signatures, values.stable(), together, functions(job, hasher));
      List<?> costly = CostlyVersions.mapsOf(graph).stream().map(CostlyMap::function).toList();
      List<Object> ofSteps = parts().stream().flatMap(List::stream).toList();
      return new Inspection(
          found, costly.isEmpty() ? SharedCode.UNKNOWN : hasher.sharedCode(ofSteps, costly));
    } finally {
      discard(copy.asJob());
    }
  }

  /** The threads that its {@code define} has started would keep a copy in memory. */
  private static void discard(JobCode copy) {
    ((JobClasses) copy.graph().loader()).taint();
  }

  /** Collects what the steps read, and compares the inspected copy with the running job. */
  private static final class ValuesOfCopy {
    private final JobCode job;
    private final JobCode copy;
    private final Map<ExternalRead, Reading> readings = new LinkedHashMap<>();

    private final boolean comesFromOutside;

    ValuesOfCopy(JobCode job, JobCode copy, boolean comesFromOutside) {
      this.comesFromOutside = comesFromOutside;
      this.job = job;
      this.copy = copy;
    }

    /** Returns false if the step's signature, which is the copy's, may not describe the job. */
    boolean add(String step, Hashed hashed) {
      List<ExternalRead> all = new ArrayList<>(hashed.reads());
      all.add(new ExternalRead(ExternalRead.Kind.HELD, "", step));
      int binding = all.size() - (comesFromOutside ? 0 : 1);
      all.addAll(hashed.mayRead());
      boolean agrees = true;
      for (int i = 0; i < all.size(); i++) {
        ExternalRead read = all.get(i);
        var reading = new Reading(read, Readings.firstSeen(copy, read), step, i < binding);
        readings.merge(read, reading, (first, next) -> first.binding() ? first : next);
        agrees &= agrees(read);
      }
      return agrees;
    }

    /** Leaves out start times and random seeds: in a second copy, they differ yet again. */
    List<Reading> stable() {
      Optional<JobCode> second =
          readings.keySet().stream().allMatch(this::agrees)
              ? Optional.empty()
              : Readings.copyOf(job);
      List<Reading> stable = new ArrayList<>();
      for (Reading it : readings.values()) {
        Hashes common =
            second.isEmpty() || agrees(it.read())
                ? it.hashes()
                : it.hashes().commonWith(Readings.now(second.get(), it.read()));
        if (!common.equals(Hashes.UNKNOWN)) {
          stable.add(new Reading(it.read(), common, it.step(), it.binding()));
        }
        if (common.deep() == 0
            && !it.read().isNumberIn(job.graph().loader())
            && stable.stream().noneMatch(other -> other.read().equals(ExternalRead.CLOSED))) {
          stable.add(new Reading(ExternalRead.CLOSED, Hashes.UNKNOWN, it.step(), false));
        }
      }
      second.ifPresent(Signatures::discard);
      return stable;
    }

    private boolean agrees(ExternalRead read) {
      return Readings.firstSeen(job, read).equals(Readings.firstSeen(copy, read));
    }
  }

  private List<Object> functionsOf(Object declaration) {
    Parts parts = new Parts();
    if (declaration instanceof Node) {
      componentsOf(declaration).forEach(component -> parts.add(component, upstream -> {}));
    }
    return parts.all;
  }

  /**
   * Costly maps' functions are hashed separately from the steps, whose state does not depend on
   * them.
   */
  private List<CostlyFunctions.Signature> functions(JobCode job, CodeHasher hasher) {
    long ofAllCode = hashOfAllCode(job);
    List<CostlyFunctions.Signature> functions = new ArrayList<>();
    for (CostlyMap<?, ?> map : CostlyVersions.mapsOf(graph)) {
      List<Object> parts = List.of(map.function(), map.values(), map.answers());
      functions.add(
          new CostlyFunctions.Signature(
              map.name(),
              AnswerSets.of(map.name(), CostlyVersions.of(map)),
              hasher.hashWithInitializers(parts).withoutDefaults().orElse(ofAllCode),
              ValueHasher.hashOfCaptured(map.function(), job.className())));
    }
    return functions;
  }

  /** Stands in for the hash of a costly map's function whose dependencies are unknown. */
  static long hashOfAllCode(JobCode job) {
    return Hashing.xxh3_64().hashCharsToLong(JobIdentity.codeOf(job.identity()));
  }

  /** Returns the functions, codecs and settings of the step with this name. */
  static List<Object> partsOf(Graph graph, String name) {
    try (var unused = ContextLoader.set(graph.loader())) {
      Signatures all = new Signatures(graph);
      return all.partsOf(
          all.plan.steps().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow());
    }
  }

  private List<List<Object>> parts() {
    try (var unused = ContextLoader.set(graph.loader())) {
      return plan.steps().stream().map(this::partsOf).toList();
    }
  }

  private List<Object> partsOf(PlannedStep step) {
    Parts parts = new Parts();
    parts.addDeclaration(step.declaration());
    return parts.all;
  }

  private StepSignature signatureOf(PlannedStep step, CodeHash hash, List<List<String>> together) {
    HashStream64 layout = Hashing.xxh3_64().hashStream().putString(JobIdentity.platform());
    for (Plan.PlanNode planNode : step.planNodes()) {
      Operator operator = planNode.operator();
      layout.putString(operator.kind() + " " + operator.name() + " " + operator.set());
    }
    Set<String> neighbours = new TreeSet<>();
    for (PlannedStep other : plan.steps()) {
      if (step.isInput() ? step.feeds(other) : other.feeds(step)) {
        neighbours.add(other.main().operator().kind() + " " + other.name());
      }
    }
    neighbours.forEach(layout::putString);
    together.stream()
        .filter(it -> it.contains(step.name()))
        .forEach(it -> layout.putString("with " + it));
    int limit =
        step.declaration() instanceof Node.Reduce<?, ?, ?> reduce
                && reduce.reducer() instanceof Reducer.Ordered<?, ?, ?> ordered
            ? ordered.limit()
            : 0;
    return new StepSignature(step.name(), layout.getAsLong(), limit, hash);
  }

  /** The functions, codecs and settings on the way into one step, in a fixed order. */
  private final class Parts {
    private final List<Object> all = new ArrayList<>();
    private final Set<Node<?>> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    void addDeclaration(Object declaration) {
      if (declaration instanceof Input<?> input) {
        addInput(input);
      } else if (declaration instanceof Graph.Table<?> table) {
        all.add(table.codec());
        addUpstream(table.rows());
      } else {
        Object finisher = ((Node<?>) declaration).finisher().orElse(null);
        for (Object component : componentsOf(declaration)) {
          add(component == finisher ? null : component, this::addUpstream);
        }
      }
    }

    /** An input's checks only refuse batches, so no state depends on them. */
    private void addInput(Input<?> input) {
      all.addAll(List.of(input.name(), input.keyFields(), Codec.of(input.type())));
    }

    /** A step with saved state adds what makes its results, but not what feeds it. */
    private void addUpstream(Node<?> node) {
      all.add(node);
      if (!seen.add(node)) {
        return;
      } else if (node instanceof Node.Source<?> source) {
        addInput(source.input());
        return;
      }
      PlannedStep saved = steps.get(node);
      all.add(node.getClass().getName() + (saved == null ? "" : " " + saved.name()));
      for (Object component : componentsOf(node)) {
        add(component, saved == null ? this::addUpstream : all::add);
      }
    }

    private void add(Object component, Consumer<Node<?>> upstream) {
      if (component instanceof Node<?> node) {
        upstream.accept(node);
      } else if (component instanceof Node.Grouped || component instanceof Node.Column) {
        componentsOf(component).forEach(inner -> add(inner, upstream));
      } else if (component instanceof Reducer.Ordered
          && component.getClass().getClassLoader() == Reducer.class.getClassLoader()) {
        // The API's own top-k. Its one integer is the limit, which the signature keeps separately.
        componentsOf(component).stream().filter(it -> !(it instanceof Integer)).forEach(all::add);
      } else if (component instanceof CostlyMap<?, ?> map) {
        // Saved state follows from the saved answers, whatever function gave them.
        all.addAll(List.of(map.name(), CostlyVersions.of(map), map.values(), map.answers()));
      } else if (component instanceof List<?> list) {
        all.add(list.size());
        // This recurses for each union in a row, and a lambda would take more of the stack.
        for (Object element : list) {
          add(element, upstream);
        }
      } else {
        all.add(component);
      }
    }
  }

  /** Reads them by reflection, so that a component which a node gains cannot be forgotten here. */
  private static List<Object> componentsOf(Object record) {
    List<Object> values = new ArrayList<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        var accessor = component.getAccessor();
        accessor.setAccessible(true);
        values.add(accessor.invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new AssertionError("The accessor was just made accessible.", e);
      }
    }
    return values;
  }
}
