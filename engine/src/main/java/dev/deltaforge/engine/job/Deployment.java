package dev.deltaforge.engine.job;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The job that a store runs, as the store records it.
 *
 * @param stamps of the jars at the origin, when they were copied
 * @param jars their copies
 * @param inputs the format of each input that this job or an earlier one declared
 * @param codes this job's code and that of the latest ones before it, newest first
 */
record Deployment(
    Origin origin,
    List<String> stamps,
    long deployedAtMillis,
    String className,
    List<String> jars,
    Map<String, String> inputs,
    List<String> codes) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int REMEMBERED_CODES = 100;

  static Optional<Deployment> of(Store store) {
    return store.deployment().map(Deployment::parse);
  }

  /** Makes {@code job} the store's job, unless it could not read the records that are kept. */
  static Deployment make(Store store, Candidate job) {
    Optional<Deployment> last = of(store);
    Map<String, String> inputs = new TreeMap<>();
    if (last.isPresent() && store.accepted() > 0) {
      inputs.putAll(last.get().inputs);
    }
    for (Input<?> input : job.graph().inputs()) {
      String format = InputFormat.of(input);
      String kept = inputs.put(input.name(), format);
      if (kept != null && !kept.equals(format)) {
        throw otherFormat(input.name(), format, kept);
      }
    }
    Deployment next =
        new Deployment(
            job.origin(),
            job.stamps(),
            System.currentTimeMillis(),
            job.className(),
            job.copyTo(store.storage(), last.map(Deployment::jars).orElse(List.of())),
            inputs,
            Stream.concat(Stream.of(job.code()), last.stream().flatMap(old -> old.codes.stream()))
                .distinct()
                .limit(REMEMBERED_CODES)
                .toList());
    store.deploy(JSON.valueToTree(next).toString().getBytes(StandardCharsets.UTF_8));
    return next;
  }

  /**
   * Returns whether a job found at the origin should take this one's place. Code that was here
   * before comes back only if it was put there since, so machines with different copies settle.
   */
  boolean yieldsTo(Candidate job) {
    long modified = origin.jarsHere().stream().mapToLong(File::lastModified).max().orElse(0);
    boolean putBack = deployedAtMillis < modified && modified <= System.currentTimeMillis();
    int age = codes.indexOf(job.code());
    return age < 0 || (age > 0 && putBack);
  }

  private static Deployment parse(byte[] json) {
    try {
      return JSON.readValue(json, Deployment.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DeltaForgeException otherFormat(String input, String declared, String kept) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        Cannot deploy this job: it declares its input '%s' as %s, but the store keeps %s, and \
        no other fields. The store still has its old job.
        Give the input a new name, or start a new store, and submit the records again."""
            .formatted(input, declared, kept));
  }
}
