package dev.deltaforge.store.ledger;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Batches as they are saved: a JSON array, compressed with zstd. */
final class BatchCodec {
  private BatchCodec() {}

  static byte[] encode(List<Batch> batches) {
    return Zstd.compress(SavedJson.write(batches), 1);
  }

  static List<Batch> decode(byte[] bytes) {
    byte[] json = Zstd.decompress(bytes, Math.toIntExact(Zstd.getFrameContentSize(bytes)));
    return List.of(SavedJson.read(json, Batch[].class));
  }

  /** Returns all that a batch needs directly within uploads: files, and folders of originals. */
  static Set<String> filesOf(Batch batch) {
    Set<String> files = new HashSet<>();
    for (Part part : batch.parts()) {
      files.add(part.index().file());
      files.add(part.bodies().file());
      if (part.original() != null) {
        files.add(withinUpload(part.original().file()));
      }
    }
    return files;
  }

  /** Returns the first three names of a path: those of the uploads, of one upload, and one more. */
  private static String withinUpload(String path) {
    return String.join("/", List.of(path.split("/")).subList(0, 3));
  }
}
