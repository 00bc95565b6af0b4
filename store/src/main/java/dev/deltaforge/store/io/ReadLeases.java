package dev.deltaforge.store.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Asks Linux itself for a file's writers. It grants no read lease while any process has the file
 * open for writing, even one outside this container. Only the file's owner or root may ask. Java 17
 * cannot call {@code fcntl}, so this goes through Perl, which most systems have.
 */
final class ReadLeases {
  private static final Path PERL = Path.of("/usr/bin/perl");

  /** Network file systems refuse a lease for other reasons too. */
  private static final Set<String> EXACT_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  /** 2048 is O_NONBLOCK, 1024 F_SETLEASE, 0 F_RDLCK and 11 EAGAIN. A close ends the lease. */
  private static final String SCRIPT =
      """
      $SIG{IO} = 'IGNORE'; $/ = chr(0); my @files = <STDIN>; chomp @files;
      for my $i (0 .. $#files) {
        sysopen(my $file, $files[$i], 2048) or next;
        print $i, chr(10) if !fcntl($file, 1024, 0) && $! == 11;
      }""";

  private ReadLeases() {}

  /** Returns those of the files that are known to have a writer. If it cannot ask, none is. */
  static Set<Path> refusedAmong(List<Path> files) {
    try {
      if (!System.getProperty("os.name").equals("Linux")
          || !Files.isExecutable(PERL)
          || !EXACT_FILE_SYSTEMS.contains(Files.getFileStore(files.get(0)).type())) {
        return Set.of();
      }
      ProcessBuilder builder = new ProcessBuilder(PERL.toString(), "-e", SCRIPT);
      builder.environment().clear();
      Process perl = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
      try (InputStream answers = perl.getInputStream()) {
        try (OutputStream names = perl.getOutputStream()) {
          for (Path file : files) {
            names.write((file + "\0").getBytes(UTF_8));
          }
        }
        return new String(answers.readAllBytes(), UTF_8)
            .lines()
            .map(index -> files.get(Integer.parseInt(index)))
            .collect(Collectors.toSet());
      } finally {
        perl.destroy();
      }
    } catch (IOException cannotAsk) {
      return Set.of();
    }
  }
}
