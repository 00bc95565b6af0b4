package dev.deltaforge.api;

import dev.deltaforge.api.graph.Check;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.ModuleHost;
import dev.deltaforge.api.graph.Modules;
import dev.deltaforge.api.input.Input;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a job and its modules have declared so far. Each of them has a {@link Pipeline} on it. */
final class JobDefinition {
  private final List<Input<?>> inputs = new ArrayList<>();
  private final List<Graph.Table<?>> tables = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final Map<String, String> parameters;
  private final Modules modules = new Modules();

  /** What each module's {@code define} has returned, in that module's own classes. */
  private final Map<String, Object> results = new HashMap<>();

  /** The modules whose {@code define} has begun and has not returned, outermost first. */
  private final Set<String> unfinished = new LinkedHashSet<>();

  JobDefinition(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  Graph define(Job job, ModuleHost host) {
    Scope scope = new Scope(job.getClass().getName(), host);
    try (var unused = ContextLoader.set(host.loader())) {
      job.define(new Pipeline(scope));
    }
    scope.close();
    if (!unfinished.isEmpty()) {
      throw new IllegalArgumentException(
          "The module %s has failed, and the job went on without it."
              .formatted(unfinished.iterator().next()));
    }
    scope.parameters.checkAllAmong(
        modules.all().stream().flatMap(it -> it.parameters().stream()).toList());
    if (tables.isEmpty()) {
      throw new IllegalArgumentException("The job declares no output table.");
    }
    for (Check check : checks) {
      if (tables.stream().noneMatch(table -> table.name().equals(check.table()))) {
        throw new IllegalArgumentException(
            "The job has a check of the table '%s', but no such table.".formatted(check.table()));
      }
    }
    ModuleHost context = modules.isDivided() ? host.forModule(Modules.CONTEXT) : host;
    return new Graph(
        List.copyOf(inputs),
        List.copyOf(tables),
        List.copyOf(checks),
        modules,
        context.loader(),
        List.of());
  }

  private static JobModule<?> instantiate(String name, ClassLoader loader) {
    try {
      return (JobModule<?>) loader.loadClass(name).getConstructor().newInstance();
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(
          "The constructor of the module %s threw %s.".formatted(name, e.getCause()), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          "The module %s must be a public class, with a public constructor without arguments."
              .formatted(name),
          e);
    }
  }

  /** The part of the definition that one module, or the job's own class, makes. */
  final class Scope {
    final ModuleHost host;
    final Parameters parameters;
    private final String name;
    private final List<Object> ends = new ArrayList<>();

    /** The results of the modules that it has included, in its own classes. */
    private final Map<String, Object> included = new LinkedHashMap<>();

    private Scope(String name, ModuleHost host) {
      if (!unfinished.add(name)) {
        throw new IllegalArgumentException(
            "Modules may not form a cycle, but %s includes %s."
                .formatted(String.join(" includes ", unfinished), name));
      }
      this.name = name;
      this.host = host;
      parameters = new Parameters(JobDefinition.this.parameters, host.files().declared());
    }

    /** Returns false if any module of the job has claimed the name before. */
    boolean claim(String declaration) {
      return names.add(declaration);
    }

    void add(Input<?> input) {
      inputs.add(input);
      ends.add(input);
    }

    void add(Graph.Table<?> table) {
      tables.add(table);
      ends.add(table);
    }

    void add(Check check) {
      if (!claim("check of " + check.table())) {
        throw new IllegalArgumentException(
            "The table '%s' has two checks.".formatted(check.table()));
      }
      checks.add(check);
    }

    /** A module is rebuilt with those that it includes, so it may read only their tables. */
    Graph.Table<?> table(String wanted) {
      Set<String> reached = new HashSet<>(included.keySet());
      for (int i = modules.all().size() - 1; i >= 0; i--) {
        if (reached.contains(modules.all().get(i).name())) {
          reached.addAll(modules.all().get(i).includes());
        }
      }
      for (Graph.Table<?> table : tables) {
        Modules.Origin origin = modules.originOf(table);
        if (table.name().equals(wanted)
            && (origin == null
                ? ends.stream().anyMatch(it -> it == table)
                : reached.contains(origin.module()))) {
          return table;
        }
      }
      throw new IllegalArgumentException(
          "Neither %s nor a module that it includes has published a table '%s' yet."
              .formatted(name, wanted));
    }

    Object include(String module) {
      if (!included.containsKey(module)) {
        if (!unfinished.contains(name)) {
          throw new IllegalStateException(
              "Include the module %s in define(), and let the function capture its result."
                  .formatted(module));
        }
        ModuleHost other = host.forModule(module);
        included.put(
            module,
            results.containsKey(module)
                ? new ModuleBorder(other.loader(), host.loader(), known -> {})
                    .cross(results.get(module))
                : new Scope(module, other).defineFor(host.loader()));
      }
      return included.get(module);
    }

    /** Runs the module's {@code define}, and returns a copy of the result for its first reader. */
    private Object defineFor(ClassLoader reader) {
      try (var unused = ContextLoader.set(host.loader())) {
        results.put(name, instantiate(name, host.loader()).define(new Pipeline(this)));
      }
      Object copy = new ModuleBorder(host.loader(), reader, ends::add).cross(results.get(name));
      close();
      return copy;
    }

    private void close() {
      unfinished.remove(name);
      modules.add(
          new Modules.Entry(name, List.copyOf(included.keySet()), parameters.close()), ends);
    }
  }
}
