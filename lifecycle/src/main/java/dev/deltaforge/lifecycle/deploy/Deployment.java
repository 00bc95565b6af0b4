package dev.deltaforge.lifecycle.deploy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.engine.schema.InputFormat;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.formats.ingest.FormerInput;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Failure;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The job that a store runs, as the store records it. The names of the components, also of the
 * nested records, are stored as JSON.
 *
 * @param jars the copies of the jars at its origin
 * @param files the copies of its declared files, by name
 * @param region null if an earlier release deployed it, until a process is about to publish
 * @param inputs the format in which this job, or else the latest earlier one, declared each input
 * @param deleteMarkers likewise their delete markers, which older releases did not record
 * @param orderFields likewise the fields by which they are ordered
 * @param caseSensitive likewise those whose records are marked {@code CaseSensitive}
 * @param replacesSurrogates likewise those marked {@code ReplacesSurrogates}
 * @param hasChecks likewise whether each has a check or declares how to read CSV, which older
 *     releases did not record
 * @param codes this job's code and that of the latest ones before it, newest first
 * @param rollout whether it is live yet, and the deployments before it
 * @param binding null if it is empty, so that earlier releases can read such a record
 */
@JsonIgnoreProperties("stamps") // Version 0.1 recorded the sizes and times of the jars.
record Deployment(
    Deployment.JobOrigin origin,
    long deployedAtMillis,
    String className,
    List<String> jars,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) Region region,
    Map<String, String> inputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> deleteMarkers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> orderFields,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> caseSensitive,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> replacesSurrogates,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Boolean> hasChecks,
    List<String> codes,
    Deployment.Rollout rollout,
    @JsonInclude(JsonInclude.Include.NON_NULL) JobBinding binding) {
  private static final ObjectMapper JSON = new ObjectMapper(Json.anyNames());
  private static final Pattern OUR_JAR =
      Pattern.compile("deltaforge-[a-z]+-(\\d[\\w.]*(-\\w+)?)\\.jar");

  /** Each upload and each run asks for the same record several times. */
  private static volatile Map.Entry<byte[], Deployment> lastParsed;

  Deployment {
    files = Objects.requireNonNullElse(files, Map.of());
    rollout = Objects.requireNonNullElse(rollout, Rollout.FIRST);
    deleteMarkers = Objects.requireNonNullElse(deleteMarkers, Map.of());
    orderFields = Objects.requireNonNullElse(orderFields, Map.of());
    caseSensitive = Objects.requireNonNullElse(caseSensitive, Set.of());
    replacesSurrogates = Objects.requireNonNullElse(replacesSurrogates, Set.of());
    hasChecks = Objects.requireNonNullElse(hasChecks, Map.of());
    binding = JobBinding.NONE.equals(binding) ? null : binding;
  }

  Bundle bundle() {
    return new Bundle(
        jars,
        origin.parameters(),
        files,
        origin.declarations(),
        Objects.requireNonNullElseGet(region, Region::ofThisProcess));
  }

  /** Returns this, with a region for each deployment that has none. */
  Deployment orInRegion(Region other) {
    List<Deployment> earlier = rollout.earlier.stream().map(it -> it.orInRegion(other)).toList();
    return with(Objects.requireNonNullElse(region, other), codes, rollout.following(earlier));
  }

  /** An older release recorded no delete markers, so then only the usual one is known. */
  FormerInput recorded(String input) {
    return new FormerInput(
        inputs.get(input),
        deleteMarkers.getOrDefault(input, "deleted"),
        Optional.ofNullable(orderFields.get(input)),
        caseSensitive.contains(input),
        replacesSurrogates.contains(input));
  }

  /** The release that first required a costly map's label also began to record delete markers. */
  boolean mayLackLabels() {
    return deleteMarkers.isEmpty();
  }

  JobBinding bound() {
    return Objects.requireNonNullElse(binding, JobBinding.NONE);
  }

  static Optional<Deployment> of(Store store) {
    return store.deployment().map(Deployment::parse);
  }

  /** As {@link #of}, but cheap enough to poll, and so it may lag. */
  static Optional<Deployment> peek(Store store) {
    return store.peekDeployment().map(Deployment::parse);
  }

  /** As {@link #of}, but without I/O: it is the newest that this process has read. */
  static Optional<Deployment> known(Store store) {
    return store.knownDeployment().map(Deployment::parse);
  }

  /** Commits both if this and {@code seen} are still the store's, and returns whether it did. */
  boolean replaceWith(
      Store store, Optional<byte[]> seen, Deployment next, Optional<byte[]> schemas) {
    return store.deployIf(current -> parse(current).equals(this), seen, next.json(), schemas);
  }

  /**
   * Returns the key under which the loaded job is cached. Each deployment has its own, even with
   * the same jars, since the settings that its {@code define} reads may have changed.
   */
  String key() {
    return deployedAtMillis + " " + className + " " + bundle() + bound();
  }

  Deployment with(Rollout other) {
    return with(region, codes, other);
  }

  private Deployment with(Region newRegion, List<String> newCodes, Rollout newRollout) {
    return new Deployment(
        origin,
        deployedAtMillis,
        className,
        jars,
        files,
        newRegion,
        inputs,
        deleteMarkers,
        orderFields,
        caseSensitive,
        replacesSurrogates,
        hasChecks,
        newCodes,
        newRollout,
        binding);
  }

  /** Returns this without the list of codes, which only the newest deployment needs. */
  Deployment asEarlier() {
    return with(region, List.of(), rollout);
  }

  /** Returns this deployment and the earlier ones, newest first, each without earlier ones. */
  List<Deployment> andEarlier() {
    return Stream.concat(Stream.of(with(rollout.following(List.of()))), rollout.earlier().stream())
        .toList();
  }

  /** Returns whether the jars at the origin have other bytes now. Sizes and times prove nothing. */
  boolean differsFromOrigin() {
    List<String> here =
        CandidateJob.jarsAt(origin).keySet().stream().map(BundleFile::hash).toList();
    return !here.isEmpty() && !here.equals(hashesOfJars());
  }

  /**
   * Returns whether this installation's built-in job should take the place of {@code old}, which is
   * this deployment or an earlier one. An older release never does, and nor does code that was here
   * before, so that machines settle during a rolling upgrade.
   */
  boolean isUpgrade(Deployment old, CandidateJob job) {
    Optional<ModuleDescriptor.Version> deployed =
        releaseOf(old.jars.stream().map(BundleFile::at).toList());
    int order =
        deployed.flatMap(then -> releaseOf(job.jars()).map(now -> now.compareTo(then))).orElse(0);
    // The code may have come only with another job, such as a preview, that never went live.
    boolean wasNeverTried =
        order > 0
            && rollout.phase() == Phase.FAILED
            && (rollout.onHold()
                || !origin.equals(old.origin)
                || !Objects.equals(region, old.region));
    return wasNeverTried || (order >= 0 && !codes.contains(job.code()));
  }

  /** Throws if {@code graph} would read or write an input's records in another format. */
  void checkInputsOf(Graph graph) {
    for (Input<?> input : graph.inputs()) {
      String name = input.name();
      checkSame(name, "as", InputFormat.of(input), inputs.getOrDefault(name, "no such input"));
      String marker = input.deleteMarker();
      checkSame(name, "with the delete marker", marker, deleteMarkers.getOrDefault(name, marker));
    }
  }

  private void checkSame(String input, String how, String declared, String deployed) {
    if (!declared.equals(deployed)) {
      throw new UnfitJobException(
          """
          In this process %s declares its input '%s' %s %s, but it was deployed with %s. \
          Nothing was accepted or published. Give this process the settings that define() read \
          when the job was deployed, or deploy it again."""
              .formatted(className, input, how, declared, deployed));
    }
  }

  /** Returns the earlier deployment whose code made the newest version, if there is one. */
  Optional<Deployment> earlierMakerOfHead(Store store) {
    if (rollout.earlier().isEmpty()) {
      return Optional.empty();
    }
    String maker = store.head().job();
    if (maker.equals(rollout.job()) && rollout.phase() != Phase.FAILED) {
      return Optional.empty();
    }
    // Several deployments may have the same jars, and yet have read other values in define().
    return rollout.earlier().stream()
        .filter(it -> it.hasCodeOnAnyPlatformOf(maker))
        .min(
            Comparator.comparing((Deployment it) -> !maker.equals(it.rollout().job()))
                .thenComparing(it -> it.rollout().phase() != Phase.LIVE));
  }

  /** Returns whether its jars and parameters are those in a job's identity. It loads no job. */
  boolean hasCodeOf(String identity) {
    return identityWithoutPlan().equals(JobIdentity.withoutPlan(identity));
  }

  /**
   * Returns whether this is {@code refused} once more, with only its files and the like declared.
   */
  boolean mends(Deployment refused) {
    Map<String, String> parameters = new TreeMap<>(refused.origin.parameters());
    parameters.keySet().removeAll(files.keySet());
    return className.equals(refused.className)
        && hashesOfJars().equals(refused.hashesOfJars())
        && origin.parameters().equals(parameters);
  }

  private List<String> hashesOfJars() {
    return jars.stream().map(BundleFile::at).map(BundleFile::hash).toList();
  }

  /** As {@link #hasCodeOf}, whatever Java and release loaded it. */
  boolean hasCodeOnAnyPlatformOf(String identity) {
    return JobIdentity.codeOf(identityWithoutPlan()).equals(JobIdentity.codeOf(identity));
  }

  /** As {@link #hasCodeOnAnyPlatformOf}, also for the revision. */
  boolean isDeploymentOf(String identity) {
    return hasCodeOnAnyPlatformOf(identity)
        && bound().revision().equals(JobIdentity.revisionOf(identity));
  }

  /**
   * Returns this as still to be built if it is recorded as live, but an earlier deployment made
   * {@code head}. That one's first run may have been committing when this was deployed.
   */
  Deployment asOf(Version head) {
    if (rollout.phase != Phase.LIVE || !Rollout.waitsForBuild(head) || isDeploymentOf(head.job())) {
      return this;
    }
    return rollout.earlier.stream()
        .filter(it -> it.isDeploymentOf(head.job()))
        .findFirst()
        .map(maker -> withLive(maker.rollout.number, head.job()))
        .map(it -> it.with(it.rollout.in(Phase.BUILDING)))
        .orElse(this);
  }

  /** Returns this, with the deployment of that number live in place of any other. */
  Deployment withLive(long number, String job) {
    return withEach(
        it ->
            it.rollout.number == number
                ? it.with(it.rollout.of(job).in(Phase.LIVE))
                : it.rollout.phase == Phase.LIVE ? it.with(it.rollout.in(Phase.RETIRED)) : it);
  }

  /** Applies a change to this deployment, and to each earlier one. */
  Deployment withEach(UnaryOperator<Deployment> change) {
    List<Deployment> all = andEarlier().stream().map(change).toList();
    return all.get(0).with(all.get(0).rollout.following(List.copyOf(all.subList(1, all.size()))));
  }

  /** Returns whether the failure of this deployment or of an earlier one may quote a record. */
  boolean mayQuoteRecords() {
    return !equals(withEach(Deployment::withoutQuotes));
  }

  Deployment withoutQuotes() {
    return rollout.failure == null ? this : with(rollout.failedWith(rollout.failure.erased()));
  }

  /** Says how its class, jars and parameters differ from an earlier one's. It loads no job. */
  String changeFrom(Deployment earlier) {
    String before = earlier.identityWithoutPlan();
    String after = identityWithoutPlan();
    return before.equals(after)
        ? "the same jars and parameters"
        : JobIdentity.difference(before, after);
  }

  private String identityWithoutPlan() {
    return JobIdentity.of(className, bundle());
  }

  private static Optional<ModuleDescriptor.Version> releaseOf(Collection<BundleFile> jars) {
    return jars.stream()
        .map(jar -> OUR_JAR.matcher(jar.name()))
        .filter(Matcher::matches)
        .map(name -> ModuleDescriptor.Version.parse(name.group(1)))
        .findFirst();
  }

  byte[] json() {
    return JSON.valueToTree(this).toString().getBytes(StandardCharsets.UTF_8);
  }

  static Deployment parse(byte[] json) {
    Map.Entry<byte[], Deployment> last = lastParsed;
    if (last != null && Arrays.equals(last.getKey(), json)) {
      return last.getValue();
    }
    try {
      Deployment parsed = JSON.readValue(json, Deployment.class);
      lastParsed = Map.entry(json.clone(), parsed);
      return parsed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Where a job came from.
   *
   * @param pipeline a name that its jars declare, or a class
   * @param paths the user's jars; none for a built-in job
   * @param parameters what its {@code define} is given. Version 0.1 recorded none
   */
  record JobOrigin(
      String pipeline,
      List<String> paths,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> parameters,
      Declarations declarations) {
    JobOrigin {
      declarations = Objects.requireNonNullElse(declarations, Declarations.NONE);
      parameters = parameters == null ? Map.of() : new TreeMap<>(parameters);
    }

    static JobOrigin of(String pipeline, JobSpec spec) {
      return new JobOrigin(
          pipeline,
          spec.jars().stream().map(jar -> LocalPaths.absolute(jar).toString()).toList(),
          spec.parameters(),
          spec.declarations());
    }

    boolean isBuiltIn() {
      return paths.isEmpty();
    }
  }

  /**
   * How far a deployment has come, and the deployments before it. The phases may lag behind the
   * version log, since the cutover is a single commit to that log and is noted here afterwards.
   *
   * @param job the identity of its job; null until some process has loaded it
   * @param earlier newest first, each without earlier ones of its own. The live one is never
   *     dropped.
   * @param claimed the version as which some process may be committing the cutover; or null. See
   *     {@link CutoverFence}
   * @param onHold whether its cutover needs an approval, whatever its checks find
   */
  record Rollout(
      long number,
      Phase phase,
      String job,
      Failure failure,
      List<Deployment> earlier,
      @JsonInclude(JsonInclude.Include.NON_NULL) Long claimed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onHold) {
    /** The rollout of a store's first job, and of one that release 0.1 deployed. */
    static final Rollout FIRST = new Rollout(1, Phase.LIVE, null, null, List.of(), null, false);

    private static final int REMEMBERED = 10;

    /**
     * Returns the rollout of a job which follows {@code last}. Until a version reflects a batch,
     * there is nothing to keep fresh, so the job is live at once.
     */
    static Rollout after(Optional<Deployment> last, Version head) {
      if (last.isEmpty()) {
        return FIRST;
      }
      boolean waits = waitsForBuild(head);
      List<Deployment> earlier = new ArrayList<>();
      for (Deployment old : last.get().andEarlier()) {
        Rollout was = old.rollout();
        if (was.phase == Phase.LIVE) {
          String job = Objects.requireNonNullElse(was.job, head.job());
          earlier.add(old.with(was.of(job).in(waits ? Phase.LIVE : Phase.RETIRED)));
        } else if (earlier.size() < REMEMBERED) {
          earlier.add(was.phase == Phase.BUILDING ? old.with(was.in(Phase.SUPERSEDED)) : old);
        }
      }
      earlier.replaceAll(Deployment::asEarlier);
      long number = last.get().rollout().number + 1;
      return new Rollout(
          number, waits ? Phase.BUILDING : Phase.LIVE, null, null, earlier, null, false);
    }

    static boolean waitsForBuild(Version head) {
      return head.inputVersion() > 0;
    }

    /**
     * Returns whether its build failed in a way that would have ended it, had the live job been
     * there to go on.
     */
    boolean waitsForInput() {
      return phase == Phase.BUILDING
          && failure != null
          && DeploymentRunner.endsTheDeployment(failure.code());
    }

    Rollout in(Phase next) {
      return new Rollout(
          number,
          next,
          job,
          next == Phase.LIVE ? null : failure,
          earlier,
          next == Phase.BUILDING ? claimed : null,
          onHold);
    }

    Rollout of(String identity) {
      return new Rollout(number, phase, identity, failure, earlier, claimed, onHold);
    }

    Rollout failedWith(Failure why) {
      return new Rollout(number, phase, job, why, earlier, claimed, onHold);
    }

    Rollout following(List<Deployment> others) {
      return new Rollout(number, phase, job, failure, others, claimed, onHold);
    }

    Rollout claiming(long version) {
      return new Rollout(number, phase, job, failure, earlier, version, onHold);
    }

    Rollout holding(boolean holds) {
      return new Rollout(number, phase, job, failure, earlier, claimed, holds);
    }

    /** Returns whether it has yet to go live, and may do so only once it is approved. */
    boolean waitsForApproval() {
      return onHold && phase == Phase.BUILDING;
    }
  }
}
