package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.io.Folders;
import java.util.List;
import java.util.UUID;

/**
 * What a batch's paths are called once they are taken from the inbox. A name starts with a hash of
 * the id, so that any try at that id finds all that an earlier one took, whichever paths it names.
 */
final class TakenNames {
  /** With all that is put before it, here and by clean-up, a name stays within 255 bytes. */
  private static final int LONGEST_END = 140;

  private final List<String> paths;
  private final String ofId;
  private final String ofPaths;

  /** How the names started in earlier releases. */
  private final String former;

  TakenNames(String id, List<String> paths) {
    this.paths = paths;
    former = hash(id + "\0" + String.join("\0", paths));
    ofId = hash(id);
    ofPaths = ofId + former.substring(0, former.indexOf('-') + 1);
  }

  /** Ends as the path does, because a file's name tells its format. */
  String of(String path) {
    String end = Folders.nameOf(path);
    while (end.getBytes(UTF_8).length > LONGEST_END) {
      end = end.substring(end.offsetByCodePoints(0, 1));
    }
    return ofPaths + paths.indexOf(path) + "-" + listable(end);
  }

  /** A store on HDFS, which any store may become, lists U+F03A as a colon. */
  private static String listable(String name) {
    return name.replace('\uF03A', '_');
  }

  /** Returns whether a try with the same id and paths would have taken this path under the name. */
  boolean isOf(String path, String name) {
    return listable(name).equals(of(path))
        || name.equals(former + paths.indexOf(path) + "-" + Folders.nameOf(path));
  }

  /** Returns whether any try at the same id took something under this name. */
  boolean isOfBatch(String name) {
    return name.startsWith(ofId) || name.startsWith(former);
  }

  private static String hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)) + "-";
  }
}
