package dev.deltaforge.connect.intake;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The files that a listing found and the source did not take, with the reasons. */
final class WaitingFiles {
  private static final int MOST_NAMED = 100;

  private final WatchedFolder folder;
  private final NavigableSet<String> named = new TreeSet<>();
  private long more;

  WaitingFiles(WatchedFolder folder) {
    this.folder = folder;
  }

  /** Takes words that follow the file's name, such as "is empty". */
  void add(String path, String reason) {
    named.add("%s %s.".formatted(folder.nameOf(path), reason));
    if (named.size() > MOST_NAMED) {
      named.pollLast();
      more++;
    }
  }

  List<String> lines() {
    return Stream.concat(named.stream(), more == 0 ? Stream.of() : Stream.of(more + " more files."))
        .toList();
  }
}
