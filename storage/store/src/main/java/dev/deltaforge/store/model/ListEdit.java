package dev.deltaforge.store.model;

import dev.deltaforge.store.blob.BlobFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * What to remove from one of a {@link State}'s lists and what to append, to get another's items.
 *
 * <p>It is found in one pass that mostly compares references, since a run leaves the items that it
 * keeps in their order. An item that has moved counts as both removed and added.
 */
public record ListEdit<T>(BitSet removedPlaces, List<T> removed, List<T> added) {
  public static <T> ListEdit<T> between(List<? extends T> before, List<? extends T> after) {
    return between(before, before.size(), after);
  }

  /** As {@link #between(List, List)}, from only the first {@code count} items. */
  public static <T> ListEdit<T> between(
      List<? extends T> before, int count, List<? extends T> after) {
    ListEdit<T> edit = new ListEdit<>(new BitSet(), new ArrayList<>(), new ArrayList<>());
    Object[] old = before.toArray();
    Object[] fresh = after.toArray();
    int next = 0;
    for (int place = 0; place < count; place++) {
      if (next < fresh.length && Objects.deepEquals(old[place], fresh[next])) {
        next++;
        continue;
      }
      edit.removedPlaces.set(place);
      edit.removed.add(before.get(place));
      if (next < fresh.length && isRecounted(old[place], fresh[next])) {
        edit.added.add(after.get(next++));
      }
    }
    edit.added.addAll(after.subList(next, fresh.length));
    return edit;
  }

  public boolean isEmpty() {
    return removed.isEmpty() && added.isEmpty();
  }

  /** A blob file keeps its place when it loses bodies. */
  private static boolean isRecounted(Object old, Object fresh) {
    return old instanceof BlobFile one && fresh instanceof BlobFile other && one.id() == other.id();
  }
}
