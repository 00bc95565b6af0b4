package dev.deltaforge.store.ledger;

import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.model.Batch;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * An input's newest snapshot batch. Its files are kept after it is published, because the next
 * snapshot may name them again.
 *
 * @param manifest a file in its upload that holds the batch, and outlasts its log entry
 * @param uploads the folders that hold its files: its own, and those of earlier snapshots
 */
public record KeptSnapshot(String manifest, Set<String> uploads) {
  /** Writes the manifest of a batch that is about to be offered. */
  static KeptSnapshot write(FileSystem files, String upload, Batch batch) {
    String manifest = upload + "/" + Folders.uniqueName(0) + ".manifest";
    byte[] bytes = EntryFile.encode(0, 0, new byte[0], BatchCodec.encode(List.of(batch)));
    try (NewFile file = files.create(manifest)) {
      file.write(bytes, 0, bytes.length);
      file.finish();
    }
    Set<String> uploads = new TreeSet<>(Set.of(upload));
    BatchCodec.filesOf(batch).forEach(file -> uploads.add(Folders.parentOf(file)));
    return new KeptSnapshot(manifest, uploads);
  }

  public Batch read(FileSystem files) {
    try (EntryFile file = new EntryFile(files, manifest, 0)) {
      return BatchCodec.decode(file.body()).get(0);
    }
  }

  /** Returns the files of its parts. */
  public Set<String> partFiles(FileSystem files) {
    return BatchCodec.filesOf(read(files));
  }
}
