package dev.deltaforge.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.RequestKeys;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.model.SourceMove;
import java.util.UUID;

/**
 * An operator's choice for a connector. The store keeps it, so that it is carried out once, however
 * many copies of the request reach however many leaders.
 */
public final class SyncOrder {
  /** Only catches up, which is harmless to repeat. */
  public static final SyncOrder NONE = new SyncOrder(null, null, SyncRequest.of(Resume.NONE), null);

  private static final SyncOrder PLAIN =
      new SyncOrder(null, null, SyncRequest.of(Resume.NONE), null);

  /** A plain sync within one process, which has no copies. */
  private static final SyncOrder DIRECT =
      new SyncOrder(null, null, SyncRequest.of(Resume.NONE), null);

  private final Store store;
  private final String key;
  private final SyncRequest request;
  private final String id;

  private SyncOrder(Store store, String key, SyncRequest request, String id) {
    this.store = store;
    this.key = key;
    this.request = request;
    this.id = id;
  }

  /** Enters a choice in the store, or finds it there. Throws {@code OUTDATED} if it is too late. */
  static SyncOrder place(Store store, ConnectorSpec spec, SyncRequest request, long seen) {
    Resume choice = request.choice();
    if (choice == Resume.NONE && seen == Revisions.ALL_SEEN) {
      return DIRECT;
    } else if (choice == Resume.NONE
        && (seen == Revisions.NONE_SEEN || spec.kind() == ConnectorSpec.Kind.SOURCE)) {
      return PLAIN;
    }
    String key = Registry.keyOf(spec.kind(), spec.name());
    var asked =
        new Revisions.Sync(RequestKeys.keyOf(request, seen), UUID.randomUUID().toString(), false);
    long head = store.head().number();
    Registry after =
        store
            .consumers()
            .update(it -> it.withRevisions(placed(it.revisions(), key, asked, seen, head)));
    return new SyncOrder(store, key, request, after.revisions().of(key).sync().id());
  }

  /**
   * Returns the choice, or {@code NONE} once it is spent. It asks the store. Call it after reading
   * the state that the choice would change, so that a process which slept in between loses its
   * race.
   */
  public Resume choice() {
    return request.choice() != Resume.NONE && isOpen() ? request.choice() : Resume.NONE;
  }

  /** Returns all that the operator has said. It counts only while there is a {@link #choice}. */
  public SyncRequest request() {
    return request;
  }

  /** Returns whether a sink may take another store's target. It asks as {@link #choice} does. */
  public boolean mayTakeOver() {
    return this == DIRECT || (id != null && isOpen());
  }

  private boolean isOpen() {
    Revisions revisions = store.consumers().registry().revisions();
    if (!isLastIn(revisions)) {
      throw revisions.refusalOf(key);
    }
    return !revisions.of(key).sync().spent();
  }

  /** Returns whether an operator has asked for it, if only by a plain {@code sync}. */
  public boolean isAskedFor() {
    return this != NONE;
  }

  /**
   * Returns the id of the batch that begins a replay, skip or reload, so that there is only one.
   */
  public String batchOf(ConnectorSpec source) {
    return SourceMove.idPrefixOf(source.name()) + id;
  }

  /** Returns whether the store has accepted that batch. */
  public boolean hasBatchOf(ConnectorSpec source) {
    return id != null && store.acceptedAs(batchOf(source)).isPresent();
  }

  /** Notes that the choice was carried out, or had nothing to do. Repeats then only catch up. */
  public void spend() {
    end(/* isRefused= */ false);
  }

  /** Notes that the choice was refused, unless it is spent. Repeats are then refused too. */
  void refuse() {
    end(/* isRefused= */ true);
  }

  private void end(boolean isRefused) {
    if (id == null) {
      return;
    }
    store
        .consumers()
        .update(
            registry -> {
              Revisions revisions = registry.revisions();
              Revisions.Sync open = revisions.of(key).sync();
              return !isLastIn(revisions) || open.spent()
                  ? registry
                  : registry.withRevisions(
                      revisions.withSync(
                          key, isRefused ? null : new Revisions.Sync(open.request(), id, true)));
            });
  }

  private boolean isLastIn(Revisions revisions) {
    Revisions.Sync last = revisions.of(key).sync();
    return last != null && last.id().equals(id);
  }

  private static Revisions placed(
      Revisions revisions, String key, Revisions.Sync asked, long seen, long head) {
    if (revisions.admits(key, seen)) {
      return revisions.after(key, head).withSync(key, asked);
    }
    Revisions.Sync last = revisions.of(key).sync();
    // Without a revision, a new request would pass for a repeat.
    if (last == null || !last.request().equals(asked.request()) || seen == Revisions.NONE_SEEN) {
      throw revisions.refusalOf(key);
    }
    return revisions;
  }
}
