package dev.deltaforge.store.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.ArrayList;
import java.util.List;

/**
 * A local folder that is held open, so that its entries are still its own if somebody puts a link
 * in its place. Where Java cannot do that, which is outside Linux, it goes by its path.
 */
record OpenFolder(Path path, DirectoryStream<Path> stream) implements Closeable {
  /** Follows any link on the way. */
  static OpenFolder at(Path path) throws IOException {
    return new OpenFolder(path, Files.newDirectoryStream(path));
  }

  /** Opens an entry, which must be a folder and no link. */
  OpenFolder open(Path name) throws IOException {
    if (!isFolder(name)) {
      throw new NotDirectoryException(path.resolve(name).toString());
    }
    return stream instanceof SecureDirectoryStream<Path> secure
        ? new OpenFolder(path.resolve(name), secure.newDirectoryStream(name, NOFOLLOW_LINKS))
        : at(path.resolve(name));
  }

  boolean isHeld() {
    return stream instanceof SecureDirectoryStream;
  }

  /** May be called once. */
  List<Path> names() throws IOException {
    List<Path> names = new ArrayList<>();
    try {
      stream.forEach(entry -> names.add(entry.getFileName()));
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    return names;
  }

  boolean isFolder(Path name) throws IOException {
    try {
      return stream instanceof SecureDirectoryStream<Path> secure
          ? secure
              .getFileAttributeView(name, BasicFileAttributeView.class, NOFOLLOW_LINKS)
              .readAttributes()
              .isDirectory()
          : Files.isDirectory(path.resolve(name), NOFOLLOW_LINKS);
    } catch (NoSuchFileException gone) {
      return false;
    }
  }

  /** Deletes a file or a link, if it is there. */
  void deleteFile(Path name) throws IOException {
    try {
      if (stream instanceof SecureDirectoryStream<Path> secure) {
        secure.deleteFile(name);
      } else {
        Files.delete(path.resolve(name));
      }
    } catch (NoSuchFileException gone) {
      // Another cleaner was first.
    }
  }

  /** Returns whether it has deleted the folder. */
  boolean deleteIfEmpty(Path name) {
    try {
      if (stream instanceof SecureDirectoryStream<Path> secure) {
        secure.deleteDirectory(name);
        return true;
      }
      return isFolder(name) && path.resolve(name).toFile().delete();
    } catch (IOException notEmpty) {
      return false;
    }
  }

  void move(Path name, OpenFolder target, Path newName) throws IOException {
    if (stream instanceof SecureDirectoryStream<Path> secure
        && target.stream instanceof SecureDirectoryStream<Path> other) {
      secure.move(name, other, newName);
    } else {
      Files.move(path.resolve(name), target.path.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
