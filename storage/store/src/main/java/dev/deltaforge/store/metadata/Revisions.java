package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Headers;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Numbers the requests that have changed a {@link Registry}. A request names the revision that its
 * sender has seen, and acts only if no later request was for the same consumer or connector. So a
 * copy that waited at a frozen server cannot act again.
 *
 * @param last the last request for each consumer and connector, also for removed ones
 * @param forgotten stands for each name that {@code last} lacks, and is no older than any of them
 */
public record Revisions(long newest, Map<String, Change> last, Change forgotten) {
  /** What a request has seen if it names no revision. It may act only on a name with no past. */
  public static final long NONE_SEEN = 0;

  /** What a call within one process has seen. It has no copies. */
  public static final long ALL_SEEN = Long.MAX_VALUE;

  public static final Revisions FIRST = new Revisions(1, Map.of(), new Change(NONE_SEEN, -1, null));

  /** More than a store's consumers and connectors. Each commit of the registry repeats them all. */
  private static final int MOST_NAMES = 256;

  /**
   * One request.
   *
   * @param head the newest version at that time. No earlier request can have named a later one
   * @param sync null unless the request was a sync with a choice, and was not refused
   */
  public record Change(
      long revision, long head, @JsonInclude(JsonInclude.Include.NON_NULL) Sync sync) {}

  /**
   * A sync, which takes more than one commit, so that a repeat may have to finish it.
   *
   * @param request the same for all copies of the request
   * @param id names the request's effects. It is random, since a restored store reuses revisions
   */
  public record Sync(String request, String id, boolean spent) {}

  /** Returns the last request for a consumer or connector, or a stand-in that is no older. */
  public Change of(String key) {
    return last.getOrDefault(key, forgotten);
  }

  /** Returns whether a request that has seen this revision may act. */
  public boolean admits(String key, long seen) {
    return seen == ALL_SEEN || (of(key).revision() <= seen && seen <= newest);
  }

  /** Returns the answer to a request that is not admitted. */
  public DeltaForgeException refusalOf(String key) {
    return new DeltaForgeException(
        ErrorCode.OUTDATED,
        """
        This request does not name the present state of '%s', so it may be a late copy, or \
        another request came first. Nothing was changed. If it is still meant, repeat the command, \
        or send the request with the header '%s: %d'."""
            .formatted(key, Headers.UP_TO, newest));
  }

  /** Records a request. */
  public Revisions after(String key, long head) {
    Map<String, Change> next = new TreeMap<>(last);
    next.put(key, new Change(newest + 1, head, null));
    if (next.size() <= MOST_NAMES) {
      return new Revisions(newest + 1, next, forgotten);
    }
    Change oldest =
        next.remove(
            Collections.min(next.keySet(), Comparator.comparing(it -> next.get(it).revision())));
    return new Revisions(
        newest + 1,
        next,
        new Change(oldest.revision(), Math.max(oldest.head(), forgotten.head()), null));
  }

  /** Notes how far the last request for a connector has come. */
  public Revisions withSync(String key, Sync sync) {
    Map<String, Change> next = new TreeMap<>(last);
    next.put(key, new Change(of(key).revision(), of(key).head(), sync));
    return new Revisions(newest, next, forgotten);
  }
}
