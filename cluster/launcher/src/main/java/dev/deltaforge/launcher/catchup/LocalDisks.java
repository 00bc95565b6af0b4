package dev.deltaforge.launcher.catchup;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The disks of this machine's daemons. */
public record LocalDisks(ClusterFolder cluster) implements Disks {
  @Override
  public Inventory inventory(Daemon daemon) throws IOException {
    return DiskFormat.of(daemon.role()).inspect(cluster.data(daemon));
  }

  @Override
  public InputStream open(Daemon daemon, String file) throws IOException {
    return Files.newInputStream(within(cluster.data(daemon), file));
  }

  /** Resolves a name that came from another machine, and so must not lead out of the folder. */
  static Path within(Path folder, String file) throws NoSuchFileException {
    Path path = folder.resolve(file).normalize();
    if (!path.startsWith(folder)) {
      throw new NoSuchFileException(file);
    }
    return path;
  }
}
