package dev.deltaforge.lifecycle.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.input.LostBodies;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.store.RequiredFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.RowJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Says what some lost files cost a store. It reads none of them. */
public record LostRecords(Store store, Set<String> lost) {
  /** The keys of an input's records that must be sent again, as JSON Lines in a file. */
  public record Keys(String input, long records, String file) {}

  /** Returns a lost file for which sending records again cannot make up, if there is one. */
  public Optional<String> needingRestore() {
    Set<String> needed = new HashSet<>(Jobs.bundlesInUse(store));
    // Whether a list that is out of reach was needed can be seen only once it is given up.
    if (lost.stream()
            .anyMatch(it -> FileRepair.isList(it) && store.storage().size(it).orElse(0) > 0)
        || Damage.foundBy(() -> addNeededRows(needed)).isPresent()) {
      return lost.stream().findFirst();
    }
    return lost.stream()
        .filter(
            it ->
                it.startsWith(Folders.IDS + "/") || (needed.contains(it) && !Folders.isDerived(it)))
        .findFirst();
  }

  private void addNeededRows(Set<String> needed) {
    RequiredFiles required = store.requiredFiles();
    required.pending().forEach(it -> needed.addAll(Part.endsOfFiles(it.parts()).keySet()));
    State newest = newest();
    Set<String> ofNewest = newest.files();
    for (long version : required.neededVersions()) {
      store.state(version).files().stream()
          .filter(it -> !ofNewest.contains(it))
          .forEach(needed::add);
    }
    newest.sets().values().forEach(set -> set.forEach(segment -> needed.add(segment.file())));
  }

  /**
   * Writes the keys of the records whose bodies are lost. No file must be {@link #needingRestore}.
   */
  public List<Keys> writeKeys(Path folder) throws IOException {
    State state = newest();
    List<Keys> all = new ArrayList<>();
    for (String input : SetNames.inputsIn(state)) {
      LostBodies bodies = new LostBodies(store, state, input, lost);
      if (!bodies.isEmpty()) {
        bodies.expectRepeats();
        Path file = Files.createDirectories(folder).resolve("lost-keys.%s.jsonl".formatted(input));
        all.add(new Keys(input, write(bodies, input, file), file.toString()));
      }
    }
    return all;
  }

  private long write(LostBodies bodies, String input, Path file) throws IOException {
    Shape.Struct key =
        new Deployments(store)
            .declaring(input, Jobs.current(store))
            .input(Optional.of(input))
            .keyShape();
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file))) {
      long records =
          bodies.forEach(row -> out.println(new String(RowJson.render(key, row), UTF_8)));
      if (out.checkError()) {
        throw new IOException("Cannot write " + file);
      }
      return records;
    }
  }

  private State newest() {
    return store.atHead(head -> store.state(head.number()));
  }
}
