package dev.deltaforge.formats.source;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.stream.FileStream;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A file that every machine of a cluster can reach.
 *
 * @param location of the storage that has it
 * @param stamp {@linkplain Storage#stamp that} of the file that was listed
 * @param destination as {@link #keptAs}, or null
 * @param followsLinks false if whoever named it may not read all that this process can
 * @param givenAs its path in the inbox of the store at the location, from which an earlier try may
 *     have moved it; or null
 */
public record StoredFile(
    String location,
    String path,
    long size,
    long stamp,
    String destination,
    boolean followsLinks,
    boolean needsChecksum,
    String givenAs)
    implements FileSource {
  public StoredFile(String location, String path, long size, long stamp) {
    this(location, path, size, stamp, null, true, false, null);
  }

  @Override
  public String name() {
    return location.replaceFirst("/?$", "/") + path;
  }

  @Override
  public List<String> folders() {
    if (givenAs == null) {
      return FileSource.super.folders();
    }
    // A link's target counts, but where the store lies says nothing about its batches.
    Set<String> folders = new LinkedHashSet<>(foldersAbove(givenAs));
    foldersAbove(Folders.INBOX).forEach(folders::remove);
    folders.addAll(Source.foldersIn(givenAs));
    return List.copyOf(folders);
  }

  private List<String> foldersAbove(String other) {
    return new StoredFile(location, other, size, stamp).folders();
  }

  @Override
  public Optional<String> keptAs() {
    return Optional.ofNullable(destination);
  }

  @Override
  public InputStream open() {
    Storage storage = destination == null ? Storage.ofFiles(location) : Storage.at(location);
    boolean isLocal = !BatchFiles.isUrl(location);
    try {
      requireListedFile(storage);
    } catch (RuntimeException e) {
      storage.close();
      throw e;
    }
    return new FileStream(
        isLocal && !followsLinks ? new UnlinkedFiles(location) : storage, path, size) {
      @Override
      protected void checkOpened() {
        requireListedFile(storage);
      }

      @Override
      public void close() {
        try (storage) {
          super.close();
        }
      }
    };
  }

  /**
   * A connection may reach a deposed NameNode at any call, which has an earlier file of this name.
   */
  private void requireListedFile(Storage storage) {
    if (BatchFiles.isUrl(location) && !isUnchangedIn(storage)) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "%s is not the file that was listed. None of the batch was accepted. Try again."
              .formatted(name()));
    }
  }

  /** Returns whether the storage still has the file that was listed, at its size. */
  public boolean isUnchangedIn(Storage storage) {
    return storage.stamp(path).equals(OptionalLong.of(stamp))
        && storage.size(path).equals(OptionalLong.of(size));
  }

  public StoredFile keptAs(String newPath) {
    return new StoredFile(
        location, path, size, stamp, newPath, followsLinks, needsChecksum, givenAs);
  }

  /** Returns this file as it is found once it has been moved to where it is kept. */
  public StoredFile onceKept() {
    return new StoredFile(
        location,
        keptAs().orElse(path),
        size,
        stamp,
        destination,
        followsLinks,
        needsChecksum,
        givenAs);
  }

  public StoredFile withoutLinks() {
    return new StoredFile(location, path, size, stamp, destination, false, needsChecksum, givenAs);
  }

  public StoredFile withChecksum() {
    return new StoredFile(location, path, size, stamp, destination, followsLinks, true, givenAs);
  }

  public StoredFile givenAs(String named) {
    return new StoredFile(
        location, path, size, stamp, destination, followsLinks, needsChecksum, named);
  }
}
