package dev.deltaforge.store;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.store.Draft.DraftFolders;
import dev.deltaforge.store.clean.LeaseReleaser;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.OverlayStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.log.IdentityGuard;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.CopiedLogs;
import dev.deltaforge.store.metadata.MendedTables;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.StoreLogs.StoreMetadata;
import dev.deltaforge.store.metadata.UploadContext;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.StoreIdentity;
import dev.deltaforge.store.model.Version;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The accepted batches and the published versions in one directory. Thread-safe, and any number of
 * processes may have the same store open: none is special, and none holds a lock.
 *
 * <p>A <em>confirmed</em> answer is durable, and at least as new as any that a process got before
 * the call began. That takes one sync of the storage, which concurrent callers share.
 */
public final class Store implements AutoCloseable {
  private static final String RESTORED = "restored-";

  private final Storage storage;
  private final Clock clock;
  private final Limits limits;
  private final StoreLogs logs;
  private volatile boolean hasWholeBatchLog;
  private final KeptVersions kept;
  private final OpenDrafts drafts;
  private final UploadHold hold;
  private final UploadContexts outlooks;
  private volatile Supplier<Optional<Register.Entry>> deploymentSource = Optional::empty;
  private final PackWriter packs;
  private final PartHolders holders;
  private final Backlog backlog;
  private final UploadNumbers uploadNumbers;
  private volatile boolean isPastRestores;

  private final DamagedBodies damagedBodies = new DamagedBodies(this);

  Store(Storage storage, StoreLogs logs, Clock clock) {
    this(storage, logs, clock, Limits.ofThisProcess());
  }

  private Store(Storage storage, StoreLogs logs, Clock clock, Limits limits) {
    this.limits = limits;
    this.storage = storage;
    this.clock = clock;
    this.logs = logs;
    this.kept =
        new KeptVersions(logs, new MendedTables(storage), new LeaseReleaser(storage), clock);
    this.drafts = new OpenDrafts(storage, logs);
    this.hold = new UploadHold(storage);
    this.outlooks = new UploadContexts(storage, logs);
    this.packs = new PackWriter(storage);
    this.holders = new PartHolders(storage);
    this.backlog = new Backlog(storage, logs, limits);
    this.uploadNumbers = new UploadNumbers(storage, logs.batches(), clock);
  }

  /** Makes an empty store and opens it. Where there is one already, throws {@code BAD_USAGE}. */
  public static Store create(Storage storage, int partitions) {
    StoreLogs.create(storage, StoreMetadata.generate(partitions), Clock.systemUTC().instant());
    return open(storage);
  }

  public static boolean exists(Storage storage) {
    return LogStore.of(storage).home().isPresent();
  }

  /** Opens a store, or throws {@code NOT_FOUND}. To close the store closes the storage. */
  public static Store open(Storage storage) {
    return open(storage, Clock.systemUTC());
  }

  /**
   * Opens a store with a clock for its leases. No promise depends on that clock being right.
   * Clean-up compares only the system's clock with the storage's.
   */
  public static Store open(Storage storage, Clock clock) {
    return new Store(storage, StoreLogs.open(storage), clock);
  }

  /** Opens a store with other limits than {@linkplain Limits#ofThisProcess this process's}. */
  public static Store open(Storage storage, Limits limits) {
    return new Store(storage, StoreLogs.open(storage), Clock.systemUTC(), limits);
  }

  /** Opens the source of a copy, which may also be a plain copy in a bucket. */
  public static Store openToCopy(Storage storage) {
    return new Store(storage, StoreLogs.openToCopy(storage), Clock.systemUTC());
  }

  public Limits limits() {
    return limits;
  }

  public Backlog backlog() {
    return backlog;
  }

  public Storage storage() {
    return storage;
  }

  public int partitions() {
    return logs.metadata().partitions();
  }

  /** Returns the random bytes that salt this store's fingerprints. */
  public byte[] secret() {
    return logs.metadata().secretBytes();
  }

  /** Returns a name that only this store and its copies have, and that may be shown. */
  public String id() {
    return logs.metadata().id();
  }

  /** Returns what tells this store from all others, its own copies too. Costs nothing. */
  public StoreIdentity identity() {
    return logs.identity();
  }

  /** Returns what stops this object for good once another store lies at its place. */
  public IdentityGuard identityGuard() {
    return logs.identityGuard();
  }

  /** Returns whether a backup or a restore made this store. */
  public boolean cameFromBackup() {
    return storage.size(logs.backupBegan()).isPresent();
  }

  /** Returns whether this may be a backup that has not been used: one of an earlier release may. */
  public boolean mayBeUnusedBackup() {
    long head = head().number();
    return numberAfter(head) > head + 1 || logs.versions().predatesFormatFour(head);
  }

  /** Returns the confirmed description of the current job, which the store does not read. */
  public Optional<byte[]> deployment() {
    return logs.deployment().get().jobBytes();
  }

  /** As {@link #deployment}, but cheap enough to poll, and so during a failover it may lag. */
  public Optional<byte[]> peekDeployment() {
    return logs.deployment().peek().jobBytes();
  }

  /** Calls {@code listener} when {@link #peekDeployment} may have changed, while it is live. */
  public Watch watchDeployment(Runnable listener) {
    return logs.watchDeployment(storage(), listener);
  }

  /** Replaces the description of the current job. */
  public void deploy(byte[] job) {
    requireUnsealed();
    logs.deployment().update(before -> before.withJob(job));
    requireUnsealed();
  }

  /** A takeover reads the deployment after its seal, so it has each that passes this afterwards. */
  private void requireUnsealed() {
    logs.batches().gate().requireUnsealed(logs.batches().head());
  }

  /** As {@link #deploy}, but only if the store has no job yet. Returns whether it has this one. */
  public boolean deployFirst(byte[] job) {
    requireUnsealed();
    StoreLogs.Deployment after =
        logs.deployment()
            .update(before -> before.jobBytes().isEmpty() ? before.withJob(job) : before);
    requireUnsealed();
    return after.equals(after.withJob(job));
  }

  /** As {@link #deployment}, but free: it is the newest that this process has read. */
  public Optional<byte[]> knownDeployment() {
    return logs.deployment().known().jobBytes();
  }

  /**
   * Replaces the descriptions of the job and of the schemas in one commit, and says whether it did.
   * It does so only if the current job passes, and the schemas are still {@code seenSchemas}.
   */
  public boolean deployIf(
      Predicate<byte[]> current,
      Optional<byte[]> seenSchemas,
      byte[] job,
      Optional<byte[]> schemas) {
    requireUnsealed();
    StoreLogs.Deployment after =
        logs.deployment()
            .update(
                before ->
                    current.test(before.jobBytes().orElseThrow())
                            && before.equals(before.withSchemas(seenSchemas))
                        ? before.withJob(job).withSchemas(schemas)
                        : before);
    requireUnsealed();
    return after.equals(after.withJob(job));
  }

  /** Returns the confirmed description of the inputs' schemas, which the store does not read. */
  public Optional<byte[]> schemas() {
    return logs.deployment().get().schemaBytes();
  }

  /** As {@link #schemas}, but cheaper, and so during a failover it may lag. */
  public Optional<byte[]> peekSchemas() {
    return logs.deployment().peekShared().schemaBytes();
  }

  /** As {@link #schemas}, but free: they are the newest that this process has read. */
  public Optional<byte[]> knownSchemas() {
    return logs.deployment().known().schemaBytes();
  }

  /**
   * Commits a change to the schemas, anew after each lost race, and returns the result. If it would
   * leave the {@linkplain #knownSchemas known} ones as they are, the storage is not asked, so that
   * a crowd of uploads that all want the same change costs one commit.
   */
  public Optional<byte[]> updateSchemas(UnaryOperator<Optional<byte[]>> change) {
    UnaryOperator<StoreLogs.Deployment> apply =
        it -> it.withSchemas(change.apply(it.schemaBytes()));
    synchronized (logs.deployment()) {
      StoreLogs.Deployment known = logs.deployment().known();
      return (apply.apply(known).equals(known) ? known : logs.deployment().update(apply))
          .schemaBytes();
    }
  }

  /**
   * Returns the description of the results that failed the job's checks, which the store does not
   * read. It is as new as this process's last look at the {@link #deployment}.
   */
  public Optional<byte[]> knownHolds() {
    return logs.deployment().known().holdBytes();
  }

  /** Commits a change to the confirmed holds, anew after each lost race. */
  public void updateHolds(Function<Optional<byte[]>, byte[]> change) {
    logs.deployment().update(it -> it.withHolds(change.apply(it.holdBytes())));
  }

  /** Works on a request under this id, so that no other try is accepted after its refusal. */
  public <T> T attempt(String id, RequestKeys keys, Function<BatchAttempt, T> work) {
    return BatchAttempt.make(logs.batches(), id, keys, this::refuse, work);
  }

  /** Returns what an upload under this id must know, in whichever process it is read. */
  public UploadContext outlook(String id) {
    UploadContext outlook = outlooks.of(id, this::uploadNumber);
    backlog().admit(id);
    return outlook;
  }

  /** Reads the deployment, unless this process knows one that is as new as the outlook's. */
  public void follow(UploadContext outlook) {
    if (knownDeploymentNumber() < outlook.deployment()) {
      deploymentSource.get().ifPresent(logs.deployment()::learn);
    }
    if (knownDeploymentNumber() < outlook.deployment()) {
      logs.deployment().get();
    }
  }

  /**
   * Has {@link #follow} ask for another process's {@link #knownDeploymentEntry} first. An entry has
   * three replicas, which cannot serve a thousand processes at once.
   */
  public void followThrough(Supplier<Optional<Register.Entry>> source) {
    deploymentSource = source;
  }

  public Register.Entry knownDeploymentEntry() {
    return logs.deployment().knownEntry();
  }

  /** Returns the number of the last entry of the deployment log that this process has read. */
  public long knownDeploymentNumber() {
    return logs.deployment().knownNumber();
  }

  /** Starts the file of the upload that an outlook names. */
  public UploadFile fileOf(UploadContext outlook) {
    return new UploadFile(storage, packs, outlook.upload());
  }

  /** Returns what knows where the parts of uploads lie. */
  public PartHolders holders() {
    return holders;
  }

  /** Makes a refusal durable, unless its id has been accepted. Then it returns that receipt. */
  public Optional<Receipt> refuse(Refusal refusal) {
    backlog.admit(refusal);
    return logs.batches().refuse(refusal);
  }

  /** Starts a batch that nobody sends twice. */
  public Upload upload() {
    return upload(BatchAttempt.ONLY);
  }

  /** Starts a batch. */
  public Upload upload(BatchAttempt attempt) {
    if (!hasWholeBatchLog && attempt.outlook().isEmpty()) {
      // Otherwise the new batch would get a published number, and no run would take it.
      long published = head().inputVersion();
      if (published > accepted()) {
        throw new DamagedFileException(
            Folders.LOGS + "/batches", "it lacks the published batch " + published);
      }
      hasWholeBatchLog = true;
    }
    return new Upload(storage, logs.batches(), hold, backlog(), this::uploadNumber, attempt);
  }

  /** Returns what each batch with lines passes, just before it is accepted. */
  public UploadHold holdOnUploads() {
    return hold;
  }

  /**
   * Accepts a batch that makes all inputs what they were in a kept version, which then stays until
   * that batch is published. After {@code UNAVAILABLE}, repeat it with the same id.
   *
   * @param confirmed whether it may undo pending batches, which no version holds
   */
  public RolledBack rollBack(String id, long toVersion, boolean confirmed) {
    return rollBack(id, toVersion, confirmed, () -> {}, () -> {});
  }

  /**
   * As {@link #rollBack(String, long, boolean)}, with a check for any rollback, and a guard for one
   * that is not confirmed. If it is accepted, the input is still the one that {@code guard} saw
   * published. A duplicate is not checked again.
   */
  public RolledBack rollBack(
      String id, long toVersion, boolean confirmed, Runnable check, Runnable guard) {
    return attempt(
        id,
        RequestKeys.of("rollback", toVersion, confirmed),
        attempt ->
            new RollbackRequest(this, logs, id, toVersion, confirmed, check, guard, attempt)
                .accept());
  }

  /** Describes at most {@code limit} batches numbered below {@code before}, newest first. */
  public BatchList listBatches(long before, int limit) {
    return new BatchHistory(this, logs).list(0, before - 1, limit);
  }

  /** Returns the ids of the batches that a version added, in order. */
  public List<String> batchIdsOf(Version version) {
    return version.batchIds() != null
        ? version.batchIds()
        : new BatchHistory(this, logs).ids(version.inputVersionBefore(), version.inputVersion());
  }

  /** Returns the way to compare this store's batches with another's. */
  public BatchLogComparison history() {
    return new BatchLogComparison(this, logs);
  }

  long uploadNumber() {
    return uploadNumbers.next();
  }

  /** Returns the confirmed number of accepted batches. */
  public long accepted() {
    return logs.batches().head().accepted();
  }

  /** As {@link #accepted}, but cheap enough to poll, and so during a failover it may lag. */
  public long peekAccepted() {
    return logs.batches().peek().accepted();
  }

  /** Returns how many batches this process knows to be accepted, without I/O. */
  public long knownAccepted() {
    return logs.batches().knownAccepted();
  }

  /**
   * Returns the receipts that this process has seen after an input version, unless any is archived.
   */
  public Optional<List<Receipt>> knownReceiptsAfter(long inputVersion) {
    return logs.batches().knownReceiptsAfter(inputVersion);
  }

  /** Calls {@code listener} when {@link #peekAccepted} may have changed, while it is live. */
  public Watch watchBatches(Runnable listener) {
    return logs.watchBatches(storage(), listener);
  }

  /** Returns the confirmed input version that the batch with this id made, if there is one. */
  public Optional<Long> acceptedAs(String id) {
    return logs.batches().receipt(id).map(Receipt::number);
  }

  /** Returns the confirmed receipt of the batch with this id, if there is one. */
  public Optional<Receipt> receiptOf(String id) {
    return logs.batches().receipt(id);
  }

  /** As {@link #receiptOf}, but cheaper, and so during a failover it may miss a batch. */
  public Optional<Receipt> peekReceiptOf(String id) {
    return logs.batches().peekReceipt(id);
  }

  /** Returns the {@link Batch#content} of an input's batches after an input version. */
  public Stream<String> contentsOf(String input, long after) {
    return receiptsOf(input, after).map(Receipt::content);
  }

  /** Returns the receipts of all batches after an input version. */
  public Stream<Receipt> receiptsAfter(long inputVersion) {
    return new BatchHistory(this, logs).receiptsAfter(inputVersion);
  }

  /** Returns the receipts of an input's batches after an input version. */
  public Stream<Receipt> receiptsOf(String input, long after) {
    return receiptsAfter(after)
        .flatMap(receipt -> receipt.byInput().stream())
        .filter(receipt -> receipt.input().equals(input));
  }

  /** Returns once no upload with a {@linkplain Upload#number number} below this can be accepted. */
  public void fenceUploads(long fence) {
    logs.batches().fenceUploads(fence);
  }

  /** As {@link #fenceUploads}, but files that those uploads staged can still join later batches. */
  public void fenceOffers(long fence) {
    logs.batches().fenceOffers(fence);
  }

  /**
   * Moves {@link #knownFunctionFence}, before a cutover to another function of an input. A batch
   * that relies on the earlier function must be checked again once that fence has moved.
   */
  public void fenceFunctions() {
    fenceOffers(logs.batches().head().offerFence() + 1);
  }

  /** Returns a number that never falls, as this process last saw the batch log. */
  public long knownFunctionFence() {
    return logs.batches().known().offerFence();
  }

  /**
   * Returns the batches after one input version, up to another. Those that are published may have
   * been cleaned up, and then this throws {@code EXPIRED}.
   */
  public List<Batch> batches(long after, long upTo) {
    return logs.batches().between(after, upTo);
  }

  /** As {@link #batches}, without the first so many, which have been cleaned up. */
  public List<Batch> batchesStillLogged(long after, long upTo) {
    return logs.batches().stillLogged(after, upTo);
  }

  /** Returns the receipt of each batch after one input version, up to another that is known. */
  public List<Receipt> receiptsBetween(long after, long upTo) {
    return List.copyOf(new BatchHistory(this, logs).receipts(after, upTo).values());
  }

  /** Returns what the store needs now. */
  public RequiredFiles requiredFiles() {
    return atHead(head -> new RequiredFiles(this, logs, head));
  }

  /** Returns the confirmed last slot of each log. While those stay, the store has not changed. */
  public List<Long> position() {
    return logs.position();
  }

  /** Reads the logs and all batch ids from the storage, and throws if anything is damaged. */
  public void checkLogs() {
    StoreCheck.run(storage, logs.reopened(storage));
  }

  /** Returns the confirmed newest version. */
  public Version head() {
    return logs.versions().head();
  }

  /** As {@link #head}, but with a sync of its own, for a caller that does the sharing itself. */
  public Version headUnshared() {
    return logs.versions().headUnshared();
  }

  /** As the number of {@link #head}, but cheap enough to poll, and so it may lag. */
  public long peekHead() {
    return logs.versions().peek();
  }

  /** Returns a version, or throws {@code NOT_FOUND} or {@code EXPIRED}. Cached. */
  public Version version(long number) {
    return kept.version(number);
  }

  /**
   * Returns a version's state as it was published, or throws {@code NOT_FOUND} or {@code EXPIRED}.
   * Cached. Once there is a later version, only its kept input is sure to be in these files: ask
   * {@link KeptVersions#table} for a table.
   */
  public State state(long number) {
    return kept.state(number);
  }

  /**
   * Runs {@code work} on the confirmed newest version. If it fails while another is published,
   * clean-up may have taken its files or batches, so it runs again on that one. It also runs again
   * if its draft was abandoned.
   */
  public <T> T atHead(Function<Version, T> work) {
    return kept.atHead(work);
  }

  /** Returns the way to list versions, and to keep reading one while clean-up goes on. */
  public KeptVersions kept() {
    return kept;
  }

  /** Returns the named readers of changes, for which clean-up keeps versions. */
  public Consumers consumers() {
    return new Consumers(this, logs, clock);
  }

  /** Returns the way for a restored store to take over from the old one. */
  public TakeoverProtocol succession() {
    return new TakeoverProtocol(identity(), logs.batches(), new RestoreFence(this));
  }

  /** Returns where the sources stand. */
  public SourcePositions sources() {
    return new SourcePositions(logs.batches());
  }

  public DamagedBodies damagedBodies() {
    return damagedBodies;
  }

  /** Returns the way to erase what lies outside the versions' files. */
  public Remnants remnants() {
    return new Remnants(storage, logs, clock);
  }

  /** Returns the way to keep the versions that markers need. */
  public KeptBases bases() {
    return new KeptBases(storage, logs, clock);
  }

  /** Returns the number of the version after this one, which in a restored store may be far off. */
  public long numberAfter(long version) {
    return logs.versions().after(version);
  }

  /** Returns the number of the version before this one, or a negative one if there is none. */
  public long numberBefore(long version) {
    return logs.versions().before(version);
  }

  /** Starts an attempt at the version after {@code base}. */
  public Draft draft(Version base) {
    logs.versions().prepareToPublish(clock.instant());
    return draft(base, Folders.uniqueName(numberAfter(base.number())));
  }

  /** Starts an attempt at a version whose base is yet to come. */
  public FutureDraft futureDraft(long number) {
    String name = Folders.uniqueName(number);
    return new FutureDraft(
        new DraftFolders(storage, drafts, name, ""),
        base -> {
          logs.versions().prepareToPublish(clock.instant());
          return draft(base, name);
        });
  }

  private Draft draft(Version base, String name) {
    DraftFolders folders = new DraftFolders(storage, drafts, name, base.id());
    return new Draft(folders, logs.versions(), limits, base, null);
  }

  /** Joins an earlier attempt at the version after {@code base}, if one has {@link Checkpoints}. */
  public Optional<Draft> resumeDraft(Version base) {
    logs.versions().prepareToPublish(clock.instant());
    long number = numberAfter(base.number());
    return drafts
        .joinShared(name -> Folders.numberIn(name) == number, base.id())
        .map(name -> new DraftFolders(storage, drafts, name, base.id()).joined())
        .map(folders -> new Draft(folders, logs.versions(), limits, base, null));
  }

  /** Returns whether a write by this release would shut an earlier one out of the store. */
  public boolean hasEarlierFormat() {
    return logs.hasEarlierFormat();
  }

  /** Returns the way to free the drafts of runs that were killed. */
  public OpenDrafts openDrafts() {
    return drafts;
  }

  /**
   * Starts a state that grows from the newest version, while later ones are published. Joins one
   * for the same purpose, if that has {@link Checkpoints}.
   */
  public Branch branch(String purpose) {
    logs.versions().prepareToPublish(clock.instant());
    return new Branch(storage, logs, drafts, clock, limits, purpose);
  }

  /**
   * Makes the leases of dead branches run out. A living branch ends its own, once it has moved what
   * it wants to keep. May take seconds.
   */
  public void giveUpBranches() {
    List<String> names = List.copyOf(logs.retentionState().get().branches().keySet());
    if (!hasLivingBranch()) {
      logs.retentionState().update(state -> state.lapsing(names));
    }
  }

  /** Sets aside the room that clean-up needs on a full disk. Each clean-up does so too. */
  public void reserveSpace() {
    new ReservedSpace(storage).refill();
  }

  /** Returns whether some process seems to be at work on a {@link #branch}. May take seconds. */
  public boolean hasLivingBranch() {
    return Branch.anySeemsAlive(logs.retentionState(), clock);
  }

  /** Expires all but the newest versions and the pinned, and deletes what nothing can name. */
  public CleanUp clean(int keepVersions) {
    return clean(RetentionOptions.of(new Retention(keepVersions, Duration.ZERO)));
  }

  /**
   * Expires all but the retained versions and the pinned, and deletes what nothing can name. The
   * store's own rules count where the options are silent.
   */
  public CleanUp clean(RetentionOptions options) {
    return clean(options, Long.MAX_VALUE);
  }

  /** As {@link #clean(RetentionOptions)}, but versions after {@code upTo} displace none. */
  public CleanUp clean(RetentionOptions options, long upTo) {
    return unlessBeingRestored(
        () -> new Cleaner(storage, logs, drafts, clock).clean(options, upTo));
  }

  /** Runs any part of a clean-up, but not while a repeated restore copies files to this store. */
  public CleanUp unlessBeingRestored(Supplier<CleanUp> cleaner) {
    if (!isPastRestores && mayBeUnusedBackup() && wasRestored()) {
      return new RestoreFence(this).clean(cleaner);
    }
    isPastRestores = true;
    return cleaner.get();
  }

  /** Returns the rule of a clean-up that is given no options. */
  public Retention retention() {
    return RetentionOptions.NONE.over(logs.retentionState().peek());
  }

  /** Makes the rules that the options give the store's own, for the clean-ups of all processes. */
  public void rememberRetention(RetentionOptions options) {
    if (!options.equals(RetentionOptions.NONE)) {
      logs.retentionState()
          .update(
              state -> {
                Retention next = options.over(state);
                return state.withPolicy(
                    new RetentionState.Policy(next.versions(), next.age().toMillis()));
              });
    }
    new RetentionHold(storage, logs).end();
  }

  /** Copies the store to an empty directory while it is in use, and returns the copy's head. */
  public Version copyTo(Storage target) {
    return copyTo(target, copy -> {});
  }

  /** As {@link #copyTo(Storage)}, but the copy becomes a store only if {@code check} returns. */
  public Version copyTo(Storage target, Consumer<Store> check) {
    return backupTo(target, check, Optional.empty()).make();
  }

  /** As {@link #copyTo(Storage, Consumer)}, with other partitions. Returns the version copied. */
  public Version copyTo(Storage target, Consumer<Store> check, Repartitioning change) {
    boolean differs = !logs.metadata().withPartitions(change.partitions()).equals(logs.metadata());
    Optional<Repartitioning> needed = Optional.of(change).filter(any -> differs);
    return backupTo(target, check, needed).make();
  }

  /**
   * As {@link #copyTo(Storage, Consumer)}, but it goes on with an earlier restore of the same
   * backup to the target. If that had ended, its logs are replaced.
   *
   * @param backup this store, or the backup that makes it whole
   */
  public Version restoreTo(Storage target, Store backup, Consumer<Store> check) {
    return backupTo(target, check, Optional.empty()).restore(backup.markOfRestore());
  }

  /** Returns whether {@link #restoreTo} made this store, with that backup. */
  public boolean isRestoredFrom(Store backup) {
    return storage.size(backup.markOfRestore()).isPresent();
  }

  private boolean wasRestored() {
    return storage.list("").stream().anyMatch(name -> name.startsWith(RESTORED));
  }

  /** The backups that early releases made of one store all have its identity. */
  private String markOfRestore() {
    String backup = identity() + " " + head().id() + " " + accepted();
    return RESTORED + UUID.nameUUIDFromBytes(backup.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns where a backup has this log entry, if that is surely the same. */
  public Optional<String> entryIn(Store backup, String path) {
    return new SharedEntries(storage, logs, backup.storage, backup.logs).find(path);
  }

  /** Returns this store as an {@link OverlayStorage} shows it. Close this store, not the view. */
  public Store withFilesFrom(Store backup, Collection<String> needed, Predicate<String> hidden) {
    Storage overlay = new OverlayStorage(storage, backup.storage, needed, hidden);
    Store view = new Store(overlay, StoreLogs.open(overlay), clock);
    if (logs.batches().readsPastLostEntries()) {
      view.history().readPastLostEntries();
    }
    return view;
  }

  Backup backupTo(Storage target, Consumer<Store> check, Optional<Repartitioning> change) {
    return new Backup(this, logs, target, new CopiedLogs(target), clock, check, change);
  }

  @Override
  public void close() {
    try (storage) {
      logs.batches().close();
    }
  }
}
