package dev.deltaforge.engine.job;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputFormat;
import dev.deltaforge.engine.schema.SchemaChange;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The job that a store runs, as the store records it.
 *
 * @param jars the copies of the jars at its origin
 * @param inputs the format in which this job, or else the latest earlier one, declared each input
 * @param codes this job's code and that of the latest ones before it, newest first
 * @param rollout whether it is live yet, and the deployments before it
 * @param binding null if it is empty, so that earlier releases can read such a record
 */
@JsonIgnoreProperties("stamps") // Version 0.1 recorded the sizes and times of the jars.
record Deployment(
    Origin origin,
    long deployedAtMillis,
    String className,
    List<String> jars,
    Map<String, String> inputs,
    List<String> codes,
    Rollout rollout,
    @JsonInclude(JsonInclude.Include.NON_NULL) Binding binding) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern OUR_JAR =
      Pattern.compile("deltaforge-[a-z]+-(\\d[\\w.]*(-\\w+)?)\\.jar");
  private static final int REMEMBERED_CODES = 100;

  Deployment {
    rollout = Objects.requireNonNullElse(rollout, Rollout.FIRST);
    binding = Binding.NONE.equals(binding) ? null : binding;
  }

  Binding bound() {
    return Objects.requireNonNullElse(binding, Binding.NONE);
  }

  static Optional<Deployment> of(Store store) {
    return store.deployment().map(Deployment::parse);
  }

  /** As {@link #of}, but cheap enough to poll, and so it may lag. */
  static Optional<Deployment> peek(Store store) {
    return store.peekDeployment().map(Deployment::parse);
  }

  /** As {@link #of}, but free: it is the newest that this process has read. */
  static Optional<Deployment> known(Store store) {
    return store.knownDeployment().map(Deployment::parse);
  }

  /** Makes {@code job} the store's job, unless it could not read the records that are kept. */
  static Deployment make(Store store, Candidate job) {
    while (true) {
      Optional<Deployment> last = of(store);
      if (last.isEmpty()) {
        Deployment first = after(last, Map.of(), store, job);
        store.deploy(first.json());
        return first;
      }
      Optional<Deployment> next = last.get().tryToReplace(store, job);
      if (next.isPresent()) {
        return next.get();
      }
    }
  }

  /** As {@link #make}, but returns false and yields if another job was deployed meanwhile. */
  boolean replaceWith(Store store, Candidate job) {
    while (tryToReplace(store, job).isEmpty()) {
      if (!of(store).equals(Optional.of(this))) {
        return false;
      }
    }
    return true;
  }

  /** Commits the job and its schemas together, unless either has been changed meanwhile. */
  private Optional<Deployment> tryToReplace(Store store, Candidate job) {
    Optional<byte[]> seen = store.schemas();
    SchemaChange change = schemaChange(store, seen, job);
    Optional<byte[]> schemas = change.applyTo(seen);
    Deployment next = after(Optional.of(this), change.formats(), store, job);
    return store.deployIf(current -> parse(current).equals(this), seen, next.json(), schemas)
        ? Optional.of(next)
        : Optional.empty();
  }

  /** Throws if {@code job} could not take this one's place. It writes nothing. */
  void checkReplacement(Store store, Candidate job) {
    Optional<byte[]> seen = store.schemas();
    var unused = schemaChange(store, seen, job).applyTo(seen);
  }

  private SchemaChange schemaChange(Store store, Optional<byte[]> schemas, Candidate job) {
    // Schemas are saved before the first batch is accepted, except in a store of version 0.1.
    boolean mayHaveRecords = schemas.isPresent() || store.accepted() > 0;
    return new SchemaChange(
        job.graph(), mayHaveRecords ? inputs : Map.of(), hasCodeOf(store.head().job()));
  }

  /** Commits {@code next} if this is still the store's record, and returns whether it did. */
  boolean replaceWith(Store store, Deployment next) {
    Optional<byte[]> schemas = store.schemas();
    return store.deployIf(current -> parse(current).equals(this), schemas, next.json(), schemas);
  }

  Deployment with(Rollout other) {
    return new Deployment(origin, deployedAtMillis, className, jars, inputs, codes, other, binding);
  }

  /** Returns this without the list of codes, which only the newest deployment needs. */
  Deployment asEarlier() {
    return new Deployment(
        origin, deployedAtMillis, className, jars, inputs, List.of(), rollout, binding);
  }

  /** Returns this deployment and the earlier ones, newest first, each without earlier ones. */
  List<Deployment> andEarlier() {
    return Stream.concat(Stream.of(with(rollout.following(List.of()))), rollout.earlier().stream())
        .toList();
  }

  /** Returns whether the jars at the origin have other bytes now. Sizes and times prove nothing. */
  boolean differsFromOrigin() {
    List<String> here = origin.read().keySet().stream().map(StoredJar::hash).toList();
    return !here.isEmpty()
        && !here.equals(jars.stream().map(StoredJar::at).map(StoredJar::hash).toList());
  }

  /**
   * Returns whether this installation's built-in job should take this one's place. An older release
   * never does, and nor does code that was here before, so that machines settle during a rolling
   * upgrade.
   */
  boolean isUpgradedBy(Candidate job) {
    Optional<Version> deployed = releaseOf(jars.stream().map(StoredJar::at).toList());
    boolean older =
        deployed
            .flatMap(old -> releaseOf(job.jars()).filter(now -> now.compareTo(old) < 0))
            .isPresent();
    return !older && !codes.contains(job.code());
  }

  /** Throws if {@code graph} would read or write an input's records in another format. */
  void checkInputsOf(Graph graph) {
    for (Input<?> input : graph.inputs()) {
      String format = InputFormat.of(input);
      if (!format.equals(inputs.get(input.name()))) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            """
            In this process %s declares its input '%s' as %s, but it was deployed with %s. \
            Nothing was accepted or published. Give this process the settings that define() read \
            when the job was deployed, or deploy it again."""
                .formatted(
                    className,
                    input.name(),
                    format,
                    inputs.getOrDefault(input.name(), "no such input")));
      }
    }
  }

  private static Deployment after(
      Optional<Deployment> last, Map<String, String> keptInputs, Store store, Candidate job) {
    Map<String, String> inputs = new TreeMap<>(keptInputs);
    job.graph().inputs().forEach(input -> inputs.put(input.name(), InputFormat.of(input)));
    return new Deployment(
        job.origin(),
        System.currentTimeMillis(),
        job.className(),
        job.copyTo(store.storage(), last.map(Deployment::jars).orElse(List.of())),
        inputs,
        Stream.concat(Stream.of(job.code()), last.stream().flatMap(old -> old.codes.stream()))
            .distinct()
            .limit(REMEMBERED_CODES)
            .toList(),
        Rollout.after(last, store.head()),
        job.binding());
  }

  /** Returns the earlier deployment whose code made the newest version, if there is one. */
  Optional<Deployment> earlierMakerOfHead(Store store) {
    if (rollout.earlier().isEmpty()) {
      return Optional.empty();
    }
    String maker = store.head().job();
    return rollout.earlier().stream().filter(it -> it.hasCodeOf(maker)).findFirst();
  }

  private boolean hasCodeOf(String identity) {
    List<StoredJar> stored = jars.stream().map(StoredJar::at).toList();
    String own = Identity.of(className, stored, origin.parameters(), PlanFingerprint.NONE);
    return Identity.withoutPlan(own).equals(Identity.withoutPlan(identity));
  }

  private static Optional<Version> releaseOf(Collection<StoredJar> jars) {
    return jars.stream()
        .map(jar -> OUR_JAR.matcher(jar.name()))
        .filter(Matcher::matches)
        .map(name -> Version.parse(name.group(1)))
        .findFirst();
  }

  private byte[] json() {
    return JSON.valueToTree(this).toString().getBytes(StandardCharsets.UTF_8);
  }

  private static Deployment parse(byte[] json) {
    try {
      return JSON.readValue(json, Deployment.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
