package dev.deltaforge.formats.ingest;

import dev.deltaforge.formats.ingest.FileKeys.FileKey;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.metadata.RequestKeys;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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

  /** What two requests may agree in. */
  private enum Way {
    STORED,
    PLAIN,
    LINES
  }

  BatchKeys(Submission submission) {
    kind = submission.kind();
    noteInput(submission.input().orElse(Submission.UNNAMED_INPUT));
  }

  /** For a request that carries its files. */
  BatchKeys(Submission submission, List<FileKeys.KeyedStream> files) {
    this(submission);
    noteFiles(() -> Optional.of(files.stream().map(file -> file.key()).toList()));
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

  /** Returns the keys of a batch that has these shares, in the order of their inputs. */
  static RequestKeys joining(List<BatchKeys> shares) {
    return shares.size() == 1
        ? shares.get(0)
        : new RequestKeys() {
          @Override
          public Set<String> own() {
            Map<Way, String> keys = shares.get(0).byWay();
            for (BatchKeys share : shares.subList(1, shares.size())) {
              Map<Way, String> next = share.byWay();
              keys.keySet().retainAll(next.keySet());
              keys.replaceAll((way, key) -> RequestKeys.keyOf(key, next.get(way)));
            }
            return Set.copyOf(keys.values());
          }

          @Override
          public Set<String> included() {
            return shares.stream()
                .flatMap(it -> it.included().stream())
                .collect(Collectors.toSet());
          }
        };
  }

  @Override
  public Set<String> own() {
    return inputNames.stream()
        .flatMap(it -> byWay(it).values().stream())
        .collect(Collectors.toSet());
  }

  /** For a share of a batch over several inputs, which has named its own. */
  private Map<Way, String> byWay() {
    return byWay(inputNames.iterator().next());
  }

  private Map<Way, String> byWay(String input) {
    // A web archive may be refused for a record that made no line, and be corrected in only that.
    Optional<String> content =
        lines
            .map(ParsedFile::join)
            .filter(all -> all.skipped() == 0)
            .map(all -> all.content().text() + " " + all.stamps().text());
    Map<Way, String> keys = new EnumMap<>(Way.class);
    files()
        .forEach(
            (way, files) -> keys.put(way, RequestKeys.keyOf("files", input, kind.name(), files)));
    content.ifPresent(
        hash -> keys.put(Way.LINES, RequestKeys.keyOf("lines", input, kind.name(), hash)));
    return keys;
  }

  /** Returns the keys of the requests that would stage the files. */
  @Override
  public Set<String> included() {
    Set<String> keys = new HashSet<>();
    for (String file : files().values().stream().flatMap(List::stream).toList()) {
      inputNames.forEach(input -> keys.add(RequestKeys.keyOf("staged file", input, file)));
    }
    return keys;
  }

  /** Returns the files by each kind of key. */
  private Map<Way, List<String>> files() {
    Optional<List<FileKey>> keys = fileKeys.get();
    fileKeys = () -> keys;
    return keys.map(
            all ->
                Map.of(
                    Way.STORED,
                    all.stream().map(FileKey::stored).toList(),
                    Way.PLAIN,
                    all.stream().map(FileKey::plain).toList()))
        .orElse(Map.of());
  }
}
