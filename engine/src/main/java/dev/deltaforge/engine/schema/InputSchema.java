package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The schema versions of one input. Their keys are all encoded alike, so a record's partition and
 * its place in the sort order never change.
 *
 * @param versions every schema that its records may have, oldest first. The last is for new batches
 * @param deployed the schema that the last deployed job declares
 */
public record InputSchema(List<Shape.Struct> versions, int keyFields, Shape.Struct deployed)
    implements Serializable {
  /** Returns the schema of an input that has never changed. */
  public static InputSchema of(Input<?> input) {
    return new InputSchema(List.of(input.shape()), input.keyFields(), input.shape());
  }

  /** Returns the number of the version for new batches. The first is 0. */
  public int number() {
    return versions.size() - 1;
  }

  /** Returns the fields that new batches keep. */
  public Shape.Struct current() {
    return versions.get(number());
  }

  public Shape.Struct key() {
    return current().first(keyFields);
  }

  /** Returns {@link #current} in the words of {@link InputFormat}. */
  public String format() {
    return InputFormat.of(current(), keyFields);
  }

  /** Returns whether new batches must still suit a job from before the last deployment. */
  public boolean servesAnOlderJob() {
    return !current().equals(deployed);
  }

  /** Returns the schema as it was while this version was the one for new batches. */
  public InputSchema asOf(int version) {
    Shape.Struct then = version(version);
    return new InputSchema(List.copyOf(versions.subList(0, version + 1)), keyFields, then);
  }

  /** Returns whether lines that were parsed in this version have all that is kept now. */
  public boolean losesNothingIn(int version) {
    return Evolution.hasAllFields(version(version), current());
  }

  /** Returns whether a job that declares this input can read all versions. */
  public boolean suits(Input<?> input) {
    return problemWith(input).isEmpty();
  }

  Shape.Struct version(int version) {
    if (version > number()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A record has schema version %d, but this process knows only those up to %d. Try again."
              .formatted(version, number()));
    }
    return versions.get(version);
  }

  /** Returns the fields of a record type that follow its key. */
  Shape.Struct bodyOf(Shape.Struct record) {
    return new Shape.Struct(record.fields().subList(keyFields, record.fields().size()));
  }

  /** Says why a job that declares this input could not read all versions, if it could not. */
  Optional<String> problemWith(Input<?> input) {
    return versions.stream()
        .flatMap(
            kept ->
                Evolution.keyProblem(kept.first(keyFields), input.keyShape())
                    .or(() -> Evolution.problem(kept, input.shape(), ""))
                    .stream())
        .findFirst();
  }

  /** Returns the schema under which new batches suit this job as well as those before it. */
  InputSchema alsoFor(Shape.Struct declared) {
    return then((Shape.Struct) Evolution.forBoth(current(), declared), declared);
  }

  /** Returns the schema under which new batches need suit only the last deployed job. */
  InputSchema afterSwitch() {
    return then(deployed, deployed);
  }

  private InputSchema then(Shape.Struct next, Shape.Struct declared) {
    List<Shape.Struct> all = new ArrayList<>(versions);
    if (!next.equals(current())) {
      all.add(next);
    }
    return new InputSchema(List.copyOf(all), keyFields, declared);
  }
}
