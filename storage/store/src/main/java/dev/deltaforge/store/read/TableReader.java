package dev.deltaforge.store.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.SharedFiles;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.TableReader.Page;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.Descriptors;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the tables of a store's kept versions. Thread-safe, and meant to be kept and shared. */
public final class TableReader implements AutoCloseable {
  private static final int MOST_OPEN_FILES = 16_384;
  private static final int CACHED_VERSIONS = 8;
  private static final int HEAP_SHARE = 16;

  /** The segments that the cached old versions subtract take about 256 bytes each. */
  private static final long MOST_DELTAS = Runtime.getRuntime().maxMemory() / 8 / 256;

  /** More would hold up the other requests of the thread that reads them. */
  private static final int MOST_ROWS_IN_MEMORY = 128;

  /** For so many versions after its rows were last read, a table is fetched ahead. */
  private static final int VERSIONS_IN_USE = 100;

  private final long mostDeltas;
  private final Store store;
  private final SharedFiles files;
  private final SegmentFetcher fetcher;

  /** How much of the cache on disk the newest version's tables may fill, or 0 without a cache. */
  private final long roomBytes;

  private final BlockCache blockCache =
      new BlockCache(Runtime.getRuntime().maxMemory() / HEAP_SHARE);
  private final Cache<Long, VersionTables> versions =
      Caffeine.newBuilder().maximumSize(CACHED_VERSIONS).executor(Runnable::run).build();

  /** The tables in use, and for how many more versions each counts as that. */
  private final Map<String, Integer> inUse = new ConcurrentHashMap<>();

  private record Prepared(long version, Set<String> tables, Share share) {}

  private volatile Prepared prepared;

  public TableReader(Store store) {
    this(store, store.storage());
  }

  /** Reads the store's segments through {@code files}, such as a cache. */
  public TableReader(Store store, FileIO files) {
    this(store, files, Descriptors.share(4, MOST_OPEN_FILES), MOST_DELTAS);
  }

  TableReader(Store store, FileIO files, long maxOpenFiles, long mostDeltas) {
    this.mostDeltas = mostDeltas;
    this.store = store;
    this.files = new SharedFiles(files, maxOpenFiles);
    roomBytes = files.cacheBytes() * 3 / 4;
    fetcher = new SegmentFetcher(files, roomBytes);
  }

  /** Returns a page of rows. A row that occurs n times is shown n times. */
  public Page rows(RowQuery query) {
    return rows(query, PageRoom.UNCOUNTED);
  }

  /** As the other {@code rows}, for a caller that counts the heap that its pages take. */
  public Page rows(RowQuery query, PageRoom room) {
    Usage.require(query.limit() >= 1, "The limit must be at least 1.");
    Optional<PageToken> after = query.after().map(token -> PageToken.decode(token, query));
    VersionTables tables = at(versionOf(query, after));
    TableFiles table = use(tables.table(query.table()));
    while (true) {
      Pager pager = new Pager(tables.version(), table, query, room);
      try (SegmentReader reader = new SegmentReader(files, blockCache)) {
        return pager.read(reader, after);
      } catch (DeltaForgeException failure) {
        // Clean-up may have expired the version, or have moved it onto a later one's files.
        TableFiles tried = table;
        table = tables.refresh(query.table());
        if (table.segments().equals(tried.segments())) {
          throw failure;
        }
      }
    }
  }

  /**
   * As {@link #rows}, but it never waits for a file. It returns nothing unless the query is {@link
   * #isOfNewest of the newest version}, and asks for a few rows under a key whose blocks are all in
   * memory.
   */
  public Optional<Page> rowsInMemory(RowQuery query) {
    VersionTables tables = versions.getIfPresent(query.version().orElse(-1));
    TableFiles table = tables == null ? null : tables.indexed.get(query.table());
    if (table == null || query.key().isEmpty() || query.after().isPresent() || !isOfNewest(query)) {
      return Optional.empty();
    }

    int limit = Math.min(query.limit(), MOST_ROWS_IN_MEMORY);
    var few = new RowQuery(query.table(), query.key(), query.version(), query.after(), limit);
    Pager pager = new Pager(tables.version(), use(table), few, PageRoom.UNCOUNTED);
    if (!pager.isLookup()) {
      return Optional.empty();
    }
    try (SegmentReader reader = new SegmentReader(NoFiles.INSTANCE, blockCache)) {
      return Optional.of(pager.read(reader, Optional.empty()))
          .filter(page -> page.next().isEmpty() || limit == query.limit());
    } catch (NoFiles.Miss miss) {
      return Optional.empty();
    }
  }

  /** Returns whether there is a cache on disk for {@link #prepare} to fill. */
  public boolean fetchesAhead() {
    return roomBytes > 0;
  }

  /**
   * Gets ready for reads of a version: indexes the tables that were read of late, and fetches their
   * segments into the cache on disk, waiting {@code most} for the new ones. If they outgrow the
   * cache, it fetches only those of the share.
   */
  public void prepare(Version version, Share share, Duration most) {
    VersionTables next = at(version);
    if (prepared != null && prepared.version != version.number()) {
      inUse.replaceAll((table, left) -> left - 1);
      inUse.values().removeIf(left -> left == 0);
    }
    Set<String> names = Set.copyOf(inUse.keySet());
    List<TableFiles> used = names.stream().flatMap(name -> next.find(name).stream()).toList();
    var now = new Prepared(version.number(), names, outgrowCache(next) ? share : Share.ALL);
    if (roomBytes > 0 && !now.equals(prepared)) {
      prepared = now;
      fetcher.fetch(
          used.stream()
              .flatMap(table -> table.segments().all().stream())
              .filter(segment -> now.share.overlaps(segment, store.partitions()))
              .toList(),
          most);
    }
  }

  /**
   * Returns which of so many shares has the rows of a query that names its version. There is none
   * unless it is the first page of a lookup, and the tables that are read outgrow the cache.
   */
  public Optional<Share> shareOf(RowQuery query, int shares) {
    if (query.after().isPresent()) {
      return Optional.empty();
    }
    VersionTables tables = at(versionOf(query, Optional.empty()));
    var pager =
        new Pager(tables.version(), use(tables.table(query.table())), query, PageRoom.UNCOUNTED);
    return outgrowCache(tables) && pager.isLookup()
        ? Optional.of(Share.holding(pager.firstPartition(), store.partitions(), shares))
        : Optional.empty();
  }

  /** Returns whether the query's version is the newest known, or was just now. Never blocks. */
  public boolean isOfNewest(RowQuery query) {
    return query.isRecent()
        || (query.version().isPresent() && !store.kept().isSuperseded(query.version().getAsLong()));
  }

  /** Returns whether the query names a version that is slow to read, as only its age keeps it. */
  public boolean isDeep(RowQuery query) {
    long ofToken = query.after().map(it -> PageToken.decode(it, query).version()).orElse(0L);
    return store.kept().isDeep(query.version().orElse(ofToken));
  }

  /** Returns a table's changes, unread. Fails at once if the table or a version is not there. */
  public TableChanges changes(String table, long from, long to) {
    return new TableChanges(table, at(from), at(to), store, files);
  }

  /**
   * As the other {@code changes}, for a reader who holds the version with the id {@code fromId}. A
   * store that was built anew or put back to an older state has other versions under the same
   * numbers.
   *
   * @param fromId may be null if {@code from} is 0, which is empty in every store
   */
  public TableChanges changes(String table, long from, String fromId, long to) {
    if (from != 0 && fromId == null) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          The changes since version %d need that version's id as 'from_id'. The answer that gave you \
          its rows has that id as 'version_id', or in the header %s."""
              .formatted(from, Headers.VERSION_ID));
    } else if (from != 0 && !store.kept().has(from, fromId)) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          """
          This store has no version %d with the id '%.40s', so its changes would not fit your copy. \
          The store may have been built anew or restored. Discard the copy, and start again from version 0."""
              .formatted(from, fromId));
    }
    return changes(table, from, to);
  }

  /** As the other {@code changes}, of versions that the caller has found to be kept. */
  TableChanges changes(String table, Optional<Version> from, Version to) {
    return new TableChanges(table, from.map(this::at).orElseGet(() -> at(0)), at(to), store, files);
  }

  /** Returns the changes that a held deployment would make to a table, unread. */
  public TableChanges changesTo(Candidate candidate, String table) {
    VersionTables base = at(candidate.base());
    return new TableChanges(table, base, base.replacedBy(candidate), store, files);
  }

  @Override
  public void close() {
    fetcher.close();
    files.close();
  }

  private TableFiles use(TableFiles table) {
    // Nearly every read finds this done, and so takes no lock.
    if (inUse.getOrDefault(table.table().name(), 0) < VERSIONS_IN_USE) {
      inUse.put(table.table().name(), VERSIONS_IN_USE);
    }
    return table;
  }

  private boolean outgrowCache(VersionTables tables) {
    var used = tables.indexed.values().stream().filter(it -> inUse.containsKey(it.table().name()));
    return roomBytes > 0 && used.mapToLong(TableFiles::bytes).sum() > roomBytes;
  }

  private Version versionOf(RowQuery query, Optional<PageToken> after) {
    if (query.isRecent()) {
      return store.kept().published(query.version().getAsLong());
    } else if (after.isEmpty()) {
      return query.version().isEmpty() ? store.head() : store.version(query.version().getAsLong());
    }
    if (query.version().orElse(after.get().version()) != after.get().version()) {
      throw PageToken.foreign();
    }
    if (!store.kept().has(after.get().version(), after.get().versionId())) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "The earlier pages are of a version that this store does not have. Start again from the first page.");
    }
    return store.version(after.get().version());
  }

  /** Version 0 is empty, so a comparison needs nothing of it that clean-up could take. */
  private VersionTables at(long number) {
    return number == 0
        ? new VersionTables(store, Version.empty(Instant.EPOCH))
        : at(store.version(number));
  }

  private VersionTables at(Version version) {
    VersionTables known = versions.getIfPresent(version.number());
    if (known != null) {
      return known;
    }
    // One old version may hold a segment for each later one, so to count versions is not enough.
    while (versions.asMap().values().stream().mapToLong(VersionTables::deltas).sum() > mostDeltas) {
      versions.asMap().values().stream()
          .max(Comparator.comparingLong(VersionTables::deltas))
          .ifPresent(largest -> versions.invalidate(largest.version.number()));
    }
    return versions.get(
        version.number(),
        number -> {
          // For readers, the cache counts how long a segment was idle in versions, not in runs.
          blockCache.beginRun(number);
          return new VersionTables(store, version);
        });
  }

  /** The tables of one version, each indexed when it is first read. Thread-safe. */
  static final class VersionTables {
    private final Store store;
    private final Version version;
    private final Map<String, TableFiles> indexed = new ConcurrentHashMap<>();

    /** Null for a published version. */
    private Candidate candidate;

    VersionTables(Store store, Version version) {
      this.store = store;
      this.version = version;
    }

    Version version() {
      return version;
    }

    /** Returns other tables under the same number. */
    VersionTables replacedBy(Candidate other) {
      var tables =
          new VersionTables(
              store,
              new Version(
                  version.number(),
                  version.inputVersion(),
                  version.published(),
                  List.of(),
                  "",
                  other.tables(),
                  version.report()));
      tables.candidate = other;
      return tables;
    }

    long deltas() {
      return indexed.values().stream().mapToLong(it -> it.segments().subtracted().size()).sum();
    }

    boolean isPublished() {
      return candidate == null;
    }

    TableFiles table(String name) {
      TableFiles known = indexed.get(name);
      return known != null ? known : indexed.computeIfAbsent(name, this::index);
    }

    Optional<TableFiles> find(String name) {
      return version.findTable(name).map(it -> table(name));
    }

    /** Returns the table in the files that hold it now, or throws {@code EXPIRED}. */
    TableFiles refresh(String name) {
      TableFiles now =
          isPublished() ? indexOf(name, store.kept().table(version.number(), name)) : index(name);
      indexed.put(name, now);
      return now;
    }

    private TableFiles index(String name) {
      return indexOf(
          name,
          isPublished()
              ? store.kept().peekTable(version.number(), name)
              : SignedSegments.of(candidate.segments().getOrDefault(name, List.of())));
    }

    private TableFiles indexOf(String name, SignedSegments segments) {
      return new TableFiles(version.table(name), segments, store.partitions());
    }
  }

  /** The heap for one page. */
  public interface PageRoom {
    PageRoom UNCOUNTED = (bytes, mostBytes) -> {};

    /**
     * Is called before each row, and may wait or throw. With that row the page has about {@code
     * bytes}, and in the end about {@code mostBytes} or fewer.
     */
    void require(long bytes, long mostBytes);
  }

  /**
   * Some rows of one version.
   *
   * @param rows how many it holds
   * @param next where to go on, if there are more
   * @param json {@code {"version", "version_id", "input_version", "rows": […], "next"}} in UTF-8
   */
  @SuppressWarnings("ArrayRecordComponent") // Pages are sent, never compared.
  public record Page(
      long version, long inputVersion, int rows, Optional<String> next, byte[] json) {}

  /**
   * Asks for a page of a table's rows.
   *
   * @param key the leading fields of the key, as text; none for the whole table
   * @param version by default that of {@code after}, or else the latest
   * @param after the {@link Page#next} of the page before, for the same table and key
   * @param limit the most rows to return. A page of large rows may end sooner
   * @param isRecent whether a server has just chosen or checked the version. The storage is then
   *     asked whether it has expired only if a file is missing
   */
  public record RowQuery(
      String table,
      List<String> key,
      OptionalLong version,
      Optional<String> after,
      int limit,
      boolean isRecent) {
    public RowQuery(
        String table, List<String> key, OptionalLong version, Optional<String> after, int limit) {
      this(table, key, version, after, limit, false);
    }

    /** Returns the first page of the same query, of a version that is recent. */
    public RowQuery at(long number) {
      return new RowQuery(table, key, OptionalLong.of(number), Optional.empty(), limit, true);
    }
  }
}
