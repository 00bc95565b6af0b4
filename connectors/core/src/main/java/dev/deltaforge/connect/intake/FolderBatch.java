package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.ContentIndex.Content;
import dev.deltaforge.connect.intake.FileMark.Fate;
import dev.deltaforge.connect.intake.FileMark.Place;
import dev.deltaforge.connect.intake.FolderQueue.Entry;
import dev.deltaforge.connect.intake.FolderQueue.Kind;
import dev.deltaforge.connect.intake.WatchedFolder.Found;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers finished files in their turn, and has each batch accepted with the files' marks. */
final class FolderBatch {
  private static final Logger LOG = LoggerFactory.getLogger(FolderBatch.class);

  /** The position only counts the files, since the marks name them. */
  static final String FILES = "files";

  private final Intake intake;
  private final WatchedFolder folder;
  private final FolderMarks marks;
  private final ContentIndex contents;
  private final RepeatPolicy repeats;
  private final List<Entry> toRead = new ArrayList<>();

  /** The marks of the files that give no records. */
  private final Map<String, String> passed = new HashMap<>();

  FolderBatch(Intake intake, WatchedFolder folder, FolderMarks marks, RepeatPolicy repeats) {
    this.intake = intake;
    this.folder = folder;
    this.marks = marks;
    this.contents = new ContentIndex(intake, folder);
    this.repeats = repeats;
  }

  /** If a file needs the operator's word, this accepts those before it, and throws. */
  void add(Entry entry) throws IOException {
    Found file = entry.file();
    if (entry.kind() == Kind.NEW) {
      toRead.add(entry);
    } else if (entry.kind() == Kind.CHANGED
        && mayPassIfUnchanged(entry.mark())
        && contents.isUnchanged(file, entry.mark())) {
      // As when a producer repeats a put whose answer was lost.
      FileMark old = entry.mark();
      pass(file, old.fate(), old.place(), old.checksum());
    } else if (intake.choice() == Resume.REPLAY) {
      toRead.add(entry);
    } else if (intake.choice() != Resume.SKIP) {
      acceptBefore(entry);
      throw stop(
          entry.kind() == Kind.CHANGED && entry.mark().fitsAFile()
              ? "%s has changed since it was taken, so the source has stopped. `source sync --replay --confirm changed` takes all changed files as new data, and `source sync --skip --confirm changed` goes on without their changes."
                  .formatted(folder.nameOf(file.path()))
              : "%s has come back, or is no longer ignored, after newer files were taken, so the source has stopped. `source sync --replay --confirm changed` takes it now, which may undo newer values, and `source sync --skip --confirm changed` goes on without it."
                  .formatted(folder.nameOf(file.path())));
    } else {
      skip(file, Fate.OUT, entry.place(), folder.checksumOf(file));
    }
  }

  /** Once another file has counted, old bytes under their old name may be new data. */
  private boolean mayPassIfUnchanged(FileMark mark) {
    return repeats == RepeatPolicy.SKIP
        || intake.choice() == Resume.SKIP
        || (repeats == RepeatPolicy.STOP
            && toRead.isEmpty()
            && marks.lastPlace().equals(Optional.of(mark.place())));
  }

  /** Leaves out the files that are tied with one that must wait, so that they stay in one batch. */
  void acceptBefore(Entry waiting) throws IOException {
    toRead.removeIf(it -> mayBeTied(it.place()) && it.place().equals(waiting.place()));
    accept();
  }

  /** Has the files so far accepted, if there are any. */
  void accept() throws IOException {
    while (!toRead.isEmpty() || !passed.isEmpty()) {
      long count = toRead.stream().filter(it -> it.kind() != Kind.CHANGED).count();
      List<Found> files = toRead.stream().map(Entry::file).toList();
      try {
        marks.accept(
            SourceBatch.ofFiles(
                positionAfter(intake, count),
                folder.toRead(files.stream().filter(it -> it.status().bytes() > 0).toList()),
                new SourceBatch.Check() {
                  @Override
                  public Map<String, String> marksFor(Map<String, String> checksums) {
                    folder.checkUnchanged(files);
                    return FolderBatch.this.marksFor(checksums);
                  }

                  @Override
                  public Collection<List<String>> ties() {
                    return namesByTie().values().stream().filter(it -> it.size() > 1).toList();
                  }
                }));
        toRead.clear();
        passed.clear();
      } catch (HasRepeats e) {
        LOG.debug("The batch is read again without its repeats.", e);
      }
    }
  }

  /** Returns whether nothing says in which order the files of this place were written. */
  boolean mayBeTied(Place place) {
    return place.isNew() && !folder.hasSortedNames() && intake.choice() != Resume.REPLAY;
  }

  private Map<Place, List<String>> namesByTie() {
    return toRead.stream()
        .filter(it -> mayBeTied(it.place()) && it.file().status().bytes() > 0)
        .collect(
            Collectors.groupingBy(
                Entry::place,
                TreeMap::new,
                Collectors.mapping(it -> folder.nameOf(it.path()), Collectors.toList())));
  }

  static Map<String, String> positionAfter(Intake intake, long files) {
    return Map.of(
        FILES, Long.toString(Long.parseLong(intake.position().getOrDefault(FILES, "0")) + files));
  }

  private Map<String, String> marksFor(Map<String, String> checksums) {
    Function<Entry, Content> contentOf =
        it ->
            new Content(
                it.path(), checksums.getOrDefault(folder.nameOf(it.path()), FileMark.NO_CHECKSUM));
    Map<String, String> all = new HashMap<>(passed);
    Set<Entry> copies = new HashSet<>();
    // Marks cost least in the order of their keys. Equal files stay in their turn.
    toRead.stream()
        .filter(it -> checksums.containsKey(folder.nameOf(it.path())))
        .collect(
            Collectors.groupingBy(
                it -> contentOf.apply(it).ofBytes(), TreeMap::new, Collectors.toList()))
        .forEach(
            (bytes, entries) -> {
              List<Content> known = contents.withBytes(bytes);
              for (Entry entry : entries) {
                Content content = contentOf.apply(entry);
                if (isCopy(entry, content, known)) {
                  copies.add(entry);
                } else if (intake.mark(content.key()).isEmpty()
                    && all.putIfAbsent(content.key(), entry.path()) == null) {
                  known.add(content);
                }
              }
            });
    if (toRead.removeAll(copies)) {
      copies.forEach(it -> skip(it.file(), Fate.COPY, it.place(), contentOf.apply(it).checksum()));
      throw new HasRepeats();
    }
    if (!toRead.isEmpty()) {
      Entry last = toRead.get(toRead.size() - 1);
      marks
          .overtaking((place, path) -> last.compareTurn(place, path) > 0)
          .forEach(all::putIfAbsent);
    }
    for (int turn = 0; turn < toRead.size(); turn++) {
      Entry entry = toRead.get(turn);
      Place place = new Place(intake.nextStep(), turn);
      var mark =
          new FileMark(
              folder.stampOf(entry.file()), Fate.TAKEN, place, contentOf.apply(entry).ofBytes());
      all.putAll(marks.settling(entry.path(), mark));
      all.put(FolderMarks.LAST, place.text());
    }
    return all;
  }

  /** Returns whether a file must be skipped as a repeat, or throws if the operator must choose. */
  private boolean isCopy(Entry entry, Content content, List<Content> known) {
    RepeatPolicy rule = repeats.unless(intake.choice());
    if (rule == RepeatPolicy.TAKE || entry.kind() != Kind.NEW) {
      return false;
    }
    Optional<Content> first =
        known.stream()
            .filter(it -> !it.path().equals(entry.path()) && contents.agree(it, content))
            .findFirst();
    if (first.isPresent() && rule == RepeatPolicy.STOP) {
      throw stopAtRepeat(entry, first.get());
    }
    return first.isPresent();
  }

  private DeltaForgeException stopAtRepeat(Entry entry, Content first) {
    return stop(
        """
        %s has the same content as the earlier file %s, so the source has stopped. If it is a \
        copy or was moved, `source sync --skip --confirm changed` goes on without all repeated or \
        changed files. If it is new data, `source sync --replay --confirm changed` takes them all. To \
        choose for good, add the source again with --option \
        repeats=skip or repeats=take."""
            .formatted(folder.nameOf(entry.path()), folder.nameOf(first.path())));
  }

  private void skip(Found file, Fate fate, Place place, String checksum) {
    LOG.warn("{} is skipped, as the operator has asked.", folder.nameOf(file.path()));
    pass(file, fate, place, checksum);
  }

  private void pass(Found file, Fate fate, Place place, String checksum) {
    var content = new Content(file.path(), checksum);
    passed.putAll(
        marks.settling(
            file.path(), new FileMark(folder.stampOf(file), fate, place, content.ofBytes())));
    if (fate != Fate.COPY) {
      contents.noting(content).forEach(passed::putIfAbsent);
    }
  }

  private static DeltaForgeException stop(String message) {
    return new DeltaForgeException(ErrorCode.BAD_INPUT, message);
  }

  /** Says that a batch must be read again, without the files that were found to be repeats. */
  private static final class HasRepeats extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
