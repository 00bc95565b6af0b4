package dev.deltaforge.engine.job;

import dev.deltaforge.engine.job.ClassPath.Resource;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;

/**
 * A jar of a loaded job. It is read from an open file without a name, which no cleaner can take and
 * no crash leaves behind. A job that opens the jar itself gets a copy in the {@link CopyFolder}.
 * Thread-safe.
 */
final class LocalJar {
  private final BundleFile stored;
  private final Path path;
  private final JarFile entries;
  private final RandomAccessFile content;
  private boolean isCopied;

  LocalJar(BundleFile stored, byte[] bytes) {
    this.stored = stored;
    path = CopyFolder.place().resolve(stored.hash()).resolve(stored.name());
    try {
      File file = Files.createTempFile("deltaforge-", ".jar").toFile();
      try {
        Files.write(file.toPath(), bytes);
        entries = new JarFile(file, false, JarFile.OPEN_READ, Runtime.version());
        content = new RandomAccessFile(file, "r");
      } finally {
        Files.deleteIfExists(file.toPath());
      }
    } catch (IOException e) {
      String message = "Cannot open %s as a jar: %s.".formatted(stored.name(), e.getMessage());
      throw e instanceof ZipException
          ? new UnfitJobException(message, e)
          : new DeltaForgeException(ErrorCode.UNAVAILABLE, message, e);
    }
  }

  Path path() {
    return path;
  }

  JarFile entries() {
    return entries;
  }

  Optional<Resource> find(String name) {
    return Optional.ofNullable(entries.getJarEntry(name))
        .map(
            it -> new Entry(path, entries.isMultiRelease() ? it.getRealName() : name, entries, it));
  }

  /** Makes the copy, or makes it again if a cleaner has taken it. */
  synchronized void provide() throws IOException {
    if (isCopied && path.toFile().lastModified() == LocalCopy.MODIFIED.toMillis()) {
      return;
    }
    try (var unused = CopyFolder.ofThisMachine().use(stored.hash(), this)) {
      if (!isWhole()) {
        Files.deleteIfExists(path);
        copy();
      }
      Files.setLastModifiedTime(path, LocalCopy.MODIFIED);
    }
    isCopied = true;
  }

  private boolean isWhole() {
    try (InputStream in = new FileInputStream(path.toFile())) {
      return BundleFile.of("", in::transferTo).hash().equals(stored.hash());
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Uses no channel, which an interrupt of the job's thread would close for good. */
  private void copy() throws IOException {
    try (OutputStream out = new FileOutputStream(path.toFile())) {
      byte[] buffer = new byte[FileArchive.BUFFER_BYTES];
      content.seek(0);
      for (int count; (count = content.read(buffer)) >= 0; ) {
        out.write(buffer, 0, count);
      }
    }
  }

  private record Entry(Path jar, String name, JarFile file, JarEntry entry) implements Resource {
    @Override
    public long size() {
      return entry.getSize();
    }

    @Override
    public InputStream open() throws IOException {
      return file.getInputStream(entry);
    }

    @Override
    public Manifest manifest() throws IOException {
      try {
        return file.getManifest();
      } catch (IOException e) {
        // If its bytes can be read, the manifest is malformed, which must not stop a job.
        try (InputStream in = file.getInputStream(file.getEntry(JarFile.MANIFEST_NAME))) {
          in.transferTo(OutputStream.nullOutputStream());
          return null;
        }
      }
    }
  }
}
