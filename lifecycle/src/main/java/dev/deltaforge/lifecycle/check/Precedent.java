package dev.deltaforge.lifecycle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A version of the store whose batches a restore has replayed here. The next run ends at the same
 * batch. If the same job gives the same tables, it passes the checks as that version did, by itself
 * or by an approval. Later batches are judged by the sizes that the tables had there.
 *
 * <p>It holds until a version reflects those batches, so nothing has to end it. Part of the store's
 * format.
 *
 * @param base the id of this store's newest version at the time of the replay
 * @param inputVersion by this store's numbers
 * @param job the identity of the original's live job, or null if that version is lost
 * @param tables each table's digest, or none if that version is lost
 * @param sizes by table, up to and with that version
 */
public record Precedent(
    String base,
    long inputVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) String job,
    Map<String, String> tables,
    Map<String, RecentSizes> sizes) {

  /** Returns the precedent that no version has yet caught up with, if there is one. */
  public static Optional<Precedent> after(Version head, Store store) {
    return savedIn(store)
        .filter(it -> it.base.equals(head.id()) || head.inputVersion() < it.inputVersion);
  }

  /** Returns the input version at which the next version must end, if it has new batches. */
  public static Optional<Long> inputAfter(Version head, Store store) {
    return savedIn(store).map(Precedent::inputVersion).filter(it -> it > head.inputVersion());
  }

  /** Returns the last precedent that a store was given, even if a version has caught up with it. */
  public static Optional<Precedent> savedIn(Store store) {
    return store
        .history()
        .precedent()
        .map(json -> SavedJson.read(json.getBytes(UTF_8), Precedent.class));
  }

  /** Returns a precedent of which nothing is known but where it ends. */
  public static Precedent upTo(long inputVersion, Store store) {
    return new Precedent(store.head().id(), inputVersion, null, Map.of(), Map.of());
  }

  /** Returns this with what the original knows of its version. */
  public Precedent describedBy(Version version, Store original, String liveJob) {
    Map<String, RecentSizes> saved;
    try {
      saved = Checks.passedBy(version, original).sizes();
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.EXPIRED) {
        Damage.require(e);
      }
      saved = sizesInSummaries(version, original);
    }
    return new Precedent(
        base,
        inputVersion,
        liveJob,
        digestsOf(version.tables()),
        plus(saved, version, Instant.now()));
  }

  /** Returns this with what another store's precedent knows of the same version. */
  public Precedent describedAs(Precedent other) {
    return new Precedent(base, inputVersion, other.job, other.tables, other.sizes);
  }

  public void saveIn(Store store) {
    store.history().savePrecedent(new String(SavedJson.write(this), UTF_8));
  }

  boolean isRepeatedBy(String maker, long input, List<Table> result) {
    return job != null
        && JobIdentity.codeOf(job).equals(JobIdentity.codeOf(maker))
        && input == inputVersion
        && tables.equals(digestsOf(result));
  }

  /** Knows no approval, so a shrinkage that was approved may be held once more. */
  private static Map<String, RecentSizes> sizesInSummaries(Version last, Store original) {
    Map<String, RecentSizes> sizes = Map.of();
    List<Version> newestFirst = original.kept().history(Integer.MAX_VALUE);
    for (int i = newestFirst.size() - 1;
        i > 0 && newestFirst.get(i).number() < last.number();
        i--) {
      sizes = plus(sizes, newestFirst.get(i), newestFirst.get(i - 1).published());
    }
    return sizes;
  }

  private static Map<String, RecentSizes> plus(
      Map<String, RecentSizes> sizes, Version version, Instant until) {
    return version.tables().stream()
        .collect(
            Collectors.toMap(
                Table::name,
                it ->
                    sizes
                        .getOrDefault(it.name(), RecentSizes.NONE)
                        .with(it.digest().rows(), until)));
  }

  private static Map<String, String> digestsOf(List<Table> tables) {
    return tables.stream().collect(Collectors.toMap(Table::name, it -> it.digest().hex()));
  }
}
