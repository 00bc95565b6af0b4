package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.formats.json.UnknownCheck;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.slf4j.LoggerFactory;

/**
 * Keeps uploads going while a deployed job cannot be loaded. A stand-in has the inputs that the
 * deployment recorded, and no tables. It never publishes. An input that may have checks takes no
 * new batch, since nothing can run them.
 */
final class StandIns {
  /** Spares each upload another try at loading the job. Runs go on trying. */
  private static final Map<Store, StandIn> BY_STORE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The parameters of the constructor of {@link Input}, which can set all that its methods can. */
  private static final String CONSTRUCTS =
      "Ljava/lang/Class;ILjava/lang/String;Ljava/util/Optional;|Struct;ILjava/lang/String;Ljava/util/Optional;";

  private static final Pattern SETS_MARKER = Pattern.compile("deletedWhen|" + CONSTRUCTS);
  private static final Pattern SETS_CHECK =
      Pattern.compile("checkingKeys|checkingRecords|" + CONSTRUCTS);

  private record StandIn(String key, JobCode job) {}

  private StandIns() {}

  /** Returns the deployment's job, or a stand-in if the guard refuses that job. */
  static JobCode jobOrStandIn(Store store, Deployment deployment) {
    StandIn known = BY_STORE.get(store);
    if (known != null && known.key.equals(deployment.key())) {
      return known.job;
    }
    try {
      return Jobs.load(store, deployment);
    } catch (RefusedException refusal) {
      JobCode job = of(store, deployment, refusal);
      BY_STORE.put(store, new StandIn(deployment.key(), job));
      LoggerFactory.getLogger(StandIns.class)
          .warn(
              "Until the job is deployed again, only inputs without checks take batches, which stay pending. {}",
              refusal.getMessage());
      return job;
    } catch (UnfitJobException e) {
      // It was loaded where it was deployed, and the request that needs it now is not at fault.
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
    }
  }

  /** Says that the deployment's job has been loaded after all, as when a file was removed. */
  static void forget(Store store, Deployment deployment) {
    BY_STORE.computeIfPresent(store, (same, it) -> it.key.equals(deployment.key()) ? null : it);
  }

  /** Returns a stand-in for a job that cannot be loaded for this reason. */
  static JobCode of(Store store, Deployment deployment, DeltaForgeException refusal) {
    if (!deployment.deleteMarkers().keySet().containsAll(deployment.inputs().keySet())
        && mayCall(SETS_MARKER, store, deployment)) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          refusal.getMessage()
              + " Until then no batch is accepted, since the release that deployed the job did not record which field marks a delete.",
          refusal);
    }
    List<Input<?>> inputs = new ArrayList<>();
    for (String name : deployment.inputs().keySet()) {
      Input<?> input = deployment.recorded(name).standIn(name);
      boolean mayHaveChecks =
          Objects.requireNonNullElseGet(
              deployment.hasChecks().get(name), () -> mayCall(SETS_CHECK, store, deployment));
      inputs.add(
          mayHaveChecks ? input.checkingKeys(new UnknownCheck(refusal.getMessage())) : input);
    }
    return withInputs(deployment, inputs);
  }

  /** Returns a stand-in for reading what is kept of an input that no remembered job declares. */
  static JobCode toRead(Deployment deployment, String input) {
    return withInputs(deployment, List.of(deployment.recorded(input).standIn(input)));
  }

  private static JobCode withInputs(Deployment deployment, List<Input<?>> inputs) {
    String code = JobIdentity.of(deployment.className(), deployment.bundle());
    return new JobCode(
        JobIdentity.with(code, PlanFingerprint.NONE, deployment.bound().revision()),
        new Graph(inputs, List.of(), StandIns.class.getClassLoader()),
        deployment.className(),
        deployment.jars(),
        PlanFingerprint.NONE,
        Map.of());
  }

  /** Returns false if no class in the job's jars names such a method. */
  private static boolean mayCall(Pattern method, Store store, Deployment deployment) {
    return deployment.jars().stream()
        .anyMatch(jar -> BundleFile.at(jar).read(store.storage(), in -> mayCall(method, in)));
  }

  private static boolean mayCall(Pattern method, InputStream jar) throws IOException {
    try (ZipInputStream files = new ZipInputStream(jar)) {
      ZipEntry file = files.getNextEntry();
      // A jar that starts with a script cannot be read as a stream.
      boolean may = file == null;
      for (; file != null && !may; file = files.getNextEntry()) {
        may =
            file.getName().endsWith(".class")
                && !file.getName().startsWith("dev/deltaforge/api/")
                && method
                    .matcher(new String(files.readAllBytes(), StandardCharsets.ISO_8859_1))
                    .find();
      }
      return may;
    }
  }
}
