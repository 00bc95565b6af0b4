package dev.deltaforge.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import java.util.UUID;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The random name under which one store keeps its files in each of its folders, so that the path
 * {@code input/x} is the key {@code input/NAME/x}. A bucket deletes by key, and at any later time.
 * So only this keeps a frozen clean-up away from a copy that has taken its store's place.
 *
 * <p>It is read once, before the first file is listed, and never again. A store from before format
 * 8 has none, and nor has a location that is no store. Thread-safe.
 */
final class FilePrefix {
  private static final String POINTER = "file-prefix";

  /** Null until it is read. Then it is empty, or starts with a slash. */
  private volatile String name;

  /** Returns the prefix of a location that is known to be no store. It never asks the bucket. */
  static FilePrefix none() {
    FilePrefix none = new FilePrefix();
    none.name = "";
    return none;
  }

  /** Returns the key of a path, without the bucket's root. */
  String keyOf(String path, Bucket bucket) {
    int slash = path.indexOf('/');
    String top = slash < 0 ? path : path.substring(0, slash);
    if (top.equals(Folders.INBOX) || !Folders.DATA.contains(top)) {
      return path;
    }
    return top + (name == null ? read(bucket) : name) + path.substring(top.length());
  }

  /** Of several processes that draw at once, all get the same name. */
  synchronized void draw(Bucket bucket) {
    new NewObject(bucket, POINTER).put(RequestBody.fromString(UUID.randomUUID().toString()));
    name = null;
    var unused = read(bucket);
  }

  /** It asks by a listing, since a producer's prefix may answer 403 for a missing key. */
  private synchronized String read(Bucket bucket) {
    if (name != null) {
      return name;
    }
    if (!bucket.isListed(bucket.root() + POINTER, POINTER)) {
      name = "";
      return name;
    }
    byte[] text = new byte[UUID.randomUUID().toString().length()];
    try (S3Reader file = new S3Reader(bucket, POINTER)) {
      file.read(0, text, 0, text.length);
    }
    String drawn = new String(text, UTF_8);
    if (!drawn.matches("[0-9a-f-]+")) {
      throw new DamagedFileException(POINTER, "it is no name");
    }
    name = "/" + drawn;
    return name;
  }
}
