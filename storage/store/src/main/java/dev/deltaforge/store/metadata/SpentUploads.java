package dev.deltaforge.store.metadata;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.Collection;
import java.util.List;

/**
 * Tombstones of the adopted uploads that clean-up has deleted from a bucket. Late duplicates of
 * their puts can bring all their files back, after the entry that adopted them has been archived. A
 * second batch must not adopt those, since a cleaner that slept may yet delete them.
 *
 * <p>A tombstone has its upload's name, and stays until that is behind the upload fence. A file
 * system needs none, because no file appears in a folder that is gone.
 */
public record SpentUploads(Storage storage) {
  private static final String FOLDER = "spent";

  /** Must come before these uploads are deleted. */
  public void mark(List<String> uploads) {
    if (areNeeded()) {
      var unused = storage.each(uploads, it -> storage.putIfAbsent(tombstoneOf(it), new byte[0]));
    }
  }

  /** Returns the paths of all tombstones. */
  public List<String> tombstones() {
    return !areNeeded()
        ? List.of()
        : storage.list(FOLDER).stream()
            .filter(name -> Folders.numberIn(name) >= 0)
            .map(SpentUploads::tombstoneOf)
            .toList();
  }

  boolean anyAmong(Collection<String> uploads) {
    return areNeeded()
        && storage
            .each(List.copyOf(uploads), it -> storage.size(tombstoneOf(it)).isPresent())
            .contains(true);
  }

  private boolean areNeeded() {
    return storage.folders().isEmpty();
  }

  private static String tombstoneOf(String upload) {
    return FOLDER + "/" + Folders.nameOf(upload);
  }
}
