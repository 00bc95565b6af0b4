package dev.deltaforge.engine.state;

import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The files of one attempt, under a name that no other attempt has: at most one for kept input and
 * one for all else, so that damage to derived state never takes input with it. An attempt that
 * writes many record bodies has further files for those. Tables get a file of their own if the
 * {@link Destination} says so, and the answers of a costly map always do.
 */
public final class TaskFiles implements AutoCloseable {
  private static final String TABLES = "tables-";

  private final FileIO files;
  private final Destination destination;
  private final int shard;
  private final String name;
  private final long segmentBytes;
  private final List<SegmentFile> further = new ArrayList<>();
  private final UnaryOperator<String> naming;
  private int blobFiles;
  private final Map<Place, SegmentFile> byPlace = new HashMap<>();

  private record Place(Optional<String> folder, String prefix) {}

  public TaskFiles(FileIO files, Destination destination, int shard, long segmentBytes) {
    this(files, destination, shard, segmentBytes, UnaryOperator.identity());
  }

  /** {@code naming} may give a file the path of one that was opened ahead for the same purpose. */
  public TaskFiles(
      FileIO files,
      Destination destination,
      int shard,
      long segmentBytes,
      UnaryOperator<String> naming) {
    this.naming = naming;
    this.segmentBytes = segmentBytes;
    this.files = files;
    this.destination = destination;
    this.shard = shard;
    name = newName();
  }

  public boolean isDryRun() {
    return destination.isDryRun();
  }

  private String newName() {
    return shard + "-" + UUID.randomUUID().toString().replace("-", "");
  }

  /**
   * Returns a path for a later attempt's file of kept input. No file has it, not even this one's.
   */
  public String newInputPath() {
    return destination.inputFolder() + "/" + newName() + ".seg";
  }

  /** As {@link #newInputPath}, for the files of derived state. */
  public List<String> newStatePaths() {
    return (destination.separatesTables() ? Stream.of("", TABLES) : Stream.of(""))
        .map(prefix -> destination.stateFolder() + "/" + prefix + newName() + ".seg")
        .toList();
  }

  /** Throws unless a file can be saved. It leaves one that nobody names, as a lost attempt does. */
  public void checkFolder() {
    try (NewFile probe = files.create(destination.inputFolder() + "/probe-" + name + ".seg")) {
      probe.write(new byte[1], 0, 1);
      probe.finish();
    }
  }

  /** Starts to write rows that will be added to {@code set}. */
  public SetWriter writer(String set) {
    // The order is looked up for every line, as the fingerprints are.
    boolean isBulky = SetNames.isSourceOfTruth(set) && !SetNames.isOrder(set);
    return new SetWriter(fileOf(set), isBulky ? Layout.BULKY : Layout.PROBED, segmentBytes);
  }

  /** Makes all finished segments durable. On HDFS the files are sent side by side. */
  public void finish() {
    if (byPlace.size() > 1) {
      byPlace.values().forEach(SegmentFile::endWriting);
    }
    byPlace.values().forEach(SegmentFile::finish);
  }

  @Override
  public void close() {
    byPlace.values().forEach(SegmentFile::close);
    further.forEach(SegmentFile::close);
  }

  /** Adds a segment that belongs to {@code set}, and returns the copy. */
  public Segment copy(String set, Segment segment, SegmentReader reader) {
    return fileOf(set).copy(segment, reader);
  }

  /** Returns the file that takes the segments of the set. */
  public SegmentFile fileOf(String set) {
    String prefix = destination.separatesTables() && Table.isSet(set) ? TABLES : "";
    String own = AnswerSets.holdsAnswers(set) ? set.replace('/', '-') + "-" : prefix;
    return byPlace.computeIfAbsent(
        new Place(destination.folderOf(set), own),
        place -> create(place.folder, own + name + ".seg"));
  }

  /** Starts a file for bodies alone, which the caller must give to {@link #finishEarly}. */
  public SegmentFile another(String set) {
    SegmentFile file = create(destination.folderOf(set), name + "-" + ++blobFiles + ".blob");
    further.add(file);
    return file;
  }

  public void finishEarly(SegmentFile file) {
    file.finish();
    file.close();
    further.remove(file);
  }

  public long segmentBytes() {
    return segmentBytes;
  }

  private SegmentFile create(Optional<String> folder, String fileName) {
    return folder.isPresent()
        ? new SegmentFile(files, naming.apply(folder.get() + "/" + fileName))
        : new SegmentFile(new Discarded(), fileName);
  }

  private static final class Discarded implements FileIO, NewFile {
    @Override
    public NewFile create(String path) {
      return this;
    }

    @Override
    public OpenFile open(String path) {
      throw new IllegalStateException("A dry run keeps no file to open: " + path);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void finish() {}

    @Override
    public void close() {}
  }
}
