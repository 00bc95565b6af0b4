package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.IdentityGuard;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.StoreIdentity;
import dev.deltaforge.zset.Partitions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * All that one store has on record: what was fixed when it was made, and its four logs.
 *
 * @param home the prefix under which they lie
 */
public record StoreLogs(
    String home,
    StoreMetadata metadata,
    BatchLog batches,
    VersionLog versions,
    Register<RetentionState> retentionState,
    Register<Deployment> deployment) {
  // These names are part of the format. The retention log is /upkeep.
  static final String BATCHES = "/batches";
  static final String VERSIONS = "/versions";
  static final String RETENTION = "/upkeep";
  static final String DEPLOYMENT = "/deployment";

  /**
   * What the engine saves about its job, in Base64.
   *
   * @param job its description, or null before the first
   * @param schemas those of its inputs, or null if none have been saved
   * @param holds the results that failed its checks, or null if none ever has
   */
  // Format 7 kept this for the replay of a restore.
  @JsonIgnoreProperties("precedent")
  public record Deployment(
      String job,
      @JsonInclude(JsonInclude.Include.NON_NULL) String schemas,
      @JsonInclude(JsonInclude.Include.NON_NULL) String holds) {

    public Deployment withJob(byte[] next) {
      return new Deployment(Base64.getEncoder().encodeToString(next), schemas, holds);
    }

    public Deployment withSchemas(Optional<byte[]> next) {
      return new Deployment(job, next.map(Base64.getEncoder()::encodeToString).orElse(null), holds);
    }

    public Deployment withHolds(byte[] next) {
      return new Deployment(job, schemas, Base64.getEncoder().encodeToString(next));
    }

    public Optional<byte[]> holdBytes() {
      return Optional.ofNullable(holds).map(Base64.getDecoder()::decode);
    }

    public Optional<byte[]> jobBytes() {
      return Optional.ofNullable(job).map(Base64.getDecoder()::decode);
    }

    public Optional<byte[]> schemaBytes() {
      return Optional.ofNullable(schemas).map(Base64.getDecoder()::decode);
    }
  }

  /** Returns the confirmed last slot of each log. */
  public List<Long> position() {
    return List.of(
        batches.entries().lastKey(),
        versions.head().number(),
        retentionState.number(),
        deployment.number());
  }

  /** Returns whether no process of this release has written to these logs. */
  public boolean hasEarlierFormat() {
    return deployment.hasEarlierFormat();
  }

  /** Returns whether the release that last wrote to these logs can follow a file prefix. */
  public boolean knowFilePrefixes() {
    return !deployment.predates(8);
  }

  /** Has {@code listener} hear when any process adds to the log of batches. */
  public Watch watchBatches(Storage storage, Runnable listener) {
    return storage.watch(home + BATCHES, listener);
  }

  /** Has {@code listener} hear when any process changes the deployment. */
  public Watch watchDeployment(Storage storage, Runnable listener) {
    return storage.watch(home + DEPLOYMENT, listener);
  }

  /** Has {@code listener} hear when any process adds to the retention log. */
  public Watch watchRetention(Storage storage, Runnable listener) {
    return storage.watch(home + RETENTION, listener);
  }

  /** Writes the logs, and installs them in one step: a store exists whole or not at all. */
  public static void create(Storage storage, StoreMetadata metadata, Instant now) {
    LogStore logs = LogStore.of(storage);
    storage.prepare("");
    refuseIfUsed(storage);
    storage.folders().ifPresent(FolderStorage::requireOwnFolders);
    Privacy.protect(storage);
    storage.drawFilePrefix();
    Folders.DATA.forEach(storage::prepare);
    String home = logs.newHome();
    storage.prepare(home);
    storage.putIfAbsent(
        home + LogStore.CHARTER, EntryFile.encode(0, 0, SavedJson.write(metadata), new byte[0]));
    BatchLog.create(logs.log(home + BATCHES, 0));
    VersionLog.create(logs.log(home + VERSIONS, 0), now);
    Register.create(logs.log(home + RETENTION, 0), RetentionState.NEW);
    Register.create(logs.log(home + DEPLOYMENT, 0), new Deployment(null, null, null));
    if (!logs.install(home)) {
      storage.delete(List.of(home));
      throw alreadyThere(storage);
    }
  }

  /** Reads the metadata, and nothing else until it is asked for. */
  public static StoreLogs open(Storage storage) {
    return openInstalled(storage, charter -> refuseIfPlainCopyInBucket(storage, charter));
  }

  /** As {@link #open}, but it also takes a plain copy in a bucket. */
  public static StoreLogs openToCopy(Storage storage) {
    return openInstalled(storage, charter -> {});
  }

  /**
   * A plain copy has its original's keys. A bucket deletes by key, at any later time, so a clean-up
   * that was frozen in an earlier store at this place could delete what the copy needs.
   */
  private static void refuseIfPlainCopyInBucket(Storage storage, CopyOrigin.Charter charter) {
    if (charter.isPlainCopy() && storage.folders().isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %1$s is a plain copy of a store. In a bucket, its original's clean-up could still delete \
          its files, so it is not used and was left as it is. Make a store from it with \
          `deltaforge backup %1$s NEW`, and use NEW."""
              .formatted(storage.location()));
    }
  }

  private static StoreLogs openInstalled(Storage storage, Consumer<CopyOrigin.Charter> check) {
    Optional<String> home = LogStore.of(storage).home();
    if (home.isEmpty()) {
      refuseIfOtherLayout(storage);
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "There is no store at %s. Make one with `deltaforge init`."
              .formatted(storage.location()));
    }
    return openInstalled(storage, home.get(), check);
  }

  private static StoreLogs openInstalled(
      Storage storage, String home, Consumer<CopyOrigin.Charter> check) {
    LogStore logs = LogStore.of(storage);
    Supplier<Optional<OptionalLong>> stamp =
        () -> storage.folders().map(it -> it.lastingStamp(logs.charter(home)));
    Optional<OptionalLong> opened = stamp.get();
    Function<String, CopyOrigin.Charter> charterIn =
        it -> new CopyOrigin.Place(storage, logs, it).read();
    CopyOrigin.Charter charter = charterIn.apply(home);
    check.accept(charter);
    var guard =
        new IdentityGuard(
            storage.location(),
            () -> stamp.get().equals(opened),
            () ->
                !charterIn
                    .apply(logs.home().orElseThrow(() -> gone(storage)))
                    .identity()
                    .equals(charter.identity()));
    return open(storage, home, charter, guard);
  }

  /** A file system and a bucket lay out their logs differently. */
  private static void refuseIfOtherLayout(Storage storage) {
    boolean isBucket = storage.folders().isEmpty();
    if (storage.size(isBucket ? Folders.LOGS + LogStore.CHARTER : LogStore.POINTER).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %1$s is a plain copy of a store from %2$s, and can be read only in one. Nothing is lost: \
          copy it back to %2$s. Then `deltaforge backup COPY NEW` makes a store on any storage."""
              .formatted(storage.location(), isBucket ? "a file system" : "a bucket"));
    }
  }

  /** Returns a second view of the same logs, which has read nothing yet. */
  public StoreLogs reopened(Storage storage) {
    return open(storage, home);
  }

  /** Opens the logs under a prefix, which need not be installed. */
  static StoreLogs open(Storage storage, String home) {
    CopyOrigin.Charter charter = new CopyOrigin.Place(storage, LogStore.of(storage), home).read();
    return open(storage, home, charter, IdentityGuard.ofUninstalledLogs());
  }

  private static StoreLogs open(
      Storage storage, String home, CopyOrigin.Charter charter, IdentityGuard identity) {
    FormatUpgrade upgrade =
        new FormatUpgrade(storage, () -> open(storage, home, charter, identity, log -> log));
    return upgrade.of(open(storage, home, charter, identity, upgrade::before));
  }

  private static StoreLogs open(
      Storage storage,
      String home,
      CopyOrigin.Charter charter,
      IdentityGuard identity,
      UnaryOperator<CommitLog> guard) {
    LogStore logs = LogStore.of(storage);
    CopyOrigin.Place place = new CopyOrigin.Place(storage, logs, home);
    Map<String, Long> heads = charter.origin().heads();
    Function<String, CommitLog> log =
        name -> guard.apply(logs.log(home + name, heads.getOrDefault(name, 0L), identity));
    Register<RetentionState> retentionState =
        new Register<>(log.apply(RETENTION), RetentionState.class);
    return new StoreLogs(
        home,
        charter.metadata(),
        new BatchLog(storage, log.apply(BATCHES), retentionState, charter.identity()),
        new VersionLog(
            log.apply(VERSIONS),
            new Manifests(storage),
            place,
            charter,
            identity,
            new VersionHighWaterMark(
                storage.location(),
                SavedJson.write(charter.metadata()),
                Optional.of(charter.identity().text()).filter(any -> !heads.isEmpty())),
            () -> retentionState.get().oldestKept()),
        retentionState,
        new Register<>(log.apply(DEPLOYMENT), Deployment.class));
  }

  public StoreIdentity identity() {
    return versions.identity();
  }

  public IdentityGuard identityGuard() {
    return versions.identityGuard();
  }

  /**
   * Returns the path of the empty file whose time says when the backup that made this store began.
   */
  public String backupBegan() {
    return home + "/" + Folders.BACKUP_BEGAN;
  }

  /** Clean-up deletes in the data folders, so they must not be somebody else's. */
  private static void refuseIfUsed(Storage storage) {
    if (LogStore.of(storage).home().isPresent()) {
      throw alreadyThere(storage);
    }
    for (String name : storage.list("")) {
      if ((name.equals(Folders.LOGS) || Folders.DATA.contains(name))
          && !storage.list(name).isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "Cannot make a store at %s: its folder '%s' is in use. Choose an empty directory."
                .formatted(storage.location(), name));
      }
    }
  }

  /** Whatever lies there now may be a copy that is still being made. */
  private static DeltaForgeException gone(Storage storage) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "The store that was opened at %s is gone from there. Put it back, or start the process again."
            .formatted(storage.location()));
  }

  private static DeltaForgeException alreadyThere(Storage storage) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "There is already a store at %s. It was left as it is.".formatted(storage.location()));
  }

  /**
   * What is fixed when a store is made, and never changes.
   *
   * @param secret random bytes, in Base64
   */
  public record StoreMetadata(int partitions, String secret) {
    private static final int SECRET_BYTES = 32;

    /** Returns the metadata of a new store, or throws {@code BAD_USAGE}. */
    public static StoreMetadata generate(int partitions) {
      byte[] secret = new byte[SECRET_BYTES];
      new SecureRandom().nextBytes(secret);
      return new StoreMetadata(1, Base64.getEncoder().encodeToString(secret))
          .withPartitions(partitions);
    }

    /** Returns the metadata of a copy with other partitions, or throws {@code BAD_USAGE}. */
    public StoreMetadata withPartitions(int partitions) {
      Usage.require(
          partitions >= 1 && partitions <= Partitions.MAX,
          "A store has from 1 to %d partitions, not %d.".formatted(Partitions.MAX, partitions));
      return new StoreMetadata(partitions, secret);
    }

    /** Returns a name that a store shares with its copies, and that may be shown. */
    public String id() {
      return UUID.nameUUIDFromBytes(secretBytes()).toString();
    }

    public byte[] secretBytes() {
      return Base64.getDecoder().decode(secret);
    }
  }
}
