package dev.deltaforge.store.io;

import static dev.deltaforge.store.io.LocalFiles.failure;
import static dev.deltaforge.store.io.LocalFiles.syncFolder;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.guard.OwnPaths;
import dev.deltaforge.protocol.LocalPaths;
import dev.deltaforge.protocol.ReadLeases;
import dev.deltaforge.store.io.FileStatus.Kind;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A directory on a local POSIX file system, where create-if-absent is a hard link. */
public final class LocalStorage implements FolderStorage {
  private static final BooleanSupplier ALWAYS = () -> true;

  private final Path root;
  private final Trash trash;
  private final Ownership ownership;

  public LocalStorage(Path root) {
    this.root = LocalPaths.absolute(root);
    this.ownership = new Ownership(this.root);
    this.trash = new Trash(this.root.resolve(".trash"), ownership);
  }

  @Override
  public String location() {
    return root.toString();
  }

  @Override
  public NewFile create(String path) {
    ownership.claim();
    Path file = resolve(path);
    NewFile made = new LocalFiles.Writer(file);
    try {
      ownership.bequeath(file);
      return made;
    } catch (IOException e) {
      made.close();
      throw failure("create", file, e);
    }
  }

  @Override
  public OpenFile open(String path) {
    return new LocalFiles.Reader(path, resolve(path));
  }

  @Override
  public void makeRoot() {
    try {
      Path existing = root;
      while (!Files.exists(existing)) {
        existing = existing.getParent();
      }
      Files.createDirectories(root);
      for (Path made = root; !made.equals(existing); made = made.getParent()) {
        syncFolder(made.getParent());
      }
    } catch (IOException e) {
      throw failure("create", root, e);
    }
  }

  @Override
  public Optional<Privacy.Modes> modes() {
    return Optional.of(new LocalModes(this::resolve, ownership));
  }

  @Override
  public void requireOwnFolders() {
    ownership.requireOwnFolders();
  }

  @Override
  public boolean makeFolder(String folder) {
    ownership.claim();
    Path path = resolve(folder);
    try {
      try {
        ownership.bequeath(Files.createDirectory(path));
      } catch (FileAlreadyExistsException made) {
        // Its maker may not have synced it yet.
      }
      syncFolder(path.getParent());
      return true;
    } catch (NoSuchFileException noParent) {
      return false;
    } catch (IOException e) {
      throw failure("create", path, e);
    }
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    return put(path, content, ALWAYS);
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content, String known, long stamp) {
    return put(path, content, () -> lastingStamp(known).equals(OptionalLong.of(stamp)));
  }

  private boolean put(String path, byte[] content, BooleanSupplier condition) {
    ownership.claim();
    Path target = resolve(path);
    Path staged = OwnPaths.mark(target.resolveSibling("." + UUID.randomUUID()));
    try {
      if (content.length == 0 && ALWAYS.equals(condition)) {
        // A marker needs no staged file, which a rival that empties the folder could take away.
        ownership.bequeath(Files.createFile(OwnPaths.mark(target)));
      } else {
        try (FileOutputStream out = new FileOutputStream(staged.toFile())) {
          ownership.bequeath(staged);
          out.write(content);
          out.getFD().sync();
          if (!condition.getAsBoolean()) {
            return false;
          }
          Files.createLink(target, staged);
        } finally {
          Files.deleteIfExists(OwnPaths.mark(staged));
        }
      }
      syncFolder(target.getParent());
      return true;
    } catch (IOException e) {
      if (e instanceof FileAlreadyExistsException || Files.notExists(target.getParent())) {
        return false;
      }
      throw failure("write", target, e);
    }
  }

  @Override
  public boolean move(String from, String to) {
    ownership.claim();
    Path source = resolve(from);
    Path target = resolve(to);
    try {
      try {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        if (Files.exists(target) || Files.notExists(source)) {
          return false;
        }
        throw e;
      }
      syncFolder(target.getParent());
      return true;
    } catch (IOException e) {
      throw failure("rename", source, e);
    }
  }

  @Override
  public Optional<BiConsumer<String, String>> renameOver() {
    return Optional.of(this::move);
  }

  /** A rename would replace a file that has just arrived, and a link would not. */
  @Override
  public boolean moveIfFree(String from, String to) {
    Path source = resolve(from);
    Path target = resolve(to);
    if (Files.isDirectory(source, NOFOLLOW_LINKS)) {
      return Files.notExists(target, NOFOLLOW_LINKS) && move(from, to);
    }
    Optional<Long> file = status(from).map(FileStatus::id);
    try {
      Files.createLink(target, source);
      syncFolder(target.getParent());
      if (Files.deleteIfExists(source)) {
        return true;
      }
      // Another process has moved it meanwhile, and relies on it having no second name.
      if (file.equals(status(to).map(FileStatus::id))) {
        Files.deleteIfExists(target);
      }
      return false;
    } catch (FileAlreadyExistsException taken) {
      return false;
    } catch (IOException e) {
      throw failure("rename", source, e);
    }
  }

  /** Linux compares the mounts before it looks for the name, so it is asked to move nothing. */
  @Override
  public boolean canMove(String path, String folder) {
    Path source = resolve(path);
    if (ownership.isForeignToHeir(source)) {
      return false;
    }
    String nothing = "." + UUID.randomUUID();
    try {
      Files.move(
          (Files.isDirectory(source, NOFOLLOW_LINKS) ? source : source.getParent())
              .resolve(nothing),
          resolve(folder).resolve(nothing),
          StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      return !(e instanceof AtomicMoveNotSupportedException);
    }
  }

  @Override
  public void replace(String path, byte[] content) {
    String staged = Folders.parentOf(path) + "/." + UUID.randomUUID();
    if (!putIfAbsent(staged, content) || !move(staged, path)) {
      delete(List.of(staged));
      throw failure("replace", resolve(path), new IOException("it could not be renamed over"));
    }
  }

  @Override
  public void markAsOriginal(String folder) {
    try {
      ownership.claim();
      new CopyDetector(resolve(folder), ownership).renew();
    } catch (IOException | UncheckedIOException | DeltaForgeException e) {
      // The mark before it stays, as on a full disk.
    }
  }

  @Override
  public Provenance provenance(String folder) {
    try {
      return new CopyDetector(resolve(folder), ownership).read();
    } catch (IOException e) {
      throw failure("look at", resolve(folder), e);
    }
  }

  @Override
  public Watch watch(String folder, Runnable listener) {
    return LocalWatch.start(resolve(folder), listener);
  }

  @Override
  public OptionalLong stamp(String path) {
    return stamp(path, file -> Objects.hashCode(file.fileKey()));
  }

  @Override
  public OptionalLong lastingStamp(String path) {
    return stamp(
        path,
        file ->
            ((long) Objects.hashCode(file.fileKey()) << 32)
                ^ file.lastModifiedTime().to(TimeUnit.NANOSECONDS));
  }

  private OptionalLong stamp(String path, ToLongFunction<BasicFileAttributes> of) {
    Path file = resolve(path);
    try {
      return OptionalLong.of(of.applyAsLong(Files.readAttributes(file, BasicFileAttributes.class)));
    } catch (NoSuchFileException missing) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw failure("look for", file, e);
    }
  }

  @Override
  public OptionalLong size(String path) {
    Path file = resolve(path);
    try {
      var found = Files.readAttributes(file, BasicFileAttributes.class);
      return found.isRegularFile() ? OptionalLong.of(found.size()) : OptionalLong.empty();
    } catch (NoSuchFileException missing) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw failure("look for", file, e);
    }
  }

  @Override
  public Optional<FileStatus> status(String path) {
    Path file = resolve(path);
    try {
      var found = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
      Kind kind = found.isDirectory() ? Kind.FOLDER : found.isRegularFile() ? Kind.FILE : Kind.LINK;
      long modified = found.lastModifiedTime().to(TimeUnit.NANOSECONDS);
      return Optional.of(
          new FileStatus(kind, found.size(), Objects.hashCode(found.fileKey()), modified));
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("look for", file, e);
    }
  }

  @Override
  public List<String> openForWriting(List<String> files) {
    if (files.isEmpty()) {
      return files;
    }
    LocalWriters writers = LocalWriters.now();
    ReadLeases leases = new ReadLeases();
    return those(
        files, file -> writers.hasWriter(file) || leases.writerOf(file) == ReadLeases.Writer.SOME);
  }

  @Override
  public List<String> surelyClosed(List<String> files) {
    ReadLeases leases = new ReadLeases();
    return those(files, file -> leases.writerOf(file) == ReadLeases.Writer.NONE);
  }

  @Override
  public List<String> mayHaveUnseenWriters(List<String> files) {
    if (files.isEmpty()) {
      return files;
    }
    LocalWriters writers = LocalWriters.now();
    ReadLeases leases = new ReadLeases();
    return those(
        files,
        file -> writers.mayMissWriter(file) || leases.writerOf(file) == ReadLeases.Writer.UNKNOWN);
  }

  /** A file that has another name, by a symbolic or a hard link, may be changed under that name. */
  @Override
  public boolean secure(String path) {
    Path file = resolve(path);
    try {
      if (!file.toRealPath().equals(root.toRealPath().resolve(path))
          || (int) Files.getAttribute(file, "unix:nlink") > 1) {
        return false;
      }
      for (Path name = file; !name.equals(root); name = name.getParent()) {
        syncFolder(name);
      }
      return true;
    } catch (IOException e) {
      throw failure("sync", file, e);
    }
  }

  @Override
  public List<String> list(String folder) {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(resolve(folder))) {
      children.forEach(child -> names.add(child.getFileName().toString()));
      return names;
    } catch (NoSuchFileException missing) {
      return List.of();
    } catch (IOException e) {
      throw failure("list", resolve(folder), e);
    } catch (DirectoryIteratorException e) {
      throw failure("list", resolve(folder), e.getCause());
    }
  }

  @Override
  public void delete(Collection<String> paths) {
    delete(paths, Trash.UNCHECKED);
  }

  @Override
  public void delete(Collection<String> paths, Runnable check) {
    ownership.claim();
    try {
      trash.delete(paths.stream().map(this::resolve).toList(), check);
    } catch (IOException e) {
      throw failure("delete files in", root, e);
    }
  }

  @Override
  public OptionalLong freeBytes() {
    return Stream.of(Folders.INPUT, Folders.STATE)
        .map(top -> resolve(top).toFile())
        .filter(top -> top.getTotalSpace() > 0)
        .mapToLong(File::getUsableSpace)
        .min();
  }

  @Override
  public void finishDeletes() {
    ownership.claim();
    List<Path> parents = new ArrayList<>(List.of(root));
    Folders.DATA.stream()
        .filter(top -> !top.equals(Folders.INBOX))
        .map(this::resolve)
        .forEach(parents::add);
    list(Folders.LOGS).stream()
        .map(resolve(Folders.LOGS)::resolve)
        .filter(log -> Files.isDirectory(log, NOFOLLOW_LINKS))
        .forEach(parents::add);
    try {
      trash.finish(parents);
    } catch (IOException e) {
      throw failure("delete files in", root, e);
    }
  }

  @Override
  public void deleteIfEmpty(String folder) {
    ownership.claim();
    try {
      trash.deleteIfEmpty(resolve(folder));
    } catch (IOException e) {
      throw failure("delete", resolve(folder), e);
    }
  }

  /** A local disk has no second copy that could be behind, so one look is enough. */
  @Override
  public <T> T confirm(Supplier<T> look) {
    return look.get();
  }

  @Override
  public void sync(String folder) {
    try {
      syncFolder(resolve(folder));
    } catch (IOException e) {
      // An image such as squashfs has no fsync, and nothing that is not durable yet.
      if (!"Invalid argument".equals(e.getMessage()) || Files.isWritable(resolve(folder))) {
        throw failure("sync", resolve(folder), e);
      }
    }
  }

  @Override
  public void close() {}

  private interface FileTest {
    boolean holdsFor(Path file) throws IOException;
  }

  private List<String> those(List<String> files, FileTest test) {
    List<String> found = new ArrayList<>();
    for (String file : files) {
      try {
        if (test.holdsFor(resolve(file))) {
          found.add(file);
        }
      } catch (IOException e) {
        throw failure("look at", resolve(file), e);
      }
    }
    return found;
  }

  private Path resolve(String path) {
    return OwnPaths.mark(root.resolve(Folders.checkInside(path)));
  }
}
