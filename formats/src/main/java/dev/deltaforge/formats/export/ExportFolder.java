package dev.deltaforge.formats.export;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Staging.Phase;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The folder that an export goes to.
 *
 * <p>Invariant: each table's folder in it is whole, and all are of one version. An earlier export
 * of the same tables goes before the first new one appears. Only files that an {@linkplain
 * ExportManifests export's manifest} lists are deleted.
 *
 * <p>Every rename of a table's folder leads into or out of one hidden folder of this export, its
 * <em>gate</em>. An export first makes its own gate, and then renames away those of all others. So
 * of two at once at least one loses its gate, and however long that one sleeps, it changes nothing
 * more.
 */
public final class ExportFolder implements ExportTarget {
  private final FolderStorage storage;
  private final ExportOrigin origin;
  private final Staging staging;
  private final ExportManifests manifests;
  private final List<String> tables;
  private final List<String> chosen;
  private boolean keepsNewer;

  /**
   * @param tables all that the version has
   * @param chosen those to export
   */
  public ExportFolder(
      String location,
      ExportOrigin origin,
      Format format,
      List<String> tables,
      List<String> chosen) {
    this(Storage.ofFiles(location), origin, format, tables, chosen);
  }

  ExportFolder(
      Storage storage,
      ExportOrigin origin,
      Format format,
      List<String> tables,
      List<String> chosen) {
    this.storage = storage.folders().orElseThrow();
    this.manifests = new ExportManifests(storage);
    this.staging =
        new Staging(
            storage.location(), UUID.randomUUID().toString(), origin.version(), format, Set.of());
    this.origin = origin;
    this.tables = tables;
    this.chosen = chosen;
  }

  /** Makes the export refuse to replace one of a later version. */
  void keepNewer() {
    keepsNewer = true;
  }

  @Override
  public Staging begin() {
    storage.makeRoot();
    refuseToMix();
    storage.makeFolder(staging.gate());
    shutOutOthers();
    chosen.forEach(table -> storage.makeFolder(staging.folder(Phase.OPEN, table)));
    return staging;
  }

  /** They take the place of an earlier export's. */
  @Override
  public void publish(Set<String> files) {
    try {
      // A later export shuts this one out before it adds a manifest, and then the swap fails.
      List<String> earlier =
          chosen.stream().flatMap(table -> manifests.of(table).stream()).toList();
      chosen.forEach(table -> seal(table, files));
      refuseToMix();
      chosen.forEach(
          table ->
              manifests.add(
                  staging.id(), table, origin, storage.list(staging.folder(Phase.CLOSED, table))));
      chosen.forEach(table -> move(staging.folder(Phase.CLOSED, table), incoming(table)));
      swap();
      manifests.discard(earlier);
    } catch (DeltaForgeException e) {
      throw storage.stamp(staging.gate()).isPresent() ? e : lostRace();
    }
  }

  @Override
  public void close() {
    try (storage) {
      hiddenFolders().stream().filter(this::isOwn).forEach(this::delete);
    }
  }

  /** Leaves exactly the table's files in a folder to which no late attempt can add, durably. */
  private void seal(String table, Set<String> files) {
    String open = staging.folder(Phase.OPEN, table);
    String closed = staging.folder(Phase.CLOSED, table);
    move(open, closed);
    Set<String> found = new HashSet<>(storage.list(closed));
    for (String file : files) {
      if (Folders.parentOf(file).equals(open) && !found.remove(Folders.nameOf(file))) {
        throw lostRace();
      }
    }
    storage.delete(found.stream().map(name -> closed + "/" + name).toList());
    storage.confirm(
        () -> {
          storage.sync(closed);
          return closed;
        });
  }

  private void swap() {
    try {
      chosen.forEach(table -> storage.move(table, outgoing(table)));
      chosen.forEach(table -> move(incoming(table), table));
    } catch (DeltaForgeException failure) {
      try {
        swapBack();
      } catch (DeltaForgeException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  /** Puts the earlier export back. Without the gate, the first rename fails. */
  private void swapBack() {
    for (String table : chosen) {
      if (storage.stamp(incoming(table)).isEmpty()) {
        move(table, incoming(table));
      }
    }
    chosen.forEach(table -> storage.move(outgoing(table), table));
  }

  private String incoming(String table) {
    return staging.gate() + "/new-" + table;
  }

  private String outgoing(String table) {
    return staging.gate() + "/old-" + table;
  }

  /** No file of another export is deleted while that could still publish its folder. */
  private void shutOutOthers() {
    List<String> others =
        storage.confirm(this::hiddenFolders).stream()
            .filter(folder -> !isOwn(folder))
            .sorted(Comparator.comparing(folder -> !Staging.isGate(folder)))
            .toList();
    List<String> taken = new ArrayList<>();
    for (String folder : others) {
      String ours = staging.folder(Phase.OLD, Integer.toString(taken.size()));
      if (storage.move(folder, ours)) {
        taken.add(ours);
      }
    }
    taken.forEach(this::delete);
  }

  /** An earlier export may have had tables that this version lacks. */
  private void refuseToMix() {
    for (String folder : storage.list("")) {
      if (chosen.contains(folder) && isLink(folder) && filesIn(folder).isEmpty()) {
        throw refusal(folder + " is a link that leads nowhere, or to an empty folder", "Remove it");
      }
      List<String> files = filesIn(folder);
      if (chosen.contains(folder)) {
        refuseForeignFiles(folder, files);
      }
      for (String file : files) {
        long version = Staging.versionOf(file);
        if (keepsNewer && chosen.contains(folder) && version > staging.version()) {
          throw refusal(
              "its table '%s' is of the later version %d".formatted(folder, version),
              "Move that away");
        }
        if (!chosen.contains(folder) && version >= 0 && version != staging.version()) {
          throw mixture(folder, "version " + version);
        }
      }
      refuseOtherOrigins(folder, files);
    }
  }

  private void refuseOtherOrigins(String folder, List<String> files) {
    if (files.isEmpty()) {
      return;
    }
    for (ExportOrigin found : manifests.originsOf(folder, files)) {
      if (chosen.contains(folder) && !found.kind().equals(origin.kind())) {
        throw refusal(
            "it has an export of the %s '%s', which the %s of that name would replace"
                .formatted(found.kind(), folder, origin.kind()),
            "Move that away");
      }
      if (!chosen.contains(folder) && !found.versionId().equals(origin.versionId())) {
        throw mixture(folder, "another store's version " + found.version());
      }
    }
  }

  private DeltaForgeException mixture(String folder, String version) {
    return refusal(
        "its table '%s' is of %s".formatted(folder, version),
        tables.contains(folder) ? "Export that one too" : "Move that one away");
  }

  private void refuseForeignFiles(String table, List<String> files) {
    Set<String> exported = manifests.filesOf(table);
    for (String file : files) {
      // Another export may have removed the file and its manifest since the listing.
      if (!exported.contains(file) && filesIn(table).contains(file)) {
        throw refusal(
            "%s/%s is no export's file, as no manifest lists it".formatted(table, file),
            Staging.versionOf(file) < 0
                ? "Move it away"
                : "Move it away, with the rest if an earlier release wrote them");
      }
    }
  }

  private List<String> filesIn(String name) {
    if (tables.contains(name) || chosen.contains(name)) {
      return storage.list(name);
    }
    try {
      return name.startsWith(".") || storage.size(name).isPresent()
          ? List.of()
          : storage.list(name);
    } catch (DeltaForgeException e) {
      // Such as lost+found. If the storage itself is at fault, this fails too.
      var unused = storage.list("");
      return List.of();
    }
  }

  private DeltaForgeException refusal(String problem, String remedy) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "Cannot export version %d to %s: %s. Nothing there was changed. %s, or choose another folder."
            .formatted(staging.version(), staging.location(), problem, remedy));
  }

  private void move(String from, String to) {
    if (!storage.move(from, to)) {
      throw lostRace();
    }
  }

  private DeltaForgeException lostRace() {
    return new DeltaForgeException(
        ErrorCode.LOST_RACE,
        "Another export is writing to %s, so this one has stopped.".formatted(staging.location()));
  }

  private List<String> hiddenFolders() {
    return storage.list("").stream().filter(Staging::isStagingFolder).toList();
  }

  private boolean isOwn(String folder) {
    return folder.startsWith(Staging.HIDDEN + staging.id());
  }

  /** Empties each folder first, since one that is empty goes without a trace. */
  private void delete(String path) {
    List<String> children = storage.list(path).stream().map(name -> path + "/" + name).toList();
    children.stream()
        .filter(child -> Folders.nameOf(child).matches("(new|old)-.+") && isFolder(child))
        .forEach(this::delete);
    storage.delete(children);
    storage.delete(List.of(path));
  }

  private boolean isLink(String path) {
    return storage.status(path).filter(it -> it.kind() == FileStatus.Kind.LINK).isPresent();
  }

  private boolean isFolder(String path) {
    return storage.status(path).filter(it -> it.kind() == FileStatus.Kind.FOLDER).isPresent();
  }
}
