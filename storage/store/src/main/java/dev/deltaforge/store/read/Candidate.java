package dev.deltaforge.store.read;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.io.OpenFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The tables that a held deployment would publish. Their files, and the one that holds this, are a
 * branch's, and so go some time after its lease has ended. Nothing but a preview reads them.
 *
 * @param base the live job's version of the same input
 */
public record Candidate(long base, List<Table> tables, Map<String, List<Segment>> segments) {
  public static Candidate of(long base, List<Table> tables, State state) {
    return new Candidate(
        base,
        tables,
        tables.stream()
            .collect(Collectors.toMap(Table::name, it -> state.segments(Table.setOf(it.name())))));
  }

  /** Returns the path of a new file in the folder. */
  public String saveIn(Storage storage, String folder) {
    String path = folder + "/" + UUID.randomUUID() + ".candidate";
    var unused = storage.putIfAbsent(path, SavedJson.write(this));
    return path;
  }

  /** Returns nothing once clean-up has taken the file. */
  public static Optional<Candidate> read(Storage storage, String path) {
    return storage.size(path).stream()
        .mapToObj(size -> OpenFile.readStart(storage, path, Math.toIntExact(size)))
        .map(json -> SavedJson.read(json, Candidate.class))
        .findAny();
  }
}
