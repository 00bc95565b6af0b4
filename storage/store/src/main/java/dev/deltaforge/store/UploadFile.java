package dev.deltaforge.store;

import dev.deltaforge.store.io.PackName;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.io.FileIO;
import java.util.List;

/**
 * The one file of a batch that came in one request. It becomes a {@linkplain PackName pack} of its
 * own if it is large, and otherwise joins one with other uploads.
 */
public final class UploadFile {
  private final String upload;
  private final String path;
  private final PackWriter packs;
  private final Workspace workspace;
  private final HeldFile file;

  UploadFile(Storage storage, PackWriter packs, String upload) {
    this.upload = upload;
    this.packs = packs;
    path = new PackName(upload, 1).path();
    workspace = new Workspace(storage);
    file = new HeldFile(storage, path, () -> noteStored(path));
  }

  /** Returns the storage in which to create the file. */
  public FileIO files() {
    return file;
  }

  public String path() {
    return path;
  }

  /** Returns how much of the finished file is only in memory. */
  public int heldBytes() {
    return file.heldBytes();
  }

  /**
   * Says that the file will be finished in a moment, so that other uploads wait to share a pack.
   *
   * @param bytes the upload's size as it was sent
   */
  public void expect(long bytes) {
    packs.expect(upload, bytes);
  }

  /** Must follow {@link #expect}, whatever has become of the file. */
  public void stopExpecting() {
    packs.stopExpecting(upload);
  }

  /** Makes the finished file durable, and returns where its parts lie now. */
  public List<Part> pack(List<Part> parts) {
    if (!file.isHeld() || parts.isEmpty()) {
      return parts;
    }
    List<Part> packed = packs.write(upload, file, parts);
    file.drop();
    String pack = packed.get(0).index().file();
    if (PackName.of(pack).orElseThrow().members() == 1) {
      noteStored(pack);
    }
    return packed;
  }

  /**
   * As {@link #pack}, but the file is shared with no other upload, and its parts stay as they are.
   */
  public void storeAlone() {
    file.store();
  }

  /** Deletes what only this upload has. Its batch must be sure never to be accepted. */
  public void discard() {
    workspace.tidy();
  }

  /** A guard may add to the batch, in a folder of the upload's name. */
  private void noteStored(String pack) {
    workspace.note(pack);
    workspace.note(upload);
  }
}
