package dev.deltaforge.launcher.catchup;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes the disk of one stopped daemon at least as far along as each of its peers'.
 *
 * <p>Invariant: the disk is only ever replaced by a complete, synced copy of one that is further
 * along, and the epoch that it has promised (below which it refuses leaders) never falls. The
 * replaced folder is kept until the next time.
 */
public final class CatchUp {
  private final Disks disks;
  private final Daemon daemon;
  private final DiskFormat format;
  private final Path data;
  private final Path copy;

  public CatchUp(ClusterFolder cluster, Disks disks, Daemon daemon) {
    this.disks = disks;
    this.daemon = daemon;
    format = DiskFormat.of(daemon.role());
    data = cluster.data(daemon);
    copy = data.resolveSibling("data.copy");
  }

  /**
   * Returns the peer that was copied, if one was ahead.
   *
   * @throws IOException if a peer cannot be read or moved on meanwhile; then try again
   */
  public Optional<Daemon> with(List<Daemon> peers) throws IOException {
    format.setAsideWhatIsTorn(data);
    Inventory own = format.inspect(data);
    Map<Daemon, Inventory> all = new LinkedHashMap<>(Map.of(daemon, own));
    for (Daemon peer : peers) {
      all.put(peer, disks.inventory(peer));
      requireSameIdentity(own, peer, all.get(peer));
    }
    long promised = all.values().stream().mapToLong(Inventory::promised).max().orElseThrow();
    Daemon best = Collections.max(all.keySet(), (a, b) -> all.get(a).compareProgress(all.get(b)));
    if (all.get(best).compareProgress(own) <= 0) {
      if (promised > own.promised()) {
        promise(data, promised);
      }
      return Optional.empty();
    }
    DiskFiles.delete(copy);
    promise(copy, Math.max(promised, copyHead(best, all.get(best)).promised()));
    copySettled(all);
    format.setAsideWhatIsTorn(copy);
    if (!format.inspect(copy).continues(all.get(best))) {
      throw new IOException("a whole copy of the disk of " + best);
    }
    install();
    return Optional.of(best);
  }

  /** Copies the peer's {@link Inventory#head} files, and returns its inventory after that. */
  private Inventory copyHead(Daemon peer, Inventory before) throws IOException {
    for (String file : before.head()) {
      fetch(peer, file);
    }
    Inventory after = disks.inventory(peer);
    if (!after.continues(before)) {
      throw new IOException(peer + " to stay in one epoch while its disk is copied");
    }
    return after;
  }

  /** The peer that is furthest along may have gaps, so settled files are taken from all. */
  private void copySettled(Map<Daemon, Inventory> all) throws IOException {
    for (Map.Entry<Daemon, Inventory> disk : all.entrySet()) {
      for (String file : disk.getValue().settled()) {
        if (Files.exists(placeInCopy(file))) {
          continue;
        }
        if (disk.getKey().equals(daemon)) {
          Files.createLink(placeInCopy(file), data.resolve(file));
        } else {
          fetch(disk.getKey(), file);
        }
      }
    }
  }

  private void fetch(Daemon peer, String file) throws IOException {
    try (InputStream in = disks.open(peer, file)) {
      Files.copy(in, placeInCopy(file));
    }
  }

  private Path placeInCopy(String file) throws IOException {
    Path path = LocalDisks.within(copy, file);
    Files.createDirectories(path.getParent());
    return path;
  }

  private void promise(Path folder, long epoch) throws IOException {
    Optional<String> file = format.promiseFile();
    if (file.isPresent()) {
      DiskFiles.writeDurably(folder.resolve(file.get()), epoch + "\n");
    }
  }

  /** A crash between the two moves leaves a blank disk, which catches up like any other. */
  private void install() throws IOException {
    for (Path path : DiskFiles.tree(copy)) {
      DiskFiles.sync(path);
    }
    if (Files.exists(data)) {
      Path replaced = data.resolveSibling("data.replaced");
      DiskFiles.delete(replaced);
      Files.move(data, replaced);
    }
    Files.move(copy, data);
    DiskFiles.sync(data.getParent());
  }

  private void requireSameIdentity(Inventory own, Daemon peer, Inventory theirs) {
    if (own.used() && theirs.used() && !own.identity().equals(theirs.identity())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %s and %s hold different file systems (%s and %s). Neither was changed.
          Move away the folder that does not belong to this cluster."""
              .formatted(daemon, peer, own.identity(), theirs.identity()));
    }
  }
}
