package dev.deltaforge.store.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.Zstd;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.ListEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Saves a state at about the cost of what has changed since an earlier one. Thread-safe.
 *
 * <p>Say that a run adds 300 segments to a million, and compaction has replaced 40. The new entry
 * names the same manifests as the last, with 40 more items marked as removed, and has the 300
 * inline. Once enough items lie inline, they go to a new manifest. As in an LSM tree, that takes in
 * the manifests with few live items.
 */
public final class Manifests {
  /** Up to this fraction of a manifest always stays inline, so a small store has no manifests. */
  private static final int INLINE_SHARE = 8;

  /** A manifest is one more file to sync, so about one in so many small commits writes one. */
  private static final int COMMITS_A_MANIFEST = 4;

  private final Storage storage;

  /** States that are in memory share the items of their manifests. */
  private final Cache<Manifest.File, StateItems> loaded =
      Caffeine.newBuilder().weakValues().build();

  Manifests(Storage storage) {
    this.storage = storage;
  }

  /** Reads only the manifests that no state in memory has. */
  public SavedState read(byte[] body) {
    StateCodec.Root root = StateCodec.decodeRoot(body);
    List<Manifest> manifests =
        storage.each(
            List.copyOf(root.manifests().entrySet()),
            it -> new Manifest(it.getKey(), loaded.get(it.getKey(), this::load), it.getValue()));
    return new SavedState(manifests, StateItems.of(root.inline()));
  }

  /**
   * Lays a state out, on the manifests of {@code before} and on new ones. Its lists may come back
   * in another order.
   *
   * @param folder gives the folder for new manifests
   * @param mostItems of one manifest
   */
  public SavedState save(State state, SavedState before, Supplier<String> folder, long mostItems) {
    StateItems wanted = StateItems.of(state);
    StateItems inline = new StateItems();
    List<Manifest> manifests = keptOf(before, wanted, inline);
    long fresh = inline.size() - before.inline.size();
    if (inline.size()
        > Math.min(mostItems, Math.max(mostItems / INLINE_SHARE, COMMITS_A_MANIFEST * fresh))) {
      StateItems moved = SavedState.joined(takeSmall(manifests, inline.size(), mostItems), inline);
      String home = folder.get();
      manifests.addAll(storage.each(moved.inPiecesOf(mostItems), piece -> write(piece, home)));
      inline = new StateItems();
    }
    return new SavedState(manifests, inline, checked(SavedState.joined(manifests, inline), wanted));
  }

  /**
   * Returns the manifests less what is no longer wanted, and puts what they lack in {@code rest}.
   */
  private static List<Manifest> keptOf(SavedState before, StateItems wanted, StateItems rest) {
    Map<StateItems.Key, Integer> held = new HashMap<>();
    for (Manifest manifest : before.manifests) {
      manifest.live().lists().forEach((key, list) -> held.merge(key, list.size(), Integer::sum));
    }
    StateItems old = StateItems.of(before.state());
    Map<StateItems.Key, BitSet> removed = new HashMap<>();
    held.forEach(
        (key, count) -> {
          ListEdit<Object> edit = ListEdit.between(old.get(key), count, wanted.get(key));
          removed.put(key, edit.removedPlaces());
          if (!edit.added().isEmpty()) {
            rest.put(key, edit.added());
          }
        });
    wanted.lists().keySet().stream()
        .filter(key -> !held.containsKey(key))
        .forEach(key -> rest.put(key, wanted.get(key)));

    List<Manifest> kept = new ArrayList<>();
    Map<StateItems.Key, Integer> passed = new HashMap<>();
    for (Manifest manifest : before.manifests) {
      BitSet amongLive = new BitSet();
      int first = 0;
      for (Map.Entry<StateItems.Key, List<?>> list : manifest.live().lists().entrySet()) {
        int size = list.getValue().size();
        int end = passed.merge(list.getKey(), size, Integer::sum);
        int offset = first;
        removed.get(list.getKey()).get(end - size, end).stream()
            .forEach(it -> amongLive.set(offset + it));
        first += size;
      }
      kept.add(manifest.without(amongLive));
    }
    kept.removeIf(manifest -> manifest.live().size() == 0);
    return kept;
  }

  /**
   * Removes the manifests that are to be written again beside so many items: up to one manifest's
   * worth, and none that far outweighs the lighter ones.
   */
  private static List<Manifest> takeSmall(List<Manifest> manifests, int beside, long mostItems) {
    List<Manifest> taken = new ArrayList<>();
    long items = 0;
    for (Manifest next :
        manifests.stream().sorted(Comparator.comparingInt(it -> it.live().size())).toList()) {
      long size = next.live().size();
      if (2 * size > mostItems || size > 2 * (beside + items) || items + size > mostItems) {
        break;
      }
      taken.add(next);
      items += size;
    }
    manifests.removeAll(taken);
    return taken;
  }

  /**
   * Throws unless both have the same items. Where a list is in the same order too, the result has
   * the wanted one, whose sums are known.
   */
  private static StateItems checked(StateItems saved, StateItems wanted) {
    StateItems all = new StateItems();
    boolean isSame = saved.size() == wanted.size();
    for (Map.Entry<StateItems.Key, List<?>> list : saved.lists().entrySet()) {
      ListEdit<Object> moves = ListEdit.between(wanted.get(list.getKey()), list.getValue());
      isSame &= new HashSet<>(moves.removed()).equals(new HashSet<>(moves.added()));
      all.put(list.getKey(), moves.isEmpty() ? wanted.get(list.getKey()) : list.getValue());
    }
    if (!isSame) {
      throw new IllegalStateException("The manifests do not add up to the state.");
    }
    return all;
  }

  private Manifest write(StateItems items, String folder) {
    byte[] bytes = Zstd.compress(StateCodec.encode(items.toState(List.of())), 1);
    String path = folder + "/" + UUID.randomUUID() + Folders.MANIFEST;
    try (NewFile file = storage.create(path)) {
      file.write(bytes, 0, bytes.length);
      file.finish();
    }
    Manifest.File file = new Manifest.File(path, bytes.length, Checksums.of(bytes));
    loaded.put(file, items);
    return new Manifest(file, items, new BitSet());
  }

  private StateItems load(Manifest.File manifest) {
    byte[] bytes = new byte[manifest.size()];
    try (OpenFile file = storage.open(manifest.path())) {
      do {
        file.read(0, bytes, 0, bytes.length);
        if (Checksums.of(bytes) == manifest.checksum()) {
          int size = Math.toIntExact(Zstd.getFrameContentSize(bytes));
          return StateItems.of(StateCodec.decode(Zstd.decompress(bytes, size)));
        }
      } while (file.distrust());
    }
    throw new DamagedFileException(manifest.path(), "it fails its checksum");
  }
}
