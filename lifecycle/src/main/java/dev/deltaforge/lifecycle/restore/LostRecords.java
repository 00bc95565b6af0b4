package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Says what some lost files cost a store. It reads none of them. */
public record LostRecords(Store store, Set<String> lost) {
  /** The keys of an input's records that must be sent again, as JSON Lines in a file. */
  public record Keys(String input, long records, String file) {}

  /** Returns a lost file for which sending records again cannot make up, if there is one. */
  public Optional<String> needingRestore() {
    Optional<String> own =
        lost.stream()
            .filter(
                it ->
                    it.matches(
                        "(%s|%s)/.*|.*\\%s".formatted(Folders.IDS, Folders.JOBS, Folders.MANIFEST)))
            .findFirst();
    if (own.isPresent()) {
      return own;
    }
    Set<String> needed = new HashSet<>();
    store.inventory().pending().forEach(it -> needed.addAll(Part.endsOfFiles(it.parts()).keySet()));
    newest().sets().values().forEach(set -> set.forEach(segment -> needed.add(segment.file())));
    return lost.stream().filter(it -> needed.contains(it) && !Folders.isDerived(it)).findFirst();
  }

  /**
   * Writes the keys of the records whose bodies are lost. No file must be {@link #needingRestore}.
   */
  public List<Keys> writeKeys(Path folder) throws IOException {
    State state = newest();
    List<Keys> all = new ArrayList<>();
    for (String input : SetNames.inputsIn(state)) {
      List<BlobFile> blobs =
          state.blobFiles(SetNames.records(input)).stream()
              .filter(it -> !Collections.disjoint(it.paths(), lost))
              .toList();
      if (!blobs.isEmpty()) {
        // Otherwise a record that is sent again would be dropped as unchanged.
        store.damagedBodies().note(new DamagedFileException(blobs.get(0).file(), "it is lost"));
        Path file = Files.createDirectories(folder).resolve("lost-keys.%s.jsonl".formatted(input));
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
          all.add(new Keys(input, writeKeys(state, input, blobs, out), file.toString()));
        }
      }
    }
    return all;
  }

  private long writeKeys(State state, String input, List<BlobFile> blobs, OutputStream out)
      throws IOException {
    Shape.Struct key =
        new Deployments(store)
            .declaring(input, Jobs.current(store))
            .input(Optional.of(input))
            .keyShape();
    Set<Long> ids = blobs.stream().map(BlobFile::id).collect(Collectors.toSet());
    long records = 0;
    try (SegmentReader files = new SegmentReader(store.storage())) {
      ZSetCursor rows = files.set(state.segments(SetNames.records(input)));
      for (int partition = 0; partition < store.partitions(); partition++) {
        int own = partition;
        if (blobs.stream().noneMatch(it -> it.overlaps(own, own))) {
          continue;
        }
        for (rows.selectPartition(partition); rows.next(); ) {
          if (BlobPointer.isIn(rows.row(), rows.length())
              && ids.contains(BlobPointer.in(rows.row(), rows.length()).fileId())) {
            out.write(RowJson.render(key, rows.row()));
            out.write('\n');
            records++;
          }
        }
      }
    }
    return records;
  }

  private State newest() {
    return store.atHead(head -> store.state(head.number()));
  }
}
