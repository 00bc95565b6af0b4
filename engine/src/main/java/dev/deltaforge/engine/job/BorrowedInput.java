package dev.deltaforge.engine.job;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.io.FileSystem;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/**
 * An input that one job declares and another keeps the records of, without using them.
 *
 * <p>For example, the new job has an input "memos", which takes batches from {@code deploy} on. The
 * old job publishes batches in order, so it borrows the declaration for each run that meets one.
 */
public record BorrowedInput(JobName lender, String name) implements Serializable {
  /** Returns the same pipeline with one more input, which feeds nothing. */
  static Graph addTo(Graph graph, Input<?> input) {
    List<Input<?>> inputs = Stream.concat(graph.inputs().stream(), Stream.of(input)).toList();
    return new Graph(inputs, graph.tables(), graph.loader());
  }

  Input<?> load(FileSystem files) {
    return lender.load(files).inputs().stream()
        .filter(input -> input.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
