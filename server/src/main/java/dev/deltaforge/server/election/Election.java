package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.server.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * One server's view of the leader election among a store's servers. It also forwards requests to
 * the leader, and broadcasts the leader's activity and each server's upload counts. Thread-safe.
 */
public interface Election extends AutoCloseable {

  /** Joins the election, and calls {@code term} each time that this server wins. */
  void join(String url, Peers peers, Supplier<Leader> term);

  /** Has the current leader execute the request, and waits for its result or throws its failure. */
  JsonNode ask(LeaderRequest request);

  /** Tells all the servers what the leader is doing, without waiting. */
  void announce(Activity activity);

  /** Returns the last announcement that has arrived here. Never blocks. */
  Activity activity();

  /** Tells all the servers that a batch was accepted, without waiting. */
  default void arrived() {
    countUploads(0);
  }

  /** Tells all the servers, without waiting, that an upload has begun here (1) or ended (-1). */
  void countUploads(int change);

  /** Tells the other servers at once that there is a new version. */
  default void published() {}

  /** Returns how many uploads all the servers have under way, as last heard. Never blocks. */
  int uploads();

  /**
   * Tells all the servers, without waiting, that an upload waits to be read (1), or no more (-1).
   */
  default void countQueued(int change) {}

  /**
   * Returns whether many more uploads wait to be read here than at the average server, as last
   * heard. Never blocks.
   */
  default boolean hasLongQueue() {
    return false;
  }

  /**
   * Has {@code listener} called, briefly, after each upload, arrival and announcement at any
   * server.
   */
  void listen(Runnable listener);

  /** Returns how often to poll the store for batches and versions that nobody announces. */
  Duration pollInterval();

  List<Candidate> members();

  /** Returns whether another server is known to run, even one that this server does not hear. */
  default boolean hasRivals() {
    return members().size() > 1;
  }

  /**
   * Returns whether this server has long reached neither the store nor any of the other servers,
   * which may be sound. Never blocks.
   */
  default boolean isCutOff() {
    return false;
  }

  boolean leads();

  /** Returns the highest term that this server knows of. */
  default long term() {
    return 0;
  }

  /** Reads the store, and so knows of a later term even before this server has heard of it. */
  default boolean hasTermAfter(long term) {
    return false;
  }

  @Override
  void close();
}
