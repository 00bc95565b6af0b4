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
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.slf4j.LoggerFactory;

/**
 * Keeps uploads going while the guard refuses a deployed job's {@code define}. A stand-in has the
 * inputs that the deployment recorded, without checks, and no tables. It never publishes.
 */
final class StandIns {
  /** Spares each upload another try at loading the job. Runs go on trying. */
  private static final Map<Store, StandIn> BY_STORE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The method of {@link Input} that takes a delete marker, and its constructor's parameters. */
  private static final Pattern SETS_MARKER =
      Pattern.compile("deletedWhen|Ljava/lang/Class;ILjava/lang/String;Ljava/util/Optional;");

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
              "Until the job is deployed again, batches are accepted without its checks, and stay pending. {}",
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

  private static JobCode of(Store store, Deployment deployment, RefusedException refusal) {
    if (!deployment.deleteMarkers().keySet().containsAll(deployment.inputs().keySet())
        && deployment.jars().stream()
            .anyMatch(jar -> BundleFile.at(jar).read(store.storage(), StandIns::maySetMarker))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          refusal.getMessage()
              + " Until then no batch is accepted, since the release that deployed the job did not record which field marks a delete.",
          refusal);
    }
    List<Input<?>> inputs =
        deployment.inputs().keySet().stream()
            .<Input<?>>map(name -> deployment.recorded(name).standIn(name))
            .toList();
    String code = JobIdentity.of(deployment.className(), deployment.bundle());
    return new JobCode(
        JobIdentity.with(code, PlanFingerprint.NONE, deployment.bound().revision()),
        new Graph(inputs, List.of(), StandIns.class.getClassLoader()),
        deployment.className(),
        deployment.jars());
  }

  /** Returns false if no class in the jar can give an input any but the usual delete marker. */
  private static boolean maySetMarker(InputStream jar) throws IOException {
    try (ZipInputStream files = new ZipInputStream(jar)) {
      ZipEntry file = files.getNextEntry();
      // A jar that starts with a script cannot be read as a stream.
      boolean may = file == null;
      for (; file != null && !may; file = files.getNextEntry()) {
        may =
            file.getName().endsWith(".class")
                && !file.getName().startsWith("dev/deltaforge/api/")
                && SETS_MARKER
                    .matcher(new String(files.readAllBytes(), StandardCharsets.ISO_8859_1))
                    .find();
      }
      return may;
    }
  }
}
