package dev.deltaforge.formats.ingest;

import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.metadata.RequestKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The keys of a request for a batch of lines, as far as one try has come to know the request. Two
 * requests are the same if they agree in input and kind, and in either their files or their lines.
 * For one thread.
 *
 * <p>Files are compared since a job that refuses a line gives it no fingerprint. Lines are compared
 * since a producer may compress or split them anew for each try.
 */
final class BatchKeys implements RequestKeys, AutoCloseable {
  private final List<FileKeys.Pipe> pipes = new ArrayList<>();
  private final Submission.Kind kind;
  private final Set<String> inputNames = new HashSet<>();
  private Supplier<Optional<List<FileKey>>> fileKeys = Optional::empty;
  private Optional<List<ParsedFile>> lines = Optional.empty();

  BatchKeys(Submission submission) {
    kind = submission.kind();
    noteInput(submission.input().orElse(Submission.UNNAMED_INPUT));
  }

  /** For a request that carries one file. */
  BatchKeys(Submission submission, FileKeys.KeyedStream file) {
    this(submission);
    noteFiles(() -> Optional.of(List.of(file.key())));
  }

  /** A request that leaves its input out is the same as one that names it. */
  void noteInput(String name) {
    inputNames.add(name);
  }

  /** Takes what computes the {@link FileKeys}, or returns nothing if a file cannot have one. */
  void noteFiles(Supplier<Optional<List<FileKey>>> keys) {
    fileKeys = keys;
    lines = Optional.empty();
  }

  /** Takes the files themselves. A pipe stays open until this is closed, to be read to its end. */
  void noteSources(List<FileSource> files) {
    noteFiles(FileKeys.of(files));
    for (FileSource file : files) {
      if (file instanceof FileKeys.Pipe pipe) {
        pipes.add(pipe);
      }
    }
  }

  @Override
  public void close() {
    pipes.forEach(FileKeys.Pipe::close);
  }

  void noteLines(List<ParsedFile> parsed) {
    lines = Optional.of(parsed);
  }

  @Override
  public Set<String> own() {
    // A web archive may be refused for a record that made no line, and be corrected in only that.
    Optional<String> content =
        lines
            .map(ParsedFile::join)
            .filter(all -> all.skipped() == 0)
            .map(all -> all.content().text() + " " + all.stamps().text());
    Set<String> keys = new HashSet<>();
    for (String input : inputNames) {
      files().forEach(files -> keys.add(RequestKeys.keyOf("files", input, kind.name(), files)));
      content.ifPresent(hash -> keys.add(RequestKeys.keyOf("lines", input, kind.name(), hash)));
    }
    return keys;
  }

  /** Returns the keys of the requests that would stage the files. */
  @Override
  public Set<String> included() {
    Set<String> keys = new HashSet<>();
    for (String file : files().stream().flatMap(List::stream).toList()) {
      inputNames.forEach(input -> keys.add(RequestKeys.keyOf("staged file", input, file)));
    }
    return keys;
  }

  /** Returns the files by each kind of key. */
  private List<List<String>> files() {
    Optional<List<FileKey>> keys = fileKeys.get();
    fileKeys = () -> keys;
    return keys.map(
            all ->
                List.of(
                    all.stream().map(FileKey::stored).toList(),
                    all.stream().map(FileKey::plain).toList()))
        .orElse(List.of());
  }
}
