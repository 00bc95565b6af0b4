package dev.deltaforge.store.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;

/** The modes of folders on a local disk. */
record LocalModes(Function<String, Path> paths, Ownership ownership) implements Privacy.Modes {
  private static final int OF_GROUP = 070;
  static final int SET_GID = 02000;

  @Override
  public int of(String folder) throws IOException {
    return (int) Files.getAttribute(paths.apply(folder), "unix:mode");
  }

  @Override
  public void set(String folder, int mode, Optional<String> group) throws IOException {
    Path path = paths.apply(folder);
    if (group.isPresent()) {
      var names = path.getFileSystem().getUserPrincipalLookupService();
      Files.setAttribute(path, "posix:group", names.lookupPrincipalByGroupName(group.get()));
    }
    Files.setAttribute(path, "unix:mode", (mode & OF_GROUP) == 0 ? mode : mode | SET_GID);
    ownership.noteMode();
  }
}
