package dev.deltaforge.faults.strike;

import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Gives each daemon a real ext4 disk of its own, in memory, and injects disk faults into it. */
public final class Disks {
  /** Sparse. A DataNode reserves a whole block for each file that is being written. */
  private static final String SIZE = "16G";

  /** EXT4_IOC_SHUTDOWN without a flush of the journal: what was not synced is gone. */
  private static final String PULL_THE_PLUG =
      "open F, '<', $ARGV[0] and ioctl F, 0x8004587D, $_ = pack 'I', 2 or die $!";

  /** Ends with the disks thawed, once its input is closed. */
  private static final String STALL =
      """
      while :; do
        for disk; do fsfreeze -f $disk || exit; done
        read -t 2; status=$?
        for disk; do fsfreeze -u $disk; done
        [ $status -gt 128 ] || exit 0
        sleep .05
      done""";

  private final Path images;
  private final List<Path> added = new ArrayList<>();

  public Disks(Path folder) {
    images = folder.resolve("images");
    Shell.run("mount", "--mkdir", "-t", "tmpfs", "none", images);
  }

  /** Mounts an empty disk at a daemon's folder, before the daemon first starts. */
  public void add(Path folder) {
    Shell.run("mkfs.ext4", "-q", "-m", 0, "-i", 131_072, "-J", "size=16", image(folder), SIZE);
    mount(folder);
    added.add(folder);
  }

  public void removeAll() {
    added.forEach(folder -> Shell.run("umount", "--lazy", folder));
  }

  /** Has each write wait for up to two seconds. */
  public Cure stall(List<Daemon> victims) throws IOException {
    List<String> command = new ArrayList<>(List.of("bash", "-c", STALL, "stall"));
    for (Daemon victim : victims) {
      // On any other folder, this would freeze the machine's own disk.
      Missed.unless(added.contains(victim.folder()), victim + " has no disk of its own");
      command.add(victim.folder().toString());
    }
    Process stalling = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    return () -> {
      try {
        stalling.getOutputStream().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Missed.unless(stalling.onExit().join().exitValue() == 0, "the disks cannot be frozen");
    };
  }

  public Cure fill(Daemon victim) {
    Path filler = victim.folder().resolve("filler");
    String fill = "mkdir $0; fallocate -l 20G $0/most; cat /dev/zero > $0/rest";
    String errors = Shell.attempt(Map.of(), "sh", "-c", fill, filler).err();
    if (!errors.contains("No space left")) {
      throw new IllegalStateException("The disk did not fill: " + errors);
    }
    return () -> Shell.run("rm", "-rf", filler);
  }

  public Cure cutPower(List<Daemon> victims) {
    Signals.kill(victims);
    List<Path> folders =
        victims.stream()
            .map(Daemon::folder)
            .distinct()
            .filter(folder -> Files.exists(image(folder)))
            .toList();
    folders.forEach(folder -> Shell.run("perl", "-e", PULL_THE_PLUG, folder));
    for (Path folder : folders) {
      Shell.run("umount", folder);
      mount(folder);
    }
    return Cure.NONE;
  }

  public Cure empty(List<Daemon> victims) {
    Signals.kill(victims);
    victims.forEach(victim -> Shell.run("find", victim.folder(), "-mindepth", 1, "-delete"));
    return Cure.NONE;
  }

  /** Takes the copy that {@link #rollBack} will bring back. */
  public void backUp(Daemon daemon) {
    // A record that loops ends an ingest process, which only the next healing starts again.
    Cure wake = daemon.processes().isEmpty() ? Cure.NONE : Signals.freeze(List.of(daemon));
    Shell.run("sh", "-c", "rm -rf $1 && cp -a $0 $1", daemon.folder(), backup(daemon));
    wake.apply();
  }

  public Cure rollBack(Daemon victim) {
    empty(List.of(victim));
    Shell.run("cp", "-aT", backup(victim), victim.folder());
    return Cure.NONE;
  }

  private void mount(Path folder) {
    Shell.run("mount", "--mkdir", "-o", "loop,discard,noinit_itable", image(folder), folder);
  }

  private Path image(Path folder) {
    return images.resolve(folder.getFileName() + ".ext4");
  }

  private Path backup(Daemon daemon) {
    return images.resolve(daemon.name() + ".old");
  }
}
