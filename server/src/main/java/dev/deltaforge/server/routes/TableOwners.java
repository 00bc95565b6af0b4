package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.store.read.Share;
import dev.deltaforge.store.read.TableReader.RowQuery;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Divides tables that outgrow one server's cache among the servers, and passes a lookup to the one
 * that caches its key. Any server can read any key, so servers that disagree on the division, or an
 * owner that fails, cost only time. Thread-safe.
 */
public final class TableOwners {
  private static final String TOPIC = "rows";
  private static final Duration LONGEST_WAIT = Duration.ofMillis(250);

  /** A server that restarts keeps its share, since a new division makes all fetch other files. */
  private static final Duration REMEMBER_FOR = Duration.ofMinutes(10);

  private static final int BYTES_OF_AN_ENTRY = 400;

  private record Lookup(String table, List<String> key, long version, int limit) {}

  private final Election election;
  private final Peers peers;
  private final Cache<String, String> known =
      Caffeine.newBuilder().expireAfterWrite(REMEMBER_FOR).executor(Runnable::run).build();

  /** So a hot key costs its owner one call for each version. */
  private final Cache<RowQuery, byte[]> answers =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
          .<RowQuery, byte[]>weigher(
              (query, page) -> BYTES_OF_AN_ENTRY + query.key().toString().length() + page.length)
          .executor(Runnable::run)
          .build();

  private volatile String self = "";

  public TableOwners(Election election, Peers peers) {
    this.election = election;
    this.peers = peers;
  }

  /** Says which of the election's members this server is. */
  public void join(String url) {
    self = url;
  }

  /** Has {@code reader} answer the lookups that other servers pass on. */
  void serve(Function<RowQuery, byte[]> reader) {
    peers.serve(
        TOPIC,
        call -> {
          Lookup it = WIRE.read(call, Lookup.class);
          return reader.apply(
              new RowQuery(it.table, it.key, OptionalLong.empty(), Optional.empty(), it.limit)
                  .at(it.version));
        });
  }

  Share ownShare() {
    List<String> all = owners(live());
    return all.contains(self) ? new Share(all.indexOf(self), all.size()) : Share.ALL;
  }

  /** Returns an owner's earlier answer to this query. Never blocks. */
  Optional<byte[]> remembered(RowQuery query) {
    return Optional.ofNullable(answers.getIfPresent(query));
  }

  /**
   * Returns the owner's answer, or nothing if this server is to read the rows itself.
   *
   * @param shareAmong gives the share that has the query's rows, if so many servers divide them
   */
  Optional<byte[]> ask(RowQuery query, IntFunction<Optional<Share>> shareAmong)
      throws InterruptedException {
    List<String> live = live();
    List<String> all = owners(live);
    Optional<String> owner =
        all.size() < 2
            ? Optional.empty()
            : shareAmong.apply(all.size()).map(share -> all.get(share.number()));
    if (owner.filter(url -> !url.equals(self) && live.contains(url)).isEmpty()) {
      return Optional.empty();
    }
    var lookup = new Lookup(query.table(), query.key(), query.version().getAsLong(), query.limit());
    CompletableFuture<byte[]> reply = peers.call(owner.get(), TOPIC, WIRE.write(lookup));
    try {
      byte[] page = reply.get(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
      answers.put(query, page);
      return Optional.of(page);
    } catch (ExecutionException | TimeoutException e) {
      // If the fault is the query's or the store's, this server's own read will report it.
      reply.cancel(true);
      return Optional.empty();
    }
  }

  private List<String> live() {
    return election.members().stream().map(Candidate::url).toList();
  }

  private List<String> owners(List<String> live) {
    live.forEach(url -> known.put(url, url));
    return known.asMap().keySet().stream().sorted().toList();
  }
}
