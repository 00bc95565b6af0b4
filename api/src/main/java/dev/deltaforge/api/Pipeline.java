package dev.deltaforge.api;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.JobFiles;
import dev.deltaforge.api.graph.ModuleHost;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.input.Input;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects a job's inputs and output tables. A mistake in them fails here, before any run. */
public final class Pipeline {
  /** A thread's usual stack has room for about 900. */
  private static final int MOST_STEPS_IN_A_ROW = 750;

  /** Transient, so that a function which captures the pipeline adds nothing to the plan's hash. */
  private final transient JobDefinition.Scope scope;

  Pipeline(JobDefinition.Scope scope) {
    this.scope = scope;
  }

  /** Returns the graph that {@code job} declares. */
  public static Graph graphOf(Job job) {
    return graphOf(job, Map.of());
  }

  /** Returns the graph that {@code job} declares, given these parameters. */
  public static Graph graphOf(Job job, Map<String, String> parameters) {
    return graphOf(job, parameters, JobFiles.NONE);
  }

  /** Returns the graph that {@code job} declares, given these parameters and files. */
  public static Graph graphOf(Job job, Map<String, String> parameters, JobFiles files) {
    return graphOf(job, parameters, new ModuleHost.Shared(job.getClass().getClassLoader(), files));
  }

  /** Returns the graph that {@code job} declares, with each module in a host of its own. */
  public static Graph graphOf(Job job, Map<String, String> parameters, ModuleHost host) {
    return new JobDefinition(parameters).define(job, host);
  }

  /**
   * Adds a {@link JobModule} to the job, and returns what the module's {@code define} returned. A
   * module is defined once, however many others include it. Its rows are copied on their way here,
   * so they need a type that has a {@link dev.deltaforge.api.codec.Codec}.
   */
  @SuppressWarnings("unchecked") // The result is a copy, in the caller's classes.
  public <T> T include(Class<? extends JobModule<T>> module) {
    return (T) scope.include(module.getName());
  }

  /** Returns the values that the job was deployed with. */
  public Parameters parameters() {
    return scope.parameters;
  }

  /**
   * Returns a file or folder that the job was deployed with, as in {@code deploy --file
   * stop-words=stop.txt}. The path is that of a read-only copy on this machine, which has the
   * original's file name. Call this in {@code define}; a function may capture the path and read it
   * later. No row may depend on the path itself.
   */
  public Path file(String name) {
    return scope.parameters.file(name);
  }

  /**
   * Returns the one folder in which the job may write, as to unpack a model. The folder is empty
   * each time that a process loads the job, and a costly map has a folder of its own.
   */
  public Path scratch() {
    return scope.host.files().scratch().get();
  }

  /** Returns the current records of an input: one for each key. */
  public <T extends Record> Rows<T> input(Input<T> input) {
    if (input.reading().isPresent()) {
      throw new IllegalArgumentException(
          "Pass what readAs has returned for the input '%s'.".formatted(input.name()));
    }
    return new Rows<>(declare(input), input.type());
  }

  /** Returns what an input's function makes of each of its current records. */
  @SuppressWarnings("unchecked") // The source of such an input yields its function's results.
  public <R> Rows<R> input(Input.Read<R> read) {
    return new Rows<>((Node<R>) declare(read.input()), read.result());
  }

  private <T extends Record> Node<T> declare(Input<T> input) {
    claim("input", input.name());
    if (input.shape().names().contains(input.deleteMarker())) {
      throw new IllegalArgumentException(
          "The field '%s' of the input '%s' is also what marks a delete. Name another marker with deletedWhen."
              .formatted(input.deleteMarker(), input.name()));
    }
    input.orderField().ifPresent(field -> checkOrder(input, field));
    checkFields("input '" + input.name() + "'", "", input.shape(), false);
    scope.add(input);
    return new Node.Source<>(input);
  }

  /**
   * Returns one row, which every version has. Map it to constants, or left-join it to a global
   * aggregate to get a row even of no rows.
   */
  public Rows<Unit> oneRow(String name) {
    return new Rows<>(new Node.OneRow(name), Unit.class);
  }

  /**
   * Returns the rows of a table that this module, or one that it includes, has published.
   *
   * @param type has some of the table's fields, with their names and types and in their order
   */
  public <T extends Record> Rows<T> table(String name, Class<T> type) {
    return new Rows<>(SomeFields.of(scope.table(name), Codec.of(type)), type);
  }

  private static void checkOrder(Input<?> input, String field) {
    int index = input.shape().names().indexOf(field);
    String problem;
    if (field.isEmpty()) {
      problem = "names no field";
    } else if (field.equalsIgnoreCase(input.deleteMarker())) {
      problem = "marks a delete";
    } else if (index < 0 && input.shape().names().stream().anyMatch(field::equalsIgnoreCase)) {
      problem = "its record spells in another letter case";
    } else if (index >= 0 && index < input.keyFields()) {
      problem = "is part of its key";
    } else if (index >= 0 && input.reading().isPresent()) {
      problem =
          "its record declares. With readAs an earlier record may be kept, so leave that field out of the record";
    } else if (index >= 0 && !canOrder(input.shape().fields().get(index).shape())) {
      problem = "is not an Instant, a long, an int, or a String that holds one";
    } else {
      return;
    }
    throw new IllegalArgumentException(
        "The input '%s' cannot be ordered by '%s', which %s."
            .formatted(input.name(), field, problem));
  }

  private static boolean canOrder(Shape shape) {

    return List.<Shape>of(
            Shape.Scalar.INSTANT, Shape.Scalar.LONG, Shape.Scalar.INT, Shape.Scalar.STRING)
        .contains(shape.plain());
  }

  /**
   * Publishes {@code rows} as a table. Readers look rows up by the key, or by its leading fields.
   * Rows that share a key are all kept.
   *
   * @param key the names of the record's first fields, in order. A table without a key, such as the
   *     one row of a global aggregate, can only be read whole
   */
  public <T extends Record> void output(String name, Rows<T> rows, String... key) {
    claim("table", name);
    Graph.Table<T> table = new Graph.Table<>(name, rows.node(), rows.codec(), key.length);
    if (key.length > 0) {
      table.shape().checkStartsWith("table " + name, List.of(key));
    } else if (table.shape().fields().isEmpty()) {
      throw new IllegalArgumentException("The table '%s' has no fields.".formatted(name));
    }
    checkFields("table '" + name + "'", "", table.shape(), true);
    checkLength(table);
    scope.add(table);
  }

  /**
   * Starts a check that a table must pass before a version is published, as in {@code
   * pipeline.expect("docs").shrinksAtMost(0.1)}. A table may have one check.
   */
  public Expectation expect(String table) {
    return new Expectation(scope, table);
  }

  /** Planning and running both recurse for each step, so this must not. */
  private static void checkLength(Graph.Table<?> table) {
    Set<Node<?>> level = Collections.newSetFromMap(new IdentityHashMap<>());
    level.add(table.rows());
    for (int steps = 0; !level.isEmpty(); steps++) {
      if (steps > MOST_STEPS_IN_A_ROW) {
        throw new IllegalArgumentException(
            "The table '%s' is more than %d steps away from an input. Put several maps or filters into one function."
                .formatted(table.name(), MOST_STEPS_IN_A_ROW));
      }
      List<Node<?>> nodes = List.copyOf(level);
      level.clear();
      nodes.forEach(node -> level.addAll(node.sources()));
    }
  }

  /** Refuses what JSON could not tell apart. No input can hold a present but empty optional. */
  private static void checkFields(String owner, String field, Shape shape, boolean isShown) {
    if (shape instanceof Shape.Struct struct) {
      Set<String> seen = new HashSet<>();
      for (Shape.Field part : struct.fields()) {
        if (!seen.add(part.name())) {
          throw new IllegalArgumentException(
              "A record of the %s has two fields named '%s'. Give each a name of its own."
                  .formatted(owner, part.name()));
        }
        checkFields(owner, part.name(), part.shape(), isShown);
      }
    } else if (shape instanceof Shape.Maybe maybe) {
      if (isShown && maybe.value() instanceof Shape.Maybe) {
        throw new IllegalArgumentException(
            "The field '%s' of the %s has an Optional in an Optional, and readers would see null if either is empty. Put a record between the two, or flatten them."
                .formatted(field, owner));
      }
      checkFields(owner, field, maybe.value(), isShown);
    } else if (shape instanceof Shape.Many many) {
      checkFields(owner, field, many.element(), isShown);
    } else if (shape instanceof Shape.SetOf set) {
      checkFields(owner, field, set.element(), isShown);
    } else if (shape instanceof Shape.MapOf map) {
      checkFields(owner, field, map.key(), isShown);
      checkFields(owner, field, map.value(), isShown);
    } else if (shape instanceof Shape.Reversed reversed) {
      checkFields(owner, field, reversed.value(), isShown);
    }
  }

  private void claim(String kind, String name) {
    if (!name.matches("[A-Za-z][A-Za-z0-9_]{0,63}")) {
      throw new IllegalArgumentException(
          "Name the %s '%s' with a letter, then up to 63 letters, digits or underscores."
              .formatted(kind, name));
    }
    if (!scope.claim(kind + " " + name)) {
      throw new IllegalArgumentException("The %s '%s' is declared twice.".formatted(kind, name));
    }
  }
}
