package dev.deltaforge.engine.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The schema versions of one input. Their keys are all encoded alike, so a record's partition and
 * its place in the sort order never change.
 *
 * @param versions every schema that it has had, by number. The last that is not retired is for new
 *     batches
 * @param deployed the schema that the last deployed job declares, or the live job once that one's
 *     versions are retired
 * @param usage which versions are retired, and which may still be
 * @param deleteMarker the delete marker of its versions, if a deployment may have given it a new
 *     one; else null
 * @param limits for each version that keeps a double or a decimal where an older job reads a
 *     narrower number, the schema with that number. Its values are within that type's range, and
 *     that job reads them rounded or without their scale
 * @param readers for each version in which two jobs' fields differ only in letter case, the schemas
 *     of its jobs, oldest first. Each matches a line's names as it would alone
 * @param abandoned for each version that served a deployment which failed or was cancelled, the
 *     version of the job that stayed live. It binds no later job, which gets none of its added
 *     fields that it cannot read
 */
public record InputSchema(
    List<Shape.Struct> versions,
    int keyFields,
    Shape.Struct deployed,
    SchemaUsage usage,
    @JsonInclude(JsonInclude.Include.NON_NULL) String deleteMarker,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Shape.Struct> limits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<Shape.Struct>> readers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Integer> abandoned)
    implements Serializable {
  public InputSchema {
    // An older release saved no usage. Its writers make no claims, so none of its versions can go.
    usage = Objects.requireNonNullElse(usage, SchemaUsage.NONE.writtenIn(versions.size() - 1));
    limits = Objects.requireNonNullElse(limits, Map.of());
    readers = Objects.requireNonNullElse(readers, Map.of());
    abandoned = Objects.requireNonNullElse(abandoned, Map.of());
  }

  /** Returns the schema of an input that has never changed. */
  public static InputSchema of(Input<?> input) {
    return of(input.shape(), input.keyFields());
  }

  static InputSchema of(Shape.Struct shape, int keyFields) {
    return new InputSchema(
        List.of(shape),
        keyFields,
        shape,
        SchemaUsage.OF_FIRST_VERSION,
        null,
        Map.of(),
        Map.of(),
        Map.of());
  }

  /** Returns the schema of an input that a deployment adds, and that so has no batch yet. */
  static InputSchema ofNew(Input<?> input) {
    Shape.Struct shape = input.shape();
    return new InputSchema(
        List.of(shape),
        input.keyFields(),
        shape,
        SchemaUsage.NONE,
        input.deleteMarker(),
        Map.of(),
        Map.of(),
        Map.of());
  }

  /** Returns the number of the version for new batches. The first is 0. */
  public int number() {
    return lastBefore(versions.size());
  }

  /** Returns whether records may have this version. */
  public boolean has(int version) {
    return version < versions.size() && !usage.retired().contains(version);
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
    return !current().equals(deployed)
        || limits.containsKey(number())
        || readers.containsKey(number());
  }

  /** Returns {@link #current} with each number as narrow as any of its jobs reads it. */
  public Shape.Struct currentLimit() {
    return limitOf(number());
  }

  /** Returns the schemas that a new line must fit, each as if it were the only one. */
  public List<Shape.Struct> currentReaders() {
    return readers.getOrDefault(number(), List.of(limitOf(number())));
  }

  /**
   * Returns the schema as it was while this version was the one for new batches. A retired version
   * will do, since its fields may be those of a live job.
   */
  public InputSchema asOf(int version) {
    if (version >= versions.size()) {
      throw unknown(version);
    }
    SchemaUsage then = usage.endingAt(version, versions.size());
    return new InputSchema(
        versions,
        keyFields,
        versions.get(version),
        then,
        deleteMarker,
        Map.of(),
        readers,
        abandoned);
  }

  /** Returns whether lines that were parsed in this version have all that is kept now. */
  public boolean losesNothingIn(int version) {
    return losesNothingIn(version, number());
  }

  /** Returns whether lines that were parsed in one version have all that another keeps. */
  public boolean losesNothingIn(int version, int other) {
    int lasting = isAbandonedBefore(version, other) ? abandoned.get(version) : version;
    return SchemaEvolution.keepsAllOf(version(lasting), version(other));
  }

  /**
   * Returns the last version that has just the fields of the live job, or else the current one. It
   * is a retired one if the undo of a drop has left that job no other.
   */
  public int versionOf(Shape.Struct live) {
    int own = usableVersionOf(live);
    return own < 0 || versions.get(own).equals(live) || !versions.contains(live)
        ? own
        : versions.lastIndexOf(live);
  }

  private int usableVersionOf(Shape.Struct live) {
    return IntStream.range(0, versions.size())
        .filter(it -> has(it) && versions.get(it).equals(live))
        .max()
        .orElse(number());
  }

  /** Gives the last deployed job a version for {@link #versionOf}, in which no batch is written. */
  InputSchema notingDeployed() {
    if (versions.contains(deployed)) {
      return this;
    }
    List<Shape.Struct> all = Stream.concat(versions.stream(), Stream.of(deployed)).toList();
    SchemaUsage then = usage.retiring(versions.size());
    return new InputSchema(
        all, keyFields, deployed, then, deleteMarker, limits, readers, abandoned);
  }

  /** Returns whether a version was given up before new batches got the other one. */
  boolean isAbandonedBefore(int version, int other) {
    return version < other
        && abandoned.containsKey(version)
        && !abandoned.get(version).equals(abandoned.get(other));
  }

  /** Returns those of a job's fields that it gets of a record in this version. */
  Shape.Struct readAs(int version, Shape.Struct wanted) {
    return abandoned.containsKey(version)
        ? (Shape.Struct)
            SchemaEvolution.readableOf(limitOf(version), version(abandoned.get(version)), wanted)
        : wanted;
  }

  private boolean bindsJobs(int version) {
    return has(version) && !abandoned.containsKey(version);
  }

  /** Returns whether new batches keep every field of a record type. */
  public boolean hasAllFieldsOf(Shape.Struct other) {
    return SchemaEvolution.hasAllFields(current(), other);
  }

  /** Returns the fields of a version's batches that still count. None if it is another store's. */
  public Optional<Shape.Struct> lastingFieldsOf(int version) {
    int lasting = isAbandonedBefore(version, number()) ? abandoned.get(version) : version;
    return version < versions.size() ? Optional.of(versions.get(lasting)) : Optional.empty();
  }

  /** As {@link #hasAllFieldsOf}, for the {@link #lastingFieldsOf} a version, if it has any. */
  public boolean hadAllFieldsOf(int version, Shape.Struct other) {
    return lastingFieldsOf(version).map(it -> SchemaEvolution.hasAllFields(it, other)).orElse(true);
  }

  /** Returns false once a field has been dropped. */
  public boolean hasAllFieldsOfEveryVersion() {
    return IntStream.range(0, versions.size())
        .filter(this::bindsJobs)
        .mapToObj(versions::get)
        .allMatch(this::hasAllFieldsOf);
  }

  /** Returns whether a job that declares this input can read all versions. */
  public boolean suits(Input<?> input) {
    return problemWith(input).isEmpty();
  }

  Shape.Struct version(int version) {
    if (!has(version)) {
      throw unknown(version);
    }
    return versions.get(version);
  }

  private static DeltaForgeException unknown(int version) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "A record has schema version %d, which this process does not know. Try again."
            .formatted(version));
  }

  /** Returns the schema that a job must be able to read, if it is to read this version. */
  Shape.Struct limitOf(int version) {
    return limits.getOrDefault(version, versions.get(version));
  }

  /** Returns the fields of a record type that follow its key. */
  public Shape.Struct bodyOf(Shape.Struct record) {
    return new Shape.Struct(record.fields().subList(keyFields, record.fields().size()));
  }

  /** Says why a job that declares this input could not read all versions, if it could not. */
  Optional<String> problemWith(Input<?> input) {
    return IntStream.range(0, versions.size())
        .filter(this::bindsJobs)
        .mapToObj(this::limitOf)
        .flatMap(
            kept ->
                SchemaEvolution.keyProblem(kept.first(keyFields), input.keyShape())
                    .or(() -> SchemaEvolution.problem(kept, input.shape(), ""))
                    .stream())
        .findFirst();
  }

  /**
   * As {@link #problemWith}, and also if the job could read all versions, but would not get what a
   * rerun gets. What an earlier release has let through is in {@link #current} or {@link
   * #deployed}, and stays allowed.
   */
  Optional<String> problemWithDeploying(Input<?> input) {
    return problemWith(input)
        .or(
            () ->
                IntStream.range(0, versions.size())
                    .filter(it -> bindsJobs(it) && !deployed.equals(input.shape()))
                    .mapToObj(versions::get)
                    .flatMap(
                        kept ->
                            SchemaEvolution.distortion(kept, current(), input.shape(), "").stream())
                    .findFirst());
  }

  /** Returns the schema under which new batches suit this job as well as those before it. */
  InputSchema alsoFor(Shape.Struct declared) {
    return thenForBoth(declared, declared);
  }

  /** As {@link #alsoFor}, for a job that is not the last deployed. */
  InputSchema alsoKeeping(Shape.Struct live) {
    return thenForBoth(live, deployed);
  }

  /** Returns the schema under which new batches need suit only the last deployed job. */
  InputSchema afterCutover() {
    return then(deployed, deployed, List.of(deployed), deployed);
  }

  /**
   * Retires the newest versions that no batch was written in, and that the live job can do without.
   * Only the newest can go, since a batch stores each record in the oldest version that can hold
   * it.
   */
  InputSchema retiringUnwritten(Shape.Struct live) {
    int previous = lastBefore(number());
    boolean isSpare =
        mayRetireCurrent()
            && previous >= 0
            && !(current().equals(live) && currentReaders().size() == 1)
            && SchemaEvolution.hasAllFields(versions.get(previous), live);
    return isSpare ? retiringCurrent(live).retiringUnwritten(live) : this;
  }

  /**
   * Undoes {@link #afterCutover} if no batch was written since, and that lets a job read the input.
   * A batch saves that version before it is parsed, and may then be refused.
   */
  InputSchema retiringCutoverFor(Input<?> input, Shape.Struct live) {
    int previous = lastBefore(number());
    boolean isSpare =
        mayRetireCurrent()
            && previous >= 0
            && SchemaEvolution.keepsAllOf(versions.get(previous), live);
    return isSpare
            && problemWithDeploying(input).isPresent()
            && retiringCurrent(live).problemWithDeploying(input).isEmpty()
        ? retiringCurrent(live)
        : this;
  }

  /** As {@link #retiringUnwritten}, if no live job reads the input. It may leave no version. */
  InputSchema retiringAllUnwritten() {
    if (!mayRetireCurrent()) {
      return this;
    }
    int previous = lastBefore(number());
    return retiringCurrent(previous < 0 ? deployed : versions.get(previous)).retiringAllUnwritten();
  }

  /**
   * Returns the schema under which new batches suit the live job alone, as if no other had come.
   */
  InputSchema abandoningAllBut(Shape.Struct live) {
    int own = usableVersionOf(live);
    if (own < 0 || !SchemaEvolution.hasAllFields(current(), live)) {
      return this;
    }
    // A job that undid a drop has left the live one no version. It may have gone live just as it
    // was cancelled, so it must be able to read the new one.
    if (!versions.get(own).equals(live)
        && SchemaEvolution.problem(live, currentLimit(), "").isPresent()) {
      return this;
    }
    Map<Integer, Integer> all = new TreeMap<>(abandoned);
    IntStream.rangeClosed(own + 1, number()).filter(this::has).forEach(it -> all.put(it, own));
    return new InputSchema(versions, keyFields, live, usage, deleteMarker, limits, readers, all)
        .afterCutover();
  }

  /** New batches never return to an abandoned version. */
  private boolean mayRetireCurrent() {
    return number() > usage.written() && !abandoned.containsKey(lastBefore(number()));
  }

  /** Starts again with the next number, once all versions are retired. */
  InputSchema restartedAs(Input<?> input) {
    List<Shape.Struct> all = Stream.concat(versions.stream(), Stream.of(input.shape())).toList();
    return new InputSchema(
        all,
        input.keyFields(),
        input.shape(),
        usage,
        input.deleteMarker(),
        limits,
        readers,
        abandoned);
  }

  InputSchema with(SchemaUsage other) {
    return new InputSchema(
        versions, keyFields, deployed, other, deleteMarker, limits, readers, abandoned);
  }

  private InputSchema retiringCurrent(Shape.Struct declared) {
    return new InputSchema(
        versions,
        keyFields,
        declared,
        usage.retiring(number()),
        deleteMarker,
        limits,
        readers,
        abandoned);
  }

  /** Returns the last version before this one that is not retired, or -1. */
  private int lastBefore(int version) {
    int last = version - 1;
    while (last >= 0 && !has(last)) {
      last--;
    }
    return last;
  }

  private InputSchema thenForBoth(Shape.Struct other, Shape.Struct declared) {
    var next = (Shape.Struct) SchemaEvolution.keepingBoth(current(), other);
    var limit = (Shape.Struct) SchemaEvolution.forBoth(limitOf(number()), other);
    List<Shape.Struct> jobs =
        SchemaEvolution.hasNamesAlikeButForCase(next)
            ? Stream.concat(currentReaders().stream(), Stream.of(other)).distinct().toList()
            : List.of(limit);
    return then(next, limit, jobs, declared);
  }

  private InputSchema then(
      Shape.Struct next, Shape.Struct limit, List<Shape.Struct> jobs, Shape.Struct declared) {
    List<Shape.Struct> all = new ArrayList<>(versions);
    Map<Integer, Shape.Struct> allLimits = new TreeMap<>(limits);
    Map<Integer, List<Shape.Struct>> allReaders = new TreeMap<>(readers);
    if (!next.equals(current())
        || !limit.equals(limitOf(number()))
        || !jobs.equals(currentReaders())) {
      if (!limit.equals(next)) {
        allLimits.put(all.size(), limit);
      }
      if (jobs.size() > 1) {
        allReaders.put(all.size(), jobs);
      }
      all.add(next);
    }
    return new InputSchema(
        List.copyOf(all),
        keyFields,
        declared,
        usage,
        deleteMarker,
        allLimits,
        allReaders,
        abandoned);
  }

  /**
   * What is known of the schema versions that an input's batches have. {@link SchemaRetirement} has
   * the protocol. The numbers only rise, and -1 stands for no version.
   *
   * @param written the log has a batch of this version, so neither it nor an earlier one can be
   *     retired. It may lag behind the log
   * @param claimed the newest version that an upload may have offered to the log
   * @param lastUpload the highest number among the uploads that made a claim
   * @param batchesBefore none of this many first batches has a version after {@code written}
   * @param retired the versions that no record has or will have
   */
  public record SchemaUsage(
      int written, int claimed, long lastUpload, long batchesBefore, List<Integer> retired)
      implements Serializable {
    static final SchemaUsage NONE = new SchemaUsage(-1, -1, 0, 0, List.of());

    /** An input's first version takes batches without a claim until the input's schema is saved. */
    static final SchemaUsage OF_FIRST_VERSION = NONE.writtenIn(0);

    SchemaUsage writtenIn(int version) {
      return new SchemaUsage(
          Math.max(written, version), claimed, lastUpload, batchesBefore, retired);
    }

    /** Returns whether the log may have, or yet get, a batch of a version after {@code written}. */
    boolean hasOpenClaim() {
      return claimed > written;
    }

    SchemaUsage claimedBy(long upload, int version, long accepted) {
      // A backup copies the batch log first, so its open claim may be from beyond that log's end.
      long before = hasOpenClaim() ? Math.min(batchesBefore, accepted) : accepted;
      return new SchemaUsage(
          written, Math.max(claimed, version), Math.max(lastUpload, upload), before, retired);
    }

    /** Makes this version the last of so many that records may have. */
    SchemaUsage endingAt(int version, int versions) {
      List<Integer> all =
          IntStream.range(0, versions)
              .filter(it -> it > version || (it < version && retired.contains(it)))
              .boxed()
              .toList();
      return new SchemaUsage(written, claimed, lastUpload, batchesBefore, all);
    }

    SchemaUsage retiring(int version) {
      List<Integer> all = Stream.concat(retired.stream(), Stream.of(version)).sorted().toList();
      return new SchemaUsage(written, claimed, lastUpload, batchesBefore, all);
    }
  }
}
