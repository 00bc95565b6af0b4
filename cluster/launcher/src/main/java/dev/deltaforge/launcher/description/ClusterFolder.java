package dev.deltaforge.launcher.description;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A cluster as one machine knows it, from one folder:
 *
 * <pre>
 * cluster.toml, cluster.secret
 * NAME/data       what the daemon NAME must not lose
 * scratch/NAME/   its generated settings, caches and shuffle files; may be a link to another disk
 * logs/NAME.log
 * </pre>
 */
public record ClusterFolder(
    Path folder, Description description, Topology topology, Secret secret) {
  public static Path descriptionIn(Path folder) {
    return folder.resolve("cluster.toml");
  }

  public static ClusterFolder open(Path folder) throws IOException {
    Path file = descriptionIn(folder);
    Description description = Description.DEFAULTS.with(DescriptionFile.read(file));
    return new ClusterFolder(
        folder.toRealPath(),
        description,
        new Topology(description),
        Secret.read(Secret.beside(file)));
  }

  /** Returns the daemon's own folder: a lasting one if it has data, or else its scratch folder. */
  public Path folderOf(Daemon daemon) {
    return daemon.role().isDurable() ? folder.resolve(daemon.name()) : scratch(daemon);
  }

  public Path data(Daemon daemon) {
    return folderOf(daemon).resolve("data");
  }

  public Path scratch(Daemon daemon) {
    return folder.resolve("scratch").resolve(daemon.name());
  }

  public Path conf(Daemon daemon) {
    return scratch(daemon).resolve("conf");
  }

  public Path log(Daemon daemon) {
    return folder.resolve("logs").resolve(daemon.name() + ".log");
  }
}
